"""What has gone since the last backup may lie beneath a mount that has come since."""

import hashlib
import shutil

import pytest

from mounts import Bound, Local, Overlay, needs_root, unmount
from odd_sources import BY_PATHS, FEW, listed
from trees import write

pytestmark = [needs_root, pytest.mark.parametrize("options", [FEW, (*FEW, "--cross-mounts")], ids=["", "crossing"])]


def has_thesis(repo, snapshot):
    return b"years of work" in repo("dump", snapshot, ".", "--with-lost", code=None).out


@pytest.mark.parametrize("kind, prefix, to", [("overlay", BY_PATHS, "new"), ("tmpfs", BY_PATHS, "new/data"),
                                              ("tmpfs", [], "new/data")], ids=["renamed", "moved", "moved-for-root"])
def test_what_moves_and_is_then_covered_keeps_a_copy(repo, owned, options, kind, prefix, to):
    repo.prefix = prefix
    disk = owned(Local, "tmpfs").path
    tree = owned(Overlay, disk).path if kind == "overlay" else disk
    write(tree / "still")
    write(tree / "data/thesis", b"years of work")
    before = repo.backup(tree, *options)["snapshot"]
    (tree / to).parent.mkdir(exist_ok=True)
    (tree / "data").rename(tree / to)
    write(owned(Local, "tmpfs", tree / "new").path / "stray")
    assert repo.backup(tree, *options, code=3)["out_of_reach"] == 1
    assert listed(repo) == {b"new"}
    assert has_thesis(repo, "latest")
    repo.backup(tree, *options)
    repo("forget", "--keep-last", 1)
    assert has_thesis(repo, before)


@pytest.mark.parametrize("prefix, deletes", [(BY_PATHS, False), ([], True)], ids=["nothing-gone", "nothing-beneath"])
def test_a_mount_that_can_hide_nothing_costs_nothing(repo, owned, options, prefix, deletes):
    repo.prefix = prefix
    tree = owned(Local, "tmpfs").path
    write(tree / "still")
    write(tree / "data/thesis", b"years of work")
    repo.backup(tree, *options)
    if deletes:
        shutil.rmtree(tree / "data")
    write(owned(Local, "tmpfs", tree / "new").path / "stray")
    repo.backup(tree, *options)
    write(tree / "another").rename(tree / "still")
    repo.backup(tree, *options)
    repo("forget", "--keep-last", 1)
    assert len(repo.json("snapshots")) == 1


@pytest.mark.parametrize("hides", [True, False])
def test_after_a_damaged_catalog_any_mount_counts_as_new(repo, owned, options, hides):
    tree = owned(Local, "tmpfs").path
    for number in range(400):  # too many names for a manifest to hold
        write(tree / hashlib.sha512(b"%d" % number).hexdigest())
    write(tree / "data/thesis", b"years of work")
    sound, damaged = (repo.backup(tree, "--full", *options)["snapshot"] for _ in range(2))
    for folder in list(repo.path.glob(f"**/segments/{damaged}")):
        shutil.rmtree(folder)
    repo("check", *FEW, code=1)
    write(owned(Local, "tmpfs", tree / ("data" if hides else "new")).path / "stray")
    repo.backup(tree, *options, code=3 if hides else 0)
    repo("forget", damaged, "--force")
    repo.backup(tree, *options)
    repo("forget", "--keep-last", 1)
    assert has_thesis(repo, sound) == hides


class LastCopyLost(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LastCopyLost, reason="known issue: only a new mount on a directory counts")
@pytest.mark.parametrize("mount", ["again", "on a file"])
def test_what_moves_beneath_any_mount_keeps_a_copy(repo, owned, options, mount):
    tree, disk = (owned(Local, "tmpfs").path for _ in range(2))
    write(tree / "still")
    thesis = write(tree / "thesis", b"years of work")
    stray = write(disk / "stray")
    (tree / "disk").mkdir()
    owned(Bound, disk, tree / "disk")
    repo.backup(tree, *options)
    if mount == "again":
        unmount(tree / "disk")
        thesis.rename(tree / "disk/thesis")
        owned(Bound, disk, tree / "disk")
    else:
        owned(Bound, stray, thesis.rename(tree / "covered"))
    repo.backup(tree, *options, code=None)
    repo("forget", "--keep-last", 1, code=None)
    if not any(has_thesis(repo, line["id"]) for line in repo.json("snapshots")):
        raise LastCopyLost
