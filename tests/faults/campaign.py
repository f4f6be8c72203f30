#!/usr/bin/env python3
"""Strikes runs on the one-machine cluster with a list of faults, and has check.py and the judge look at each.

It needs root, and PYTHONPATH=tests/system. Runs follow each other until every fault has met a busy one. It prints
a line for each run, and leaves the records in FOLDER.
"""

import argparse
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import check
from cluster import Cluster
from programs import BIN, Background, Line, Simfs, run, wait_until
from record import scratch_of

RECORD = Path(__file__).with_name("record.py")
ETCD = ["etcd0", "etcd1", "etcd2"]
JOB = ["--jobs", "1", "--walkers", "2"]
OUTAGE_SECONDS = 11  # longer than a takeover may take
MOST_RUNS = 60
CUTS = [f"cut-{far}-{way}" for way in ("both", "out", "in") for far in ("source", "store", "ledger", "peers")]
# These take a run to themselves: the recorder's faults, and the hosts that get them.
OWN_RUN = {"walkers+leads": (["kill-walkers", "kill-lead"], "job"), "late-host": (["oversleep"], "job3")}
FAULTS = [*OWN_RUN, "kill-host", "pause-host", "slow-host", "servers", "etcd-member", "everything", "upkeep", *CUTS]


class Run:
    """One backup or restore on every job host, recorded, and watched from the store's host."""

    def __init__(self, cluster: Cluster, folder: Path, command: list[str], source: Simfs, own: str) -> None:
        folder.mkdir()
        self.cluster, self.folder, self.command, self.source, self.own = cluster, folder, command, source, own
        self.hosts = cluster.hosts
        self.scratch = scratch_of(command)
        self.started: list[Background] = []
        self.watcher = self.record("store", "watch", *self.scratch)
        self.jobs = {host: self.start(host) for host in self.hosts.jobs}

    def record(self, host: str, *arguments: str) -> Background:
        machine = self.cluster.machines[self.hosts.jobs.index(host) if host in self.hosts.jobs else 0]
        command = [*self.hosts.prefix(host), sys.executable, "-B", RECORD, *arguments]
        env = machine.env | {"PATH": f"{BIN}:{os.environ['PATH']}"}
        self.started.append(Background(command, self.folder / f"{host}-{len(self.started)}", env))
        return self.started[-1]

    def start(self, host: str) -> Background:
        command = self.command if host == "job0" else ["join", "--wait", *self.scratch]
        faults, victims = OWN_RUN[self.own] if self.own else (list[str](), "")
        strikes = [f"--fault={fault}" for fault in faults if host.startswith(victims)]
        return self.record(host, "run", *strikes, *command, *JOB)

    def status(self) -> Line:
        return next(reversed(self.watcher.lines("status")), {})

    def open(self) -> bool:
        return self.jobs["job0"].running() and bool(self.status().get("run"))

    def all_busy(self, phase: str) -> bool:
        """Waits until every host has work that a fault can cost. False if the run ends first."""
        backup = self.jobs["job0"]
        seen = len(backup.lines("progress"))

        def busy() -> bool:
            return any(line["busy_walkers"] > 2 * (len(self.jobs) - 1) and phase in line["phase"]
                       for line in backup.lines("progress")[seen:][-1:])
        wait_until(lambda: busy() or not backup.running(), "work or the end", 300)
        return backup.running()

    def note(self, fault: str, **more: str) -> None:
        with (self.folder / "faults.out").open("a") as notes:
            print(json.dumps({"at": time.time(), "type": "fault", "fault": fault, **more}), file=notes)

    def busy_host(self, among: list[str]) -> str:
        """The first of them that owns a shard, if any does."""
        owners = {job.partition("-")[0] for job in self.status().get("shards", {}).values()}
        return next((host for host in among if self.hosts.address(host) in owners), among[0])

    def cut(self, far: str, way: str) -> None:
        host = self.busy_host(self.hosts.jobs)
        others = {"ledger": ETCD, "peers": [job for job in self.hosts.jobs if job != host]}.get(far, [far])
        sides = (others, [host]) if way == "in" else ([host], others)
        self.hosts.partition(*sides, one_way=way != "both")
        time.sleep(OUTAGE_SECONDS)
        self.hosts.heal()

    def lose_host(self, for_good: bool) -> None:
        host = self.busy_host(self.hosts.jobs[1:])
        self.jobs[host].kill() if for_good else self.jobs[host].signal_all(signal.SIGSTOP)
        self.note("lose-machine", job=f"{self.hosts.address(host)}-")
        time.sleep(OUTAGE_SECONDS)
        self.jobs[host].signal_all(signal.SIGCONT)
        if for_good and self.open():
            self.jobs[host] = self.start(host)

    def slow_host(self) -> None:
        shaper = [*self.hosts.prefix(self.busy_host(self.hosts.jobs[1:])), "tc", "qdisc"]
        run(*shaper, *"add dev eth0 root tbf rate 2mbit burst 64k latency 400ms".split())
        time.sleep(OUTAGE_SECONDS)
        run(*shaper, *"delete dev eth0 root".split())

    def kill_everything(self) -> None:
        servers = [self.cluster.minio, *self.cluster.etcd.members]
        for job in self.jobs.values():
            job.signal_all(signal.SIGKILL)
        for server in servers:
            server.stop()
        run(*self.source.prefix, BIN / "simfs", "restart", self.source.folder)
        for job in self.jobs.values():
            job.kill()
        for server in servers:
            server.start()
        self.cluster.minio.wait_ready()
        self.cluster.etcd.wait_ready()
        self.jobs = {host: self.start(host) for host in self.hosts.jobs}

    def strike(self, fault: str) -> None:
        self.note(fault, phase=self.status().get("phase", ""))
        if fault in CUTS:
            self.cut(*fault.split("-")[1:])
        elif fault in ("kill-host", "pause-host"):
            self.lose_host(for_good=fault == "kill-host")
        elif fault == "slow-host":
            self.slow_host()
        elif fault == "upkeep":  # no fault, but it must take nothing that the open run needs
            for command in (["forget", "--keep-last", "1"], ["prune", *JOB]):
                self.cluster.machines[1](*command)
        elif fault == "servers":
            run(*self.source.prefix, BIN / "simfs", "down", self.source.folder, "mds1", "oss2")
            time.sleep(7)  # longer than simfs's client hides an outage
            run(*self.source.prefix, BIN / "simfs", "restart", self.source.folder, "mds1", "oss2")
        elif fault == "etcd-member":
            for member in self.cluster.etcd.members:  # so that one of them is the leader
                member.stop()
                time.sleep(3)
                member.start()
                self.cluster.etcd.wait_ready()
        else:
            self.kill_everything()

    def finish(self, faults: list[str], phase: str) -> Line:
        """Takes faults off the list for as long as the run is open."""
        began = time.monotonic()
        try:
            while faults and faults[0] not in OWN_RUN and self.all_busy(phase):
                self.strike(faults.pop(0))
            self.jobs["job0"].wait(None)
            for command in [self.watcher, *self.jobs.values()]:
                if command.lines("status") or command.lines("checkpoint"):  # a late join waits for the next run
                    command.wait(None, 60)
        finally:
            for command in self.started:
                command.kill()
        record = check.read(sorted(self.folder.glob("*.out")))
        struck = [f"{line['fault']} {line.get('phase', '')}".strip() for line in check.of(record, "fault")]
        return {"seconds": round(time.monotonic() - began), **check.check(record),
                "faults": {fault: struck.count(fault) for fault in struck}}


