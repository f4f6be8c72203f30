"""A source whose root is still mounted, and no longer shows what it did."""

import fcntl
import os
import signal

import pytest

from mounts import Bound, Local, needs_root, unmount
from odd_sources import FEW, Quirky, assert_restores_as, fill, held_at, listed
from programs import run, wait_until
from trees import write

pytestmark = needs_root
SHUT_DOWN = 0x8004587D
LONG_AGO = (10**9, 10**9)


class Served:
    """A mock without lasting ids, whose server shows a disk."""

    def __init__(self, folder):
        self.mock = Quirky(folder, "lookup-numbers")
        self.path, self.shown, self.disk = self.mock.path, self.mock.shown, folder / "disk"
        for name in "abc":
            fill(self.disk / name)
        os.utime(self.shown, LONG_AGO)
        self.attach()

    def attach(self):
        run("mount", "--bind", self.disk, self.shown)

    def detach(self):
        run("umount", "--lazy", self.shown)

    def stop(self):
        self.mock.stop()
        unmount(self.shown)


@pytest.mark.parametrize("first, where, killed", [(True, "b/f1", True), (False, "b", False), (False, "b/f1", False)])
def test_a_disk_that_the_server_loses_during_a_run_is_not_taken_for_deletions(repo, owned, first, where, killed):
    served = owned(Served)
    if not first:
        repo.backup(served.path, *FEW)
    with held_at(served.disk / where, repo, served.path) as backup:
        if killed:
            # It cannot end while the mock is held.
            os.killpg(backup.process.pid, signal.SIGKILL)
        served.detach()
    if killed:
        backup.kill()
    assert killed or "is its disk mounted" in backup.wait(1).stderr
    assert "is its disk mounted" in repo("backup", served.path, *FEW, code=1).stderr
    assert len(repo("snapshots", "--json").lines("snapshot")) == (0 if first else 1)
    served.attach()
    assert repo.backup(served.path, *FEW)["verdict"] == "complete"
    assert_restores_as(repo, served.disk)


def test_a_crossed_mount_whose_server_has_lost_its_disk_keeps_its_files(repo, owned):
    tree, served, empty = owned(Local, "tmpfs").path, owned(Served), owned(Quirky)
    for name, mount in (("served", served), ("empty", empty)):
        (tree / name).mkdir()
        owned(Bound, mount.path, tree / name)
    repo.backup(tree, "--cross-mounts", *FEW)
    before = repo.paths()
    served.detach()
    for _ in range(2):
        repo.backup(tree, "--cross-mounts", *FEW)
        assert (repo.paths(), listed(repo)) == (before, {b"served"})
    served.attach()
    repo.backup(tree, "--cross-mounts", *FEW)
    assert_restores_as(repo, tree)


def test_a_crossed_mount_whose_server_loses_its_disk_in_the_walk_keeps_its_files(repo, owned):
    tree, served = owned(Local, "tmpfs").path, owned(Served)
    (tree / "served").mkdir()
    owned(Bound, served.path, tree / "served")
    for number in range(100):
        fill(served.disk / f"wide{number}/below", 1)
    repo.backup(tree, "--cross-mounts", *FEW)
    before = repo.paths()
    with held_at(served.disk / "b/f1", repo, tree, "--cross-mounts") as backup:
        served.detach()
    assert backup.wait(None).summary["verdict"] in ("complete", "partial")
    assert len(repo.json("snapshots")) == 2 and repo.paths() == before
    assert any(path.startswith(b"served") for path in listed(repo))


def test_users_may_take_all_of_the_roots_names_away_during_a_run(repo, owned):
    served = owned(Served)
    repo.backup(served.path, *FEW)
    with held_at(served.disk / "b/f1", repo, served.path) as backup:
        for name in "abc":
            (served.disk / name).rename(served.disk / name.upper())
    backup.wait()
    assert_restores_as(repo, served.disk)


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="stated limit: such a root looks like a mount point")
def test_users_may_replace_all_of_the_roots_names_and_put_its_time_back(repo, owned):
    served = owned(Served)
    with held_at(served.disk / "b/f1", repo, served.path) as backup:
        for name in "abc":
            (served.disk / name).rename(served.disk / name.upper())
        os.utime(served.disk, LONG_AGO)
    result = backup.wait(None)
    if "is its disk mounted" in result.stderr:
        raise PermissionError(result.stderr)
    assert_restores_as(repo, served.disk)


def test_a_mount_of_a_directory_that_has_been_deleted_is_refused(repo, owned):
    disk = owned(Local, "tmpfs").path
    file, source = write(disk / "origin/file"), disk / "source"
    source.mkdir()
    run("mount", "--bind", file.parent, source)
    repo.backup(source, *FEW)
    run("rm", "-r", file.parent)
    try:
        assert "has been deleted" in repo.start("backup", source, *FEW).wait(1, 60).stderr
    finally:
        unmount(source)


def test_an_ext4_that_shuts_down_is_not_blamed_on_its_files(repo, owned):
    disk = owned(Local, "ext4")
    for name in "abc":
        fill(disk.path / name)
    run("sync", "-f", disk.path)
    with held_at(disk.path / "b", repo, disk.path) as backup, open(disk.path / "a/f0", "rb") as file:
        fcntl.ioctl(file, SHUT_DOWN, bytes(4))
    wait_until(lambda: "cannot reach the source" in backup.err.read_text() or not backup.running(), "the outage")
    assert backup.running()
    backup.kill()
    assert repo("snapshots", "--json").lines("snapshot") == []
