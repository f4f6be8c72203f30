"""A full disk can be freed, on each kind of filesystem, and more than once."""

import os

import pytest

from mounts import Local, needs_root, unmount
from programs import Sheaf, run
from runs.test_joiners import ONE
from trees import MIB, write

pytestmark = needs_root


def back_up(owned, disk, tree, nights):
    repo = owned(Sheaf, disk.path / "repo")
    repo.init()
    for night in range(nights):
        write(tree / "changing", os.urandom(MIB))
        write(tree / f"lasting-{night}", os.urandom(300_000))
        repo.backup(tree, *ONE)
    return repo


def fill(disk):
    for size in ("1M", "4K", "4K"):
        run("dd", "if=/dev/zero", f"of={disk.path}/filler", f"bs={size}", "oflag=append", "conv=notrunc", code=1)
        run("sync", "--file-system", disk.path)


def test_a_btrfs_without_room_for_metadata(owned, tmp_path):
    disk = owned(Local, "btrfs", size="128M")
    unmount(disk.path)
    run("mkfs.btrfs", "-qf", "--mixed", disk.image)
    disk.mount()
    repo = back_up(owned, disk, tmp_path / "tree", 2)
    fill(disk)
    reserve = repo.path / "reserve"
    random_bytes = reserve.read_bytes()
    repo("forget", "--keep-last", 1)
    assert not reserve.exists() or reserve.read_bytes() != random_bytes, "the disk was not full"
    assert len(repo.json("snapshots")) == 1


@pytest.mark.parametrize("command", [["forget", "--keep-last", 1], ["abort"]])
def test_a_command_takes_back_what_it_has_left_of_the_reserve(owned, tmp_path, command):
    disk = owned(Local, "xfs", size="300M")
    repo = back_up(owned, disk, tmp_path / "tree", 2)
    if command == ["abort"]:
        repo("backup", tmp_path / "tree", *ONE, "--stop-at", "0s", code=4)
    run("fallocate", "--length", "200M", disk.path / "ballast")
    fill(disk)
    repo(*command)
    assert (repo.path / "reserve").stat().st_size > 200_000


def test_prune_on_an_ext4_that_takes_less_than_it_tells(owned, tmp_path):
    disk = owned(Local, "ext4", size="128M")
    repo = back_up(owned, disk, tmp_path / "tree", 6)
    fill(disk)
    repo("forget", "--keep-last", 1)
    assert repo("prune", "--max-unused", 0, "--json").summary["bytes_freed"] > 4 * MIB


def test_a_prune_without_room_tells_how_much_more_room_would_gain(owned, tmp_path):
    disk, tree = owned(Local, "ext4", size="128M"), tmp_path / "tree"
    for number in range(30):
        write(tree / str(number), os.urandom(MIB))
    repo = back_up(owned, disk, tree, 1)
    for number in range(0, 30, 3):
        (tree / str(number)).unlink()
    repo.backup(tree, *ONE)
    fill(disk)
    pruned = repo("forget", "--keep-last", 1, "--prune", "--json", code=3).summary
    assert pruned["packs_without_room"] > 0 and 9 * MIB < pruned["bytes_unused"] < 11 * MIB
    (disk.path / "filler").unlink()
    assert repo("prune", "--json").summary["bytes_unused"] < MIB
