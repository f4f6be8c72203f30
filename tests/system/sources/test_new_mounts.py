"""What has gone since the last backup may lie beneath a mount."""

import hashlib
import os
import re
import shutil

import pytest

from kernel import needs_strace
from mounts import Bound, Local, Overlay, needs_root, unmount
from odd_sources import BY_PATHS, FEW, Quirky, listed
from programs import run
from trees import write

pytestmark = [needs_root, pytest.mark.parametrize("options", [FEW, (*FEW, "--cross-mounts")], ids=["", "crossing"])]


def has_unique_mount_ids():
    return [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]] >= [6, 8]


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

    def __init__(self, repo, owned, options, ids="lasting", strays=1):
        self.repo, self.owned, self.options = repo, owned, options
        self.door = owned(Local, "tmpfs").path
        self.disk = write(owned(Local, "tmpfs").path / "data").parent
        write(self.door / "still")
        write(self.door / "thesis", b"years of work")
        (self.door / "disk/deep").mkdir(parents=True)
        for number in range(strays):
            (self.door / f"disk/deep/stray-{number}").touch()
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


@pytest.mark.parametrize("way, prefix, ids, strays", [
    ("made again", [], "lasting", 1), ("made again", BY_PATHS, "lasting", 1),
    ("on a file", [], "lasting", 1), ("on a file", BY_PATHS, "lasting", 1),
    ("by another mount", [], "lasting", 1), ("by another mount", [], "lasting", 20_001),
    ("by another mount", [], "by path", 1)])
def test_what_moves_beneath_any_mount_keeps_a_copy(repo, owned, options, way, prefix, ids, strays):
    if way == "made again" and prefix and not has_unique_mount_ids():
        pytest.skip("before Linux 6.8, a plain user cannot tell one mount from the next")
    repo.prefix = prefix
    site = Site(repo, owned, options, ids, strays)
    site.night()
    if way == "on a file":
        owned(Bound, site.disk / "data", (site.path / "thesis").rename(site.path / "covered"))
    else:
        (site.door / "thesis").rename(site.door / "disk/deep/thesis")
    if way == "made again":
        site.remount()
    assert site.night(code=3)["out_of_reach"] == 1
    assert has_thesis(repo, "latest")
    site.night()
    site.night()
    assert site.left_by_forget() == [True, False]


@pytest.mark.parametrize("prefix, ids, is_in_container", [
    ([], "lasting", False), ([], "by path", True), (BY_PATHS, "lasting", False), (BY_PATHS, "lasting", True)])
def test_old_strays_and_new_containers_cost_nothing(repo, owned, options, prefix, ids, is_in_container):
    repo.prefix = ["unshare", "--mount"] * is_in_container + prefix
    site = Site(repo, owned, options, ids)
    for _ in range(3):
        site.night()
        if is_in_container or not prefix:
            site.remount()
    assert site.left_by_forget() == [True]


@pytest.mark.parametrize("strays", [1, 20_001])
def test_a_covered_directory_that_is_in_use_costs_nothing(repo, owned, options, strays):
    site = Site(repo, owned, options, strays=strays)
    for night in range(3):
        write(site.door / f"disk/log-{night}", b"text")
        site.night()
    assert site.left_by_forget() == [True]


def test_a_covered_directory_that_is_in_use_and_cannot_be_listed_costs_one_night(repo, owned, options):
    repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    site = Site(repo, owned, options)
    (site.door / "disk").chmod(0)
    for night in range(5):
        if night != 3:
            write(site.door / f"disk/log-{night}", b"text")
        site.night(code=3 if night == 1 else 0)
    assert len(site.left_by_forget()) == 2


@needs_strace
def test_a_slow_look_beneath_a_mount_ends_early(repo, owned, options, tmp_path):
    site = Site(repo, owned, options, strays=1000)
    repo.prefix = ["strace", "-f", "-o", tmp_path / "calls", "-e", "trace=openat2",
                   "-e", "inject=openat2:delay_exit=10ms"]
    site.night()
    assert 0 < (tmp_path / "calls").read_text().count("stray-") < 1000


def test_a_plain_user_knows_a_mount_that_is_made_again_below_a_renamed_directory(repo, owned, options):
    repo.prefix = BY_PATHS
    tree, disk = (owned(Local, "tmpfs").path for _ in range(2))
    write(tree / "still")
    write(disk / "data")
    thesis = write(tree / "old/thesis", b"years of work")
    (tree / "old/disk").mkdir()
    owned(Bound, disk, tree / "old/disk")
    repo.backup(tree, *options)
    unmount(tree / "old/disk")
    thesis.rename(tree / "old/disk/thesis")
    owned(Bound, disk, thesis.parent.rename(tree / "new") / "disk")
    repo.backup(tree, *options, code=3 if has_unique_mount_ids() else 0)


