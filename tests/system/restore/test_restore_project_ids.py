"""Project ids on XFS, of every type of entry, with and without the calls that Linux 6.17 has for special files."""

import os
import shutil
from pathlib import Path

import pytest

from mounts import Local, needs_root
from odd_sources import FEW
from programs import BIN, run
from trees import assert_identical, write

pytestmark = needs_root
FILE_GETATTR = 468
OLD_KERNEL = [BIN / "without_call", FILE_GETATTR]
HAS_CALLS = tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 17)


@pytest.fixture
def disk(owned):
    return owned(Local, "xfs").path


def make_project(path, project):
    path.mkdir(parents=True, exist_ok=True)
    run("chattr", "-p", project, "+P", path)
    return path


def fill(folder):
    write(folder / "inner/file")
    (folder / "link").symlink_to("inner")
    os.link(folder / "link", folder / "inner/link", follow_symlinks=False)
    os.mkfifo(folder / "inner/pipe")


def projects_of_specials(root):
    """By the filesystem's own table of inodes."""
    run("sync", "--file-system", root)
    table = {}
    for line in run("xfs_io", "-c", "bulkstat", root).stdout.splitlines():
        name, _, value = line.strip().partition(" = ")
        if name == "bs_ino":
            inode = int(value)
        elif name == "bs_projectid":
            table[inode] = int(value)
    return {str(path.relative_to(root)): table[path.lstat().st_ino] for path in root.rglob("*")
            if path.is_symlink() or path.is_fifo()}


@pytest.mark.parametrize("prefix", [[], OLD_KERNEL], ids=["this-kernel", "old-kernel"])
def test_special_files_come_back_in_their_projects(repo, disk, prefix):
    repo.prefix = prefix
    for name, project in (("one", 7), ("two", 8), ("none", 0)):
        fill(make_project(disk / "top" / name, project) if project else disk / "top" / name)
    before = projects_of_specials(disk / "top")
    assert set(before.values()) == {0, 7, 8}
    repo.backup(disk / "top", *FEW)
    shutil.rmtree(disk / "top/one")
    for target in ("copy", "copy", "top"):
        repo("restore", "latest", disk / target, *FEW)
        assert projects_of_specials(disk / target) == before
        repo("diff", "latest", disk / target, *FEW)
    assert_identical(disk / "top", disk / "copy", projects=True)


@pytest.mark.parametrize("prefix", [[], OLD_KERNEL], ids=["this-kernel", "old-kernel"])
def test_below_another_project_they_come_back_or_are_remarked(repo, disk, prefix):
    repo.prefix = prefix
    fill(make_project(disk / "top", 7))
    repo.backup(disk / "top", *FEW)
    copy = make_project(disk / "scratch", 3) / "copy"
    exact = HAS_CALLS and not prefix
    remarks = repo("restore", "latest", copy, *FEW, "--json", code=0 if exact else 3).lines("remark")
    assert set(projects_of_specials(copy).values()) == {7 if exact else 3}
    assert [(line["kind"], line["cause"]) for line in remarks] == [("inexact", "project")] * (0 if exact else 2)


def test_a_directory_that_does_not_pass_its_project_on_comes_back_so(repo, disk):
    fill(disk / "top/lab")
    run("chattr", "-p", 7, disk / "top/lab")
    repo.backup(disk / "top", *FEW)
    repo("restore", "latest", disk / "copy", *FEW)
    assert_identical(disk / "top", disk / "copy", projects=True)
    run("chattr", "+P", disk / "copy/lab")
    assert "project" in repo("diff", "latest", disk / "copy", *FEW, code=None).stdout


@pytest.mark.parametrize("prefix", [[], OLD_KERNEL], ids=["this-kernel", "old-kernel"])
def test_a_link_that_an_older_release_has_saved_gets_the_project_of_its_place(sheaf, disk, prefix):
    shutil.copytree(Path(__file__).parents[2] / "fixtures/release-0.5.0/repository", sheaf.path)
    sheaf.prefix = prefix
    snapshot = next(line["id"] for line in sheaf.json("snapshots") if line["verdict"] == "complete")
    remarks = sheaf("restore", snapshot, make_project(disk / "copy", 7), *FEW, "--json", code=None).lines("remark")
    assert set(projects_of_specials(disk / "copy").values()) == {7}
    assert [line for line in remarks if "project" in line["cause"]] == []
