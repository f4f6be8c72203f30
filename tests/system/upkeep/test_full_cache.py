"""A machine with one filesystem has the repository and the cache on it."""

import os

import pytest

from checkpoint_gate import HeldRun
from mounts import Local, needs_root
from programs import Sheaf, run
from runs.test_joiners import ONE
from trees import MIB, write


@pytest.fixture
def full(owned, tmp_path):
    disk = owned(Local, "ext4", size="32M").path
    repo = owned(Sheaf, disk / "repo", {"XDG_CACHE_HOME": str(disk / "cache")})
    repo.init()
    for _ in range(2):
        repo.backup(write(tmp_path / "tree/file", os.urandom(2 * MIB)).parent, *ONE)
    repo("forget", "--keep-last", 1)
    run("dd", "if=/dev/zero", f"of={disk}/filler", "bs=1k", code=1)
    run("sync", "--file-system", disk)
    run("mkdir", *(disk / f"filler-{number}" for number in range(2000)), code=1)
    return repo


@needs_root
def test_prune_frees_a_full_disk_that_also_holds_its_cache(full):
    assert full("prune", *ONE, "--json").summary["bytes_freed"] >= 2 * MIB


@needs_root
def test_check_and_verify_work_on_it(full):
    full("check", "--read-data", *ONE)
    full("verify", "latest", *ONE)


@needs_root
def test_a_check_that_has_ended_in_memory_is_not_resumed(owned, repo, tmp_path):
    disk = owned(Local, "ext4", size="16M").path
    check = ("check", "--read-data", "--scratch", disk / "scratch", *ONE)

    def stopped_run():
        HeldRun(repo, *check).kill()
        return repo("status", "--scratch", disk / "scratch", "--json", code=None).lines("status")[0]["run"]
    repo.backup(write(tmp_path / "tree/file", b"contents").parent, *ONE)
    first = stopped_run()
    for _ in range(2):
        run("dd", "if=/dev/zero", f"of={disk}/filler", "bs=1k", "oflag=append", "conv=notrunc", code=1)
        run("sync", "--file-system", disk)
    assert "in memory" in repo(*check).stderr
    (disk / "filler").unlink()
    assert stopped_run() != first