def test_a_mount_that_is_made_again_every_day_costs_a_plain_user_one_night(repo, owned, options):
    repo.prefix = BY_PATHS
    site = Site(repo, owned, options)
    for night in range(4):
        site.night(code=3 if night == 1 and has_unique_mount_ids() else 0)
        site.remount()
    assert len(site.left_by_forget()) <= 2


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


def test_a_plain_users_doubt_ends_with_a_mount_that_is_not_crossed(repo, owned, options):
    repo.prefix = BY_PATHS
    site = Site(repo, owned, options)
    (site.disk / "data").unlink()
    site.night()
    site.remount()
    site.night(code=3 if has_unique_mount_ids() else 0)
    unmount(site.path / "disk")
    site.night()
    assert len(site.left_by_forget()) == 1 + ("--cross-mounts" in options and has_unique_mount_ids())


def test_the_doubt_ends_when_the_file_is_back(repo, owned, options):
    site = Site(repo, owned, options)
    site.night()
    hidden = (site.door / "thesis").rename(site.door / "disk/thesis")
    site.night(code=3)
    hidden.rename(site.door / "back")
    site.night()
    assert site.left_by_forget() == [True]


def test_what_waits_in_lost_and_then_moves_beneath_a_mount_keeps_a_copy(repo, owned, options):
    repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    site = Site(repo, owned, options)
    site.night()
    closed = site.door / "closed"
    closed.mkdir(mode=0)
    (site.door / "thesis").rename(closed / "thesis")
    site.night(code=3)
    (closed / "thesis").rename(site.door / "disk/thesis")
    closed.rmdir()
    site.night(code=3)
    site.night()
    assert site.left_by_forget() == [True, False]


@pytest.mark.parametrize("views", [(True, True, True), (False, True, False)], ids=["views", "new-ids"])
@pytest.mark.parametrize("moves", [True, False])
def test_a_view_shows_what_has_moved_beneath_a_mount(repo, owned, options, views, moves):
    home = owned(Local, "btrfs").path / "home"
    run("btrfs", "subvolume", "create", home)
    write(home / "thesis", b"years of work")
    write(home / "disk/stray", b"text")
    disk = write(owned(Local, "tmpfs").path / "data").parent
    view = ("--make-view", f"cd {home.parent} && btrfs -q subvolume snapshot -r home $SHEAF_VIEW_NAME && "
                           "realpath $SHEAF_VIEW_NAME")
    for night, has_view in enumerate(views):
        write(home / "another").rename(home / "still")
        if night == 1 and moves:
            (home / "thesis").rename(home / "disk/thesis")
        owned(Bound, disk, home / "disk")
        repo.backup(home, *options, *view * has_view, code=3 if night == 1 and moves else 0)
        unmount(home / "disk")
    repo("forget", "--keep-last", 1)
    assert has_thesis(repo, repo.json("snapshots")[0]["id"])


class LastCopyLost(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LastCopyLost, reason="stated limit: a plain user cannot look beneath a mount")
def test_what_moves_beneath_a_mount_that_stays_keeps_a_plain_users_copy(repo, owned, options):
    repo.prefix = BY_PATHS
    site = Site(repo, owned, options)
    site.night()
    (site.door / "thesis").rename(site.door / "disk/thesis")
    site.night(code=None)
    if not any(site.left_by_forget()):
        raise LastCopyLost


@pytest.mark.xfail(strict=True, raises=LastCopyLost, reason="known issue: an unbindable mount cannot be copied")
def test_root_looks_beneath_the_mounts_on_an_unbindable_one(repo, owned, options):
    site = Site(repo, owned, options)
    run("mount", "--make-unbindable", site.path)
    site.night()
    (site.door / "thesis").rename(site.door / "disk/thesis")
    site.night(code=None)
    if not any(site.left_by_forget()):
        raise LastCopyLost


@pytest.mark.xfail(strict=True, raises=LastCopyLost, reason="known issue: the look beneath a mount is bounded")
def test_what_moves_deep_into_a_large_covered_tree_keeps_a_copy(repo, owned, options):
    site = Site(repo, owned, options, strays=20_001)
    (far := site.door / "disk/deep/deeper/deepest").mkdir(parents=True)
    site.night()
    (site.door / "thesis").rename(far / "thesis")
    site.night(code=None)
    if not any(site.left_by_forget()):
        raise LastCopyLost


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: the look beneath a mount is not capped")
def test_the_look_beneath_a_mount_counts_its_requests(repo, owned, options):
    assert Site(repo, owned, options, strays=2000).night()["source_operations"] > 2000
