"""A file moves, and the change log has no record of that."""

import shutil

import pytest

from mounts import SimfsMount
from programs import simfs
from trees import write

FEW = ("--jobs", 1, "--walkers", 1)


class NoCopy(Exception):
    pass


stated_limit = pytest.mark.xfail(strict=True, raises=NoCopy, reason="stated limit: its old name is found to be gone")


@pytest.mark.parametrize("history", [
    "plain", pytest.param("unlisted before", marks=stated_limit), pytest.param("removed after", marks=stated_limit)])
def test_a_file_keeps_a_copy_until_a_rescan_finds_its_new_name(repo, simfs_up, owned, history):
    source = simfs_up("--preset", "empty")
    tree = owned(SimfsMount, source).path
    simfs("set", source, "--clock-skew=-600000")  # Every night looks at a young file.
    for path in ("old/moved", "old/other", "new/other"):
        write(tree / path, b"contents")
    simfs("set", source, "--clock-skew=0")
    repo.backup(source, *FEW)
    if history == "unlisted before":
        simfs("set", source, "--fail-directory", "/old")
        assert repo.backup(source, "--rescan", *FEW, code=3)["errors"]
        simfs("set", source, "--heal")
    simfs("set", source, "--change-log", "mute")
    (tree / "old/moved").rename(tree / "new/moved")
    simfs("set", source, "--change-log", "on")
    if history == "removed after":
        shutil.rmtree(tree / "old")

    assert repo.backup(source, *FEW)["mode"] == "log"
    has_a_copy = b"/moved" in repo("ls", "latest", "-R", "--with-lost").out
    repo.backup(source, "--rescan", *FEW)
    assert [path for path in repo.paths() if path.endswith(b"moved")] == [b"new/moved"]
    if not has_a_copy:
        raise NoCopy
