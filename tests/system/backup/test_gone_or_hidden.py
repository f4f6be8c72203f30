"""An error, a mount or a lock on the way to a file is never its deletion."""

import os
import signal

import pytest

from event_clock import hurried
from mounts import Bound, Local, SimfsMount, needs_root
from odd_sources import BY_PATHS, FEW, Encrypted, Quirky, assert_restores_as, fill, held_at, listed, saved
from programs import BIN, run
from trees import settle, write

pytestmark = needs_root


@pytest.fixture
def tree(owned):
    return owned(Local, "ext4").path / "tree"


def files(repo):
    return sorted(repo("find", "latest", "--type", "f").stdout.split())


@pytest.mark.parametrize("unreadable", [False, True])
def test_handles_that_are_stale_drop_nothing(repo, tree, unreadable):
    fill(tree / "a/b/c")
    repo.backup(tree, *FEW)
    before = repo.paths()
    faults = {"LD_PRELOAD": str(BIN / "stale_handles.so"), "STALE_AT": str(tree / "a"),
              "STALE_UNREADABLE": "1" if unreadable else None}
    repo.backup(tree, *FEW, env=faults, code=3 if unreadable else 0)
    assert repo.paths() == before
    assert "vanished" not in {line["reason"] for line in repo.json("skipped", "latest") if "reason" in line}


def test_a_directory_that_is_moved_below_its_former_child_stays(repo, owned, simfs_up):
    cluster = simfs_up("--preset", "empty", "--mds", 3, "--oss", 1)
    ours, theirs = owned(SimfsMount, cluster).path, owned(SimfsMount, cluster).path
    fill(theirs / "project/data")
    fill(theirs / "project/v2")
    repo.backup(ours, *FEW)
    (theirs / "next").mkdir()
    (theirs / "project/v2").rename(theirs / "next/project")
    (theirs / "project").rename(theirs / "next/project/old")
    assert repo.backup(ours, *FEW)["mode"] == "log"
    assert files(repo) == [f"next/project/{place}f{number}" for place in ("", "old/data/") for number in range(3)]


@pytest.mark.parametrize("nights_before", [0, 1])
def test_a_night_from_the_log_saves_what_a_mount_no_longer_covers(repo, owned, simfs_up, nights_before):
    root = owned(SimfsMount, simfs_up("--preset", "empty", "--mds", 2, "--oss", 1)).path
    for _ in range(nights_before):
        repo.backup(root, *FEW)
    cover = owned(Local, "tmpfs", fill(root / "data", 2))
    for _ in range(2):
        repo.backup(root, *FEW, "--rescan-every", 0)
        assert listed(repo) == {b"data"}
    cover.stop()
    assert repo.backup(root, *FEW, "--rescan-every", 0)["mode"] == "log"
    assert (files(repo), listed(repo)) == (["data/f0", "data/f1"], set())


def test_a_night_from_the_log_keeps_what_a_mount_covers(repo, owned, simfs_up):
    root = owned(SimfsMount, simfs_up("--preset", "empty", "--mds", 2, "--oss", 1)).path
    fill(root / "data", 2)
    repo.backup(root, *FEW)
    owned(Local, "tmpfs", (root / "data").rename(root / "away").rename(root / "data"))
    for _ in range(2):
        assert repo.backup(root, *FEW, "--rescan-every", 0, code=3)["mode"] == "log"
        assert files(repo) == ["data/f0", "data/f1"] and listed(repo)


@pytest.mark.parametrize("options", [[], ["--cross-mounts"]])
def test_a_mount_that_arrives_during_the_run_hides_what_it_covers(repo, owned, tree, options):
    fill(tree / "data/project")
    repo.prefix = BY_PATHS
    repo.backup(tree, *options, *FEW)
    with held_at(tree / "data", repo, tree, *options) as backup:
        owned(Local, "tmpfs", tree / "data")
    backup.wait(3)
    assert files(repo) == [f"data/project/f{number}" for number in range(3)]
    assert listed(repo)


def test_a_crossed_mount_that_goes_during_the_run_keeps_its_last_version(repo, owned, tree):
    inner = owned(Local, "ext4", tree / "inner")
    fill(inner.path / "a/b")
    repo.backup(tree, "--cross-mounts", *FEW)
    before = repo.paths()
    with held_at(inner.path / "a", repo, tree, "--cross-mounts") as backup:
        inner.stop()
    backup.wait(3)
    assert repo.paths() == before


def test_a_source_that_is_mounted_again_gets_its_lower_mounts_back(repo, owned, tmp_path):
    upper, lower = owned(Local, "ext4").path, owned(Local, "ext4").path
    (upper / "projects/disk").mkdir(parents=True)
    fill(lower / "data")
    tree = tmp_path / "tree"
    tree.mkdir()

    def mount():
        owned(Bound, upper, tree)
        owned(Bound, lower, tree / "projects/disk")

    mount()
    with held_at(tree / "projects", repo, tree, "--cross-mounts") as backup:
        run("umount", "--lazy", tree)
        mount()
    assert backup.wait().summary["skipped"] == 0
    assert_restores_as(repo, tree)


def test_a_mount_that_is_no_longer_crossed_keeps_its_last_version(repo, owned, tree):
    fill(owned(Local, "ext4", tree / "inner").path / "project")
    repo.backup(tree, "--cross-mounts", *FEW)
    before = repo.paths()
    repo.backup(tree, *FEW, code=3)
    assert (repo.paths(), listed(repo)) == (before, {b"inner"})


