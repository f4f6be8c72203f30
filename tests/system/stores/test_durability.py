"""Whole nights on each kind of store, and the directory store on a disk that loses power or fills up."""

import fcntl
import os
import struct

import pytest

from checkpoint_gate import HeldRun
from mounts import Local, needs_root
from programs import Sheaf, run, simfs, wait_until

FEW = ["--jobs", 2, "--walkers", 2]
FILES = 20000
# ext4 and XFS stop at once on this request, and write neither data nor their journal.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2


def cut_power(disk):
    assert disk.path.is_mount()
    descriptor = os.open(disk.path, os.O_RDONLY)
    fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(descriptor)


def power_up(disk):
    run("umount", disk.path)
    assert disk.mount() is None


def assert_restores(repo, source, simfs_up):
    target = simfs_up("--preset", "empty")
    repo("restore", "latest", target, *FEW)
    simfs("diff", source, target)
    repo("check", "--read-data")


@pytest.mark.sanitized
@pytest.mark.parametrize("kind", ["repo", "s3_repo"])
def test_two_nights_upkeep_and_a_restore(request, kind, simfs_up):
    repo = request.getfixturevalue(kind)
    source = simfs_up("--files", 3000)
    assert repo.backup(source, *FEW)["verdict"] == "complete"
    simfs("churn", source, "--files", 1000)
    assert repo.backup(source, *FEW)["mode"] == "log"
    repo("forget", "--keep-last", 1)
    assert repo.json("prune")[-1]["bytes_freed"] > 0
    assert_restores(repo, source, simfs_up)


@needs_root
@pytest.mark.parametrize("kind", ["ext4", "xfs"])
def test_power_cuts_lose_nothing_that_was_acknowledged(owned, simfs_up, kind):
    disk = owned(Local, kind)
    repo = owned(Sheaf, disk.path / "repo")
    repo("init")
    source = simfs_up("--files", FILES, "--sizes", "tiny", "--latency-us", 4000, "--slots", 16)
    backup = HeldRun(repo, "backup", source, *FEW, "--checkpoint-interval", 0.1, saved=FILES // 4)
    cut_power(disk)
    backup.go_on()
    wait_until(lambda: backup.command.err.read_text() or not backup.command.running(), "its complaint")
    backup.kill()
    power_up(disk)
    acknowledged = max([backup.saved, *(line["saved"] for line in backup.command.lines("checkpoint"))])
    assert repo.json("status", code=None)[0]["saved"] >= acknowledged

    assert repo.backup(source, *FEW)["verdict"] == "complete"
    cut_power(disk)
    power_up(disk)
    simfs("set", source, "--latency-us", 150)
    assert_restores(repo, source, simfs_up)


@needs_root
def test_a_full_disk_is_named_and_the_run_resumes(owned, simfs_up):
    disk = owned(Local, "tmpfs")
    repo = owned(Sheaf, disk.path / "repo")
    repo("init")
    source = simfs_up("--files", FILES)
    run("mount", "-o", "remount,size=30M", disk.path)
    stopped = repo("backup", source, *FEW, "--json", code=4)
    assert stopped.summary["verdict"] == "incomplete" and "No space left" in stopped.stderr
    # A job that is ended in the midst of a put leaves its draft, which must go by itself in time.
    drafts = [repo.path / "~drafts" / "planted", *(repo.path / "~drafts").iterdir()]
    run("touch", "--date", "11 minutes ago", *drafts)

    run("mount", "-o", "remount,size=1G", disk.path)
    assert repo.backup(source, *FEW)["verdict"] == "complete"
    assert not any(draft.exists() for draft in drafts)
    assert_restores(repo, source, simfs_up)