class Campaign:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.source = cluster, options, cluster.source
        self.console = cluster.machines[0]
        self.runs = 0
        self.passed = True

    def report(self, name: str, result: Line, *judged: object) -> None:
        judge = run(*self.console.prefix, BIN / "simfs", "judge", self.source, *judged, env=self.console.env, code=None)
        (self.options.folder / f"{name}.judge").write_text(judge.stdout + judge.stderr)
        passed = result["passed"] and judge.code == 0
        self.passed &= passed
        print(json.dumps({"run": name, **result, "passed": passed, "judge": judge.lines("summary")}), flush=True)

    def struck(self, command: list[str], filesystem: Simfs, faults: list[str]) -> tuple[str, Line]:
        self.runs += 1
        name = f"{self.options.kind}-{self.runs}"
        own = faults[0] if faults and faults[0] in OWN_RUN else ""
        started = Run(self.cluster, self.options.folder / name, command + self.options.option, filesystem, own)
        result = started.finish(faults, self.options.phase)
        if own and result["faults"]:
            faults.pop(0)
        return name, result

    def backup(self, faults: list[str]) -> None:
        seed = self.options.seed + self.runs
        if self.options.kind == "incremental":
            run(*self.source.prefix, BIN / "simfs", "churn", self.source, "--files", self.options.files // 10,
                "--seed", seed)
        loop = f'while :; do "$0" churn {self.source} --seconds 600 --rate 1000 --seed {seed}; sleep 1; done'
        churn = Background([*self.source.prefix, "sh", "-c", loop, BIN / "simfs"], self.options.folder / "churn")
        try:
            full = ["--full"] if self.options.kind == "full" else []
            outcome = self.struck(["backup", self.source.url, *full], self.source, faults)
        finally:
            # Killed in the midst of setting an mtime, it would leave a change that no log shows.
            churn.signal_all(signal.SIGTERM)
            wait_until(lambda: not churn.pids(), "the end of the churn")
        self.report(*outcome)

    def restore(self, faults: list[str], alone: bool = False) -> None:
        """With `alone`, from a new machine and without the ledger; and then once more over the result."""
        folder = self.options.folder / "target"
        target = Simfs(folder, "--host", self.cluster.hosts.address("source"), "--preset", "empty",
                       prefix=self.source.prefix)
        try:
            command = ["restore", "latest", target.url]
            if not alone:
                scratch = ["--scratch", self.cluster.minio.location("scratch")]
                self.report(*self.struck(command + scratch, target, faults), "--restored", target)
            for name in ("store-alone", "repeated") if alone else ():
                done = self.console(*command, *JOB[:2], "--walkers", 4, "--json", code=None,
                                    env={"XDG_CACHE_HOME": str(self.options.folder / "new-machine")})
                self.report(name, {"passed": done.code == 0, "summary": done.lines("summary")}, "--restored", target)
        finally:
            target.stop()
            shutil.rmtree(folder)

    def lose_ledger(self) -> None:
        """Puts the ledger back by one snapshot, rebuilds it, and at last does without it."""
        etcd, live, old = self.cluster.etcd, self.options.folder / "etcd", self.options.folder / "etcd-old"
        for source, destination in ((live, old), (old, live)):
            etcd.stop()
            shutil.rmtree(destination, ignore_errors=True)
            shutil.copytree(source, destination)
            for member in etcd.members:
                member.start()
            etcd.wait_ready()
            if source == live:
                self.backup([])
        writers = (["backup", self.source.url], ["forget", "--keep-last", "1"], ["prune"])
        answers = [self.console(*command, code=None) for command in writers]
        refused = all(answer.code == 1 and "rebuild-ledger" in answer.stderr for answer in answers)
        self.report("stale-ledger", {"passed": refused, "answers": [answer.stderr for answer in answers]})
        self.console("rebuild-ledger")
        self.backup([])
        self.console("backup", self.source, *JOB)  # One under churn may have busy files, and then restores with 3.
        etcd.stop()
        self.restore([], alone=True)

    def go(self) -> None:
        faults = list(self.options.faults)
        if self.options.kind != "full":
            self.console("backup", self.source, *JOB)
        if self.options.kind == "ledger":
            return self.lose_ledger()
        while faults:
            assert self.runs < MOST_RUNS, f"no run kept all hosts busy for {faults}"
            self.restore(faults) if self.options.kind == "restore" else self.backup(faults)
        if self.options.kind != "restore":
            self.console("check", "--read-data", *JOB)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["full", "incremental", "restore", "ledger"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT", help=" ".join(FAULTS))
    parser.add_argument("--phase", default="", help="strike only in this one")
    parser.add_argument("--option", action="append", default=[], help="for backup or restore: --option=--max-ops=9000")
    parser.add_argument("--files", type=int, default=500000)
    parser.add_argument("--seed", type=int, default=1, help="of the churn")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    cluster = Cluster(options.folder, 4, "--files", options.files, "--sizes", "tiny")
    try:
        campaign = Campaign(cluster, options)
        campaign.go()
    finally:
        cluster.stop()
    return 0 if campaign.passed else 1


if __name__ == "__main__":
    sys.exit(main())
