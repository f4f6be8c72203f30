"""The same command goes on with an unfinished restore, whatever has happened to its target or to `latest`."""

import os
import shutil

import pytest

from mounts import Local, needs_root, unmount
from programs import run, wait_until
from sample_tree import assert_same
from trees import MIB, write

pytestmark = needs_root
JOBS = ("--jobs", 1, "--walkers", 2)


def make_source(repo, tmp_path, size):
    tree = tmp_path / "source"
    for project in "abc":
        for number in range(4):
            write(tree / project / "deep" / str(number), os.urandom(size))
    repo.backup(tree, "--name", "source")
    return tree


@pytest.fixture
def source(repo, tmp_path):
    return make_source(repo, tmp_path, MIB)


@pytest.fixture
def out(owned):
    return owned(Local, "tmpfs").path


def give_room(out, mebibytes):
    """A full target stops a restore at a known point."""
    run("mount", "-o", f"remount,size={mebibytes}M", out)


def in_order(tmp_path, out):
    order = write(tmp_path / "order", b"a\nb\n")
    return ("restore", "latest", out, "--in-order", order, "--scratch", tmp_path / "scratch", "--json", *JOBS)


def empty(out, pattern="*"):
    for path in list(out.glob(pattern)):
        shutil.rmtree(path)


@pytest.mark.parametrize("lost", ["nothing", "scratch", "scratch and staging"])
def test_the_receipts_of_a_rehearsal_count_for_nothing(repo, source, out, tmp_path, lost):
    command = in_order(tmp_path, out)
    repo(*command)
    empty(out)
    give_room(out, 2)
    repo(*command, code=4)
    if "scratch" in lost:
        shutil.rmtree(tmp_path / "scratch")
    if "staging" in lost:
        empty(out, ".sheaf-*")
    give_room(out, 64)
    repo(*command)
    assert_same(source, out)


def test_a_restore_in_order_starts_anew_if_its_finished_paths_are_gone(repo, source, out, tmp_path):
    give_room(out, 6)
    assert [line["path"] for line in repo(*in_order(tmp_path, out), code=4).lines("receipt")] == ["a"]
    empty(out, "[!.]*")
    give_room(out, 64)
    repo(*in_order(tmp_path, out))
    assert_same(source, out)


def end_by_join(repo, out, tmp_path):
    give_room(out, 2)
    repo(*in_order(tmp_path, out), code=4)
    give_room(out, 64)
    repo("join", "--scratch", tmp_path / "scratch", *JOBS)


@pytest.mark.parametrize("since", ["nothing", "damage", "backup"])
def test_a_restore_that_join_has_ended_is_complete_only_while_the_target_is(repo, source, out, tmp_path, since):
    end_by_join(repo, out, tmp_path)
    if since == "damage":
        write(out / "b/deep/0", b"ruined")
    if since == "backup":
        write(source / "new", b"x")
        repo.backup(source, "--name", "source")
    result = repo(*in_order(tmp_path, out), code=0 if since == "nothing" else 3)
    assert [line["path"] for line in result.lines("remark")] == {"damage": ["b/deep/0"], "backup": ["."]}.get(since, [])


@pytest.mark.parametrize("doomed, named", [("a", "a"), ("a/deep", "a"), ("c", ".")])
def test_a_receipt_does_not_vouch_for_a_path_that_is_gone(repo, source, out, tmp_path, doomed, named):
    """`join` has ended the restore, so the same command first tells of that one, and then begins another."""
    end_by_join(repo, out, tmp_path)
    shutil.rmtree(out / doomed)
    result = repo(*in_order(tmp_path, out), code=3)
    assert [(line["kind"], line["path"]) for line in result.lines("remark")] == [("failed", named)]
    assert not (out / doomed).exists()
    repo(*in_order(tmp_path, out))
    assert_same(source, out)


@pytest.mark.parametrize("size, lose_the_scratch", [(MIB, False), (6 * MIB, False), (6 * MIB, True)],
                         ids=["small", "large", "scratch lost"])
def test_a_backup_of_the_half_restored_target_does_not_take_the_place_of_its_snapshot(
        repo, out, tmp_path, size, lose_the_scratch):
    source = make_source(repo, tmp_path, size)
    give_room(out, 3)
    repo("restore", "latest", out, code=4)
    repo.backup(out, "--name", "source", "--accept-new-filesystem")
    if lose_the_scratch:
        shutil.rmtree(repo.folder / "cache")
    give_room(out, 128)
    repo("restore", "latest", out)
    assert_same(source, out)
    assert "being restored" not in repo("hold").stdout


