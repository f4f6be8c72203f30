"""A call that never returns costs a night only what it asked for."""

import ctypes
import errno
import os
import select

import pytest

from event_clock import hurried
from mounts import Local, needs_root
from odd_sources import FEW, Quirky, fill, saved
from programs import wait_until

pytestmark = hurried
FAN_CLOEXEC_AND_CLASS_CONTENT, FAN_MARK_ADD, FAN_MARK_REMOVE, FAN_OPEN_PERM, AT_FDCWD = 5, 1, 2, 0x10000, -100


@pytest.fixture
def hang_opens():
    """Each open of such a file waits for a permission that nobody gives."""
    libc = ctypes.CDLL(None)
    group = libc.fanotify_init(FAN_CLOEXEC_AND_CLASS_CONTENT, os.O_RDONLY | os.O_CLOEXEC)

    def hang(path, change=FAN_MARK_ADD):
        assert libc.fanotify_mark(group, change, ctypes.c_uint64(FAN_OPEN_PERM), AT_FDCWD, bytes(path)) == 0
        return group
    yield hang
    os.close(group)


@needs_root
@pytest.mark.parametrize("place", ["mount", "crossed", "local"])
def test_files_whose_opens_hang_cost_their_night_only_themselves(repo, owned, hang_opens, place):
    mock = owned(Local, "tmpfs") if place == "local" else owned(Quirky)
    tree = mock.path if place == "local" else mock.shown
    source = [mock.folder, "--cross-mounts", "--exclude", "/shown"] if place == "crossed" else [mock.path]
    fill(tree / "mixed", 200)
    hung = {f"f{number}" for number in range(0, 200, 4)}
    for name in hung:
        hang_opens(mock.path / "mixed" / name)
    assert repo("backup", *source, *FEW, "--stop-at", "1m", "--json", code=3).summary["errors"] == len(hung)
    listed = [line for line in repo.json("skipped", "latest", code=None) if line.get("errno") == errno.EHOSTDOWN]
    assert {line["path"].rpartition("/")[2] for line in listed} == hung
    sound = f"{mock.path.name}/mixed/f1" if place == "crossed" else "mixed/f1"
    assert saved(repo, sound, code=None) == (tree / "mixed/f1").read_bytes()


@needs_root
def test_a_file_that_a_later_pass_has_saved_is_not_listed_as_missing(repo, owned, hang_opens):
    mock = owned(Quirky)
    fill(mock.shown / "top")
    group = hang_opens(mock.path / "top/f0")
    backup = repo.start("backup", mock.path, *FEW, "--stop-at", "1m")
    wait_until(lambda: select.select([group], [], [], 0)[0], "the first open")
    hang_opens(mock.path / "top/f0", FAN_MARK_REMOVE)
    assert backup.wait().summary["verdict"] == "complete"
    assert saved(repo, "top/f0") == (mock.shown / "top/f0").read_bytes()
    assert [line for line in repo.json("skipped", "latest") if line.get("kept") == "none"] == []
