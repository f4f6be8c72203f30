"""Backups of a real Lustre.

SHEAF_LUSTRE names a directory on one with two metadata servers or more, and SHEAF_LUSTRE_OTHER the same directory on a
second client mount, through which the tests make their changes. They need root, and drop the client's locks.
"""

import mmap
import os
import re
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from programs import run
from trees import MIB, write

pytestmark = pytest.mark.skipif("SHEAF_LUSTRE" not in os.environ, reason="set SHEAF_LUSTRE to a directory on Lustre")
FEW = ("--jobs", 1, "--walkers", 1)
LAYOUTS = {"one": ("-c", 1), "two": ("-c", 2, "-S", "64K"), "on-mdt": ("-E", "1M", "-L", "mdt", "-E", "-1")}


class Tree:
    """One directory, as Sheaf's client has it (`path`) and as the users' has it (`theirs`)."""

    def __init__(self, folder):
        self.path = Path(tempfile.mkdtemp(dir=os.environ["SHEAF_LUSTRE"]))
        self.theirs = Path(os.environ.get("SHEAF_LUSTRE_OTHER", self.path.parent)) / self.path.name

    def stop(self):
        shutil.rmtree(self.theirs, ignore_errors=True)


@pytest.fixture
def tree(owned):
    return owned(Tree)


def lfs(*arguments):
    return run("lfs", *arguments).stdout


def drop_locks():
    run("lctl", "set_param", "ldlm.namespaces.*.lru_size=clear")


def rescan(repo, tree):
    drop_locks()
    return repo.backup(tree.path, "--rescan", *FEW)


def make_files(tree):
    """One of each layout, old enough for their times to vouch for them anywhere else."""
    for name, layout in LAYOUTS.items():
        lfs("setstripe", *layout, tree.theirs / name)
        write(tree.theirs / name, os.urandom(256 * 1024))
    time.sleep(6)
    return [tree.theirs / name for name in LAYOUTS]


def assert_saved(repo, files):
    for file in files:
        assert repo("dump", "latest", file.name).out == file.read_bytes(), file


def store_through_a_mapping(file):
    with open(file, "r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        mapping[:4] = bytes(byte ^ 1 for byte in mapping[:4])
        mapping.flush()


def test_writes_that_move_no_time_are_saved(repo, tree):
    files = make_files(tree)
    summary = repo.backup(tree.path, *FEW)
    assert (summary["ids"], summary["versions"]) == ("openable", "exact")
    for change in (lambda file: run("fallocate", "--punch-hole", "-o", 0, "-l", "64K", file),
                   lambda file: run("fallocate", "--zero-range", "-o", "128K", "-l", "64K", file),
                   store_through_a_mapping):
        for file in files:
            change(file)
        assert rescan(repo, tree)["files_read"] == len(files)
        assert_saved(repo, files)


def test_a_write_that_another_client_still_caches_is_saved(repo, tree):
    file = make_files(tree)[0]
    with open(file, "r+b", buffering=0) as opened:
        for text in (b"one", b"two"):
            os.pwrite(opened.fileno(), text, 0)
            repo.backup(tree.path, "--rescan", *FEW)
            assert repo("dump", "latest", file.name).out[:3] == text


def test_new_attributes_are_saved_without_reading(repo, tree):
    files = make_files(tree)
    directory = tree.theirs / "directory"
    directory.mkdir()
    repo.backup(tree.path, *FEW)
    lfs("project", "-p", 9, *files)
    lfs("project", "-d", "-p", 8, directory)
    os.setxattr(directory, "user.late", b"1")
    run("setfacl", "-m", "u:77:r", files[0], directory)
    files[1].rename(directory / "moved")
    assert repo.backup(tree.path, "--rescan", *FEW)["files_read"] == 0
    repo("restore", "latest", tree.path / "copy", *FEW)
    copy = tree.path / "copy"
    assert [lfs("project", "-d", copy / name).split()[0] for name in ("one", "on-mdt", "directory")] == ["9", "9", "8"]
    assert os.getxattr(copy / "directory", "user.late") == b"1"
    assert all("user:77:r" in run("getfacl", "-n", copy / name).stdout for name in ("one", "directory"))


def test_foreign_files_and_directories_are_no_errors(repo, tree):
    for command, name in (("setstripe", "file"), ("mkdir", "directory")):
        lfs(command, "--foreign=none", "--flags=0xda05", "--xattr=elsewhere", tree.theirs / name)
    assert repo.backup(tree.path, *FEW)["verdict"] == "complete"
    assert repo.paths() == [b"directory", b"file"]
    lfs("unlink_foreign", tree.theirs / "file", tree.theirs / "directory")


def test_a_source_that_moves_to_another_metadata_server_goes_on(repo, tree):
    top = tree.theirs / "top"
    lfs("mkdir", "-i", 0, top)
    files = [write(top / "small", b"text"), write(top / "large", os.urandom(9 * MIB))]
    repo.backup(tree.path / "top", *FEW)
    before = lfs("path2fid", top)
    lfs("migrate", "-m", 1, top)
    assert lfs("path2fid", top) != before
    assert repo.backup(tree.path / "top", *FEW)["bytes_stored"] < MIB
    assert_saved(repo, files)


def requests(work):
    """How many this machine's clients make of the metadata servers, and of the data servers."""
    drop_locks()
    run("lctl", "set_param", "mdc.*.stats=clear", "osc.*.stats=clear")
    work()
    counts = []
    for kind in ("mdc", "osc"):
        rows = re.findall(r"^(\w+) +(\d+) samples", run("lctl", "get_param", "-n", f"{kind}.*.stats").stdout, re.M)
        counts.append(sum(int(count) for name, count in rows if not re.search("^req_|bytes|ping|statfs|connect", name)))
    return counts


@pytest.mark.parametrize("kind, most", [("file", (4.1, 4)), ("directory", (5, 0))])
def test_requests_of_a_full_run(repo, tree, kind, most):
    """The difference between two sizes leaves out what a run costs once."""
    costs = []
    for count in (50, 150):
        top = tree.theirs / str(count)
        lfs("mkdir", "-i", 0, top)
        lfs("setdirstripe", "-D", "-i", 0, "-c", 1, top)
        for number in range(count):
            write(top / f"n{number}", b"x" * 2000) if kind == "file" else (top / f"n{number}").mkdir()
        os.sync()
        # As in any tree that was not made in one moment, a later time shows that the servers' clocks have moved on.
        time.sleep(3)
        top.chmod(0o755)
        time.sleep(6)
        costs.append(requests(lambda: repo.backup(tree.path / top.name, *FEW)))
    each = [(large - small) / 100 for small, large in zip(*costs)]
    assert each[0] <= most[0] + 0.05 and each[1] <= most[1] + 0.05, each
