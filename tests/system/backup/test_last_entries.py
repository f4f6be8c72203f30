"""A directory that has a new id, and cannot be looked into, keeps what its path had."""

import shutil

import pytest

from event_clock import hurried
from mounts import Bound, Local, needs_root
from odd_sources import FEW, assert_restores_as, fill, held_at, listed, saved
from programs import run, wait_until
from sample_tree import make_many
from trees import write

pytestmark = needs_root

# The owner's rights alone.
PLAIN = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")


@pytest.mark.parametrize("mode", [0o000, 0o400])
def test_a_directory_that_a_copy_replaces_and_that_is_closed(repo, owned, mode):
    tree = owned(Local, "ext4").path / "tree"
    fill(tree / "d/below")
    write(tree / "d/file", b"first")
    repo.prefix = PLAIN
    repo.backup(tree, *FEW)
    before = repo.paths()
    shutil.copytree(tree / "d", tree / "new")
    shutil.rmtree(tree / "d")
    (tree / "new").rename(tree / "d")
    write(tree / "d/file", b"second")
    (tree / "d").chmod(mode)
    for _ in range(2):
        repo.backup(tree, *FEW, code=3)
        assert repo.paths() == before
        assert saved(repo, "d/file", code=3) == b"first"
    repo("check", "--read-data")
    (tree / "d").chmod(0o755)
    repo.backup(tree, *FEW)
    assert_restores_as(repo, tree)


