#!/usr/bin/python3
"""Runs all of a site's commands side by side, under churn and faults, and holds their record against the promises.

Three machines back up a simfs and a disk, in whole and in short nights. Beside that they restore every snapshot, forget
with a class, prune, check, erase leavers, lock the bucket, pull into a vault on tape, and roll targets back while their
users work. It needs root, PYTHONPATH=tests/system, and minio and etcd for `--store s3`. It leaves FOLDER/record.jsonl
and FOLDER/logs, and ends as `storm_check.py --plant` does. A seed fixes what is drawn, but not when it falls.
"""

import argparse
import contextlib
import functools
import os
import queue
import random
import shutil
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

from programs import BIN, Line, run, wait_until
from storm_check import KEPT, judge
from storm_files import CLASS, seconds
from storm_site import Site
from storm_targets import Round
from storm_users import Users, inventory
from tapes import Hsm

CONFIGURATION = """
[[source]]
name = "{name}"
path = "{path}"
projects = ["/p/*"]
keep-last = {kept}
[[source.class]]
name = "long"
projects = {projects}
keep-last = {kept_longer}
"""
UNCAPPED = ("--max-ops", 0)
MANNERS = [(), (), (), ("--greedy",), ("--no-greedy",)]
TRIES = 5


def lines(asked: Line, kind: str) -> list[Line]:
    return [line for line in asked["lines"] if line["type"] == kind]


