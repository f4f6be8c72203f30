"""What a restore makes of the work of an earlier attempt whose checkpoints are lost, and of an earlier wave."""

import os
import shutil

import pytest

from checkpoint_gate import HeldRun
from mounts import Local, needs_root
from programs import run
from restore.scenes import ONE, remarks
from sample_tree import assert_same
from trees import write

FILES = 60


def kill_and_lose_checkpoints(repo, scratch, *command, saved):
    HeldRun(repo, *command, "--max-rate", "1G", "--scratch", scratch, saved=saved).kill()
    shutil.rmtree(scratch)


@needs_root
@pytest.mark.parametrize("mounted", [None, "projects", "projects/lab"])
def test_a_restore_in_order_that_starts_anew_needs_no_room_for_a_second_copy(repo, owned, tmp_path, mounted):
    """It goes on with what is hidden. Nothing can be moved to another mount, so for one it frees the room."""
    source, disk = tmp_path / "source", owned(Local, "tmpfs").path
    write(source / "projects/lab/urgent/file", b"x")
    for number in range(FILES):
        write(source / "projects/lab/rest" / str(number), os.urandom(100_000))
    repo.backup(source, *ONE)
    run("mount", "-o", "remount,size=9m", disk)
    out = disk / "out"
    command = ("restore", "latest", out, "--in-order", write(tmp_path / "order", b"projects/lab/urgent"), *ONE)
    kill_and_lose_checkpoints(repo, tmp_path / "scratch", *command, saved=2 + FILES)  # the first path has two passes
    assert len(list(out.glob(".sheaf-*/*-veil-*/projects/lab/rest/*"))) == FILES
    if mounted:
        run("mount", "--bind", out / mounted, out / mounted)
    assert repo(*command, "--json").summary["files_written"] == (FILES if mounted else 0)
    assert_same(source, out)


def test_after_an_erasure_a_restore_in_order_still_builds_its_new_directories_out_of_sight(repo, tmp_path):
    source, out = tmp_path / "source", tmp_path / "out"
    for path in ("p/urgent/file", "p/rest/file", "p/leaver/file"):
        write(source / path, b"x")
    snapshot = repo.backup(source, "--name", "home", *ONE)["snapshot"]
    command = ("restore", snapshot, out, "--in-order", write(tmp_path / "order", b"p/urgent"), *ONE)
    HeldRun(repo, *command, saved=4).kill()  # the first path has two passes
    assert (out / "p/urgent/file").exists() and not (out / "p/rest").exists()
    repo("hold", snapshot, "--release")
    repo("erase", "--source", "home", "--path", "p/leaver", "--reason", "test", "--everywhere")
    held = HeldRun(repo, *command, saved=1)
    assert os.listdir(out / "p") == ["urgent"]
    held.finish()
    assert sorted(str(path.relative_to(out)) for path in out.rglob("*")) == [
        "p", "p/rest", "p/rest/file", "p/urgent", "p/urgent/file"]


@pytest.mark.parametrize("urgent", ["a", "b"])
@pytest.mark.parametrize("in_order", [False, True])
def test_names_are_linked_to_the_copy_in_sight_and_not_to_a_hidden_one(repo, tmp_path, urgent, in_order):
    source, out = tmp_path / "source", tmp_path / "out"
    (source / "b").mkdir(parents=True)
    for name in ("whole", "half"):
        os.link(write(source / "a" / name, os.urandom(3000)), source / "b" / name)
    repo.backup(source, *ONE)
    order = ("--in-order", write(tmp_path / "order", b"b" if urgent == "a" else b"a")) if in_order else ()
    command = ("restore", "latest", out, *order, *ONE)
    kill_and_lose_checkpoints(repo, tmp_path / "scratch", *command, saved=2)
    [half] = out.glob(".sheaf-*/*-veil-*/*/half")
    os.truncate(half, 1000)
    repo("restore", "latest", out, "--path", urgent, *ONE, code=3)  # it leaves the root to the other
    repo(*command)
    assert_same(source, out)


@pytest.fixture
def refusing(repo, owned, tmp_path):
    """The target takes no xattrs, and the directories above the listed path have one."""
    source, out = tmp_path / "source", owned(Local, "ramfs").path / "out"
    for path in ("p/urgent/file", "p/rest/file", "other/file"):
        write(source / path, b"x")
    for directory in (source, source / "p"):
        os.setxattr(directory, "user.a", b"b")
        os.utime(directory, (1000, 1000))
    repo.backup(source, *ONE)
    return out, ("restore", "latest", out, "--in-order", write(tmp_path / "order", b"p/urgent"), *ONE)


@needs_root
def test_a_directory_above_a_listed_path_gets_its_time_though_the_target_refuses_an_attribute(repo, refusing):
    out, command = refusing
    assert [kind for kind, _ in remarks(repo(*command, "--json", code=3))] == ["inexact", "inexact"]
    assert [directory.stat().st_mtime for directory in (out, out / "p")] == [1000, 1000]


@needs_root
def test_what_a_user_changes_there_meanwhile_is_not_taken_for_a_refusal(repo, refusing):
    out, command = refusing
    held = HeldRun(repo, *command, "--max-rate", "1G", saved=3)
    (out / "p").chmod(0o750)
    assert ("kept", "p") in remarks(held.finish(code=3))
    assert ((out / "p").stat().st_mode & 0o777, (out / "p").stat().st_mtime) == (0o750, 1000)
