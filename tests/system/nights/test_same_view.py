"""Nights that are given one view again."""

import os

import pytest

from event_clock import hurried
from mounts import Local
from programs import run
from trees import write


@hurried
@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts an image")
@pytest.mark.parametrize("options", [(), ("--cross-mounts",)])
def test_a_young_file_is_read_once_from_each_view(repo, owned, options):
    disk = owned(Local, "btrfs").path
    run("btrfs", "subvolume", "create", disk / "live")
    write(disk / "live/young", b"x" * 1000)
    run("btrfs", "subvolume", "snapshot", "-r", disk / "live", disk / "view")
    nights = [repo.backup(disk / "view", "--name", "home", "--jobs", 1, "--walkers", 1, *options) for _ in range(3)]
    assert [night["files_read"] for night in nights] == [1, 0, 0]
    assert len({night["skipped"] for night in nights}) == 1
