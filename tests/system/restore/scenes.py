"""What the tests of stopped restores share."""

import os
import shutil
import signal
from pathlib import Path
from typing import Iterable

import pytest

from mounts import unmount
from programs import Background, Result, Sheaf, run

ONE = ("--jobs", 1, "--walkers", 1, "--checkpoint-interval", 0.02)


class Remote:
    """A directory as another machine has mounted it. Like sshfs, it has no lasting ids, and by default no ctime."""

    def __init__(self, folder: Path, original: Path, has_ctime: bool = False) -> None:
        if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
            pytest.skip("needs bindfs")
        self.path = folder
        for directory in (folder, original):
            directory.mkdir(parents=True, exist_ok=True)
        times = () if has_ctime else ("--ctime-from-mtime",)
        run("bindfs", *times, "-o", "entry_timeout=0,attr_timeout=0", original, folder)

    def stop(self) -> None:
        unmount(self.path)


def start_until(repo: Sheaf, phase: str, *command: object) -> Background:
    """Starts a restore that can read no file's contents until lift_caps(), and waits for it to reach that phase."""
    restore = repo.start(*command, *ONE, "--max-rate", 1)
    restore.wait_for("progress", lambda line: str(line["phase"]) == phase)
    return restore


def lift_caps(repo: Sheaf, *where: object) -> None:
    repo("limit", *where, "--max-rate", 0)


def interrupt(restore: Background) -> None:
    restore.process.send_signal(signal.SIGINT)
    restore.wait(code=4)


def killed_at(calls: str, when: int = 1) -> tuple[str, ...]:
    """A command to run a small restore under."""
    return "strace", "-f", "-o", "/dev/null", "-e", f"inject={calls}:signal=KILL:when={when}"


def remarks(result: Result) -> list[tuple[str, str]]:
    return sorted((line["kind"], line["path"]) for line in result.lines("remark"))


def as_user(user: int, group: int, *groups: int) -> list[object]:
    return ["setpriv", f"--reuid={user}", f"--regid={group}", f"--groups={','.join(map(str, (group, *groups)))}"]


def readable(paths: Iterable[Path], user: int, *groups: int) -> set[Path]:
    """Those that the kernel lets the user read."""
    script = 'for path; do if test -r "$path"; then printf "%s\\0" "$path"; fi; done'
    printed = run(*as_user(user, *groups), "sh", "-c", script, "-", *paths).out
    return {Path(os.fsdecode(path)) for path in printed.split(b"\0")[:-1]}
