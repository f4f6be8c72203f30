#!/usr/bin/python3
"""Plays a year of uneven nights on simfs, with upkeep killed at random, and judges what is kept."""

import argparse
import datetime
import json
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

POLICY = ("--keep-daily", 30, "--keep-monthly", 12)
# The first and the last nights change the same number of files, so that they can be compared.
COMPARED_NIGHTS = 7
Figures = dict[str, Any]


def timed(action: Callable[[], object]) -> Figures:
    started = time.monotonic()
    action()
    return {"seconds": round(time.monotonic() - started, 3)}


def show(kind: str, figures: Figures) -> None:
    print(json.dumps({"type": kind, **figures}), flush=True)


class Year:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options
        self.random = random.Random(options.seed)
        self.repo = Sheaf(folder / "sheaf", folder / "repo")
        self.width = ("--jobs", options.jobs, "--walkers", options.walkers)
        self.source = Simfs(folder / "source", "--files", options.files, "--sizes", options.sizes)
        self.kills = 0

    def back_up(self, night: int) -> Figures:
        day = datetime.date.today() - datetime.timedelta(days=self.options.nights - night + 1)
        summary: Figures = {}
        cost = timed(lambda: summary.update(self.repo.backup(self.source, "--time", day, *self.width)))
        assert summary["mode"] == ("full" if night == 1 else "log"), summary
        counts = {name: summary[name] for name in ("files_read", "bytes_read", "bytes_stored", "source_operations")}
        return {"night": night, **cost, **counts}

    def change(self, night: int) -> None:
        compared = night <= 1 + COMPARED_NIGHTS or night > self.options.nights - COMPARED_NIGHTS
        share = 0.01 if compared else min(0.1, self.random.lognormvariate(-5, 1))
        simfs("churn", self.source, "--files", max(1, int(share * self.options.files)), "--seed", night)
        if not compared and night % 10 == 0:
            simfs("churn", self.source, "--seconds", 0.1, "--rate", 2000, "--seed", night)

    def keep_up(self, *command: object) -> None:
        """Half of the time it is killed, at any point of its usual length."""
        process = self.repo.start(*command, *self.width)
        if self.random.random() < 0.5:
            time.sleep(self.random.uniform(0, self.options.kill_within))
            if process.running():
                self.kills += 1
                return process.kill()
        process.wait()

    def restore(self, judged: bool) -> Figures:
        target = Simfs(self.folder / "target", "--preset", "empty")
        try:
            cost = timed(lambda: self.repo("restore", "latest", target, *self.width))
            if judged:
                simfs("judge", self.source, "--restored", target, env=self.repo.env)
        finally:
            target.stop()
            shutil.rmtree(self.folder / "target")
        newest = self.repo.json("snapshots")[-1]
        return {**cost, "files": newest["files"], "bytes": newest["bytes"]}

    def best_restore(self) -> Figures:
        return min((self.restore(judged=attempt == 0) for attempt in range(3)), key=lambda cost: float(cost["seconds"]))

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

    def play(self) -> Figures:
        self.repo("init")
        self.back_up(1)
        stored_per_byte = self.stored_bytes() / self.live_bytes(["latest"])
        first_restore = self.best_restore()
        nights = []
        for night in range(2, self.options.nights + 1):
            self.change(night)
            nights.append(self.back_up(night))
            show("night", nights[-1])
            self.keep_up("forget", *POLICY, "--prune")
            if night % 7 == 0:
                self.keep_up("check", "--instalments", 4)
        last_prune = timed(lambda: self.repo("forget", *POLICY, "--prune", *self.width))
        check = timed(lambda: self.repo("check", "--read-data", *self.width))
        kept = [line["id"] for line in self.repo.json("snapshots")]
        for snapshot in kept:
            simfs("judge", self.source, snapshot, env=self.repo.env)
        path = self.repo.paths()[-1]

        def per_file(some: list[Figures], cost: str) -> float:
            return float(statistics.median(night[cost] / night["files_read"] for night in some))
        early, late = nights[:COMPARED_NIGHTS], nights[-COMPARED_NIGHTS:]
        growth = {f"night_growth_in_{cost}": per_file(late, cost) / per_file(early, cost)
                  for cost in ("seconds", "bytes_stored", "source_operations")}
        return {
            "snapshots_judged": len(kept), "kills": self.kills, **growth,
            "stored_bytes": self.stored_bytes(),
            "disk_bytes": int(run("du", "-sB1", self.repo.path).stdout.split()[0]),
            "stored_over_live": self.stored_bytes() / (stored_per_byte * self.live_bytes(kept)),
            "first_restore": first_restore, "last_restore": self.best_restore(),
            "versions": timed(lambda: self.repo("versions", path)), "prune": last_prune, "check": check,
        }


def misses(year: Figures) -> list[str]:
    def rate(restore: Figures) -> float:
        return float(restore["files"] / restore["seconds"])
    targets = {
        "a late night costs at most 1.5 times an early one": year["night_growth_in_seconds"] <= 1.5,
        "the repository is at most 1.3 times its live data": year["stored_over_live"] <= 1.3,
        "the last restore has half the first one's rate": rate(year["last_restore"]) >= rate(year["first_restore"]) / 2,
        "versions answers within 2 s": year["versions"]["seconds"] <= 2,
    }
    return [target for target, met in targets.items() if not met]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("nights", 365), ("files", 100000), ("seed", 1), ("jobs", 2), ("walkers", 2)):
        parser.add_argument(f"--{name}", type=int, default=default)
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
    shutil.rmtree(folder)
    show("summary", {**figures, "misses": misses(figures)})
    return 1 if misses(figures) else 0


if __name__ == "__main__":
    sys.exit(main())
