"""Nights from the change logs of a real Lustre. See test_lustre.py for the setting.

These tests register users of the logs, so the metadata servers must be on this machine.
"""

import mmap
import os
import random
import re
import threading
from pathlib import Path

import pytest

from programs import BIN, run
from sources.test_lustre import FEW, Tree, drop_locks, lfs
from trees import MIB, write

pytestmark = pytest.mark.skipif("SHEAF_LUSTRE" not in os.environ, reason="set SHEAF_LUSTRE to a directory on Lustre")
OPEN_FILES = Path(__file__).parents[3] / "packaging/examples/lustre_open_files.sh"
NIGHTS = int(os.environ.get("SHEAF_LUSTRE_NIGHTS", 4))


class Registration:
    """A user of each log, set up as the manual says."""

    def __init__(self, folder, tree):
        self.targets = sorted(re.findall(r"\S+-MDT[0-9a-f]{4}(?=_UUID)", lfs("mdts", tree.path)))
        self.users = [re.search(r"cl\d+", run("lctl", "--device", target, "changelog_register").stdout)[0]
                      for target in self.targets]
        for index in range(len(self.targets)):
            lfs("mkdir", "-i", index, tree.theirs / "made")
            (tree.theirs / "made").rmdir()
        self.option = ("--changelog-user", ",".join(self.users))

    def stop(self):
        while self.users:
            run("lctl", "--device", self.targets[len(self.users) - 1], "changelog_deregister", self.users.pop())


@pytest.fixture
def tree(owned):
    made = owned(Tree)
    for name, striping in {"d0": ("-i", 0), "d1": ("-i", 1), "d2": ("-c", 2)}.items():
        lfs("mkdir", *striping, made.theirs / name)
        (made.theirs / name / f"below-{name}").mkdir()
        for number in range(4):
            write(made.theirs / name / f"below-{name}" / f"kept-{name}-{number}", os.urandom(100))
            write(made.theirs / name / f"file{number}", os.urandom(100))
    return made


def assert_restores(repo, tree, copy):
    repo("restore", "latest", copy, "--no-layouts", *FEW)
    run("diff", "-r", "--no-dereference", tree.theirs, copy)


def change(top, dice):
    """One change by a user. The directories below-* move between servers, and nothing in them is touched."""
    one, other = (top / f"d{number}" for number in dice.sample(range(3), 2))
    path, elsewhere = (directory / f"file{dice.randrange(6)}" for directory in (one, other))
    kind = dice.choice(["directory", "rename", "save", "append", "remove"])
    if kind == "directory":
        for below in list(one.glob("below-*"))[:1]:
            below.rename(other / below.name)
    elif kind == "save":
        write(one / "new", dice.randbytes(100))
        (one / "new").rename(path)
    elif kind == "append":
        with path.open("ab") as file:
            file.write(b"more")
    elif path.exists():
        path.rename(elsewhere) if kind == "rename" else path.unlink()


def test_without_a_registration_a_night_says_what_to_type(repo, tree, owned):
    assert "changelog_register" in repo.backup(tree.path, *FEW)["rescan_reason"]
    registration = owned(Registration, tree)
    assert repo.backup(tree.path, *registration.option, *FEW)["proof"] == "log"
    option = registration.option
    registration.stop()
    write(tree.theirs / "unlogged", b"no log has it")
    night = repo.backup(tree.path, *option, *FEW)
    assert (night["mode"], night["files"]) == ("rescan", 25) and "changelog_register" in night["rescan_reason"]


