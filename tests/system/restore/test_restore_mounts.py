"""Restores whose machines lose a mount, differ in what they may write, or write to Lustre."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from checkpoint_gate import HeldRun
from kernel import KERNELS
from mounts import Local, needs_root
from programs import run, wait_until
from runs.test_joiners import ONE, assert_turned_away, fill, machine, stop_early
from sources.test_lustre_mock import Mock
from trees import write

pytestmark = needs_root
FILES = 200


@pytest.fixture
def snapshot(repo, tmp_path):
    fill(tmp_path / "tree/a/projects", FILES)
    fill(tmp_path / "tree/b", FILES)
    return repo.backup(tmp_path / "tree", *ONE)["snapshot"]


def hold(repo, *words, phase="files", **options):
    return HeldRun(repo, "restore", *words, *ONE, "--max-ops", 50, "--checkpoint-interval", 0.2, phase=phase, **options)


def bind(owned, point):
    kept = owned(Local, "tmpfs").path
    kept.chmod(0o755)
    point.mkdir(parents=True)
    run("mount", "--bind", kept, point)
    return kept


def test_a_restore_waits_for_a_lower_mount_that_its_own_machine_has_lost(repo, snapshot, owned, tmp_path):
    point, place = tmp_path / "out/a/projects", ("--scratch", tmp_path / "scratch")
    kept = bind(owned, point)
    held = hold(repo, snapshot, tmp_path / "out", *place, "--overwrite", "always")
    run("umount", "--lazy", point)
    repo("limit", *place, "--max-ops", 0)
    held.go_on()
    restore = held.command
    wait_until(lambda: not restore.running() or "was a mount point" in restore.out.read_text(), "its warning")
    assert os.listdir(point) == []
    run("mount", "--bind", kept, point)
    try:
        restore.wait()
    finally:
        run("umount", "--lazy", point)
    assert len(os.listdir(kept)) == FILES and os.listdir(point) == []


@pytest.mark.parametrize("name", ["a/projects", "not saved"])
def test_a_mount_that_gets_nothing_may_go(repo, snapshot, owned, tmp_path, name):
    point, place = tmp_path / "out" / name, ("--scratch", tmp_path / "scratch")
    bind(owned, point)
    restore = hold(repo, snapshot, tmp_path / "out", *place, "--path", "b")
    run("umount", "--lazy", point)
    repo("limit", *place, "--max-ops", 0)
    assert restore.finish().summary["files"] == FILES


@pytest.mark.parametrize("script, reason", [("mount -o remount,bind,ro {}", "read-only here"),
                                            ("ulimit -f 100000", "ulimit -f")])
def test_a_machine_that_may_write_less_restores_nothing(repo, snapshot, owned, tmp_path, script, reason):
    disk = owned(Local, "tmpfs").path
    restore, place = ("restore", snapshot, disk / "out"), ("--scratch", tmp_path / "scratch")
    stop_early(repo, *restore, place=place)
    assert_turned_away(repo.start("join", *place, *ONE, prefix=machine(script.format(disk))), reason)
    repo(*restore, *place, *ONE)


def test_the_same_restore_on_another_disk_leaves_this_one_its_hold(repo, snapshot, tmp_path):
    repo.backup(tmp_path / "tree", *ONE)
    (tmp_path / "local").mkdir()
    words = (snapshot, tmp_path / "local/out", "--scratch", tmp_path / "local/scratch")
    own_disk = machine(f"mount -t tmpfs -o mode=755 none {tmp_path / 'local'}")
    hold(repo, *words, prefix=own_disk)
    repo.start("restore", *words, *ONE, prefix=own_disk).wait()
    assert "held" in repo("forget", snapshot, code=1).stderr


def test_a_restore_that_another_machine_finishes_leaves_no_hold(repo, snapshot, tmp_path):
    words = (snapshot, tmp_path / "out")
    hold(repo, *words).kill()
    repo.start("restore", *words, *ONE, "--scratch", tmp_path / "other", prefix=machine("hostname other")).wait()
    assert list(repo.path.rglob("*.held")) == []


def test_a_restore_that_begins_anew_in_a_new_target_leaves_no_hold(repo, snapshot, tmp_path):
    stop_early(repo, "restore", snapshot, tmp_path / "out", place=("--scratch", tmp_path / "scratch"))
    (tmp_path / "out").rename(tmp_path / "old")
    repo("restore", snapshot, tmp_path / "out", "--scratch", tmp_path / "scratch", *ONE)
    assert list(repo.path.rglob("*.held")) == []


@pytest.mark.parametrize("directory", [".", "docs"], ids=["in sight", "veiled"])
def test_a_resumed_restore_to_lustre_keeps_what_was_written_meanwhile(repo, owned, tmp_path, directory):
    fill(tmp_path / "tree" / directory, FILES)
    repo.backup(tmp_path / "tree", *ONE)
    out = owned(Mock, repo).path / "out"
    words = ("latest", out, "--no-layouts")
    hold(repo, *words).kill()
    file = write(out / directory / "0", b"a day of new work")
    assert repo("restore", *words, *ONE, "--max-ops", 0, "--json", code=3).summary["kept"] == 1
    assert file.read_text() == "a day of new work"


def test_a_joiner_that_does_not_find_the_staging_area_restores_nothing(repo, snapshot, tmp_path):
    """So it is where two servers export the same path."""
    out, place = tmp_path / "out", ("--scratch", tmp_path / "scratch")
    stop_early(repo, "restore", snapshot, out, place=place)
    next(out.glob(".sheaf-*")).rename(tmp_path / "staging")
    assert_turned_away(repo.start("join", *place, *ONE), "lacks what this restore has made")


def test_what_was_done_while_a_mount_was_away_is_done_again(repo, owned, tmp_path):
    """No report is due before the mount is back."""
    for directory in range(FILES):
        fill(tmp_path / f"tree/a/projects/{directory}", 1)
    snapshot = repo.backup(tmp_path / "tree", *ONE)["snapshot"]
    point, place = tmp_path / "out/a/projects", ("--scratch", tmp_path / "scratch")
    kept = bind(owned, point)
    restore = repo.start("restore", snapshot, tmp_path / "out", *place, *ONE, "--overwrite", "always", "--max-ops", 100,
                         "--checkpoint-interval", 600)
    restore.wait_for("progress", lambda line: line["phase"] == "files")
    run("umount", "--lazy", point)
    seen = len(restore.lines("progress"))
    wait_until(lambda: not restore.running() or len(restore.lines("progress")) > seen + 1, "some work")
    run("mount", "--bind", kept, point)
    try:
        repo("limit", *place, "--max-ops", 0, code=None)
        restore.wait()
    finally:
        run("umount", "--lazy", point)
    assert len(list(kept.glob("*/0"))) == FILES and os.listdir(point) == []


@pytest.mark.parametrize("crashes", [0, 2])
def test_nothing_is_made_beneath_a_mount_that_is_away(repo, owned, tmp_path, crashes):
    """The cap keeps the restore far above the mount until that has gone. After crashes, a walker reports each task."""
    deep = Path(*"d" * 150)
    fill(tmp_path / "tree" / deep / "project", 1)
    for level in deep.parents:
        (tmp_path / "tree" / level / "passed").mkdir()
    snapshot = repo.backup(tmp_path / "tree", *ONE)["snapshot"]
    point, place = tmp_path / "out" / deep, ("--scratch", tmp_path / "scratch")
    kept = bind(owned, point)

    def walker_at_work():
        wait_until(next(level / "passed" for level in reversed(point.parents[:len(deep.parts)])
                        if not (level / "passed").exists()).exists, "the next level")
        return restore.pids("walker")[0]

    def await_end(walker):
        wait_until(lambda: walker not in restore.pids("walker"), "the walker's end")
    try:
        restore = repo.start("restore", snapshot, tmp_path / "out", *place, *ONE, "--overwrite", "always",
                             "--max-ops", 40, "--checkpoint-interval", 600)
        for _ in range(crashes):
            os.kill(walker := walker_at_work(), signal.SIGUSR1)
            await_end(walker)
        walker = walker_at_work()
        run("umount", "--lazy", point)
        repo("limit", *place, "--max-ops", 0)
        await_end(walker)
        assert os.listdir(point) == []
        run("mount", "--bind", kept, point)
        restore.wait()
    finally:
        run("umount", "--lazy", point, code=None)
    assert os.listdir(kept / "project") == ["0"] and os.listdir(point) == []


@pytest.mark.parametrize("kernel", KERNELS)
def test_a_mount_that_was_away_between_two_looks_is_noticed(repo, snapshot, owned, tmp_path, kernel):
    repo.prefix = kernel
    point, place = tmp_path / "out/a/projects", ("--scratch", tmp_path / "scratch")
    kept = bind(owned, point)
    try:
        restore = hold(repo, snapshot, tmp_path / "out", *place, "--overwrite", "always")
        run("umount", "--lazy", point)
        run("mount", "--bind", kept, point)
        repo("limit", *place, "--max-ops", 0)
        said = restore.finish().stderr
    finally:
        run("umount", "--lazy", point)
    assert "has been mounted anew" in said or "was a mount point" in said
    assert len(os.listdir(kept)) == FILES


@pytest.mark.parametrize("phase", ["planning", "files"])
def test_a_restore_in_order_finds_its_paths_in_a_target_that_was_mounted_anew(repo, snapshot, owned, tmp_path, phase):
    """The one checkpoint of "planning" ends its stage, so the walker that notices has nothing more to report."""
    out, place = tmp_path / "out", ("--scratch", tmp_path / "scratch")
    kept = {point: bind(owned, point) for point in (out, out / "a")}
    (tmp_path / "order").write_text("a/projects")
    try:
        restore = hold(repo, snapshot, out, *place, "--overwrite", "always", "--in-order", tmp_path / "order",
                       phase=phase)
        run("umount", "--lazy", out)
        for point, disk in kept.items():
            run("mount", "--bind", disk, point)
        repo("limit", *place, "--max-ops", 0)
        assert restore.finish().summary["files"] == 2 * FILES
    finally:
        run("umount", "--lazy", out)


@pytest.mark.parametrize("below", ["", "out"])
def test_a_target_that_is_away_as_a_walker_starts_can_be_resumed(repo, snapshot, owned, tmp_path, below):
    point, place = tmp_path / "disk", ("--scratch", tmp_path / "scratch")
    kept = bind(owned, point)
    try:
        stop_early(repo, "restore", snapshot, point / below, place=place)
        restore = repo.start("restore", snapshot, point / below, *place, *ONE, "--max-ops", 2)
        restore.wait_for("progress")
        walker = wait_until(lambda: restore.pids("walker"), "a walker")[0]
        run("umount", "--lazy", point)
        with contextlib.suppress(ProcessLookupError):
            os.kill(walker, signal.SIGKILL)
        assert "is it mounted here?" in restore.wait(code=4).stderr
        assert os.listdir(point) == []
        run("mount", "--bind", kept, point)
        assert repo("restore", snapshot, point / below, *place, *ONE, "--max-ops", 0, "--json").summary["files"] == 400
    finally:
        run("umount", "--lazy", point, code=None)