def test_the_same_paths_in_another_order_are_the_same_restore(repo, source, out):
    command = ("restore", "latest", out, "--paths-from", "-", *JOBS)
    give_room(out, 3)
    repo(*command, input=b"a\0b\0c\0", code=4)
    give_room(out, 64)
    repo(*command, input=b"c\0a\0b\0")
    assert sorted(os.listdir(out)) == ["a", "b", "c"]


def test_directories_are_finished_after_an_abort_and_without_the_staging_area(repo, source, out):
    """Only their own marks tell of them, and the root is not one of them."""
    write(out / "theirs")
    give_room(out, 3)
    repo("restore", "latest", out, *JOBS, code=4)
    repo("abort")
    empty(out, ".sheaf-*")
    give_room(out, 64)
    repo("restore", "latest", out, "--overwrite", "never")
    for project in "abc":
        assert_same(source / project, out / project)


def test_a_target_without_xattrs_tells_its_unfinished_directories_from_a_users(repo, source, tmp_path):
    out = tmp_path / "ramfs"
    out.mkdir()
    run("mount", "-t", "ramfs", "ramfs", out)
    try:
        write(out / "a/theirs").parent.chmod(0o1700)
        out.chmod(0o1700)
        command = ("restore", "latest", out, "--overwrite", "never", *JOBS)
        restore = repo.start(*command, "--max-rate", "100K")
        wait_until((out / "b/deep").exists, "a directory")
        restore.kill()
        shutil.rmtree(repo.folder / "cache")
        repo(*command)
        for project in "bc":
            assert_same(source / project, out / project)
        assert [path.stat().st_mode & 0o7777 for path in (out, out / "a")] == [0o1700, 0o1700]
        assert sorted(os.listdir(out)) == ["a", "b", "c"]
    finally:
        unmount(out)


def test_one_urgent_file_leaves_the_directories_of_an_open_restore_unfinished(repo, source, out):
    give_room(out, 3)
    repo("restore", "latest", out, *JOBS, code=4)
    give_room(out, 64)
    urgent = next(path for path in (source / "c").rglob("*") if path.is_file()).relative_to(source)
    remarks = repo("restore", "latest", out, "--path", urgent, "--json", code=3).lines("remark")
    assert sorted(line["path"] for line in remarks if line["kind"] == "inexact") == ["", "c", "c/deep"]
    assert (out / urgent).read_bytes() == (source / urgent).read_bytes()
    repo("restore", "latest", out, *JOBS)
    assert_same(source, out)


@pytest.mark.parametrize("aborted", [True, False])
def test_a_restore_in_order_whose_snapshot_is_forgotten_starts_anew(repo, source, out, tmp_path, aborted):
    first = repo.json("snapshots")[0]["id"]
    give_room(out, 6)
    repo(*in_order(tmp_path, out), code=4)
    if aborted:
        repo("abort", "--scratch", tmp_path / "scratch")
    else:
        shutil.rmtree(tmp_path / "scratch")
        repo("hold", "--release", first)
    second = repo.backup(source, "--name", "source")["snapshot"]
    repo("forget", first)
    give_room(out, 64)
    result = repo(*in_order(tmp_path, out))
    assert "starts anew" in result.stderr
    assert [line["snapshot"] for line in result.lines("receipt")] == [second] * 3
    assert_same(source, out)


def test_a_target_that_is_full_at_the_start_asks_for_the_same_command(repo, source, out):
    run("mount", "-o", "remount,nr_inodes=2", out)
    (out / "last").touch()
    assert "same command" in repo("restore", "latest", out / "new", code=4).stderr


def test_the_way_that_a_given_up_restore_has_made_is_finished(repo, source, out):
    give_room(out, 2)
    repo("restore", "latest", out, "--path", "a/deep", "--max-ops", 100000, *JOBS, code=4)
    repo("abort")
    give_room(out, 64)
    repo("restore", "latest", out, "--path", "a/deep", "--overwrite", "if-changed")
    assert_same(source / "a", out / "a")
    assert (out / "a").stat().st_mode == (source / "a").stat().st_mode
