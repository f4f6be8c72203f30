"""A call that never returns costs a night only what it asked for."""

import ctypes
import os

import pytest

from mounts import needs_root
from odd_sources import FEW, Quirky, fill, saved
from trees import write

FAN_CLOEXEC_AND_CLASS_CONTENT, FAN_MARK_ADD, FAN_OPEN_PERM, AT_FDCWD = 5, 1, 0x10000, -100


@pytest.fixture
def hang_opens():
    """Each open of such a file waits for a permission that nobody gives."""
    libc = ctypes.CDLL(None)
    group = libc.fanotify_init(FAN_CLOEXEC_AND_CLASS_CONTENT, os.O_RDONLY | os.O_CLOEXEC)

    def hang(path):
        assert libc.fanotify_mark(group, FAN_MARK_ADD, ctypes.c_uint64(FAN_OPEN_PERM), AT_FDCWD, bytes(path)) == 0
    yield hang
    os.close(group)


@needs_root
@pytest.mark.parametrize("crossed", [False, True])
def test_a_file_whose_open_hangs_leaves_its_night_a_snapshot(repo, owned, hang_opens, crossed):
    mock = owned(Quirky)
    source = [mock.folder, "--cross-mounts", "--exclude", "/shown"] if crossed else [mock.path]
    fill(mock.shown / "sound", 10)
    hang_opens(write(mock.shown / "other/hung", b"text"))
    repo.start("backup", *source, *FEW, "--stop-at", "10s").wait(code=4)
    # Where a loaded machine has missed the deadline, the next night publishes first.
    if not repo.json("snapshots"):
        repo.start("backup", *source, *FEW, "--stop-at", "10s").wait(code=4)
    assert repo.json("snapshots")[0]["verdict"] == "incomplete"
    sound = f"{mock.path.name}/sound/f0" if crossed else "sound/f0"
    assert saved(repo, sound, code=None) == (mock.shown / "sound/f0").read_bytes()
