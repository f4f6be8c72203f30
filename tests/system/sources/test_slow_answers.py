"""A file that takes many requests, or a server that answers slowly, is not one that hangs."""

import mmap
import os

import pytest

from event_clock import hurried
from mounts import AS_NOBODY, Local, needs_root
from odd_sources import Quirky, saved
from programs import Sheaf, run
from trees import MIB, write

pytestmark = needs_root
# Such a night waits 4.5 s for a server.
NIGHT = ("--stop-at", "90s", "--jobs", 1)


def scatter(path, offsets, size):
    with open(path, "wb", buffering=0) as file:
        for offset in offsets:
            os.pwrite(file.fileno(), b"x" * 4096, offset)
        file.truncate(size)
    return path


@hurried
def test_a_survey_of_holes_may_take_longer_than_the_nights_patience(repo, owned):
    mock = owned(Quirky, "stable-ids", "old-files", "blocks=100", "seek-us=200000")
    scatter(mock.shown / "image", range(0, 15 * 8192, 8192), 1 << 40)
    night = repo.backup(mock.path, *NIGHT, "--walkers", 1)
    assert (night["verdict"], night["bytes"]) == ("complete", 1 << 40)


@hurried
def test_reads_that_queue_on_a_slow_link_are_waited_for(repo, owned):
    mock = owned(Quirky, "stable-ids", "old-files", "read-us=2000")
    data = b"x" * 16 * MIB
    write(mock.shown / "large", data)
    assert repo.backup(mock.path, *NIGHT, "--walkers", 1)["verdict"] == "complete"
    assert saved(repo, "large") == data


@hurried
def test_a_union_may_take_longer_than_the_nights_patience_to_begin_a_huge_listing(repo, owned):
    mock = owned(Quirky, "union", "huge", "old-files")
    write(mock.shown / "odd/file")
    night = repo.backup(mock.path, *NIGHT, "--walkers", 1)
    assert (night["verdict"], night["files"]) == ("complete", 1)


def test_a_stretch_of_many_extents_costs_one_seek_for_its_end(repo, owned, tmp_path):
    disk = owned(Local, "btrfs").path
    image = write(disk / "image")
    with open(image, "r+b", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, 16 * MIB)
        file.write(b"x" * 8 * MIB)
        os.fsync(file.fileno())
        for offset in range(0, 8 * MIB, 8192):
            os.pwrite(file.fileno(), b"y" * 4096, offset)
        file.truncate(64 * MIB)
        os.fsync(file.fileno())
    repo.prefix = ["strace", "--seccomp-bpf", "-f", "-e", "trace=lseek", "-o", tmp_path / "seeks"]
    repo.backup(disk, "--jobs", 1, "--walkers", 1)
    assert 0 < (tmp_path / "seeks").read_text().count("SEEK_HOLE") < 1000
    assert saved(repo, "image") == image.read_bytes()


@pytest.fixture
def plain(open_folder, owned):
    """A disk, and the Sheaf of a plain user."""
    disk = owned(Local, "ext4", open_folder / "disk").path
    (open_folder / "home").mkdir(0o700)
    run("chown", "nobody", open_folder / "home")
    user = owned(Sheaf, open_folder / "home/repo", {"XDG_CACHE_HOME": str(open_folder / "home")}, prefix=AS_NOBODY)
    user.init()
    return disk, user


def test_a_plain_user_maps_little_of_anothers_large_file_before_reading_it(plain, tmp_path):
    disk, user = plain
    write(disk / "tree/log", b"x" * 40 * MIB, 0o644)
    user.prefix = ["strace", "--seccomp-bpf", "-fy", "-e", "trace=mmap,pread64", "-o", tmp_path / "maps", *AS_NOBODY]
    user.backup(disk / "tree", "--jobs", 1, "--walkers", 1)
    calls = [line for line in (tmp_path / "maps").read_text().splitlines() if "tree/log" in line]
    maps = calls[:["pread64(" in line for line in calls].index(True)]
    assert maps and sum(int(line.split(", ")[1]) for line in maps if "MAP_POPULATE" in line) < 20 * MIB
    later = [int(line.split(", ")[1]) for line in calls[len(maps):] if "MAP_POPULATE" in line]
    # One chunk at a time, once for each of its two readings.
    assert max(later, default=0) <= 4 * MIB and sum(size for size in later if size > MIB) <= 2 * 40 * MIB
    assert sum(size for size in later if size <= MIB) < 20 * MIB


def test_a_plain_user_waits_for_a_writer_that_has_mapped_one_page_of_anothers_large_file(plain, hurried_clock):
    """The update is half done at all times, and pauses for longer than a reading takes."""
    disk, user = plain
    path = write(disk / "tree/table", b"x" * 8 * MIB, 0o644)
    with open(path, "r+b") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with mmap.mmap(file.fileno(), 4096, offset=192 * 1024) as page:
            page.madvise(mmap.MADV_RANDOM)
            page[0] = 0
            backup = user.start("backup", disk / "tree", "--jobs", 1, "--walkers", 1)
            while backup.running():
                hurried_clock.sleep(0.5)
                page[0] = (page[0] + 1) % 256
    backup.wait()
    assert [line["reason"] for line in user.json("skipped", "latest") if "reason" in line] == ["busy"]


def test_a_plain_user_waits_only_once_for_a_file_that_a_reader_has_mapped(plain, tmp_path):
    """Each wait follows a search of one chunk."""
    disk, user = plain
    chunks = 48
    user.prefix = ["strace", "--seccomp-bpf", "-fy", "-e", "trace=mmap", "-o", tmp_path / "maps", *AS_NOBODY]
    with open(write(disk / "tree/index", b"x" * chunks * 4 * MIB, 0o644), "rb") as file:
        with mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ):
            assert user.backup(disk / "tree", "--jobs", 1, "--walkers", 1)["skipped"] == 0
    lines = (tmp_path / "maps").read_text().splitlines()
    assert sum(f", {4 * MIB}, " in line and "MAP_POPULATE" in line and "index" in line for line in lines) <= 2 * chunks
