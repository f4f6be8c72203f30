"""`restore --in-order`: each listed path is finished, handed to its users, and never touched again."""

import os
import shutil

import pytest

from checkpoint_gate import HeldRun
from kernel import needs_strace
from mounts import Local, needs_root
from programs import run
from restore.test_restore_endings import kill_at
from sample_tree import assert_same
from trees import MIB, flip, write

JOBS = ("--jobs", 1, "--walkers", 2, "--checkpoint-interval", 0.05)
ORDER = ["projects/c", "projects/a", "readme"]


@pytest.fixture
def source(repo, tmp_path):
    source = tmp_path / "source"
    for project in "abc":
        for number in range(50):
            write(source / "projects" / project / f"d{number % 3}" / str(number), os.urandom(2000))
        write(source / "projects" / project / "large", os.urandom(5 * MIB))
    write(source / "readme", b"x")
    os.link(source / "projects/c/large", source / "projects/b/shared")
    repo.backup(source, "--name", "source")
    return source


def command(tmp_path, out):
    order = write(tmp_path / "order", "\n".join(ORDER).encode())
    return ("restore", "latest", out, "--in-order", order, "--scratch", tmp_path / "scratch", *JOBS)


def test_a_flipped_bit_loses_no_receipt(repo, source, tmp_path):
    result = repo(*command(tmp_path, tmp_path / "out"), "--json")
    flip(next(repo.path.glob("receipts/*/*")))
    assert repo.json("receipts") == result.lines("receipt")
    assert "repaired: receipts/" in repo("check", "--repair").stdout


def test_paths_come_in_turn_each_with_a_receipt(repo, source, tmp_path):
    result = repo(*command(tmp_path, tmp_path / "out"), "--json")
    assert_same(source, tmp_path / "out")
    receipts = repo.json("receipts")
    assert receipts == result.lines("receipt")
    assert [(line["path"], line["verdict"], line["files"]) for line in receipts] == [
        ("projects/c", "complete", 51), ("projects/a", "complete", 51), ("readme", "complete", 1), ("", "complete", 52)]
    assert (result.summary["files"], result.summary["directories"]) == (155, 13)
    repo("check")
    repo("prune")
    assert repo.json("receipts") == receipts


@pytest.mark.parametrize("lose_the_scratch", [False, True])
def test_what_users_do_to_a_finished_path_is_never_undone(repo, source, tmp_path, lose_the_scratch):
    out = tmp_path / "out"
    arguments = command(tmp_path, out)
    HeldRun(repo, *arguments, "--max-rate", "4M", saved=2 * 51 + 1).kill()  # each path has two passes
    status = repo("status", "--scratch", tmp_path / "scratch", "--json").lines("turn")
    assert [line["state"] for line in status] == ["done", "under way", "waiting", "waiting"]
    assert_same(source / "projects/c", out / "projects/c")
    assert [path.stat().st_mode for path in (out, out / "projects")] == [
        path.stat().st_mode for path in (source, source / "projects")]

    for tree in (out, source):
        shutil.rmtree(tree / "projects/c/d1")
        (tree / "projects/c/d2").rename(tree / "projects/c/renamed")
        os.utime(tree / "projects/c", (0, 0))
    if lose_the_scratch:
        shutil.rmtree(tmp_path / "scratch")
    # The second is a new restore, of the last backup.
    for files in (155, 138):
        repo.backup(out, "--name", "source", "--accept-new-filesystem")
        assert repo(*arguments, "--max-rate", 0, "--json").summary["files"] == files
        assert_same(source, out)


@needs_strace
def test_contents_are_read_back_before_a_path_is_handed_over(repo, source, tmp_path):
    out = tmp_path / "out"
    kill_at(repo, "renameat2", *command(tmp_path, out), path=out / "projects")
    [rotten] = out.glob(".sheaf-*/*/projects/c/d0/0")
    mtime = rotten.stat().st_mtime_ns
    os.utime(write(rotten, b"?" * 2000), ns=(0, mtime))
    result = repo(*command(tmp_path, out), "--max-rate", 0, "--json", code=3)
    assert [(line["path"], line["cause"]) for line in result.lines("remark")] == [("projects/c/d0/0", "contents")]
    assert [line["verdict"] for line in result.lines("receipt")] == ["partial", "complete", "complete", "complete"]


@needs_root
def test_a_target_that_is_too_small_is_noticed_first_and_holds_whole_projects(repo, source, tmp_path):
    out = tmp_path / "small"
    out.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=8M", "tmpfs", out)
    try:
        assert "too small" in repo(*command(tmp_path, out), code=4).stderr.splitlines()[0]
        assert_same(source / "projects/c", out / "projects/c")
        run("mount", "-o", "remount,size=64M", out)
        repo(*command(tmp_path, out))
        assert_same(source, out)
    finally:
        run("umount", "--lazy", out)


def test_a_mistyped_path_starts_nothing(repo, source, tmp_path):
    order = write(tmp_path / "order", b"projects/a\nprojects/typo\n")
    assert "typo" in repo("restore", "latest", tmp_path / "out", "--in-order", order, code=1).stderr
    assert not (tmp_path / "out").exists()


@needs_root
def test_the_receipts_of_another_disk_do_not_count(repo, source, owned, tmp_path):
    point = tmp_path / "new"
    point.mkdir()
    for disk in range(2):
        run("mount", "--bind", owned(Local, "ext4").path, point)
        try:
            (point / "lost+found").rmdir()
            if disk == 1:
                repo("restore", "latest", point, "--path", "readme")
            repo(*command(tmp_path, point), "--overwrite", "if-changed")
            assert_same(source, point)
        finally:
            run("umount", "--lazy", point)


@pytest.mark.parametrize("doomed", ["projects/b", "projects/c/d1"])
def test_a_restore_that_has_ended_is_done_anew_by_the_same_command(repo, source, tmp_path, doomed):
    arguments = command(tmp_path, tmp_path / "out")
    repo(*arguments)
    shutil.rmtree(tmp_path / "out" / doomed)
    repo(*arguments)
    assert_same(source, tmp_path / "out")


def test_a_repeated_restore_replaces_no_work_of_its_users_but_another_snapshot_does(repo, source, tmp_path):
    out = tmp_path / "out"
    arguments = (*command(tmp_path, out), "--overwrite", "if-changed", "--json")
    repo(*arguments)
    write(out / "readme", b"a week's work")
    assert [line["action"] for line in repo(*arguments, "--dry-run").lines("action")] == ["keep"]
    result = repo(*arguments, code=3)
    assert [(line["kind"], line["path"]) for line in result.lines("remark")] == [("kept", "readme")]
    assert (out / "readme").read_bytes() == b"a week's work"
    write(source / "newer", b"y")
    repo.backup(source, "--name", "source")
    repo(*arguments)
    assert_same(source, out)


@pytest.mark.parametrize("others", ["linked", "copies"])
def test_names_in_several_listed_paths_end_as_one_file(repo, tmp_path, others):
    source, out = tmp_path / "source", tmp_path / "out"
    names = ["two/f", "rest0/f", "one/f", "rest1/f"]
    write(source / names[0], b"data")
    for name in names[1:]:
        (source / name).parent.mkdir()
        os.link(source / names[0], source / name)
    repo.backup(source)
    run("cp", "-a", *(["--no-preserve=links"] if others == "copies" else []), source, out)
    shutil.rmtree(out / "one")
    order = write(tmp_path / "order", b"one\ntwo")
    repo("restore", "latest", out, "--in-order", order, "--overwrite", "if-changed", *JOBS)
    assert_same(source, out)
