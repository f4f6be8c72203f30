"""Whichever read fails, a restore gives the same answer as without that, or does not exit with 0."""

import itertools
import os
import re
import shutil

import pytest

from kernel import needs_strace
from mounts import Local, needs_root
from programs import run
from restore.scenes import ONE
from restore.test_restore_seeded import survey
from trees import write

pytestmark = [needs_root, needs_strace]


@pytest.fixture
def out(owned):
    return owned(Local, "tmpfs").path / "out"


@pytest.fixture
def source(repo, tmp_path):
    """It has two snapshots, so `latest` could be taken for the wrong one."""
    top = tmp_path / "source"
    for night in (b"monday", b"tuesday"):
        write(top / "ann/thesis", night * 1000)
        os.link(write(top / "bob" / night.decode(), night), top / night.decode())
        os.setxattr(top / "ann/thesis", "trusted.night", night)
        repo.backup(top, *ONE)
    return top


def looks(top):
    entries, inodes = survey(top)
    return entries, {path: min(each for each in inodes if inodes[each] == inode) for path, inode in inodes.items()}


def restore_under(repo, source, out, *options, strace):
    """Whether the fault has struck."""
    log = out.with_name("trace")
    prefix = ("strace", "--seccomp-bpf", "-fy", "-o", log, *strace)
    result = repo.start("restore", "latest", out, *options, prefix=prefix).wait(code=None)
    assert result.code in (1, 3, 4) or (result.code == 0 and looks(out) == looks(source)), (strace, result.stderr)
    shutil.rmtree(out, ignore_errors=True)
    return "INJECTED" in log.read_text()


@pytest.mark.parametrize("error", ["EIO", "EACCES"])
def test_each_file_and_folder_of_the_repository_fails_in_turn(repo, source, out, error):
    restore_under(repo, source, out, strace=("-e", "trace=openat2"))
    trace = out.with_name("trace").read_text()
    opened = re.findall(rf'"(.+)", .flags=O_RDONLY.* = \d+<{re.escape(repo.location)}/', trace)
    inject = ("-e", "trace=openat2", "-e", f"inject=openat2:error={error}")
    assert sum(restore_under(repo, source, out, strace=("-P", path, *inject)) for path in set(opened)) >= 5


@pytest.mark.parametrize("call", ["statx", "getdents64", "pread64", "openat,openat2", "listxattr,flistxattr"])
def test_each_read_of_a_damaged_target_fails_in_turn(repo, source, out, call):
    paths = [word for path in (source, *source.rglob("*")) for word in ("-P", out / path.relative_to(source))]
    for turn in itertools.count(1):
        run("cp", "-a", source, out)
        before = (out / "ann/thesis").stat()
        os.utime(write(out / "ann/thesis", b"rotten." * 1000), ns=(0, before.st_mtime_ns))
        os.setxattr(out / "bob", "trusted.stray", b"")
        (out / "monday").unlink()
        inject = ("-e", f"trace={call}", "-e", f"inject={call}:error=EIO:when={turn}")
        if not restore_under(repo, source, out, "--overwrite", "if-changed", strace=(*paths, *inject)):
            break
    assert turn > 1
