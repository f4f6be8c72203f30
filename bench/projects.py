#!/usr/bin/python3
"""Drills of the projects' rows, all but one as a plain user with no log (docs/projects.md)."""

import argparse
import contextlib
import filecmp
import itertools
import os
import random
import shutil
import tempfile
import threading
import time
from pathlib import Path
from typing import Iterator

from harness import Bench, Sheaf, run, simfs, timed
from programs import Line

NOBODY = 65534
WIDTH = ("--jobs", 1, "--walkers", 2)
BUSY = 20
NIGHTS_OF_WORK = 10.5
# Of each night, closing takes 2.5 s and starting 0.5 s.
IDLE_SECONDS = 3
# A server's clock may be so far behind, so what is younger does not count as still.
SLACK_SECONDS = 11


class Drill:
    def __init__(self, folder: Path, projects: int, largest: int) -> None:
        """The n-th project has an n-th of the directories of the largest, with ten files in each."""
        self.folder, self.source = folder, folder / "source"
        self.projects = [self.source / f"p{number:05}" for number in range(projects)]
        for rank, project in enumerate(self.projects, 1):
            project.mkdir(parents=True)
            for number in range(-(-largest // rank)):
                (project / f"d{number}").mkdir()
                for name in range(10):
                    (project / f"d{number}" / str(name)).write_text(f"{rank} {number} {name}")
        self.repo = self.repository("repo")

    def repository(self, name: str) -> Sheaf:
        is_root = os.geteuid() == 0
        if is_root:
            run("chown", "-R", f"{NOBODY}:{NOBODY}", self.folder)
        as_nobody = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        repo = Sheaf(self.folder, self.folder / name, prefix=as_nobody if is_root else [])
        repo("init")
        return repo

    def rows(self) -> dict[str, Line]:
        return {row["path"]: row for row in self.repo("projects", "--all", "--json", code=None).lines("project")}


@contextlib.contextmanager
def never_resting(projects: list[Path]) -> Iterator[None]:
    done = threading.Event()

    def work() -> None:
        for number in itertools.takewhile(lambda _: not done.wait(0.002), itertools.count()):
            for project in projects:
                (project / f"job{number}").mkdir(mode=0o755)
                with contextlib.suppress(FileNotFoundError):
                    (project / f"job{number - 3}").rmdir()
    users = threading.Thread(target=work)
    users.start()
    try:
        yield
    finally:
        done.set()
        users.join()


def is_same(one: Path, other: Path) -> bool:
    found = filecmp.dircmp(one, other)
    differs = found.left_only or found.right_only or filecmp.cmpfiles(one, other, found.common_files, False)[1]
    return not differs and all(is_same(one / name, other / name) for name in found.common_dirs)


def busy(folder: Path) -> None:
    """600 projects, of which the largest never rest. Each day some of the others lose and rename directories."""
    drill, dice = Drill(folder, 600, 200), random.Random(1)
    quiet = drill.projects[BUSY:]
    with never_resting(drill.projects[:BUSY]):
        for night in range(3):
            changed = dice.sample(quiet[:70], 10)
            for project in changed:
                directory = dice.choice(sorted(project.glob("d*")))
                if dice.random() < 0.5:
                    shutil.rmtree(directory)
                else:
                    directory.rename(dice.choice(changed) / f"from-{project.name}-{night}")
            summary = drill.repo.backup(drill.source, *WIDTH, "--stop-at", "10m", code=3)
            rows = drill.rows()
            began = max(row["saved"] for row in rows.values())
            assert all(row["saved"] == began for row in rows.values())
            assert all(rows[project.name]["state"] == "proved" for project in quiet)
            for project in changed:
                drill.repo("restore", "latest", folder / f"out{night}", "--project", project.name, *WIDTH)
                assert is_same(project, folder / f"out{night}" / project.name), project
            print(f"night {night + 1}: {summary['verdict']} in {summary['seconds']:.1f} s; {summary['projects']}")


def logged(folder: Path) -> None:
    """With simfs's log, beside 2,000 changes a second of every kind."""
    with Bench(folder, 1).site(500_000, mds=4) as site:
        for night in range(1, 4):
            users = threading.Thread(target=simfs, args=("churn", site.source, "--seconds", 10, "--rate", 2000))
            users.start()
            time.sleep(3)
            counts = site.repo.backup(site.source, *WIDTH, "--projects", "/*/*/*")["projects"]
            users.join()
            site.judge()
            assert counts["proved"] + counts["gone"] == sum(counts.values())
            print(f"night {night}: {counts}")


def first(folder: Path, window: float = 8) -> None:
    """A first backup under --max-ops and --stop-at."""
    drill = Drill(folder, 100, 200)
    reference = drill.repository("reference")
    time.sleep(SLACK_SECONDS)
    whole = reference.backup(drill.source, *WIDTH)
    cap = int(whole["source_operations"] / NIGHTS_OF_WORK / (window - IDLE_SECONDS))
    for night in itertools.count(1):
        summary = drill.repo.backup(drill.source, *WIDTH, "--max-ops", cap, "--stop-at", f"{window}s", code=None)
        safe = sum(summary["projects"][state] for state in ("saved", "proved"))
        print(f"night {night}: {summary['verdict']}, {summary['files']} of {whole['files']} files, {safe} projects")
        if summary["verdict"] == "complete":
            return


def long(folder: Path, window: float = 8) -> None:
    """One project takes over two nights to rescan, and ten small ones change every day."""
    drill = Drill(folder, 11, 1)
    for number in range(400):
        shutil.copytree(drill.projects[1] / "d0", drill.projects[0] / f"more{number}")
    time.sleep(SLACK_SECONDS)
    drill.repo.backup(drill.source, *WIDTH)
    rescan = drill.repo.backup(drill.source, *WIDTH)
    cap = int(rescan["source_operations"] / 3 / (window - IDLE_SECONDS))
    for night in range(1, 13):
        for project in drill.projects:
            (project / f"day{night}").write_text("new")
        summary = drill.repo.backup(drill.source, *WIDTH, "--max-ops", cap, "--stop-at", f"{window}s", code=None)
        rows = drill.rows()
        found = drill.repo("ls", "-R", "latest", code=None).out.count(f"day{night}\n".encode())
        others = min(rows[each.name]["saved"] for each in drill.projects[1:])
        print(f"night {night}: {summary['verdict']}, with {found} of the day's 11 files; the large one is saved as of "
              f"{rows['p00000']['saved']}, the others of {others}")


def lost(folder: Path) -> None:
    """A third of 300,000 files are deleted while no night is proved, and wait in ~lost."""
    drill = Drill(folder, 10, 10_000)
    time.sleep(SLACK_SECONDS)
    with never_resting(drill.projects[-1:]):
        for night in range(1, 7):
            if night == 3:
                shutil.rmtree(drill.projects[0])
            summary = drill.repo.backup(drill.source, *WIDTH, code=3)
            own = [each for each in summary["stages"] if "lost" in each["name"]]
            print(f"night {night}: {summary['seconds']:.1f} s; for ~lost {sum(each['seconds'] for each in own):.2f} s, "
                  f"{sum(each['reads'] for each in own)} reads, {sum(each['written_bytes'] for each in own)} bytes")


def many(folder: Path) -> None:
    """50,000 projects."""
    drill = Drill(folder, 50_000, 0)
    for _ in range(2):
        stages = drill.repo.backup(drill.source)["stages"]
    print("the stage that writes the rows:", [f"{each['seconds']:.2f} s" for each in stages if "packs" in each["name"]])
    for command in (["projects"], ["projects", "--all", "--json"], ["du", "latest", "--by", "project"], ["metrics"]):
        print(f"{' '.join(command)}: {timed(lambda: drill.repo(*command)):.2f} s")


def main() -> None:
    drills = {drill.__name__: drill for drill in (busy, logged, first, long, lost, many)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("drill", choices=drills)
    drill = drills[parser.parse_args().drill]
    with tempfile.TemporaryDirectory() as folder:
        drill(Path(folder))  # type: ignore[operator]


if __name__ == "__main__":
    main()
