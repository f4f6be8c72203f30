"""A listing that ends early with no error shows no deletion."""

import ctypes
import os
import time

import pytest

from mounts import LOCAL_KINDS, Bound, Local, needs_root
from odd_sources import BY_PATHS, FEW, Quirky, fill, held_at, listed
from programs import BIN, run, wait_until
from trees import write

pytestmark = needs_root
FILES = 2000
RENAME_EXCHANGE = 2


def make_wide(directory):
    for number in range(FILES):
        write(directory / f"f{number}")
    wait_until(lambda: time.time() > directory.stat().st_ctime + 0.1, "a tick of the clock")


def back_up_and_damage(repo, disk, traceless=False):
    """The names of a bad block are not listed, and a lookup of most of them says that there is no such file."""
    tree = disk.path / "tree"
    run("umount", disk.path)
    run("mkfs.ext4", "-qF", "-b", 4096, "-O", "^metadata_csum", disk.image)
    disk.mount()
    make_wide(tree / "wide")
    repo.backup(tree, *FEW)
    if traceless:
        os.utime(tree / "wide")
    run("umount", disk.path)
    # The length of the first entry in one of the directory's blocks.
    with open(disk.image, "r+b") as image:
        image.seek(int(run("debugfs", "-R", "bmap /tree/wide 2", disk.image).stdout) * 4096)
        # Without its inode number, not even that entry's own lookup fails.
        if traceless:
            image.write(bytes(4))
        image.seek(1 if traceless else 5, os.SEEK_CUR)
        image.write(b"\x55")
    disk.mount()
    assert len(os.listdir(tree / "wide")) < FILES
    return tree


@pytest.mark.parametrize("prefix", [[], BY_PATHS])
def test_a_directory_whose_ctime_stands_loses_no_file(repo, owned, prefix):
    disk, repo.prefix = owned(Local, "ext4"), prefix
    tree = back_up_and_damage(repo, disk)
    for _ in range(2):
        assert repo.backup(tree, *FEW, code=3)["files"] == FILES
        assert listed(repo) == {b"wide"}

    run("umount", disk.path)
    run("e2fsck", "-fy", disk.image, code=1)
    disk.mount()
    os.utime(tree / "wide")
    assert repo.backup(tree, *FEW)["files"] == len(os.listdir(tree / "wide"))


def test_a_damaged_directory_that_has_changed_and_denies_its_names_loses_no_file(repo, owned):
    tree = back_up_and_damage(repo, owned(Local, "ext4"), traceless=True)
    for _ in range(2):
        assert repo.backup(tree, *FEW, code=3)["files"] == FILES
        assert listed(repo) == {b"wide"}
        os.utime(tree / "wide")


@pytest.mark.parametrize("kind", LOCAL_KINDS)
def test_what_has_moved_out_of_the_tree_is_no_damage(repo, owned, kind):
    disk = owned(Local, kind).path
    tree = fill(disk / "tree/directory").parent
    os.link(write(tree / "file", b"text"), disk / "other link")
    (tree / "symlink").symlink_to("file")
    if kind == "btrfs":
        run("btrfs", "subvolume", "create", tree / "subvolume")
    names = os.listdir(tree)
    write(tree / "stays")
    repo.backup(tree, *FEW)
    for name in names:
        (tree / name).rename(disk / name)
    assert repo.backup(tree, *FEW)["files"] == 1


