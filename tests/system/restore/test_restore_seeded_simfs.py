"""Restores to simfs and its mount, which are frozen or killed at random while users work. SHEAF_SEEDS sets how many."""

import contextlib
import json
import os
import random
import shutil
import signal
import time

import pytest

from mounts import SimfsMount, needs_root
from programs import simfs, wait_until
from restore.scenes import ONE
from restore.test_restore_seeded import SEEDS
from trees import write

pytestmark = needs_root


def operations(cluster):
    return sum(server["operations"] for server in simfs("stats", cluster, "--json").lines()[-1]["servers"])


def differing(source, target):
    lines = map(json.loads, simfs("diff", source, target, code=None).stdout.splitlines())
    return {line["path"].removeprefix("./") for line in lines if line["type"] == "finding"}


def await_idle(target):
    def is_idle():
        before = operations(target)
        time.sleep(0.3)
        return operations(target) == before
    wait_until(is_idle, "the end of the calls")


def freeze_at_work(repo, command, target, chance):
    """Stops all of its processes once the target has served some of its calls. A cap would hold back the late ones."""
    enough = operations(target) + chance.choice([150, 250, 350, 450, 600, 1200])
    simfs("set", target, "--latency-us", 3000, "--slots", 1)
    restore = repo.start(*command)
    wait_until(lambda: not restore.running() or operations(target) > enough, "its calls")
    restore.signal_all(signal.SIGSTOP)
    simfs("set", target, "--latency-us", 150, "--slots", 32)
    await_idle(target)
    return restore


def wake_walkers(frozen, target):
    for walker in (pid for restore in frozen for pid in restore.pids("walker")):
        with contextlib.suppress(ProcessLookupError):
            os.kill(walker, signal.SIGCONT)
    await_idle(target)


def look_at(path):
    status, layout = path.lstat(), None
    with contextlib.suppress(OSError):
        layout = os.getxattr(path, "user.simfs.layout", follow_symlinks=False)
    return status.st_ino, status.st_mode, status.st_uid, status.st_size, status.st_mtime, layout


def looks(top):
    return {path: look_at(path) for path in (top, *top.rglob("*"))}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_tree_comes_back_exactly_and_no_late_walker_changes_it(repo, owned, simfs_up, tmp_path, seed):
    chance = random.Random(seed)
    source = simfs_up("--files", 300, "--sizes", "tiny", "--seed", seed, "--fanout", 3, "--big-directory", 70)
    target = simfs_up("--preset", "empty")
    repo.backup(source, *ONE)
    saved, top = owned(SimfsMount, source).path, owned(SimfsMount, target).path
    names = sorted(path.relative_to(saved) for path in saved.rglob("*") if str(path).isprintable())
    directories = [name for name in names if (saved / name).is_dir() and not (saved / name).is_symlink()]
    files = [name for name in names if (saved / name).is_file() and not (saved / name).is_symlink()]
    command = ["restore", "latest", (target, top)[seed % 2], "--scratch", tmp_path / "scratch", *ONE]
    if seed // 2 % 2:
        command += ["--in-order", write(tmp_path / "order", b"\n".join(map(bytes, chance.sample(directories, 2))))]

    frozen, theirs = [], set()
    for _ in range(2):
        restore = freeze_at_work(repo, command, target, chance)
        fate = chance.choice(["frozen", "frozen", "killed", "killed, and its scratch lost"])
        frozen.append(restore) if fate == "frozen" else restore.kill()
        if fate.endswith("lost"):
            shutil.rmtree(tmp_path / "scratch", ignore_errors=True)
        name = chance.choice([name for name in files if len(name.parts) == 2])
        if chance.random() < 0.4 and not (top / name.parent).exists():
            (top / name.parent).mkdir(0o700)
            theirs.add(write(top / name, b"theirs"))
        print(fate, theirs)
    result = repo(*command, "--json", code=3 if theirs else 0)
    touched = {str(path.relative_to(top)) for file in theirs for path in (file, file.parent)}
    # Their file may have taken one name of a saved file that has two.
    linked = {str(name) for name in files if theirs and (saved / name).stat().st_nlink > 1}
    assert differing(source, target) - linked <= {line["path"] for line in result.lines("remark")} <= touched | linked
    assert all(file.read_bytes() == b"theirs" for file in theirs)

    for name in files:
        (top / name).unlink() if chance.random() < 0.7 else write(top / name, b"new work")
    # A walker that was just giving a directory its attributes can finish that.
    for name in (".", *directories):
        os.utime(top / name, (0, (saved / name).stat().st_mtime))
    before = looks(top)
    wake_walkers(frozen, target)
    assert looks(top) == before
