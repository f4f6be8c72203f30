#!/usr/bin/python3
"""Fills an empty simfs, works in it through a mount during each backup of MOUNT/source, and judges each restore.

The backups are started elsewhere, each after a line "ready". The repository is the one in the environment.
"""

import argparse
import collections
import concurrent.futures
import itertools
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

from oracle import Conditions, Ids, Judgement
from stored import Line, Snapshot, read_directory
from truth import Tree
from users import Users

FANOUT = 10
SMALL_SIZES = {0: 5, 1: 40, 9: 50, 300: 4.9, 9000: 0.1}
STEPS_BY_DAY = 3000


def sheaf(*arguments: object, kind: str, env: dict[str, str] | None = None) -> list[Line] | None:
    """The lines of one type, or None if the command fails."""
    done = subprocess.run(["sheaf", *map(str, arguments), "--json"], capture_output=True, env=env)
    lines: list[Line] = [json.loads(line) for line in done.stdout.splitlines()]
    return [line for line in lines if line["type"] == kind] if done.returncode in (0, 3) else None


def fill(url: str, mount: Path, files: int, scratch: Path) -> Users:
    """Through a mount that would take hours, so Sheaf copies the tree in. The oracle would find any fault of that."""
    with tempfile.TemporaryDirectory(dir=scratch) as folder, tempfile.TemporaryDirectory(dir=scratch) as repository:
        users = Users(Tree(Path(folder)), random.Random(1))
        users.sizes = SMALL_SIZES
        for number in range(files // FANOUT):
            users.new_directory(users.new_place("d", users.directories[number // FANOUT]))
        users.populate(0, files - files // 30, large=4, crowd=files // 30)
        env = {"PATH": os.environ["PATH"], "HOME": repository, "SHEAF_REPOSITORY": f"{repository}/repository"}
        for command in (["init"], ["backup", folder], ["restore", "latest", url]):
            assert sheaf(*command, "--no-encryption", kind="summary", env=env) is not None, f"{command[0]} failed"
    users.tree.folder = str(mount)
    return users


def wait_for_run() -> None:
    while not any(status["run"] for status in sheaf("status", kind="status") or []):
        time.sleep(0.2)


def wait_for_snapshot(count: int) -> Line:
    while len(snapshots := sheaf("snapshots", kind="snapshot") or []) < count:
        time.sleep(0.5)
    return snapshots[-1]


def work_until(ended: "concurrent.futures.Future[Line]", users: Users, rate: float) -> float:
    night, began = users.tree.night, time.monotonic()
    while not ended.done():
        night.moment += 1
        users.step()
        time.sleep(max(0.0, began + night.changes / rate - time.monotonic()))
    return time.monotonic() - began


def restore(listed: Line, scratch: Path) -> Snapshot:
    with tempfile.TemporaryDirectory(dir=scratch) as target:
        summary = sheaf("restore", listed["id"], target, "--no-layouts", kind="summary")
        print(json.dumps({"snapshot": listed, "restore": summary}), flush=True)
        return Snapshot(read_directory(Path(target)), listed, sheaf("skipped", listed["id"], kind="skipped") or [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("mount", type=Path)
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--rate", type=float, default=200, help="changes a second, if the mount allows")
    parser.add_argument("--ids", type=Ids, default=Ids.COMPARED, help="what the proof may rest on")
    parser.add_argument("--scratch", type=Path, default=Path("/dev/shm"), help="takes the tree, and each restore")
    options = parser.parse_args()
    os.umask(0o022)
    users, last = fill(options.url, options.mount, options.files, options.scratch), None
    for count in itertools.count(1):
        night = users.tree.begin_night()
        print("ready", flush=True)
        wait_for_run()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            seconds = work_until(ended := pool.submit(wait_for_snapshot, count), users, options.rate)
        snapshot = restore(ended.result(), options.scratch)
        last = Judgement(night, snapshot, Conditions(options.ids), last)
        for fault in last.faults[:20]:
            print(*fault, sep=": ")
        print(json.dumps({
            "passed": not last.faults and last.complete, "entries": len(snapshot.entries), "changes": night.changes,
            "seconds": round(seconds), "faults": collections.Counter(fault.kind for fault in last.faults),
            "listed": collections.Counter(line["reason"] for line in snapshot.skipped), "excused": last.tally}))
        for _ in range(STEPS_BY_DAY):
            users.step()


if __name__ == "__main__":
    main()
