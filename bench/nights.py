#!/usr/bin/python3
"""A drill of nights that are too short, on simfs and on its mount: a first run of ten windows with mishaps between
them, and then one user's drop of five windows' worth. Each morning's snapshot is restored and compared."""

import argparse
import filecmp
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from harness import Bench, Sheaf, Simfs, run, simfs
from programs import Line

FIRST_RUN_WINDOWS = 10
DROP_WINDOWS = 5
DROP_FILES = 40
MOST_OVERHEAD = 1.1
CLOSING_SECONDS = 2.5
WIDTH = ("--jobs", 2, "--walkers", 2)
EXCLUDES = ("--exclude", "*.nowhere")


def stored_bytes(repo: Sheaf) -> int:
    return sum(path.stat().st_size for path in repo.path.rglob("*") if path.is_file())


class Drill:
    def __init__(self, folder: Path, cluster: Simfs, mount: Path, source: object, window: float) -> None:
        self.folder, self.cluster, self.mount, self.source, self.window = folder, cluster, mount, source, window
        self.repo, self.reference = Sheaf(folder, folder / "nights"), Sheaf(folder, folder / "reference")
        for repo in (self.repo, self.reference):
            repo("init")
        self.options: tuple[str, ...] = ()
        self.one_run = self.reference.backup(source, *WIDTH)
        self.bytes_a_window = self.one_run["bytes_read"] // FIRST_RUN_WINDOWS

    def night(self) -> Line:
        rate = int(self.bytes_a_window / (self.window - CLOSING_SECONDS))
        summary = self.repo.backup(self.source, *WIDTH, *self.options, "--max-rate", rate, "--stop-at",
                                   f"{self.window}s", code=None)
        assert summary["snapshot"], f"the night has no restore point: {summary}"
        print(f"  {summary['verdict']}, {summary['mode']}, {summary['seconds']:.1f} s: {summary['files']} files saved, "
              f"{summary['pending']} pending, {self.compare(summary)} compared", flush=True)
        return summary

    def compare(self, summary: Line) -> int:
        """All that was called saved restores. Unless it is pending, it has the source's bytes."""
        target = self.folder / "restored"
        restored = self.repo("restore", "latest", target, "--no-layouts", "--json", *WIDTH,
                             code=3 if summary["pending"] else 0).summary
        assert restored["files"] == summary["files"], restored
        pending = {Path(line["path"]) for line in self.repo.json("skipped", "latest") if "path" in line}
        names = [path.relative_to(target) for path in target.rglob("*") if path.is_file() and not path.is_symlink()]
        current = [name for name in names if not pending.intersection([name, *name.parents])]
        _, different, missing = filecmp.cmpfiles(target, self.mount, current, shallow=False)
        filecmp.clear_cache()
        assert not different and not missing, (different[:5], missing[:5])
        shutil.rmtree(target)
        return len(current)

    def mishap(self, after_night: int) -> None:
        if after_night == 3:
            shutil.rmtree(self.repo.path / "ledger")
            self.repo("rebuild-ledger")
        elif after_night == 5:
            simfs("set", self.cluster, "--drop-readers")
        elif after_night == 7:
            self.options = EXCLUDES

    def first_run(self) -> bool:
        """The reference has one full run, and then every day's churn."""
        nights, needed = [self.night()], self.one_run["bytes_read"]
        while nights[-1]["verdict"] != "complete":
            assert len(nights) < 3 * FIRST_RUN_WINDOWS
            simfs("churn", self.cluster, "--files", 20, "--seed", len(nights))
            needed += self.reference.backup(self.source, *WIDTH)["bytes_read"]
            self.mishap(len(nights))
            nights.append(self.night())
        read = sum(night["bytes_read"] for night in nights) / needed
        stored = stored_bytes(self.repo) / stored_bytes(self.reference)
        print(f"{len(nights)} nights read {read:.3f} and stored {stored:.3f} times what one run and the churn do")
        return bool(max(read, stored) <= MOST_OVERHEAD)

    def drop(self) -> None:
        (self.mount / "drop").mkdir()
        size = self.bytes_a_window * DROP_WINDOWS // DROP_FILES
        for number in range(DROP_FILES):
            (self.mount / "drop" / str(number)).write_bytes(os.urandom(size))
        for night in range(1, 3 * DROP_WINDOWS):
            edits = {f"user-{user}/day-{night}": os.urandom(1000) for user in range(5)}
            edits["user-0/notes"] = os.urandom(9)
            for name, contents in edits.items():
                (self.mount / name).parent.mkdir(exist_ok=True)
                (self.mount / name).write_bytes(contents)
            summary = self.night()
            for name, contents in edits.items():
                assert self.repo("dump", "latest", name).out == contents, name
            if summary["verdict"] == "complete":
                return print(f"the drop took {night} nights, and each morning had the others' edits")
        raise AssertionError("the drop does not end")


def drill(folder: Path, through_mount: bool, options: argparse.Namespace) -> bool:
    cluster = Simfs(folder / "simfs", "--files", options.files, "--sizes", "small", "--huge-file", options.huge_file)
    mount = folder / "mount"
    mount.mkdir()
    try:
        simfs("mount", cluster, mount)
        site = Drill(folder, cluster, mount, mount if through_mount else cluster, options.window)
        held = site.first_run()
        site.drop()
        site.repo("check", "--read-data")
        return held
    finally:
        run("fusermount3", "-uz", mount, code=None)
        cluster.stop()


def time_closing(folder: Path, files: int, window: float) -> None:
    """A first run at full speed that its window cuts short."""
    with Bench(folder, 1).site(files) as site:
        began = time.monotonic()
        backup = site.repo.start("backup", site.source, "--greedy", "--stop-at", f"{window}s")
        summary = backup.wait(code=4, seconds=2 * window).summary
        seconds = time.monotonic() - began
        assert summary["snapshot"], f"the night has no restore point: {summary}"
        checkpoints = backup.lines("checkpoint")
        saved = max(line["saved"] for line in checkpoints)
        walked = min(line["seconds"] for line in checkpoints if line["saved"] >= 0.999 * saved)
        print(f"{summary['files']} files saved, {summary['pending']} pending: closing took {seconds - walked:.1f} s, "
              f"and ended {window - seconds:.1f} s before the deadline")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--source", choices=["simfs", "mount"], action="append", help="by default both")
    parser.add_argument("--files", type=int, default=10000)
    parser.add_argument("--huge-file", default="256M")
    parser.add_argument("--window", type=float, default=10, help="seconds")
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--closing", action="store_true", help="only time the closing of a run of so many tiny files")
    options = parser.parse_args()
    if options.closing:
        time_closing(options.dir, options.files, options.window)
        return 0
    held = True
    for source in options.source or ["simfs", "mount"]:
        print(source)
        with tempfile.TemporaryDirectory(prefix="sheaf-nights-", dir=options.dir) as folder:
            held &= drill(Path(folder), source == "mount", options)
    return int(not held)


if __name__ == "__main__":
    sys.exit(main())