class Storm:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.options, self.chance = options, random.Random(options.seed + 1)
        self.site = site = Site(options, stack)
        self.users = {name: Users(name, top, options.seed, site.note, long_ago) for name, top, long_ago in (
            ("sim", site.mount, site.a_week_ago()), ("disk", site.disk.path, contextlib.nullcontext()))}
        self.sources = {"sim": f"{site.simfs}/site", "disk": str(site.disk.path / "site")}
        # With --cross-mounts the disk has no log, and nothing opens by its id, as on NFS.
        self.always: dict[str, list[str]] = {"sim": [], "disk": ["--cross-mounts"] if options.seed % 4 else []}
        self.configured = ("-c", site.work / "site.toml")
        self.configured[1].write_text("".join(
            CONFIGURATION.format(name=name, path=path, kept=KEPT, kept_longer=KEPT + 2,
                                 projects=[f"/{project}" for project in CLASS])
            for name, path in self.sources.items()))
        self.tape, self.tape_lock = Hsm(Path(site.places["vault"]), site.work / "tapes"), threading.Lock()
        self.recalls_served, self.oldest_look = 0, time.time()
        self.erased_in_origin: queue.Queue[tuple[str, int, list[str]]] = queue.Queue()
        self.locks: list[Line] = []
        self.listed: set[str] = set()  # the snapshots whose list of skipped entries is in the record
        self.projects: dict[str, set[str]] = {}  # those with files, of each snapshot that has been restored
        self.newest: dict[str, str] = {}  # of each source's among those

    def set_up(self) -> None:
        site = self.site
        requests = [site.ask("init", "--ledger", site.ledger), site.ask("init", repo="vault")]
        if self.options.old:
            for name in 3 * list(self.sources):
                for _ in range(150):
                    self.users[name].step()
                site.ask("backup", self.sources[name], "--name", name, *self.always[name], source=name)
            self.snapshots()
            requests += [site.ask("forget", "--keep-last", 2, unchecked=True), site.ask("prune", "--max-unused", 0),
                         site.ask("copy", "--to", site.places["vault"])]
            site.program = BIN / "sheaf"
            site.note("upgraded", copied=[snapshot["id"] for snapshot in self.snapshots(repo="vault")])
        if (BIN / "cheap_key").exists():
            run(*site.hosts.prefix("job0"), BIN / "cheap_key",
                env={**site.env, "SHEAF_REPOSITORY": site.places["origin"], "XDG_CACHE_HOME": str(site.work / "job0")})
        requests += [site.ask("set", "cold", "on", repo=repo) for repo in list(site.places)[self.options.seed % 2:]]
        assert all(asked["code"] == 0 for asked in requests), [asked["said"] for asked in requests]
        for snapshot in self.snapshots():
            self.restore(snapshot["id"])

    def snapshots(self, *view: object, repo: str = "origin", lock: int | None = None) -> list[Line]:
        return lines(self.site.ask("snapshots", *view, repo=repo, lock=lock), "snapshot")

    def restore(self, snapshot: str, *view: object, repo: str = "origin", lock: int | None = None) -> None:
        site, host = self.site, self.chance.choice(self.site.hosts.jobs)
        ask = functools.partial(site.ask, repo=repo, host=host, snapshot=snapshot, lock=lock)
        target, recall = site.work / f"out-{next(site.numbers)}", ["--recall", *self.tape.options] * (repo == "vault")
        began = time.time()
        if snapshot not in self.listed and not any(ask("skipped", snapshot, *view)["code"] in (0, 3)
                                                   for _ in range(TRIES)):
            return  # The checker wants a cause for each of those failures.
        self.listed.add(snapshot)
        for _ in range(TRIES):
            asked = ask("restore", snapshot, target, "--with-lost", "--no-layouts", *view, *recall)
            if asked["code"] in (0, 3):
                site.note("restored", request=asked["number"], began=began, files=(files := inventory(target)))
                self.projects[snapshot] = {file.path[:4] for file in files if file.path.startswith("p/p")}
            if asked["code"] in (0, 3) or "forgotten" in asked["said"]:
                break
        shutil.rmtree(target, ignore_errors=True)

    def night(self, name: str, *options: object, **more: Any) -> Line:
        period = "10min"
        if name == "sim" and self.chance.random() < 0.7:
            # Most of the tree is then due, and none of it is late.
            period = f"{int(0.6 * (time.time() - self.oldest_look)) + 3}s"
        asked = self.site.ask("backup", name, *self.configured, *self.always[name], "--checkpoint-interval", 0.3,
                              "--rescan-every", period, *options, *self.chance.choice(MANNERS), source=name, **more)
        for line in lines(asked, "summary"):
            if name == "sim" and line.get("oldest_look"):
                self.oldest_look = seconds(line["oldest_look"])
        for snapshot in [line["snapshot"] for line in lines(asked, "summary") if line["snapshot"]]:
            for words in (("snapshots",), ("projects", snapshot, "--all")):
                any(self.site.ask(*words, snapshot=snapshot)["code"] in (0, 3) for _ in range(TRIES))
            self.restore(snapshot)
            if snapshot in self.projects:
                self.newest[name] = snapshot
        return asked

    def night_in_an_outage(self, chance: random.Random, *options: object) -> Line:
        with ThreadPoolExecutor(1) as thread:
            with self.site.without_a_service(chance):
                night = thread.submit(self.night, "sim", *options, *UNCAPPED, starts_in_an_outage=True)
                time.sleep(chance.uniform(11, 15))
            return night.result()

    def erase(self, name: str, leaver: int, paths: list[str], repo: str) -> bool:
        def erases(path: str) -> bool:
            asked = self.site.ask("erase", "--source", name, "--path", path, "--reason", "storm", "--everywhere",
                                  "--even-if-absent", repo=repo, source=name, serials=serials)
            return asked["code"] in (0, 3) and all(
                each["kind"] != "hold" for line in lines(asked, "summary") for each in line["kept_by"])
        serials = self.users[name].belongings[leaver]
        done = all(any(erases(path) for _ in range(2)) for path in paths)
        if done:
            self.site.note("erased", repo=repo, source=name, serials=serials)
        return done

    def nights(self, name: str) -> None:
        """A leaver's directory moves, and is deleted that day or the next. Some nights later it is erased."""
        site, users, chance = self.site, self.users[name], random.Random(f"{self.options.seed}{name}")
        kind: tuple[str, ...] = ()
        paths: list[str] = []
        is_deleted = False
        while not site.calm.is_set():
            short = ("--stop-at", f"{chance.randint(5, 10)}s", "--max-ops", chance.choice([30, 100, 100, 400]))
            if name == "sim" and chance.random() < 0.2:
                with site.lasting("source"), site.without_a_server(chance):
                    asked = self.night(name, *kind, *UNCAPPED, "--stop-at", "30s")
            elif name == "sim" and chance.random() < 0.15:
                asked = self.night_in_an_outage(chance, *kind, *chance.choice([(), ("--stop-at", "60s")]))
            else:
                paces = [*3 * [short], UNCAPPED, ("--max-ops", 1500)]
                if name == "sim" and not kind:
                    self.hide_changes(3)
                    paces += 3 * [("--max-ops", 500)]  # with time for the sweep to end
                asked = self.night(name, *kind, *chance.choice(paces))
            if not any(line.get("snapshot") for line in lines(asked, "summary")):
                kind = () if asked["code"] == 2 else kind
                continue
            kind = chance.choice([(), (), (), (), ("--rescan",), ("--full",)])
            if not users.leavers or not paths and chance.random() < 0.6:
                continue
            leaver = users.leavers[0]
            with site.source_up:
                if not paths:
                    paths.append(str(users.path(leaver).relative_to(users.root)))
                    users.move(leaver, users.projects[-2])
                    paths.append(str(users.path(leaver).relative_to(users.root)))
                if not is_deleted and (is_deleted := chance.random() < 0.6):
                    for serial in [*users.belongings[leaver], leaver]:
                        users.delete(serial)
            if is_deleted and chance.random() < 0.6 and self.erase(name, leaver, paths, "origin"):
                self.erased_in_origin.put((name, users.leavers.pop(0), paths))
                paths, is_deleted = [], False

    def churn(self, name: str) -> None:
        with self.site.source_up if name == "sim" else threading.Lock():
            self.users[name].step()
        # Bursts, ordinary work, and pauses in which a night without a log can be proved.
        time.sleep(self.chance.expovariate([60, 8, 8, 0.3][int(time.time() / 8) % 4]))

    def hide_changes(self, count: int) -> None:
        with self.site.mute_log():
            for _ in range(min(count, len(self.users["sim"].untouched) - 1)):
                self.users["sim"].step_unlogged()

    def hide_a_change(self) -> None:
        self.site.calm.wait(self.chance.uniform(2, 30))
        self.hide_changes(1)

    def strike_sweep(self) -> None:
        self.site.strike_sweep("sim", self.chance)
        self.site.calm.wait(self.chance.uniform(0, 12))

    def upkeep(self) -> None:
        self.site.ask("forget", *self.configured, host="job0")
        self.site.ask("prune", "--max-unused", self.chance.choice([0, 0, 22]), host="job0")
        self.site.calm.wait(3)

    def read_again(self) -> None:
        if snapshots := self.snapshots():
            self.restore(self.chance.choice(snapshots)["id"])
            self.site.ask("check", *self.chance.choice([(), ("--read-data",)]), host="job1")
        self.site.calm.wait(3)

    def roll_back(self, chance: random.Random, scratch: Path) -> None:
        if not self.site.calm.wait(1) and self.newest:
            name, this = chance.choice(sorted(self.newest)), Round(self.site, chance, scratch)
            if this.fill(snapshot := self.newest[name], sorted(self.projects[snapshot])):
                this.roll_back(self.newest[name])
            this.clear()

    def crash_in_a_rescan(self) -> None:
        """All machines at once, which the drawn faults seldom do. The same command must finish it."""
        with ThreadPoolExecutor(1) as thread:
            thread.submit(self.night, "sim", "--rescan", "--max-ops", 30)
            wait_until(lambda: self.site.commands_for("backup", "sim"), "the backup")[0].wait_for("checkpoint")
            self.site.crash(self.site.hosts.jobs)
        self.night("sim", "--rescan", *UNCAPPED)

    def lock(self) -> None:
        asked = self.site.ask("lock", "--for", "1h", "--inventories", self.site.work / "inventories", host="job2")
        if any("inventory" in line for line in lines(asked, "summary")):
            self.locks.append(asked)
        self.site.calm.wait(5)

    def pull(self) -> None:
        site = self.site
        if not self.snapshots():
            site.calm.wait(3)
            return
        pull = site.ask("copy", "--to", site.places["vault"], "--vault", host="job2")
        for alarm in lines(pull, "alarm"):
            site.ask("hold", alarm["snapshot"], "--release", repo="vault")
        snapshots = self.snapshots(repo="vault")
        with self.tape_lock:
            self.tape.archive()
        if pull["code"] in (0, 3) and not self.erased_in_origin.empty():
            self.erase(*self.erased_in_origin.get(), "vault")
        if snapshots:
            site.ask("forget", "--keep-daily", 1, repo="vault", host="job2")
            site.ask("prune", "--max-unused", 0, repo="vault", host="job2")
            with self.tape_lock:
                site.note("tape", read=sorted(self.tape.touched()), offline=len(self.tape.offline))
            self.restore(self.chance.choice(snapshots)["id"], repo="vault")

    def serve_recalls(self) -> None:
        while True:
            time.sleep(0.3)
            with self.tape_lock:
                for name in self.tape.asked()[self.recalls_served:]:
                    self.recalls_served += 1
                    if name in self.tape.offline:
                        self.tape.deliver(name)

    def repeat(self, work: Callable[..., object], *arguments: object) -> None:
        try:
            while not self.site.calm.is_set():
                work(*arguments)
        except Exception:
            self.site.note("broken", error=traceback.format_exc())

    def lend(self, host: str) -> None:
        self.site.ask("join", self.chance.choice(list(self.sources)), "--wait", host=host)
        self.site.calm.wait(0.5)

    def lend_to_restores(self, scratch: Path) -> None:
        self.site.ask("join", "--wait", "--scratch", scratch)
        self.site.calm.wait(0.5)

    def rage(self) -> None:
        site = self.site
        parts: list[tuple[object, ...]] = [(self.upkeep,), (self.read_again,), (self.pull,)]
        parts += [(self.hide_a_change,), (self.strike_sweep,)]
        parts += [(work, name) for work in (self.churn, self.nights) for name in self.sources]
        parts += [(self.lend, host) for host in site.hosts.jobs]
        for scratch in (site.work / "scratch0", site.work / "scratch1"):
            parts += [(self.roll_back, random.Random(f"{self.options.seed}{scratch.name}"), scratch),
                      (self.lend_to_restores, scratch)]
        parts += [(self.lock,)] * bool(site.servers)
        threads = [threading.Thread(target=self.repeat, args=part, daemon=True) for part in parts]
        for thread in [*threads, threading.Thread(target=self.serve_recalls, daemon=True)]:
            thread.start()
        chance, end = random.Random(self.options.seed + 2), time.time() + self.options.seconds
        while time.time() < end:
            time.sleep(chance.uniform(0.1, self.options.lull))
            site.strike(chance)
        site.calm.set()
        for thread in threads:
            thread.join()

    def clear_up(self) -> None:
        """All must work again. Then the origin loses every snapshot, and its inventories must still restore."""
        site = self.site
        site.note("calm")
        for name in self.sources:
            site.note("recovered", source=name, code=next(
                (0 for _ in range(4) if self.night(name, *UNCAPPED)["code"] == 0), 1))
        self.night_in_an_outage(self.chance)
        self.upkeep()
        self.crash_in_a_rescan()
        self.pull()
        for repo in site.places:
            site.ask("check", "--read-data", "--skip-offline", repo=repo)
            self.restore_some(4, repo=repo)
        if not site.servers:
            return
        self.lock()
        for hold in lines(site.ask("hold"), "hold"):
            site.ask("hold", hold["snapshot"], "--release", unchecked=True)
        for name in {snapshot["source"] for snapshot in self.snapshots()}:
            site.ask("forget", "--source", name, "--all", unchecked=True)
        site.ask("prune", "--max-unused", 0, host="job0")
        for lock in self.chance.sample(self.locks, min(len(self.locks), 4)):
            view = ("--inventory", lines(lock, "summary")[0]["inventory"])
            site.ask("check", "--read-data", *view, lock=lock["number"])
            self.restore_some(1, *view, lock=lock["number"])

    def restore_some(self, most: int, *view: object, repo: str = "origin", lock: int | None = None) -> None:
        snapshots = self.snapshots(*view, repo=repo, lock=lock)
        for snapshot in self.chance.sample(snapshots, min(len(snapshots), most)):
            self.restore(snapshot["id"], *view, repo=repo, lock=lock)


def isolate() -> None:
    """Starts this program again in namespaces of its own, so that no process or mount outlives it."""
    if "STORM_INSIDE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh",
                               "-c", '"$@"; exit $?', "storm", sys.executable, "-B", *sys.argv],
                   {**os.environ, "STORM_INSIDE": "1"})
    run("mount", "-t", "tmpfs", "run", "/run")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--seconds", type=int, default=240, help="of faults")
    parser.add_argument("--lull", type=float, default=6, help="the most seconds between two faults")
    parser.add_argument("--store", choices=["dir", "s3", "gates"], default="dir",
                        help="gates: S3 behind three endpoints that are often late")
    parser.add_argument("--old", type=Path, metavar="DIR", help="the programs of release 0.4.0, for the first nights")
    options = parser.parse_args()
    isolate()
    (options.folder / "logs").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        storm = Storm(options, stack)
        storm.set_up()
        storm.rage()
        storm.clear_up()
        storm.site.note("uploads", sent=[[*request, count] for request, count in storm.site.uploads.items()])
    return judge(options.folder / "record.jsonl", plants=True)


if __name__ == "__main__":
    sys.exit(main())