def test_a_name_that_a_lookup_finds_stays(repo, owned):
    tree = owned(Local, "tmpfs").path
    make_wide(tree / "wide")
    repo.backup(tree, *FEW)
    (tree / "wide/f0").unlink()
    wait_until(lambda: time.time() > (tree / "wide").stat().st_ctime + 0.1, "a tick of the clock")
    fault = {"LD_PRELOAD": str(BIN / "listing_faults.so"), "LISTING_FAULT": "short",
             "LISTING_FAULT_AT": str(tree / "wide"), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    assert repo.backup(tree, *FEW, env=fault, code=3)["files"] == FILES
    assert listed(repo) == {b"wide"}
    assert repo.backup(tree, *FEW)["files"] == FILES - 1


def test_a_directory_that_lists_nothing_since_it_cannot_be_searched_keeps_its_files(repo, owned):
    mock = owned(Quirky, "needs-search")
    fill(mock.shown / "shut")
    repo.backup(mock.path, *FEW)
    (mock.shown / "shut").chmod(0o644)
    assert repo.backup(mock.path, *FEW, code=3)["files"] == 3
    assert listed(repo) == {b"shut"}


def test_a_new_directory_that_lists_nothing_since_it_cannot_be_searched_is_listed(repo, owned):
    mock = owned(Quirky, "needs-search")
    fill(mock.shown / "shut").chmod(0o644)
    (mock.shown / "empty").mkdir()
    repo.backup(mock.path, *FEW, code=3)
    assert listed(repo) == {b"shut"}


def test_a_name_that_a_run_has_made_up_is_not_missed(repo, owned):
    tree, other = owned(Local, "ext4").path / "tree", fill(owned(Local, "tmpfs").path, 1)
    covered = fill(tree / "parent/covered", 2)
    wait_until(lambda: time.time() > covered.stat().st_ctime + 0.1, "a tick of the clock")
    repo.backup(tree, "--cross-mounts", *FEW)
    with held_at(write(covered / "f1", b"new"), repo, tree, "--cross-mounts") as backup:
        mount = owned(Bound, other, covered)
    backup.wait(None)
    mount.stop()
    for _ in range(2):
        repo.backup(tree, "--cross-mounts", *FEW)
    assert [path for path in repo.paths() if b"~" in path] == []


@pytest.mark.parametrize("moved", ["a/sub", "a/file"])
def test_a_name_that_was_only_kept_shows_no_damage(repo, owned, moved):
    tree = owned(Local, "ext4").path
    fill(tree / "a/sub")
    write(tree / "a/file", b"text")
    make_wide(tree / "wide")
    repo.backup(tree, *FEW)
    last = tree / "wide" / os.listdir(tree / "wide")[-1]
    last.unlink()
    (tree / moved).rename(last)
    wait_until(lambda: time.time() > last.stat().st_ctime + 0.1, "a tick of the clock")
    fault = {"LD_PRELOAD": str(BIN / "listing_faults.so"), "LISTING_FAULT": "fail",
             "LISTING_FAULT_AT": str(tree / "wide"), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    repo.backup(tree, *FEW, env=fault, code=3)
    assert f"/{moved}" in repo("ls", "-R", "--with-lost", "latest", "~lost").stdout
    assert repo.backup(tree, *FEW)["verdict"] == "complete" and moved.encode() not in repo.paths()


@pytest.mark.parametrize("kind", ["ext4", "xfs"])
def test_a_name_that_was_exchanged_and_then_removed_is_no_damage(repo, owned, kind):
    tree = owned(Local, kind).path / "tree"
    one, other = write(tree / "a/one", b"one"), write(tree / "b/other", b"other")
    wait_until(lambda: time.time() > other.stat().st_ctime + 0.1, "a tick of the clock")
    repo.backup(tree, *FEW)
    assert ctypes.CDLL(None).renameat2(0, bytes(one), 0, bytes(other), RENAME_EXCHANGE) == 0
    one.unlink()
    assert repo.backup(tree, *FEW)["verdict"] == "complete"
    assert repo.paths() == [b"a", b"b", b"b/other"]


def test_a_name_that_a_changing_directory_does_not_list_is_saved_with_its_new_file(repo, owned):
    """With a log there are no passes, as in a rescan of several nights. The save comes before the log begins."""
    tree = owned(Local, "ext4").path / "tree"
    make_wide(tree / "wide")
    name = os.listdir(tree / "wide")[-1]
    repo.backup(tree, *FEW)
    write(tree / "new", b"new").rename(tree / "wide" / name)
    repo.env |= {"LD_PRELOAD": str(BIN / "listing_faults.so"), "LISTING_FAULT": "short",
                 "LISTING_FAULT_AT": str(tree / "wide"), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    with held_at(tree / "wide", repo, tree, "--stop-at", "1h") as backup:
        os.utime(tree / "wide")
    assert backup.wait().summary["files"] == FILES
    assert repo("dump", "latest", f"wide/{name}").out == b"new"