def test_a_migrated_tree_is_not_stored_again(repo, tree, owned, tmp_path):
    option = owned(Registration, tree).option
    write(tree.theirs / "d0/large", os.urandom(9 * MIB))
    os.link(tree.theirs / "d0/file0", tree.theirs / "d1/link")
    os.link(tree.theirs / "d0/file1", tree.theirs / "link")
    repo.backup(tree.path, *option, *FEW)
    lfs("migrate", "-m", 1, tree.theirs / "d0")
    # A client that has cached a file with several links can now give any program EIO for it.
    drop_locks()
    Path("/proc/sys/vm/drop_caches").write_text("2")
    night = repo.backup(tree.path, *option, *FEW)
    assert (night["mode"], night["files"]) == ("log", 27) and night["bytes_stored"] < MIB
    assert_restores(repo, tree, tmp_path / "copy")


@pytest.fixture
def night_by_list(repo, tree, owned, tmp_path):
    """A night with the shipped command, to which all files seem too old to be watched."""
    shell = write(tmp_path / "shell", b'#!/bin/sh\nexec sh -c "$2"')
    shell.chmod(0o755)
    options = (*owned(Registration, tree).option, "--open-files-command", f"REMOTE_SHELL={shell} {OPEN_FILES} here")
    repo.env["LD_PRELOAD"] = str(BIN / "old_ctimes.so")

    def night():
        summary = repo.backup(tree.path, *options, "--rescan-every", "1000d", *FEW)
        assert "rescan_reason" not in summary and summary["missed_changes"] == 0
        return summary

    night()
    return night


def test_files_that_are_written_and_stay_open_are_saved_with_the_default_mask(repo, tree, night_by_list):
    with (tree.theirs / "d0/file0").open("ab", 0) as first, (tree.theirs / "d1/file0").open("r+b") as second:
        with mmap.mmap(second.fileno(), 0) as mapping:
            for text in (b"one", b"two"):
                first.write(text)
                mapping[:3] = text
                assert night_by_list()["files_read"] == 2
                assert repo("dump", "latest", "d0/file0").out.endswith(text)
                assert repo("dump", "latest", "d1/file0").out.startswith(text)


def test_new_access_acls_are_saved(repo, tree, night_by_list, tmp_path):
    names = ("d0/file0", "d1/file0", "d2")
    for users in ((1234,), (1235, 1236)):
        for user in users:
            run("setfacl", "-m", f"user:{user}:r", *(tree.theirs / name for name in names))
        assert night_by_list()["mode"] == "log"
        repo("restore", "latest", copy := tmp_path / str(user), "--no-layouts", *FEW)
        assert all(f"user:{user}:r" in run("getfacl", "-n", copy / name).stdout for name in names)


def test_nights_under_churn_and_migrations(repo, tree, owned, tmp_path):
    option = owned(Registration, tree).option
    dice = random.Random(1)
    codes = []
    kept = sorted(path.name for path in tree.theirs.rglob("kept-*"))
    repo.backup(tree.path, *option, *FEW)
    for number in range(NIGHTS):
        # A client that has cached a file can give any program EIO for it, once both kinds of migration have moved it.
        drop_locks()
        Path("/proc/sys/vm/drop_caches").write_text("2")
        over = threading.Event()
        changes = []

        def work():
            while not over.wait(0.2):
                changes.append(change(tree.theirs, dice))
                if len(changes) == 10 and number % 2 == 1:
                    # Lustre refuses some.
                    codes.append(run("lfs", "migrate", "-m", number // 2 % 2, tree.theirs / "d1", code=None).code)
                elif len(changes) == 10:
                    lfs("migrate", "-c", 2, dice.choice(sorted(tree.theirs.rglob("kept-*"))))

        user = threading.Thread(target=work)
        user.start()
        try:
            night = repo.backup(tree.path, *option, *FEW)
        finally:
            over.set()
            user.join()
        assert len(changes) > 10
        assert (night["verdict"], night["mode"]) == ("complete", "log")
        assert sorted(re.findall(r"kept-d\d-\d", repo("ls", "latest", "-R").stdout)) == kept
    assert 0 in codes
    assert repo.backup(tree.path, *option, *FEW)["mode"] == "log"
    assert_restores(repo, tree, tmp_path / "copy")