@pytest.mark.parametrize("stray", [False, True])
def test_a_crossed_mount_over_a_saved_directory_is_listed(repo, owned, tree, stray):
    fill(tree / "data", 1)
    repo.backup(tree, "--cross-mounts", *FEW)
    owned(Local, "tmpfs", tree / "data")
    if stray:
        write(tree / "data/stray")
    repo.backup(tree, "--cross-mounts", *FEW)
    assert (files(repo), listed(repo)) == (["data/stray" if stray else "data/f0"], {b"data"})


@pytest.mark.parametrize("prefix", [[], BY_PATHS])
def test_a_directory_that_is_renamed_and_then_covered_keeps_its_last_version(repo, owned, tree, prefix):
    repo.prefix = prefix
    fill(tree / "data", 1)
    repo.backup(tree, *FEW)
    owned(Local, "tmpfs", (tree / "data").rename(tree / "projects"))
    for _ in range(2):
        repo.backup(tree, *FEW, code=3)
        assert (files(repo), listed(repo)) == (["projects/f0"], {b"projects"})


def test_a_file_that_a_device_covers_keeps_its_last_version(repo, owned, tree):
    file = write(tree / "secret", b"text")
    repo.backup(tree, *FEW)
    owned(Bound, "/dev/null", file)
    repo.backup(tree, *FEW, code=3)
    assert (saved(repo, "secret", 3), listed(repo)) == (b"text", {b"secret"})


def test_a_directory_that_is_locked_during_the_run_keeps_its_last_version(repo, owned):
    disk = owned(Encrypted, 2)
    for name in "abcdefghijklmnopqrst":
        fill(disk.home / name / "deep", 6)
        (disk.home / name / "link").symlink_to("deep/f0")
    repo.prefix = BY_PATHS
    repo.backup(disk.home.parent, *FEW)
    before = repo.paths()
    backup = repo.start("backup", disk.home.parent, *FEW, "--max-ops", 20, "--checkpoint-interval", 0.2)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 0)
    backup.process.send_signal(signal.SIGINT)
    backup.wait(4)
    disk.lock()
    repo.backup(disk.home.parent, *FEW, "--max-ops", 0, code=None)
    assert repo.paths() == before
    repo("restore", "latest", repo.folder / "copy", *FEW, code=None)
    assert {os.readlink(link) for link in (repo.folder / "copy").glob("**/link")} == {"deep/f0"}


def test_a_locked_directory_that_was_never_saved_is_not_called_kept(repo, owned):
    disk = owned(Encrypted, 2)
    fill(disk.home)
    disk.lock()
    repo("backup", disk.home.parent, *FEW, code=None)
    said = repo("skipped", "latest").stdout
    assert "home: is locked" in said and "kept" not in said


class NotComplete(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=NotComplete, reason="stated limit: nothing below a lock is proved unchanged")
def test_a_locked_directory_in_which_nothing_has_changed(repo, owned):
    disk = owned(Encrypted, 2)
    (disk.home / "link").symlink_to("f0")
    (disk.home / "empty").touch()
    repo.backup(disk.home.parent, *FEW)
    before = repo.paths()
    disk.lock()
    verdict = repo.backup(disk.home.parent, *FEW, code=None)["verdict"]
    assert repo.paths() == before and listed(repo) <= {b"home"}
    if verdict != "complete":
        raise NotComplete


def test_a_name_that_the_kernel_remembers_and_the_server_has_lost_is_gone(repo, owned, tmp_path):
    mock = owned(Quirky, "old-names")
    fill(mock.shown, 2)
    repo.backup(mock.path, "--changes", write(tmp_path / "list", b"from 0\nend 1\n"), *FEW)
    (mock.shown / "f0").unlink()
    repo.backup(mock.path, "--changes", write(tmp_path / "list", b"from 1\nlook f0\nend 2\n"), *FEW)
    assert (repo.paths(), listed(repo)) == ([b"f1"], set())


@hurried
def test_a_listing_that_sshfs_cached_before_the_run_is_not_believed(repo, owned):
    mock = owned(Quirky, "sshfs")
    write(mock.shown / "old")
    assert os.listdir(mock.path) == ["old"]
    write(mock.shown / "new")
    repo.backup(mock.path, *FEW)
    assert repo.paths() == [b"new", b"old"]
    repo("restore", "latest", repo.folder / "copy", *FEW)
    restored, original = run("stat", "--format=%.9Y", repo.folder / "copy", mock.shown).stdout.split()
    assert restored == original


@hurried
@pytest.mark.parametrize("crossed", [False, True])
def test_a_mount_that_hangs_costs_only_what_lies_on_it(repo, owned, tree, crossed):
    mock = owned(Quirky)
    write(mock.shown / "file", b"theirs")
    write(tree / "place/file" if crossed else tree / "place", b"covered")
    options = ["--cross-mounts"] if crossed else []
    if crossed:
        owned(Bound, mock.path, tree / "place")
    settle(tree)
    repo.backup(tree, *options, *FEW)
    if not crossed:
        owned(Bound, mock.path / "file", tree / "place")
    write(tree / "new", b"ours")
    mock.daemon.process.send_signal(signal.SIGSTOP)
    repo.start("backup", tree, *options, *FEW).wait(3, 200)
    assert saved(repo, "new") == b"ours"
    assert saved(repo, "place/file" if crossed else "place", 3) == (b"theirs" if crossed else b"covered")
