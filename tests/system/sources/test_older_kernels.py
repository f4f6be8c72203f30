"""The guards that need a second way on RHEL 8's kernel. `./dev rhel8` runs all tests of filesystems so."""

import os

import pytest

from kernel import AS_RHEL8, needs_x86_64
from mounts import Bound, Local, needs_root, unmount
from programs import BIN, run
from trees import write

pytestmark = [needs_root, needs_x86_64]
ONE = ("--jobs", 1, "--walkers", 1)


@pytest.fixture
def old(repo):
    repo.prefix = AS_RHEL8
    return repo


def test_mounts_and_their_roots_are_told_apart():
    assert "[  PASSED  ] 3 tests" in run(*AS_RHEL8, BIN / "posix_test", "--gtest_filter=MountIdentity.*").stdout


def test_a_bind_mount_is_left_out_or_crossed(old, owned):
    disk = owned(Local, "ext4").path
    write(disk / "tree/own")
    (disk / "tree/bound").mkdir()
    owned(Bound, write(disk / "elsewhere/other").parent, disk / "tree/bound")
    assert old.backup(disk / "tree", *ONE)["proof"] == "relisting"
    assert old.paths() == [b"bound", b"own"]
    old.backup(disk / "tree", "--cross-mounts", *ONE)
    assert old.paths() == [b"bound", b"bound/other", b"own"]


def test_a_symlink_keeps_its_atime_and_its_mount_its_options(old, owned):
    disk = owned(Local, "ext4").path
    run("mount", "--make-shared", "-o", "remount,strictatime", disk)
    (link := disk / "link").symlink_to("anywhere")
    os.utime(link, (1, 1), follow_symlinks=False)
    old.backup(disk, *ONE)
    assert link.lstat().st_atime == 1
    assert os.readlink(link) and link.lstat().st_atime > 1


def test_a_read_only_disk_is_frozen(old, owned):
    disk = owned(Local, "ext4")
    write(disk.path / "file")
    run("mount", "-o", "remount,ro", disk.path)
    assert old.backup(disk.path, "--make-view", f"echo {disk.path}", *ONE)["proof"] == "frozen"


def test_the_mounting_stands_for_an_images_bytes(old, tmp_path):
    """If a hash stood for them, the file would count as unchanged in the second mounting too."""
    (point := tmp_path / "mount").mkdir()
    run("mksquashfs", write(tmp_path / "tree/file", b"x" * 4096).parent, tmp_path / "image", "-processors", 1)
    for _ in range(2):
        run("mount", "-o", "loop,ro", tmp_path / "image", point)
        try:
            assert [old.backup(point, *ONE)["files_read"] for _ in range(2)] == [1, 0]
        finally:
            unmount(point)
