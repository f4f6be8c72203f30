"""Stores that have lost the means to read one object, and what tells of damage."""

import os
import re
import shutil

import pytest

from event_clock import hurried
from upkeep import test_mending
from stores import test_s3_servers
from mounts import Bound, Local, needs_root, unmount
from programs import Sheaf, run, wait_until
from upkeep.test_mending import SMALL, assert_restores, files_in
from trees import assert_identical, flip, write

tree = test_mending.tree
proxy = test_s3_servers.proxy


@hurried
def test_a_pack_that_rots_in_minio_is_named_and_stored_again(owned, minio, tree, tmp_path):
    repo = owned(Sheaf, minio.location(), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    repo.backup(tree, *SMALL)
    flip(max(tmp_path.glob("**/data/sheaf/repo/packs/**/part.1"), key=lambda part: part.stat().st_size))
    check = repo.start("check", "--read-data", *SMALL)
    restore = repo.start("restore", "latest", tmp_path / "part", *SMALL)
    assert "file-" in check.wait(1, 120).stdout
    restore.wait(3, 120)
    whole = [path for path in files_in(tmp_path / "part") if (tree / path.name).exists()
             and path.read_bytes() == (tree / path.name).read_bytes()]
    assert 10 <= len(whole) < 20
    repo.backup(tree, *SMALL)
    assert_restores(repo, tree)


@hurried
def test_a_server_that_keeps_failing_one_read_or_all_uploads_is_given_up(owned, minio, proxy, tree, tmp_path):
    """All take two minutes, so they run side by side."""
    env = {**minio.env, "SHEAF_S3_LISTING_LAG": "0"}
    repos = {name: owned(Sheaf, f"{test_s3_servers.through(proxy)}/{name}", env)
             for name in ("rotten", "no-parts", "no-uploads")}
    for name, repo in repos.items():
        repo.init(tmp_path / f"ledger-{name}")
    rotten, *full = repos.values()
    rotten.backup(tree, *SMALL)

    def spoil(method, path):
        if path.startswith("/minio/"):
            return 403, "AccessDenied"
        if method == "GET":
            fails = "/rotten/packs/" in path
        else:
            fails = re.search("/no-parts/packs/.*partNumber|/no-uploads/packs/", path)
        return (500, "InternalError") if fails else None
    proxy.spoil_path = spoil
    backups = [repo.start("backup", tree, *SMALL) for repo in full]
    check = rotten.start("check", "--read-data", *SMALL)
    restore = rotten.start("restore", "latest", tmp_path / "part", "--json", *SMALL).wait(3, 500)
    assert (restore.summary["damaged"], restore.summary["unread"]) == (0, 20) and "sheaf check" not in restore.stderr
    assert all("keeps failing to read" in line["cause"] for line in restore.lines("remark"))
    summary = check.wait(1, 500).summary
    assert (summary["verdict"], summary["damaged_files"], summary["unread_files"]) == ("unread", 0, 20)
    for backup in backups:
        assert "most likely full" in backup.wait(4, 500).stderr
    proxy.spoil_path = lambda *_: None
    assert_restores(rotten, tree)
    for repo in full:
        repo.backup(tree, *SMALL)


def test_a_manifest_that_keeps_failing_is_not_waited_for_if_its_twin_is_sound(owned, minio, proxy, tree, tmp_path):
    repo = owned(Sheaf, test_s3_servers.through(proxy), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    repo.backup(tree, *SMALL)
    proxy.spoil_path = lambda _, path: (503, "SlowDownRead") if "/sheaf/manifests/" in path else None
    warnings = repo("restore", "latest", tmp_path / "out", *SMALL).stderr
    assert "its twin was read" in warnings and "waiting for" not in warnings
    assert_identical(tree, tmp_path / "out")


def spoil_inode(disk, path):
    unmount(disk.path)
    run("debugfs", "-w", "-R", f"clri {path.relative_to(disk.path)}", disk.image)
    assert disk.mount() is None
    with pytest.raises(OSError, match="needs cleaning|Bad message"):
        path.stat()


@pytest.fixture
def disk(owned):
    return owned(Local, "ext4", size="128M")


@pytest.fixture
def on_disk(owned, disk, tree):
    repo = owned(Sheaf, disk.path / "repo")
    repo.init()
    for _ in range(2):
        repo.backup(tree, *SMALL)
    return repo


@needs_root
@pytest.mark.parametrize("folder", ["snapshots", "twin/snapshots", "pack-tables", "packs"])
def test_one_unreadable_inode_is_damage_of_its_object(on_disk, disk, tree, folder):
    bad = files_in(on_disk.path / folder)[0]
    spoil_inode(disk, bad)
    printed = on_disk("check", *SMALL, code=1).stdout
    assert bad.name in printed and "Checked" in printed
    on_disk.backup(tree, *SMALL)
    assert_restores(on_disk, tree)


@needs_root
@pytest.mark.parametrize("folder", ["segments", "twin/segments", "reserve-files"])
def test_an_inode_that_cannot_be_replaced_stops_no_backup_or_repair(on_disk, disk, tree, folder):
    spoil_inode(disk, files_in(on_disk.path / folder)[0])
    on_disk.backup(tree, *SMALL)
    assert "Checked" in on_disk("check", "--repair", *SMALL, code=int("segments" in folder)).stdout
    assert_restores(on_disk, tree)


@needs_root
@pytest.mark.parametrize("folder", ["twin/snapshots", "twin/manifests", "history", "packs"])
def test_an_inode_that_cannot_be_removed_keeps_nothing_else(on_disk, disk, tree, folder):
    first = on_disk.json("snapshots")[0]["id"]
    spoil_inode(disk, next(path for path in files_in(on_disk.path / folder) if first in str(path)))
    for file in tree.iterdir():
        write(file, b"new")
    on_disk.backup(tree, *SMALL)
    on_disk("forget", "--keep-last", 1)
    pruned = on_disk("prune", code=0 if "snapshots" in folder else 3)
    assert "snapshots" in folder or "until the store's filesystem has been repaired" in pruned.stderr
    left = [name for top, _, names in os.walk(on_disk.path) for name in names if first in top
            and "segments" not in top]
    assert len(left) == (0 if "snapshots" in folder else 1)
    assert_restores(on_disk, tree)


@needs_root
@pytest.mark.parametrize("folder", ["snapshots", "twin/snapshots"])
def test_a_folder_that_cannot_be_listed_stops_deletions_but_no_restore(on_disk, disk, tree, folder):
    spoil_inode(disk, on_disk.path / folder)
    assert_restores(on_disk, tree)
    assert "Checked" in on_disk("check", *SMALL, code=1).stdout
    for command in (["prune"], ["forget", "--keep-last", 1]):
        assert f"{on_disk.path / folder}" in on_disk(*command, code=1).stderr
    assert len(on_disk.json("snapshots")) == 2


@needs_root
@pytest.mark.parametrize("folder", ["~drafts", "ledger/*/~drafts"])
def test_an_unreadable_folder_of_drafts_stops_no_backup(on_disk, disk, tree, folder):
    spoil_inode(disk, next(on_disk.path.glob(folder)))
    write(tree / "new", b"new")
    assert "run `fsck`" in on_disk("backup", tree, *SMALL).stderr
    on_disk("forget", "--keep-last", 1, "--prune")
    on_disk("check", *SMALL)
    assert_restores(on_disk, tree)


@needs_root
@pytest.mark.parametrize("part", ["heads", "heads/*@", "heads/*@/*", "runs/*@/*"])
def test_an_unreadable_inode_of_the_ledger_fails_a_check_and_has_a_way_on(on_disk, disk, tree, tmp_path, part):
    spoil_inode(disk, min(on_disk.path.glob(f"ledger/*/{part}")))
    remedy = "`sheaf rebuild-ledger --ledger NEW`"
    assert remedy in on_disk("check", *SMALL, code=1).stdout
    assert remedy in on_disk("backup", tree, *SMALL, code=1).stderr
    on_disk("rebuild-ledger", "--ledger", tmp_path / "ledger")
    on_disk.backup(tree, *SMALL)
    on_disk("check", *SMALL)
    assert_restores(on_disk, tree)


@needs_root
def test_packs_in_a_folder_that_cannot_be_listed_are_stored_again(on_disk, disk, tree):
    spoil_inode(disk, files_in(on_disk.path / "packs")[0].parent)
    assert "file-0" in on_disk("check", *SMALL, code=1).stdout
    on_disk("prune", code=1)
    on_disk.backup(tree, *SMALL)
    assert_restores(on_disk, tree)


def test_what_a_drill_finds_damaged_is_stored_again(repo, tree):
    repo.backup(tree, *SMALL)
    flip(max(files_in(repo.path / "packs"), key=lambda pack: pack.stat().st_size))
    repo("verify", "latest", *SMALL, code=1)
    repo.backup(tree, *SMALL)
    assert_restores(repo, tree)


def test_check_beside_a_copy_that_publishes_finds_nothing(owned, minio, proxy, repo, tree, tmp_path):
    repo.backup(tree, *SMALL)
    env = {**minio.env, "SHEAF_S3_LISTING_LAG": "0"}
    copy = owned(Sheaf, test_s3_servers.through(proxy), env)
    copy.init(tmp_path / "ledger")
    proxy.held.append("/sheaf/snapshots/")
    copying = repo.start("copy", "--to", copy.location, "--to-ledger", tmp_path / "ledger", *SMALL, env=env)
    wait_until(lambda: proxy.ever_held, "the copy's entry in the list of snapshots")
    copying.kill()
    owned(Sheaf, f"s3:{minio.url}/sheaf", env)("check", *SMALL)


@needs_root
@pytest.mark.parametrize("has_cache", [True, False])
def test_a_copy_that_only_reads_its_origin_fills_no_mount_point(owned, repo, tree, tmp_path, has_cache):
    repo.backup(tree, *SMALL)
    owned(Bound, repo.path, repo.path)
    run("mount", "-o", "remount,ro,bind", repo.path)
    place = tmp_path / "disk" / "copy"
    command = ["copy", "--to", place, *SMALL]
    if has_cache:
        repo.new_copy(place, *SMALL)
        shutil.rmtree(place)
        assert "is its disk mounted?" in repo(*command, code=1).stderr
        repo.env["XDG_CACHE_HOME"] = str(tmp_path / "emptied-cache")
    else:
        write(tmp_path / "no-cache", b"")
        repo.env["XDG_CACHE_HOME"] = str(tmp_path / "no-cache")
    assert "is its disk mounted?" in repo(*command, code=1).stderr
    assert not place.exists()
    owned(Sheaf, place)("init")
    repo(*command)


def test_a_name_that_is_taken_may_be_told_as_sshfs_does(repo, tree):
    """A repair links a draft to the damaged object's key first."""
    repo.backup(tree, *SMALL)
    key = files_in(repo.path / "keys")[0]
    flip(key)
    repo.prefix = ["strace", "-f", "-o", "/dev/null", "-P", key.parent, "-e", "inject=linkat:error=EPERM"]
    assert "repaired: keys/" in repo("check", "--repair", *SMALL).stdout
