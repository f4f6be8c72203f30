"""Large files pass the page cache by, on their way into a repository and out of it."""

import os

import pytest

from kernel import AS_RHEL8
from mounts import Local, needs_root
from programs import run, wait_until
from trees import MIB, allocated, assert_identical, write, write_sparse


def cached_bytes(*paths):
    return sum(map(int, run("fincore", "--bytes", "--noheadings", "--output", "RES", *paths).stdout.split()))


def evict(path, keep=0):
    with path.open("rb", 0) as file:
        os.fsync(file.fileno())
        # The kernel passes over pages that it is just moving, as when memory is short.
        wait_until(lambda: os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED) or cached_bytes(path) == 0,
                   "the eviction")
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        file.read(keep)


@needs_root
@pytest.mark.parametrize("kind, kernel", [("ext4", ()), ("xfs", ()), ("ext4", AS_RHEL8), ("btrfs", ())])
def test_the_cache_is_left_as_it_was(repo, owned, kind, kernel):
    disk = owned(Local, kind).path
    source, out = disk / "source", disk / "out"
    cold = [write(source / name, os.urandom(size)) for name, size in (("even", 12 * MIB), ("odd", 21 * MIB + 4097))]
    write_sparse(source / "sparse", 40 * MIB, [5 * MIB + 1, 30 * MIB])
    used = write(source / "used", os.urandom(9 * MIB))
    for path in source.iterdir():
        evict(path, keep=5 * MIB if path == used else 0)
    before = cached_bytes(used)
    repo.prefix = kernel
    repo.backup(source)
    assert cached_bytes(*cold) == 0 and cached_bytes(used) <= before
    repo("restore", "latest", out)
    if kind != "btrfs":
        assert cached_bytes(*(out / path.name for path in cold)) < MIB
    assert_identical(source, out)
    assert allocated(out / "sparse") < 2 * MIB
