"""Whichever read fails, a restore gives the same answer as without that, or does not exit with 0."""

import itertools
import os
import shutil

import pytest

from kernel import needs_strace
from restore.scenes import ONE
from restore.test_restore_seeded import survey
from trees import write

pytestmark = needs_strace


@pytest.fixture
def source(repo, tmp_path):
    """It has two snapshots, so `latest` could be taken for the wrong one."""
    top = tmp_path / "source"
    for night in (b"monday", b"tuesday"):
        write(top / "ann/thesis", night * 1000)
        os.link(write(top / "bob" / night.decode(), night), top / night.decode())
        os.setxattr(top / "ann/thesis", "user.night", night)
        repo.backup(top, *ONE)
    return top


def restore_under(repo, source, out, *options, strace):
    """Whether the fault has struck."""
    log = out.with_name("trace")
    result = repo.start("restore", "latest", out, *options, prefix=("strace", "-f", "-o", log, *strace)).wait(code=None)
    assert result.code in (1, 3, 4) or (result.code == 0 and survey(out) == survey(source)), (strace, result.stderr)
    shutil.rmtree(out, ignore_errors=True)
    return "INJECTED" in log.read_text()


@pytest.mark.parametrize("error", ["EIO", "EACCES"])
def test_each_file_and_folder_of_the_repository_fails_in_turn(repo, source, tmp_path, error):
    inject = ("-e", "trace=openat", "-e", f"inject=openat:error={error}")
    struck = [restore_under(repo, source, tmp_path / "out", strace=("-P", path, *inject))
              for path in sorted(repo.path.rglob("*"))]
    assert sum(struck) >= 8


@pytest.mark.parametrize("call", ["statx", "getdents64", "pread64", "openat", "listxattr,flistxattr"])
def test_each_read_of_a_damaged_target_fails_in_turn(repo, source, tmp_path, call):
    out = tmp_path / "out"
    paths = [word for path in (source, *source.rglob("*")) for word in ("-P", out / path.relative_to(source))]
    for turn in itertools.count(1):
        repo("restore", "latest", out)
        before = (out / "ann/thesis").stat()
        os.utime(write(out / "ann/thesis", b"rotten." * 1000), ns=(0, before.st_mtime_ns))
        os.setxattr(out / "bob", "user.stray", b"")
        (out / "monday").unlink()
        inject = ("-e", f"trace={call}", "-e", f"inject={call}:error=EIO:when={turn}")
        if not restore_under(repo, source, out, "--overwrite", "if-changed", strace=(*paths, *inject)):
            break
    assert turn > 1
