"""Restores into targets that belong to others, that have quotas, or that cannot hold everything."""

import os
import re
import shutil

import pytest

from kernel import needs_strace
from mounts import Local, SimfsMount, needs_root
from programs import run, simfs
from restore.test_restore_seeded_simfs import operations
from trees import MIB, assert_identical, write


def remarks(result):
    return sorted((line["kind"], line["path"], line["cause"]) for line in result.lines("remark"))


@pytest.fixture
def source(repo, tmp_path):
    tree = tmp_path / "source"
    write(tree / "lab/small", b"result")
    write(tree / "lab/large", os.urandom(5 * MIB))
    for path in (*tree.rglob("*"), tree):
        os.utime(path, (0, 1000))
    repo.backup(tree)
    return tree


@needs_root
def test_a_link_of_another_user_on_the_way_is_not_followed(repo, source, tmp_path):
    (tmp_path / "place").mkdir()
    (tmp_path / "theirs").symlink_to("place")
    (tmp_path / "ours").symlink_to("theirs")
    os.chown(tmp_path / "theirs", 5002, 5002, follow_symlinks=False)
    for way in ("theirs", "theirs/new", "ours/new"):
        assert "user 5002" in repo("restore", "latest", tmp_path / way, code=2).stderr
    assert "user 5002" in repo("dump", "latest", "--target", tmp_path / "theirs/all.tar", code=2).stderr
    assert os.listdir(tmp_path / "place") == []
    os.chown(tmp_path / "theirs", 0, 0, follow_symlinks=False)
    repo("restore", "latest", tmp_path / "ours/new")
    assert_identical(source, tmp_path / "place/new")


@needs_root
def test_a_directory_of_another_user_is_taken_over_or_left_empty(repo, source, tmp_path):
    out = tmp_path / "out"
    write(out / "lab/theirs")
    os.chown(out / "lab", 5002, 5002)
    for options in ((), ("--overwrite", "never"), ("--overwrite", "always", "--path", "lab/small")):
        assert "user 5002" in repo("restore", "latest", out, *options, code=3).stderr
    assert "user 5002" in repo("restore", "latest", out / "lab", code=2).stderr
    assert os.listdir(out / "lab") == ["theirs"]
    repo("restore", "latest", out, "--overwrite", "if-changed")
    assert (out / "lab").stat().st_uid == 0 and (out / "lab/small").exists()


@needs_root
def test_a_private_place_for_chosen_paths_stays_private(repo, source, tmp_path):
    (tmp_path / "out").mkdir(mode=0o700)
    os.chown(tmp_path / "out", 5003, 5003)
    repo("restore", "latest", tmp_path / "out", "--path", "lab")
    status = (tmp_path / "out").stat()
    assert (status.st_uid, status.st_mode & 0o7777) == (5003, 0o700)


@needs_root
def test_files_and_links_come_back_below_another_project(repo, owned):
    mount = owned(Local, "xfs").path
    for name, project in (("top", 1), ("top/lab", 2), ("scratch", 3)):
        (mount / name).mkdir()
        run("chattr", "-p", project, "+P", mount / name)
    for name, size in (("small", 1), ("large", 5 * MIB)):
        os.link(write(mount / "top/lab" / name, b"x" * size), mount / "top/lab" / f"{name}-again")
    repo.backup(mount / "top")
    repo("restore", "latest", mount / "scratch/copy")
    assert_identical(mount / "top", mount / "scratch/copy", projects=True)
    shutil.rmtree(mount / "top/lab")
    repo("restore", "latest", mount / "top")
    assert_identical(mount / "scratch/copy", mount / "top", projects=True)


def test_a_target_of_whole_seconds_says_what_it_cut_and_knows_its_files(repo, source, simfs_up):
    target = simfs_up("--preset", "empty")
    repo("restore", "latest", f"{target}/whole")
    for name in ("small", "large"):
        os.utime(source / "lab" / name, (0, 1000.5))
    repo.backup(source)
    for written in (2, 0):
        result = repo("restore", "latest", f"{target}/cut", "--json", code=3)
        assert remarks(result) == [("inexact", "lab/large", "mtime"), ("inexact", "lab/small", "mtime")]
        assert result.summary["files_written"] == written


@needs_strace
def test_every_file_and_directory_is_synced_where_syncfs_does_nothing(repo, source, owned, simfs_up, tmp_path):
    """Both files are made in the staging area: nothing else would stop a client that stalls inside that call."""
    out = owned(SimfsMount, simfs_up("--preset", "empty")).path / "out"
    trace = ("strace", "-f", "-y", "-o", tmp_path / "trace", "-e", "trace=fsync")
    repo.start("restore", "latest", out, prefix=trace).wait()
    synced = set(re.findall(r"fsync\(\d+<([^>]*)>", (tmp_path / "trace").read_text()))
    assert {str(out.parent), str(out), str(out / "lab")} <= synced
    for place, count in ((r"-files/[^/]+/[^/]+/[^/]+$", 2), (r"-veil-[^/]+/lab$", 1)):
        assert len([path for path in synced if re.search(place, path)]) == count


@pytest.mark.parametrize("mounted, most", [(False, 7), pytest.param(True, 45, marks=needs_root)], ids=["url", "mount"])
def test_a_small_file_costs_few_operations(repo, owned, simfs_up, mounted, most):
    """They are 6.3 and 37.5; 0.6.0 had 11.3 and 51. Under load the mount's locks lapse, which costs a few."""
    files = 2000
    source, target = simfs_up("--files", files, "--sizes", "tiny"), simfs_up("--preset", "empty")
    repo.backup(source)
    repo("restore", "latest", owned(SimfsMount, target).path if mounted else target, "--jobs", 1, "--walkers", 2)
    assert operations(target) <= most * files
    simfs("diff", source, target)


@pytest.mark.parametrize("cap", [("--max-rate", "2M"), ("--max-ops", 20)])
def test_a_restore_keeps_to_its_caps(repo, source, tmp_path, cap, hurried_clock):
    started = hurried_clock.now()
    repo("restore", "latest", tmp_path / "out", *cap)
    assert hurried_clock.now() - started > 1.5
    assert_identical(source, tmp_path / "out")
