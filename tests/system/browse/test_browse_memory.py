"""The memory of the commands that browse does not grow with the number of files."""

import os
import re
import sys
from pathlib import Path

import pytest

from mounts import needs_root
from programs import run, wait_until
from trees import MIB

JOBS = ("--jobs", 1, "--walkers", 2)
QUICK = ("--sizes", "tiny", "--latency-us", 0, "--oss-latency-us", 0)
# A child's peak starts at its parent's, so that must be a small one.
TELL_PEAK = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=sys.stderr)"""


def test_a_search_for_deleted_files_does_not_hold_them(repo, simfs_up):
    source = simfs_up("--files", 200_000, *QUICK)
    repo.backup(source, *JOBS)
    repo.backup(source, *JOBS, "--exclude", "*")
    one_core = ("taskset", "-c", min(os.sched_getaffinity(0)))
    result = repo.start("find", "--deleted", prefix=(*one_core, sys.executable, "-c", TELL_PEAK)).wait()
    assert result.out.count(b"\n") >= 200_000
    assert int(result.stderr.split()[-1]) * 1024 < 180 * MIB


@needs_root
@pytest.mark.parametrize("test", [("-name", "lost"), ("-size", "+1G")], ids=["listed", "looked up"])
def test_a_mount_does_not_hold_every_file(repo, simfs_up, tmp_path, test):
    source = simfs_up("--files", 50_000, *QUICK)
    snapshots = [repo.backup(source, *JOBS)["snapshot"] for _ in range(5)]
    (tmp_path / "mount").mkdir()
    mount = repo.start("mount", tmp_path / "mount")

    def memory_after(some):
        run("find", *(tmp_path / "mount/ids" / snapshot for snapshot in some), *test)
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{mount.process.pid}/status").read_text())[1]) * 1024

    try:
        wait_until((tmp_path / "mount/latest").exists, "the mount")
        before = memory_after(snapshots[:2])
        assert memory_after(snapshots[2:]) - before < 60 * MIB
    finally:
        run("umount", "--lazy", tmp_path / "mount", code=None)


def test_a_live_diff_does_not_hold_the_paths_of_links(repo, tmp_path):
    (tmp_path / "source").mkdir()
    folder = os.open(tmp_path / "source", os.O_RDONLY)
    for _ in range(200):
        os.mkdir("d" * 250, dir_fd=folder)
        above, folder = folder, os.open("d" * 250, os.O_RDONLY, dir_fd=folder)
        os.close(above)
    for number in range(1000):
        os.mknod(f"file{number}", dir_fd=folder)
        os.link(f"file{number}", f"link{number}", src_dir_fd=folder, dst_dir_fd=folder)
    os.close(folder)
    repo.backup(tmp_path / "source", *JOBS)
    result = repo.start("diff", "latest", tmp_path / "source", *JOBS, prefix=(sys.executable, "-c", TELL_PEAK)).wait()
    assert result.lines("difference") == []
    assert int(result.stderr.split()[-1]) * 1024 < 300 * MIB