def test_an_unreadable_file_whose_links_replace_two_files(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    repo.prefix = PLAIN
    for name in "ab":
        write(tree / name, name.encode())
    repo.backup(tree, *FEW)
    for name in "ab":
        (tree / name).unlink()
    write(tree / "a", b"new").chmod(0)
    (tree / "b").hardlink_to(tree / "a")
    for _ in range(2):
        repo.backup(tree, *FEW, code=3)
        assert [saved(repo, name, code=3) for name in "ab"] == [b"a", b"b"]
    (tree / "a").chmod(0o644)
    repo.backup(tree, *FEW)
    assert_restores_as(repo, tree)


@hurried
@pytest.mark.parametrize("options", [[], ["--cross-mounts"]])
def test_short_nights_on_a_new_filesystem_keep_what_was_saved(repo, owned, options):
    old, new = (owned(Local, "tmpfs").path / "tree" for _ in range(2))
    make_many(old, 20, 50)
    options = ("--name", "tree", *options, *FEW)
    repo.backup(old, *options)
    before = repo.paths()
    shutil.copytree(old, new)
    # The cap allows far fewer calls than the tree has files.
    short = ("backup", new, *options, "--accept-new-filesystem", "--json", "--max-ops", 20, "--stop-at", "5s")
    wait_until(lambda: repo(*short, code=4).summary["snapshot"], "a snapshot", 300)
    assert repo.paths() == before
    repo("check", "--read-data")
    assert repo.backup(new, *options, "--max-ops", 0)["skipped"] == 0
    assert_restores_as(repo, new)


def by_view(home):
    view = home.parent / "view"
    return ("--make-view", f"btrfs -q subvolume snapshot -r {home} {view} && echo {view}",
            "--release-view", f"btrfs subvolume delete {view}")


def test_a_subvolume_that_the_first_view_leaves_out(repo, owned):
    home = owned(Local, "btrfs").path / "home"
    for subvolume in (home, home / "nested"):
        run("btrfs", "subvolume", "create", subvolume)
    fill(home / "nested/below")
    repo.backup(home, "--cross-mounts", *FEW)
    before = repo.paths()
    for text in (b"monday", b"tuesday", b"wednesday"):
        write(home / "nested/below/f0", text)
        repo.backup(home, "--cross-mounts", *FEW, *by_view(home))
        assert (repo.paths(), listed(repo)) == (before, set())
        assert repo("dump", "latest", "nested/below/f0").out == text
    repo("check", "--read-data")
    repo.backup(home, "--cross-mounts", "--accept-new-filesystem", *FEW)
    assert_restores_as(repo, home)


def test_a_mount_that_is_away_on_the_first_night_from_a_view(repo, owned):
    home = owned(Local, "btrfs").path / "home"
    run("btrfs", "subvolume", "create", home)
    disk, other = fill(owned(Local, "tmpfs").path / "a/b").parent, owned(Local, "tmpfs", home / "other").path
    (home / "disk").mkdir()
    away = [owned(Bound, disk, home / "disk"), owned(Bound, disk / "b/f0", write(home / "file"))]
    emptied = write(other / "emptied/file")
    repo.backup(home, "--cross-mounts", *FEW)
    for mount in away:
        mount.stop()
    emptied.unlink()
    before = [path for path in repo.paths() if path != b"other/emptied/file"]
    for _ in range(2):
        repo.backup(home, "--cross-mounts", *FEW, *by_view(home))
        assert (repo.paths(), listed(repo), saved(repo, "file", 3)) == (before, {b"disk", b"file"}, b"b 0")
    repo("check", "--read-data")
    owned(Bound, fill(disk), home / "disk")
    owned(Bound, disk / "f0", home / "file")
    for _ in range(2):  # the first lists them once more, since their ids are new
        repo.backup(home, "--cross-mounts", *FEW, *by_view(home))
    assert_restores_as(repo, home)


def test_a_run_that_was_given_a_time_goes_on_only_with_that(repo, owned):
    tree = fill(owned(Local, "ext4").path / "tree")
    with held_at(write(tree / "held", b"x"), repo, tree, "--time", "2020-01-01T12:00Z") as backup:
        backup.kill()
    assert "with --time" in repo("backup", tree, code=2).stderr
    assert "with --time 2020-01-01T12:00:00Z" in repo("backup", tree, "--time", "2020-01-02", code=2).stderr
    repo.backup(tree, "--time", "2020-01-01T12:00Z")


def test_a_subvolume_that_the_first_view_lacks_keeps_its_copy_without_crossing(repo, owned):
    home = owned(Local, "btrfs").path / "home"
    for subvolume in (home, home / "nested"):
        run("btrfs", "subvolume", "create", subvolume)
    write(home / "nested/file")
    repo.backup(home, *FEW)
    assert b"nested/file" in repo.paths()
    repo.backup(home, *FEW, *by_view(home), code=3)
    assert b"nested/file" in repo.paths()
    repo.backup(home, *FEW, *by_view(home), code=3)
    assert b"nested/file" in repo.paths()
    repo("check")


def test_a_mount_at_the_name_of_a_directory_that_has_moved_hides_nothing(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    write(tree / "d/old")
    repo.backup(tree, "--cross-mounts", *FEW)
    (tree / "d").rename(tree / "aside")
    write(owned(Local, "tmpfs", tree / "d").path / "new")
    repo.backup(tree, "--cross-mounts", *FEW)
    assert not listed(repo)
    assert_restores_as(repo, tree)


def test_a_night_with_new_ids_keeps_what_may_have_moved(repo, owned):
    repo.prefix = PLAIN
    old, new = (owned(Local, "tmpfs").path / "tree" for _ in range(2))
    for name in ("still/file", "early/file", "late/file"):
        write(old / name, f"<{name}>".encode())
    (old / "closed").mkdir(0)
    options = ("--name", "tree", "--accept-new-filesystem", *FEW)
    repo.backup(old, *options, code=3)
    (old / "early").rename(old / "closed/early")
    repo.backup(old, *options, code=3)
    shutil.copytree(old, new)
    (new / "late").rename(new / "closed/late")
    for _ in range(2):
        repo.backup(new, *options, code=3)
        archive = repo("dump", "latest", ".", "--with-lost", code=3).out
        assert [archive.count(f"<{name}/file>".encode()) for name in ("still", "early", "late")] == [1, 1, 1]
        repo("forget", *[line["id"] for line in repo.json("snapshots")][:-1], "--prune", "--max-unused", 0, *FEW)
    repo("check", "--read-data", *FEW)
    (new / "closed").chmod(0o755)
    repo.backup(new, *options)
    assert "~lost" not in repo("ls", "latest", "--with-lost").stdout
