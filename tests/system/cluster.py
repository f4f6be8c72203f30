"""A whole cluster on this machine, each host in a network namespace of its own. It needs root.

The hosts share one bridge, which is in a namespace too: nothing here can reach, or be reached from, any
other network.
"""

import argparse
import contextlib
import os
import secrets
import shlex
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Sequence

from programs import BIN, Background, Sheaf, Simfs, environment, run, words
from servers import Etcd, Minio

SERVERS = ["source", "store", "etcd0", "etcd1", "etcd2"]


class Hosts:
    """Namespaces whose names start with `name`: the servers' hosts, and job0, job1 and so on."""

    def __init__(self, name: str, machines: int) -> None:
        self.name = name
        self.jobs = [f"job{i}" for i in range(machines)]
        self.all = SERVERS + self.jobs

    def address(self, host: str) -> str:
        return f"10.211.0.{self.all.index(host) + 1}"

    def prefix(self, host: str) -> list[object]:
        """Runs a command there. The host's name is its address, so jobs find each other by default."""
        return ["ip", "netns", "exec", f"{self.name}-{host}", "unshare", "--uts",
                "sh", "-c", 'echo "$0" > /proc/sys/kernel/hostname && exec "$@"', self.address(host)]

    def _ip(self, host: str, *commands: str) -> None:
        run("ip", "-n", f"{self.name}-{host}", "-batch", "-", input="\n".join(commands).encode())

    def _nft(self, host: str, script: str) -> None:
        run(*self.prefix(host), "nft", script)

    def create(self) -> None:
        run("ip", "netns", "add", f"{self.name}-hub")
        self._ip("hub", "link add hub type bridge", "link set hub up")
        for host in self.all:
            run("ip", "netns", "add", f"{self.name}-{host}")
            self._ip("hub", f"link add {host} type veth peer name eth0 netns {self.name}-{host}",
                     f"link set {host} master hub up")
            self._ip(host, "link set lo up", f"address add {self.address(host)}/24 dev eth0", "link set eth0 up")
            self._nft(host, "add table ip cuts; add chain ip cuts in { type filter hook input priority 0; }")

    def destroy(self) -> None:
        for host in ["hub", *self.all]:
            run("ip", "netns", "delete", f"{self.name}-{host}", code=None)

    def partition(self, near: Sequence[str], far: Sequence[str], one_way: bool = False) -> None:
        """Silently loses what `near` sends to `far`, and unless `one_way`, what `far` sends back."""
        for host in far:
            senders = ", ".join(self.address(sender) for sender in near)
            self._nft(host, f"add rule ip cuts in ip saddr {{ {senders} }} drop")
        if not one_way:
            self.partition(far, near, one_way=True)

    def heal(self) -> None:
        for host in self.all:
            self._nft(host, "flush chain ip cuts in")


class Cluster:
    """simfs, MinIO and three etcd members, with a new repository in them."""

    def __init__(self, folder: Path, machines: int, *simfs_options: object) -> None:
        self.hosts = hosts = Hosts(f"sheaf-{secrets.token_hex(3)}", machines)
        with contextlib.ExitStack() as started:
            started.callback(hosts.destroy)
            hosts.create()
            self.minio = Minio(folder / "minio", hosts.address("store"), prefix=hosts.prefix("store"))
            started.callback(self.minio.stop)
            members = [host for host in SERVERS if host.startswith("etcd")]
            self.etcd = Etcd(folder / "etcd", [hosts.address(host) for host in members],
                             prefixes=[hosts.prefix(host) for host in members])
            started.callback(self.etcd.stop)
            self.source = Simfs(folder / "simfs", "--host", hosts.address("source"), *simfs_options,
                                prefix=hosts.prefix("source"))
            started.callback(self.source.stop)
            self.machines = [Sheaf(folder / host, self.minio.location(), self.minio.env, hosts.prefix(host))
                             for host in hosts.jobs]
            for machine in self.machines:
                started.callback(machine.stop)
            self.machines[0].init(self.etcd.location)
            self.stop = started.pop_all().close


def start(arguments: argparse.Namespace) -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="sheaf-cluster-") as name, contextlib.ExitStack() as started:
        folder = Path(name)
        cluster = Cluster(folder, arguments.machines, "--files", arguments.files, "--sizes", "tiny")
        started.callback(cluster.stop)
        hosts, console = cluster.hosts, cluster.machines[0]
        for machine in cluster.machines[1:]:
            lend = ["sh", "-c", 'while :; do "$0" join --wait --jobs 1 --walkers 2; sleep 1; done', BIN / "sheaf"]
            started.callback(Background([*machine.prefix, *lend], machine.folder / "join", machine.env).kill)
        for action in ("partition", "heal"):
            call = [sys.executable, "-B", Path(__file__).resolve(), action, hosts.name, arguments.machines]
            (folder / action).write_text(f'#!/bin/sh\nexec {shlex.join(words(call))} "$@"\n')
            (folder / action).chmod(0o755)
        print(f"Hosts: {' '.join(hosts.all)}. You are on job0, and the other jobs wait for a run.\n"
              "  sheaf backup $SOURCE --jobs 1 --walkers 2\n"
              "  partition job1,job2 store [--one-way]\n"
              "  heal\n"
              f"Logs are in {folder}. Leaving the shell stops and removes everything.", file=sys.stderr)
        console.env.update(SOURCE=cluster.source.url, PATH=f"{BIN}:{folder}:{os.environ['PATH']}")
        shell = ["bash", "--norc", *(["-c", arguments.command] if arguments.command else [])]
        code = subprocess.run(words([*console.prefix, *shell]), env=environment(console.env)).returncode
    return code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    starting = actions.add_parser("start")
    starting.add_argument("--machines", type=int, default=4, choices=range(1, 65), metavar="N", help="that run jobs")
    starting.add_argument("--files", type=int, default=1000000, help="in simfs")
    starting.add_argument("-c", "--command", help="run this in place of the shell")
    partitioning, healing = actions.add_parser("partition"), actions.add_parser("heal")
    for action in (partitioning, healing):
        action.add_argument("name")
        action.add_argument("machines", type=int)
    partitioning.add_argument("sides", nargs=2, type=lambda text: text.split(","), metavar="HOST,...")
    partitioning.add_argument("--one-way", action="store_true")
    arguments = parser.parse_args()
    if arguments.action == "start":
        return start(arguments)
    hosts = Hosts(arguments.name, arguments.machines)
    if arguments.action == "heal":
        hosts.heal()
        return 0
    near, far = arguments.sides
    if not set(near + far) <= set(hosts.all) or set(near) & set(far):
        parser.error(f"give two sides without a host in common, from: {' '.join(hosts.all)}")
    hosts.partition(near, far, arguments.one_way)
    return 0


if __name__ == "__main__":
    sys.exit(main())
