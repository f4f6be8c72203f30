"""btrfs tells only when the making of a snapshot ended, and that may have taken minutes."""

import os

from mounts import Local, needs_root, unmount
from odd_sources import FEW
from programs import run
from trees import write

pytestmark = needs_root


def test_a_file_that_differs_from_its_unchanged_original_is_listed_and_no_other(repo, owned, clock):
    disk = owned(Local, "btrfs", size="128M")
    live, marker = disk.path / "live", os.urandom(4096)
    run("btrfs", "subvolume", "create", live)
    run("chattr", "+C", write(live / "torn"))
    with open(live / "torn", "r+b", buffering=0) as torn:
        for offset, block in ((4096, bytes(4096)), (0, marker)):
            os.pwrite(torn.fileno(), block, offset)
            os.fsync(torn.fileno())
    write(live / "sound", bytes(8192))
    write(live / "changed since", bytes(8192))
    clock.skip(10.5)  # so that the files are older than a quick snapshot takes
    run("btrfs", "subvolume", "snapshot", "-r", live, disk.path / "view")
    write(live / "changed since", b"x")
    # This gives the original blocks of its own, and no new ctime. Then one of the two copies is changed on the disk.
    run("btrfs", "filesystem", "defragment", "-f", live / "torn")
    run("sync", "-f", live)
    unmount(disk.path)
    with open(disk.image, "r+b") as image:
        image.seek(image.read().rindex(marker))
        image.write(b"half an update")
    assert disk.mount() is None
    repo.backup(disk.path / "view", *FEW)
    lines = [line for line in repo.json("skipped", "latest") if "reason" in line]
    assert [(line["path"], line["reason"]) for line in lines] == [("torn", "written_in_view")]


def test_a_file_that_shares_its_blocks_with_its_original_is_read_once(repo, owned):
    live = owned(Local, "btrfs", size="128M").path / "live"
    run("btrfs", "subvolume", "create", live)
    original = write(live / "young", os.urandom(2 << 20))
    run("btrfs", "subvolume", "snapshot", "-r", live, live.parent / "view")
    with open(original, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    assert repo.backup(live.parent / "view", *FEW)["skipped"] == 0
    assert int(run("fincore", "--noheadings", "--bytes", "--output", "RES", original).stdout) < 1 << 20
