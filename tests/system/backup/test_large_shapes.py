"""Trees that any user can make, and that must not fill a process's memory."""

import os

import pytest

from mounts import Local, needs_root
from backup.test_unusual_trees import peak_memory
from runs.test_joiners import ONE

GIB = 1 << 30

pytestmark = needs_root


@pytest.fixture
def tree(owned):
    return owned(Local, "tmpfs").path


def descend(root, levels, beside=lambda directory: None):
    """Makes a chain of directories with long names, and returns the last one, open."""
    directory = os.open(root, os.O_RDONLY)
    for _ in range(levels):
        beside(directory)
        name = "d" + os.urandom(120).hex()
        os.mkdir(name, dir_fd=directory)
        above, directory = directory, os.open(name, os.O_RDONLY, dir_fd=directory)
        os.close(above)
    return directory


def test_many_directories_at_a_great_depth_are_saved_and_compared(repo, tree):
    bottom = descend(tree, 700)
    for number in range(3000):
        os.mkdir(str(number), dir_fd=bottom)
    os.close(bottom)
    # With that option a run knows directories by their paths.
    backup = repo.start("backup", tree, "--cross-mounts", *ONE)
    assert peak_memory(backup) < GIB / 2
    assert backup.lines("summary")[-1]["directories"] == 3700
    assert peak_memory(repo.start("diff", "latest", tree, *ONE)) < GIB / 2


def make_files(directory, count, size):
    for number in range(count):
        file = os.open(str(number), os.O_CREAT | os.O_WRONLY, dir_fd=directory)
        os.ftruncate(file, size)
        os.close(file)


def test_large_files_at_a_great_depth_are_saved(repo, tree):
    bottom = descend(tree, 700)
    make_files(bottom, 1000, 5 << 20)
    os.close(bottom)
    backup = repo.start("backup", tree, "--cross-mounts", *ONE)
    assert peak_memory(backup) < GIB
    assert backup.lines("summary")[-1]["files"] == 1000


def test_a_diff_tells_apart_paths_that_are_too_long_to_be_keys(repo, tree):
    bottom = descend(tree, 20)
    repo.backup(tree, *ONE)
    make_files(bottom, 3, 0)
    os.close(bottom)
    added = [line["path"] for line in repo.json("diff", "latest", tree) if line["type"] == "difference"]
    assert [os.path.basename(path) for path in added] == ["0", "1", "2"]


def test_a_deep_tree_is_listed_in_little_memory(repo, tree):
    os.close(descend(tree, 2500, lambda directory: os.mknod("file", dir_fd=directory)))
    repo.backup(tree)
    counting = ["bash", "-o", "pipefail", "-c", '"$@" | wc -l', "bash"]
    listing = repo.start("ls", "latest", "-R", prefix=counting)
    assert peak_memory(listing) < GIB / 2
    assert int(listing.out.read_text()) == 5000


@pytest.mark.parametrize("make", [os.mknod, os.mkdir])
def test_large_xattrs_are_restored_in_little_memory(repo, tree, owned, make):
    for number in range(400):
        make(tree / str(number))
        for name in range(16):
            os.setxattr(tree / str(number), f"trusted.{name}", b"x" * 65536)
    repo.backup(tree)
    out = owned(Local, "tmpfs").path
    assert peak_memory(repo.start("restore", "latest", out, *ONE)) < GIB / 2
    assert all(len(os.listxattr(out / str(number))) == 16 for number in range(400))
