#!/usr/bin/python3
"""Plays a year of uneven nights on simfs, with upkeep killed at random, and judges what is kept.

Turn about with its last nights, a twin of the site plays its own first nights after the full backup, with as many
changes. So the two are compared under the same load of the machine. It needs Debian's faketime.
With --cold, each night's large bundles go to an imitated tape, and nothing but a last restore may read them.
"""

import argparse
import datetime
import json
import os
import random
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))
from programs import Sheaf, Simfs, run, simfs  # noqa: E402
from tapes import Hsm  # noqa: E402

POLICY = ("--keep-daily", 30, "--keep-monthly", 12)
COMPARED_NIGHTS = 7
RESTORES = 3
# A few changed files are looked at each night until they are two days old, which none gets to be in a year that takes
# minutes. So they are let go by one backup with a later clock, before the nights that are compared.
DAYS_LATER = ("env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "+3d")
Figures = dict[str, Any]


def timed(action: Callable[[], object]) -> Figures:
    started, before = time.monotonic(), os.times()
    action()
    cpu = sum(os.times()[2:4]) - sum(before[2:4])  # of the children
    return {"seconds": round(time.monotonic() - started, 3), "cpu_seconds": round(cpu, 3)}


def show(kind: str, figures: Figures) -> None:
    print(json.dumps({"type": kind, **figures}), flush=True)


class Year:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options
        self.random = random.Random(options.seed)
        self.repo = Sheaf(folder / "sheaf", folder / "repo")
        self.young = Sheaf(folder / "young-sheaf", folder / "young-repo")
        self.width = ("--jobs", options.jobs, "--walkers", options.walkers)
        self.source = Simfs(folder / "source", "--files", options.files, "--sizes", options.sizes)
        self.twin = Simfs(folder / "twin", "--files", options.files, "--sizes", options.sizes)
        self.kills = 0
        self.ahead = ""  # the snapshot that was made with the later clock
        self.tape = Hsm(self.repo.path, folder / "tapes")

    def back_up(self, repo: Sheaf, night: int, mode: str = "log") -> Figures:
        day = datetime.date.today() - datetime.timedelta(days=self.options.nights - night + 1)
        summary: Figures = {}
        source = self.source if repo is self.repo else self.twin
        cost = timed(lambda: summary.update(repo.backup(source, "--time", day, *self.width)))
        assert summary["mode"] == mode, summary
        self.tape.archive()
        counts = {name: summary[name] for name in ("files_read", "bytes_read", "bytes_stored", "source_operations")}
        return {"night": night, **cost, **counts}

    def change(self, source: Simfs, night: int, compared: bool) -> None:
        share = 0.01 if compared else min(0.1, self.random.lognormvariate(-5, 1))
        simfs("churn", source, "--files", max(1, int(share * self.options.files)), "--seed", night)
        if not compared and night % 10 == 0:
            simfs("churn", source, "--seconds", 0.1, "--rate", 2000, "--seed", night)

    def keep_up(self, *command: object) -> None:
        """Half of the time it is killed, at any point of its usual length."""
        process = self.repo.start(*command, *self.width)
        if self.random.random() < 0.5:
            time.sleep(self.random.uniform(0, self.options.kill_within))
            if process.running():
                self.kills += 1
                return process.kill()
        process.wait()

    def restore(self, repo: Sheaf, judged: bool) -> float:
        target = Simfs(self.folder / "target", "--preset", "empty")
        try:
            seconds: float = timed(lambda: repo("restore", "latest", target, *self.width))["seconds"]
            if judged:
                simfs("judge", self.source, "--restored", target, env=repo.env)
        finally:
            target.stop()
            shutil.rmtree(self.folder / "target")
        return seconds

    def compare_restores(self) -> Figures:
        """The newest snapshot, against a first snapshot of the same files."""
        self.young.backup(self.source, "--full", *self.width)
        pairs = [(self.restore(self.repo, turn == 0), self.restore(self.young, False)) for turn in range(RESTORES)]
        return {"restore_seconds": pairs, "restore_rate": statistics.median(young / old for old, young in pairs)}

    def play_nights(self) -> Figures:
        last_alone = self.options.nights - COMPARED_NIGHTS
        pairs = []
        for night in range(2, self.options.nights + 1):
            self.change(self.source, night, compared=night > last_alone)
            self.repo.prefix = DAYS_LATER if night == last_alone else ()
            cost = self.back_up(self.repo, night)
            self.repo.prefix = ()
            show("night", cost)
            if night == last_alone:
                # The judge goes by a snapshot's times, and would later miss in this one what has changed since.
                self.ahead = self.repo.json("snapshots")[-1]["id"]
                if not self.options.cold:
                    simfs("judge", self.source, self.ahead, env=self.repo.env)
                self.young("init")
                self.back_up(self.young, night, "full")
            if night > last_alone:
                self.change(self.twin, night, compared=True)
                pairs.append((cost, self.back_up(self.young, night)))
                show("young_night", pairs[-1][1])
            self.keep_up("forget", *POLICY, "--prune")
            if night % 7 == 0:
                self.keep_up("check", "--instalments", 4)
        return {f"night_growth_in_{cost}": sum(old[cost] for old, _ in pairs) / sum(young[cost] for _, young in pairs)
                for cost in ("seconds", "cpu_seconds", "bytes_stored", "source_operations")}

    def live_bytes(self, snapshots: list[str]) -> int:
        """The plain size of every version of every file that some snapshot holds."""
        versions = set()
        for snapshot in snapshots:
            for line in self.repo("ls", snapshot, "--by-id").stdout.splitlines():
                fields = line.split("\t")
                if fields[0] == "o":
                    versions.add((fields[1], fields[13], int(fields[9])))
        return sum(size for _, _, size in versions)

    def stored_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.repo.path.rglob("*") if path.is_file())

    def restore_from_tape(self) -> Figures:
        """It leaves all bundles online."""
        assert not self.tape.touched()
        sizes = {str(path): path.stat().st_size for path in self.repo.path.glob("large/*/*")}
        warm_share = 1 - sum(sizes.values()) / self.stored_bytes()
        target = Simfs(self.folder / "from-tape", "--preset", "empty")
        try:
            listed = self.repo("restore", "latest", target, "--list-objects").stdout.splitlines()
            restore = self.repo.start("restore", "latest", target, "--recall", *self.tape.options, *self.width)
            while restore.running():
                for name in self.tape.offline.intersection(self.tape.asked()):
                    self.tape.deliver(name)
                time.sleep(0.1)
            restored = restore.wait().summary["bytes"]
            assert sorted(self.tape.asked()) == sorted(listed)
            for name in self.tape.offline.intersection(sizes):
                self.tape.deliver(name)
            simfs("judge", self.source, "--restored", target, env=self.repo.env)
        finally:
            target.stop()
        return {"warm_share": warm_share, "cold_bundles": len(sizes), "cold_bytes": sum(sizes.values()),
                "recalled_bundles": len(listed), "recalled_bytes": sum(sizes[name] for name in listed),
                "restored_bytes": restored}

    def play(self) -> Figures:
        self.repo("init")
        if self.options.cold:
            self.repo("set", "cold", "on")
        self.back_up(self.repo, 1, "full")
        stored_per_byte = self.stored_bytes() / self.live_bytes(["latest"])
        growth = self.play_nights()
        last_prune = timed(lambda: self.repo("forget", *POLICY, "--prune", *self.width))
        if self.options.cold:
            show("tape", self.restore_from_tape())
        check = timed(lambda: self.repo("check", "--read-data", *self.width))
        kept = [line["id"] for line in self.repo.json("snapshots")]
        for snapshot in set(kept) - {self.ahead}:
            simfs("judge", self.source, snapshot, env=self.repo.env)
        path = self.repo.paths()[-1]
        return {
            "snapshots_judged": len(kept) - self.options.cold, "kills": self.kills, **growth,
            "stored_bytes": self.stored_bytes(),
            "disk_bytes": int(run("du", "-sB1", self.repo.path).stdout.split()[0]),
            "stored_over_live": self.stored_bytes() / (stored_per_byte * self.live_bytes(kept)),
            **self.compare_restores(),
            "versions": timed(lambda: self.repo("versions", path)), "prune": last_prune, "check": check,
        }


