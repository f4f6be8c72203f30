"""What each failure costs a backup of files of real sizes, which takes all that the data servers give."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Callable

from harness import Bench, Figures, Sheaf, Simfs, run
from rates import in_memory

from cluster import Hosts
from gates import open_gate
from programs import BIN
from servers import Etcd, Minio, Server

SITE = Path(__file__).resolve().parent / "site.sh"
RATE = 50_000_000  # of each of 8 data servers
FAULT_SECONDS = 15
WALKERS = ("--jobs", 1, "--walkers", 4, "--listen", "127.0.0.1")


class Scene:
    """Four commands stand for four machines. The store is four members of MinIO, and the ledger three of etcd."""

    def __init__(self, bench: Bench, started: contextlib.ExitStack, gated: bool = False,
                 at_start: Callable[["Scene"], None] | None = None) -> None:
        self.started = started
        self.folder = folder = started.enter_context(in_memory())
        hosts = Hosts(folder.name, 4)
        started.callback(hosts.destroy)
        hosts.create()
        self.client = hosts.prefix("source")
        self.addresses = addresses = [f"{hosts.address(host)}:9000" for host in hosts.jobs]
        env = {"MINIO_HOSTS": " ".join(map(hosts.address, hosts.jobs)), "HOME": str(folder)}
        (folder / "drive").mkdir()
        # Each member sees a drive of its own at the one path.
        start = ("sh", "-c", 'mount --bind "$1" "$2" && "$0" minio "$3" "$2"', SITE)
        self.members = [Server(folder / host, [*start, folder / host, folder / "drive", hosts.address(host)], env,
                               hosts.prefix(host)) for host in hosts.jobs]
        for member in self.members:
            started.callback(member.stop)
        run(*self.client, SITE, "bucket", env=env)
        self.etcd = Etcd(folder / "etcd", ["127.0.0.1"] * 3, prefixes=[self.client] * 3)
        started.callback(self.etcd.stop)
        self.source = Simfs(folder / "simfs", "--files", bench.scaled(6000), "--sizes", "real", "--oss", 8,
                            "--oss-rate", RATE, prefix=self.client)
        started.callback(self.source.stop)
        self.gates = [started.enter_context(open_gate(f"{hosts.name}-{host}", address))
                      for host, address in zip(hosts.jobs, addresses) if gated]
        addresses = [gate.address for gate in self.gates] or addresses
        keys = {"AWS_ACCESS_KEY_ID": Minio.USER, "AWS_SECRET_ACCESS_KEY": Minio.SECRET}
        repo = Sheaf(folder, f"s3:http://{','.join(addresses)}/sheaf/repo", keys, self.client)
        started.callback(repo.stop)
        repo("init", "--ledger", self.etcd.location)
        self.simfs = partial(run, *self.client, BIN / "simfs", env=repo.env)
        if at_start:
            started.enter_context(ThreadPoolExecutor(1)).submit(at_start, self)
            time.sleep(1)
        self.began = time.monotonic()
        self.lead = repo.start("backup", self.source, *WALKERS)
        self.lead.wait_for("progress")
        self.joiners = [repo.start("join", *WALKERS) for _ in range(3)]

    def set(self, server: str, option: str, value: int) -> Callable[[], object]:
        return partial(self.simfs, "set", self.source, "--server", server, option, value)

    def etcd_leader(self) -> Server:
        return next(member for member, url in zip(self.etcd.members, self.etcd.urls)
                    if "etcd_server_is_leader 1" in run(*self.client, "curl", "-fs", f"{url}/metrics").stdout)


def for_a_while(begin: Callable[[], object], end: Callable[[], object]) -> None:
    begin()
    time.sleep(FAULT_SECONDS)
    end()


def freeze(send: Callable[[int], None]) -> None:
    for_a_while(partial(send, signal.SIGSTOP), partial(send, signal.SIGCONT))


def starve(send: Callable[[int], None]) -> None:
    """It runs for a tenth of the time."""
    for _ in range(10 * FAULT_SECONDS):
        send(signal.SIGSTOP)
        time.sleep(0.09)
        send(signal.SIGCONT)
        time.sleep(0.01)


def restart(*servers: Server) -> None:
    for_a_while(lambda: list(map(Server.stop, servers)), lambda: list(map(Server.start, servers)))


def restart_source(scene: Scene, server: str) -> None:
    folder = scene.source.folder
    for_a_while(partial(scene.simfs, "down", folder, server), partial(scene.simfs, "up", folder))


FAULTS: dict[str, Callable[[Scene], None]] = {
    "none": lambda scene: None,
    "walker": lambda scene: os.kill(scene.joiners[0].pids("walker")[0], signal.SIGKILL),
    "job": lambda scene: os.kill(scene.joiners[0].pids("job")[0], signal.SIGKILL),
    "machine": lambda scene: freeze(scene.joiners[0].signal_all),
    "lead": lambda scene: freeze(scene.lead.signal_all),
    "machine_slow": lambda scene: starve(partial(os.killpg, scene.joiners[0].process.pid)),
    "data_down": lambda scene: restart_source(scene, "oss1"),
    "metadata_down": lambda scene: restart_source(scene, "mds1"),
    "data_slow": lambda scene: for_a_while(*(scene.set("oss1", "--oss-rate", rate) for rate in (RATE // 10, RATE))),
    "metadata_slow": lambda scene: for_a_while(*(scene.set("mds1", "--latency-us", us) for us in (1500, 150))),
    "metadata_stalls": lambda scene: for_a_while(*(scene.set("mds1", "--latency-us", us) for us in (300_000, 150))),
    "etcd_leader": lambda scene: restart(scene.etcd_leader()),
    "etcd": lambda scene: restart(*scene.etcd.members),
    "member": lambda scene: restart(scene.members[-1]),
    "member_frozen": lambda scene: freeze(scene.members[-1].background.signal_all),
}


def seconds_with(bench: Bench, fault: Callable[[Scene], None], gated: bool = False) -> float:
    with contextlib.ExitStack() as started:
        scene = Scene(bench, started, gated)
        scene.lead.wait_for("progress", lambda line: bool(line["seconds"] > 5))
        fault(scene)
        seconds: float = scene.lead.wait().summary["seconds"]
        if bench.judged:
            scene.simfs("judge", scene.source)
    return seconds


def failures(bench: Bench) -> Figures:
    """The seconds of a run with no fault, and how many more it takes with each, of 15 s. It needs root."""
    with ThreadPoolExecutor(1 + len(os.sched_getaffinity(0)) // 8) as pool:
        seconds = dict(zip(FAULTS, pool.map(partial(seconds_with, bench), FAULTS.values())))
    return {name: value - (0 if name == "none" else seconds["none"]) for name, value in seconds.items()}


BENCHMARKS = (failures,)
