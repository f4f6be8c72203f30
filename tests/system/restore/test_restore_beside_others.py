"""A restore shares its target with a backup, with busy users, and with what fills it."""

import os
import shutil

import pytest

from kernel import needs_strace
from mounts import Local, needs_root
from programs import wait_until
from restore.scenes import ONE, Remote, interrupt, remarks, start_until
from restore.test_restore_among_moves import GO_ON, OVER, SAVED, swap, tree
from restore.test_restore_close_writes import held, let_go
from restore.test_restore_faults import shrink
from restore.test_restore_hidden_writes import aged, kept
from trees import write


@needs_root
def test_a_home_that_was_saved_half_restored_is_not_proved_and_locks_nobody_out(repo, tmp_path):
    home = tree(tmp_path / "home", SAVED)
    for path in (home / "ann", *(home / "ann").rglob("*")):
        os.chown(path, 5001, 5001)
    repo.backup(home, *ONE)
    shutil.rmtree(home / "ann")
    command = ("restore", "latest", home, "--project", "ann", *OVER)
    interrupt(start_until(repo, "files", *command))
    for _ in range(2):
        half = repo.backup(home, *ONE)["snapshot"]
        listed = {line["path"] for line in repo.json("skipped", half) if line["reason"] == "being_restored"}
        assert listed == {"ann", "ann/thesis"}
    repo("restore", "last-proved", tmp_path / "out", "--project", "ann")
    assert (tmp_path / "out/ann/thesis/draft").read_bytes() == SAVED
    repo(*command, *GO_ON)
    assert ("inexact", "ann") in remarks(repo("restore", half, home, *OVER, "--json", code=3))
    assert ((home / "ann").stat().st_uid, (home / "ann").stat().st_mode & 0o7777) == (5001, 0o755)
    repo("restore", half, tmp_path / "other", "--project", "bob")
    assert repo.backup(home, *ONE)["skipped"] == 0
    repo("projects")


@needs_root
def test_without_xattrs_a_restores_record_tells_its_directories_from_a_users(repo, owned):
    home = tree(owned(Local, "ramfs").path / "home", SAVED)
    (home / "bob").chmod(0o1700)
    assert repo.backup(home, *ONE)["skipped"] == 0
    shutil.rmtree(home / "ann")
    command = ("restore", "latest", home, "--project", "ann", *OVER)
    interrupt(start_until(repo, "files", *command))
    half = repo.backup(home, *ONE)["snapshot"]
    listed = {line["path"] for line in repo.json("skipped", half) if line["reason"] == "being_restored"}
    assert listed - {"bob"} == {"ann", "ann/thesis"}
    repo(*command, *GO_ON)
    assert ("inexact", "ann") in remarks(repo("restore", half, home, *OVER, "--json", code=3))
    assert (home / "ann").stat().st_mode & 0o7777 == 0o755 and repo.backup(home, *ONE)["skipped"] == 0


@needs_strace
@pytest.mark.parametrize("moved", [False, True])
def test_a_chosen_file_is_replaced_below_directories_that_are_only_busy(repo, tmp_path, moved):
    path = "ann/run/input/file"
    repo.backup(home := tree(tmp_path / "home", SAVED, path), *ONE)
    tree(home, b"damaged", path)
    mine = tree(tmp_path / "mine", b"only copy", path)
    restore = held(repo, log := tmp_path / "trace", "syncfs,fsync", "delay_enter=600s", "restore", "latest", home,
                   "--path", path, *OVER, only=("-P", home))
    wait_until(lambda: log.exists() and "sync" in log.read_text(), "the beginning")
    for directory in ("ann", "ann/run"):
        write(home / directory / "lock").unlink()
    if moved:
        swap(home / "ann/run", mine / "ann/run")
    assert let_go(restore)["kept"] == moved
    assert (home / path).read_bytes() == (b"only copy" if moved else SAVED)


@needs_root
def test_a_repair_needs_no_room_for_its_census(repo, owned):
    disk, paths = owned(Local, "ext4").path, [f"wide/{number}" for number in range(10_000)]
    home = tree(disk / "home", b"", *paths)
    repo.backup(aged(tree(home, b"saved" * 200, "few/damaged", "few/written")), *ONE)
    aged(tree(home, b"damaged", "few/damaged", "few/written") / "few")
    (home / "few").rename(disk / "few")
    owned(lambda _: Remote(home / "few", disk / "few"))
    shrink(disk, 40 * 4096)
    command = ("restore", "latest", home, *OVER)
    interrupt(start_until(repo, "files", *command))
    # Only the census shows this.
    os.utime(write(disk / "few/written", b"new work"), (1e9, 1e9))
    assert kept(repo(*command, *GO_ON, code=3)) == ["few/written"]
    assert (home / "few/damaged").read_bytes() == b"saved" * 200


@needs_root
def test_a_mount_whose_mkdir_drops_the_sticky_bit_has_its_directories_finished(repo, owned, tmp_path):
    home = tree(owned(Remote, tmp_path / "export", True).path / "home", SAVED)
    repo.backup(home, *ONE)
    shutil.rmtree(home / "ann/thesis")
    command = ("restore", "latest", home, *OVER, "--scratch", tmp_path / "scratch")
    interrupt(start_until(repo, "files", *command))
    shutil.rmtree(tmp_path / "scratch")
    repo(*command, *GO_ON)
    assert (home / "ann/thesis").stat().st_mode & 0o7777 == 0o755
