"""What has gone since the last backup may lie beneath a new mount. Beneath an old one it has left the source."""

import hashlib
import shutil

import pytest

from kernel import needs_strace
from mounts import Bound, Local, Overlay, needs_root, unmount
from odd_sources import BY_PATHS, FEW, Quirky, listed
from programs import run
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


class Site:
    """A tree with a disk in it, over stray files. `door` is another mount of the tree, without that disk."""

    def __init__(self, repo, owned, options, ids="lasting"):
        self.repo, self.owned, self.options = repo, owned, options
        self.door = owned(Local, "tmpfs").path
        self.disk = write(owned(Local, "tmpfs").path / "data").parent
        write(self.door / "still")
        write(self.door / "thesis", b"years of work")
        write(self.door / "disk/deep/stray", b"")
        if ids == "by path":
            mock = owned(Quirky, "lookup-numbers")
            shutil.copytree(self.door, mock.shown, dirs_exist_ok=True)
            self.door, self.path = mock.shown, mock.path
        else:
            self.path = owned(Bound, self.door, owned(Local, "tmpfs").path).path
            run("mount", "--make-private", self.path)
        owned(Bound, self.disk, self.path / "disk")

    def remount(self):
        unmount(self.path / "disk")
        self.owned(Bound, self.disk, self.path / "disk")

    def night(self, *options, code=0):
        """Something is always deleted."""
        write(self.door / "another").rename(self.door / "still")
        return self.repo.backup(self.path, *self.options, *options, code=code)

    def left_by_forget(self):
        self.repo("forget", "--keep-last", 1)
        return [has_thesis(self.repo, line["id"]) for line in self.repo.json("snapshots")]


@pytest.mark.parametrize("prefix, ids", [([], "lasting"), (BY_PATHS, "lasting"), ([], "by path")])
def test_what_moves_beneath_a_mount_that_stays_has_left_the_source(repo, owned, options, prefix, ids):
    repo.prefix = prefix
    site = Site(repo, owned, options, ids)
    before = site.night()["snapshot"]
    hidden = (site.door / "thesis").rename(site.door / "disk/deep/thesis")
    site.night()
    assert has_thesis(repo, before) and not has_thesis(repo, "latest")
    hidden.rename(site.door / "back")
    site.night()
    assert site.left_by_forget() == [True]


@needs_strace
def test_no_night_reads_what_a_mount_covers(repo, owned, options, tmp_path):
    site = Site(repo, owned, options)
    repo.prefix = ["strace", "-f", "-o", tmp_path / "calls", "-e", "trace=%file"]
    for _ in range(2):
        site.night()
        calls = (tmp_path / "calls").read_text()
        assert "still" in calls and "stray" not in calls


@pytest.mark.parametrize("prefix, ids, is_in_container", [
    ([], "lasting", False), ([], "by path", True), (BY_PATHS, "lasting", False), (BY_PATHS, "lasting", True)])
def test_old_strays_and_new_containers_cost_nothing(repo, owned, options, prefix, ids, is_in_container):
    repo.prefix = ["unshare", "--mount"] * is_in_container + prefix
    site = Site(repo, owned, options, ids)
    for _ in range(3):
        site.night()
        site.remount()
    assert site.left_by_forget() == [True]


def test_a_covered_directory_that_is_in_use_costs_nothing(repo, owned, options):
    site = Site(repo, owned, options)
    for night in range(3):
        write(site.door / f"disk/log-{night}", b"text")
        site.night()
    assert site.left_by_forget() == [True]


def test_a_closed_mount_point_that_has_not_changed_costs_nothing(repo, owned, options):
    """So it is for root on a server that squashes it."""
    repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    site = Site(repo, owned, options)
    shutil.rmtree(site.door / "disk/deep")
    (site.door / "disk").chmod(0)
    for _ in range(2):
        site.night()
        site.remount()
    assert site.left_by_forget() == [True]
