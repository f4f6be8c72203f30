"""The machines and servers of a storm, each in a network namespace; what clients ask there; and the faults."""

import argparse
import collections
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import threading
import time
from pathlib import Path
from typing import Any, Iterator, Sequence

from cluster import Hosts
from gates import WRITES, Gate, open_gate
from mounts import Local, unmount
from programs import BIN, PASSWORD, Background, Line, Simfs, run
from servers import Etcd, Minio, Server

WITH_JOBS = {"backup", "join", "restore", "prune", "check", "copy", "verify", "erase", "forget"}
MEMBERS = ["etcd0", "etcd1", "etcd2"]
SIMFS_SERVERS = [f"{kind}{number}" for kind in ("mds", "oss") for number in range(3)]
PATIENCE_SECONDS = 240
LATE_SHARE = 0.005  # of all requests through the gates, beside what faults add


def send(pids: Sequence[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def pause(pids: Sequence[int], seconds: float) -> None:
    send(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send(pids, signal.SIGCONT)


class Site:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.folder: Path = options.folder
        self.work, self.program = self.folder / "work", (options.old or BIN) / "sheaf"
        self.record = stack.enter_context((self.folder / "record.jsonl").open("w", buffering=1))
        self.writing, self.numbers, self.chance = threading.Lock(), itertools.count(), random.Random(options.seed)
        self.calm = threading.Event()
        self.power = threading.Lock()  # no command starts without it
        self.source_up = threading.Lock()  # the users wait out an outage, so that their record is exact
        self.target_up, self.servers_up = threading.Lock(), threading.Lock()
        self.running: dict[Background, tuple[str, tuple[object, ...]]] = {}  # with its host and words
        self.struck: set[Background] = set()
        self.work.mkdir()
        run("mount", "-t", "tmpfs", "storm", self.work)
        self.hosts = hosts = Hosts("storm", 3)
        hosts.create()
        self.env = {"SHEAF_PASSWORD": PASSWORD, "SHEAF_S3_LISTING_LAG": "2"}
        if options.seed % 3:
            self.env |= {"SHEAF_TEST_SEGMENT_BYTES": "20000", "SHEAF_TEST_LIST_LENGTH": "3"}
        self.places = {name: str(self.work / name) for name in ("origin", "vault")}
        self.ledger = str(self.work / "ledger")
        self.servers: dict[str, Server] = {}
        self.gates: list[Gate] = []
        self.uploads: collections.Counter[tuple[str, str]] = collections.Counter()  # parts and completions
        if options.store != "dir":
            self.start_servers(stack, gates=3 if options.store == "gates" else 0)
        self.simfs, self.mount = self.start_simfs(stack, "simfs")
        self.target, self.target_mount = self.start_simfs(stack, "target")
        self.disk = Local(self.work / "disk", self.chance.choice(["ext4", "xfs"]))
        stack.callback(self.disk.stop)
        stack.callback(self.crash, hosts.jobs)

    def start_simfs(self, stack: contextlib.ExitStack, name: str) -> tuple[Simfs, Path]:
        inside, mount = ["nsenter", "--net=/run/netns/storm-source"], self.work / f"{name}-mount"
        simfs = Simfs(self.work / name, "--host", self.hosts.address("source"), "--preset", "empty", "--mds", 3,
                      "--oss", 3, prefix=inside)
        stack.callback(simfs.stop)
        mount.mkdir()
        run(*inside, BIN / "simfs", "mount", simfs, mount)
        stack.callback(unmount, mount)
        return simfs, mount

    def start_servers(self, stack: contextlib.ExitStack, gates: int) -> None:
        hosts = self.hosts
        self.minio = minio = Minio(self.work / "minio", hosts.address("store"), prefix=hosts.prefix("store"))
        stack.callback(minio.stop)
        self.etcd = Etcd(self.work / "etcd", [hosts.address(name) for name in MEMBERS],
                         prefixes=[hosts.prefix(name) for name in MEMBERS])
        stack.callback(self.etcd.stop)
        self.ask_minio("", "-X", "PUT", "-H", "x-amz-bucket-object-lock-enabled: true")
        self.servers = {"store": minio, **dict(zip(MEMBERS, self.etcd.members))}
        self.gates = [stack.enter_context(open_gate("storm-store", minio.address)) for _ in range(gates)]
        for gate in self.gates:
            gate.spoil_path = self.pass_gate
        endpoints = ",".join(gate.address for gate in self.gates) or minio.address
        self.places["origin"], self.ledger = f"s3:http://{endpoints}/locked/origin", self.etcd.location
        self.env |= minio.env

    def pass_gate(self, method: str, path: str) -> None:
        if "uploadId=" in path and method in WRITES:
            self.uploads[method, path] += 1
        if self.chance.random() < LATE_SHARE:
            time.sleep(1)

    def note(self, kind: str, **fields: Any) -> None:
        with self.writing:
            self.record.write(json.dumps({"type": kind, "at": time.time(), **fields}) + "\n")

    def ask(self, *words: object, repo: str = "origin", host: str = "", **more: Any) -> Line:
        """One request, with all that came back. The code is negative if a signal ended it."""
        host, number = host or self.chance.choice(self.hosts.jobs), next(self.numbers)
        if words[0] in WITH_JOBS:
            words += ("--jobs", self.chance.choice([1, 1, 2]), "--walkers", self.chance.choice([1, 2]),
                      "--listen", self.hosts.address(host))
        with self.power:
            began = time.time()
            command = Background([*self.hosts.prefix(host), self.program, "-r", self.places[repo], *words, "--json"],
                                 self.folder / f"logs/{number}", {**self.env, "XDG_CACHE_HOME": str(self.work / host)})
            self.running[command] = host, words
        while command.running() and not (
                self.calm.is_set() if words[0] == "join" else time.time() > began + PATIENCE_SECONDS):
            time.sleep(0.05)
        left = command.running()
        command.kill()
        del self.running[command]
        lines = [{key: len(value) if key == "stages" else value for key, value in line.items()}
                 for line in command.lines() if line["type"] not in ("progress", "checkpoint", "steal")]
        stages = [stage["name"] for line in command.lines("summary") for stage in line.get("stages") or ()]
        asked: Line = dict(
            number=number, repo=repo, host=host, words=list(map(str, words)), began=began, ended=time.time(),
            code=command.process.returncode, left=left, struck=command in self.struck, lines=lines,
            sweeps_beside="sweep" in stages, said=command.err.read_text(errors="replace")[-1500:], **more)
        self.note("request", **asked)
        return asked

    def ask_minio(self, query: str, *options: str) -> str:
        return run(*self.hosts.prefix("store"), "curl", "-fsS", "--retry", 9, "--aws-sigv4", "aws:amz:us-east-1:s3",
                   "-u", f"{Minio.USER}:{Minio.SECRET}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *options,
                   f"{self.minio.url}/locked{query}").stdout

    def commands_on(self, hosts: Sequence[str]) -> list[Background]:
        return [command for command, (host, _) in list(self.running.items()) if host in hosts]

    def crash(self, hosts: Sequence[str]) -> None:
        for command in self.commands_on(hosts):
            self.struck.add(command)
            command.kill()

    @contextlib.contextmanager
    def lasting(self, kind: str, **fields: Any) -> Iterator[None]:
        began = time.time()
        yield
        self.note("fault", fault=kind, began=began, ended=time.time(), **fields)

    def strike(self, chance: random.Random) -> None:
        kinds = ["walker", "job", "command", "terminate", "machine", "pause", "cut", "source", "source"]
        kinds += ["slow source", "slow machine", "busy source", "target"]
        kinds += ["server", "pause server"] if self.servers else []
        kinds += ["late answers", "late answers", "late endpoint", "held writes"] if self.gates else []
        kind = chance.choice(2 * kinds + ["ledger", "log", "abort"])
        host, seconds = chance.choice(self.hosts.jobs), chance.uniform(1, 7) if chance.random() < 0.8 else 15
        here = self.commands_on([host])
        with self.lasting(kind, host=host):
            match kind:
                case "walker" | "job":
                    send([pid for command in here for pid in command.pids(kind)[:1]], signal.SIGKILL)
                case "command" | "terminate" if here:
                    self.struck.add(command := chance.choice(here))
                    (command.kill if kind == "command" else command.process.terminate)()
                case "machine":
                    with self.power:
                        self.crash([host])
                        if chance.random() < 0.5:
                            shutil.rmtree(self.work / host, ignore_errors=True)
                            self.note("cache lost", host=host)
                case "pause":
                    pause([pid for command in here for pid in command.pids()], seconds)
                case "cut":
                    others = [other for other in self.hosts.all if other != host]
                    self.hosts.partition([host], chance.sample(others, chance.randint(1, 7)), chance.random() < 0.3)
                    time.sleep(seconds)
                    self.hosts.heal()
                case "source":
                    with self.without_a_server(chance):
                        time.sleep(seconds)
                case "target":
                    with self.target_up, self.stopped(self.target, chance.choice(SIMFS_SERVERS)):
                        time.sleep(seconds)
                case "busy source":
                    with self.source_up:
                        self.set_source("--latency-us", "4000", "--slots", "2")
                    run(*self.simfs.prefix, BIN / "simfs", "load", self.simfs, "--load", 0.6, "--seconds", seconds,
                        code=None)
                    with self.source_up:
                        self.set_source("--latency-us", "150", "--slots", "32")
                case "slow source":
                    with self.source_up:
                        name = f"mds{chance.randrange(3)}"
                        self.set_source("--server", name, "--latency-us", "300000")
                        time.sleep(seconds)
                        self.set_source("--server", name, "--latency-us", "150")
                case "slow machine":
                    pids = [pid for command in here for pid in command.pids()]
                    for _ in range(int(10 * seconds)):
                        pause(pids, 0.09)
                        time.sleep(0.01)
                case "server":
                    with self.without_servers([chance.choice(list(self.servers))]):
                        time.sleep(seconds)
                case "pause server":
                    pause(chance.choice(list(self.servers.values())).background.pids(), seconds)
                case "late answers":
                    with contextlib.ExitStack() as late:
                        for gate in self.gates:
                            late.enter_context(gate.delaying(0.05, chance.uniform(1, 8)))
                        time.sleep(2 * seconds)
                case "late endpoint" | "held writes":
                    rule = (0.5, ()) if kind == "late endpoint" else (20, WRITES)
                    with chance.choice(self.gates).delaying(1, *rule):
                        time.sleep(seconds)
                case "log":
                    with self.source_up:
                        self.set_source("--drop-readers")
                case "abort":
                    self.ask("abort", f"backup-{chance.choice(['sim', 'disk'])}", *chance.choice([(), ("--keep",)]),
                             unchecked=True)
                case "ledger":
                    with self.servers_up:
                        self.lose_ledger()

    def set_source(self, *options: str) -> None:
        run(*self.simfs.prefix, BIN / "simfs", "set", self.simfs, *options)

    @contextlib.contextmanager
    def a_week_ago(self) -> Iterator[None]:
        self.set_source(f"--clock-skew={-7 * 86400}")
        yield
        for kind, number in itertools.product(("mds", "oss"), range(3)):
            self.set_source("--server", f"{kind}{number}", f"--clock-skew={self.chance.uniform(-2, 2):.3f}")

    @contextlib.contextmanager
    def mute_log(self) -> Iterator[None]:
        with self.source_up:
            self.set_source("--change-log", "mute")
            yield
            self.set_source("--change-log", "on")

    def commands_for(self, *words: str) -> list[Background]:
        return [command for command, (_, asked) in list(self.running.items()) if asked[:len(words)] == words]

    def leads(self) -> set[int]:
        """The jobs that have a connection to their own port."""
        found = set()
        for host in self.hosts.jobs:
            rows = [row.split() for row in run(*self.hosts.prefix(host), "ss", "-Htanp").stdout.splitlines()]
            sockets = [(row, int(pid)) for row in rows for pid in re.findall(r"pid=(\d+)", row[-1])]
            listening = {(row[3], pid) for row, pid in sockets if row[0] == "LISTEN"}
            found |= {pid for row, pid in sockets if row[0] == "ESTAB" and (row[4], pid) in listening}
        return found

    def strike_sweep(self, name: str, chance: random.Random) -> None:
        """Waits until a night of the source commits a part of its rolling rescan, and kills its lead or a job."""
        seen: dict[Background, int] = {}
        while not self.calm.wait(0.05):
            for command in self.commands_for("backup", name):
                count = sum(line["phase"] == "rolling rescan" for line in command.lines("checkpoint"))
                if count <= seen.setdefault(command, count):
                    continue
                jobs = {pid for each in [command, *self.commands_for("join", name)] for pid in each.pids("job")}
                leads = jobs & self.leads()
                kind, victims = chance.choice([("sweep's lead", leads), ("sweep's job", jobs - leads)])
                if victims:
                    with self.lasting(kind):
                        send([chance.choice(sorted(victims))], signal.SIGKILL)
                    return

    @contextlib.contextmanager
    def without_a_server(self, chance: random.Random) -> Iterator[None]:
        with self.source_up, self.stopped(self.simfs, chance.choice(SIMFS_SERVERS)):
            yield

    @contextlib.contextmanager
    def stopped(self, simfs: Simfs, server: str) -> Iterator[None]:
        run(*simfs.prefix, BIN / "simfs", "down", simfs.folder, server)
        yield
        run(*simfs.prefix, BIN / "simfs", "up", simfs.folder)

    @contextlib.contextmanager
    def without_servers(self, names: list[str]) -> Iterator[None]:
        with self.servers_up:
            for name in names:
                self.servers[name].stop()
            yield
            for name in names:
                self.servers[name].start()

    @contextlib.contextmanager
    def without_a_service(self, chance: random.Random) -> Iterator[None]:
        """The store, a majority of the ledger, or the server of the simfs source's root."""
        if self.servers and chance.random() < 0.7:
            with self.lasting("server"), self.without_servers(chance.choice([["store"], MEMBERS[:2]])):
                yield
        else:
            with self.lasting("source"), self.source_up, self.stopped(self.simfs, "mds0"):
                yield

    def lose_ledger(self) -> None:
        """The runs live on for a moment. Then they are stopped, as the manual asks before a rebuild."""
        if self.servers:
            while run(*self.hosts.prefix("etcd0"), "etcdctl", "--endpoints", ",".join(self.etcd.urls), "del",
                      "--prefix", "sheaf/", code=None).code:
                time.sleep(1)
        else:
            # Every other time, the one that was lost before comes back in its place.
            older, newer = Path(f"{self.ledger}-older"), Path(f"{self.ledger}-{next(self.numbers)}")
            os.rename(self.ledger, newer)
            if older.exists():
                older.rename(self.ledger)
            else:
                newer.rename(older)
        time.sleep(2)
        with self.power:
            self.crash(self.hosts.jobs)
            run(*self.hosts.prefix("job0"), self.program, "-r", self.places["origin"], "rebuild-ledger",
                env={**self.env, "XDG_CACHE_HOME": str(self.work / "job0")})