def misses(year: Figures) -> list[str]:
    targets = {
        "a late night costs at most 1.5 times an early one": year["night_growth_in_seconds"] <= 1.5,
        "and makes at most 1.5 times the requests": year["night_growth_in_source_operations"] <= 1.5,
        "the repository is at most 1.3 times its live data": year["stored_over_live"] <= 1.3,
        "the last restore has half the first one's rate": year["restore_rate"] >= 0.5,
        "versions answers within 2 s": year["versions"]["seconds"] <= 2,
    }
    return [target for target, met in targets.items() if not met]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("nights", 365), ("files", 100000), ("seed", 1), ("jobs", 2), ("walkers", 2)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--cold", action="store_true")
    parser.add_argument("--sizes", default="small")
    parser.add_argument("--kill-within", type=float, default=0.7, help="seconds")
    parser.add_argument("--scratch", help="where the servers and the repository go")
    options = parser.parse_args()
    # After a failure the folder stays, to be looked into.
    folder = Path(tempfile.mkdtemp(prefix="sheaf-year-", dir=options.scratch))
    year = Year(folder, options)
    try:
        figures = year.play()
    finally:
        year.repo.stop()
        year.source.stop()
        year.twin.stop()
    shutil.rmtree(folder)
    show("summary", {**figures, "misses": misses(figures)})
    return 1 if misses(figures) else 0


if __name__ == "__main__":
    sys.exit(main())
