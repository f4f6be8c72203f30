"""Writes that a server has lost are no fault of their file, and nothing may build on them."""

import contextlib
import os

import pytest

from mounts import SimfsMount, needs_root
from programs import BIN, simfs
from restore.scenes import ONE
from trees import write

pytestmark = needs_root


def test_eio_from_the_sync_of_a_file_stops_the_restore_and_the_same_command_ends_it(repo, owned, simfs_up, tmp_path):
    contents = os.urandom(12_345)
    write(tmp_path / "source/file", contents)
    for path in ("source/file", "source"):
        os.utime(tmp_path / path, (10**9, 10**9))
    repo.backup(tmp_path / "source", *ONE)
    out = owned(SimfsMount, simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)).path / "out"
    lost = {"LD_PRELOAD": str(BIN / "lost_writes.so"), "LOST_SIZE": str(len(contents))}
    assert "cannot sync the target" in repo("restore", "latest", out, env=lost, code=4).stderr
    repo("restore", "latest", out)
    assert (out / "file").read_bytes() == contents


@contextlib.contextmanager
def lost_by(cluster, server):
    """That server loses power, and with it all that was done in between."""
    journal = cluster.folder / server / "journal"
    durable = journal.stat().st_size
    yield
    simfs("down", cluster.folder, server)
    os.truncate(journal, durable)
    simfs("up", cluster.folder)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount tells of a loss only at fsync")
def test_a_mount_gives_no_mode_to_a_directory_that_has_just_lost_its_xattrs(owned, simfs_up):
    cluster = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)
    directory = owned(SimfsMount, cluster).path / "directory"
    directory.mkdir(0o700)
    with lost_by(cluster, "mds0"):
        os.setxattr(directory, "user.rights", b"narrow")
    with contextlib.suppress(OSError):
        directory.chmod(0o770)
    assert "user.rights" in os.listxattr(directory) or directory.stat().st_mode & 0o70 == 0


@pytest.mark.xfail(strict=True, raises=FileExistsError, reason="a mount cannot remove a name without an object")
def test_a_name_that_has_lost_its_object_is_restored_through_a_mount(repo, owned, simfs_up, tmp_path):
    names = [str(number) for number in range(32)]
    for name in names:
        write(tmp_path / "source" / name, b"saved")
    repo.backup(tmp_path / "source", *ONE)
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 1)
    with lost_by(cluster, "mds1"):
        earlier = owned(SimfsMount, cluster).path
        for name in names:
            (earlier / name).mkdir()
    out = owned(SimfsMount, cluster).path
    result = repo("restore", "latest", out, "--overwrite", "always", code=None)
    if "File exists" in result.stderr:
        raise FileExistsError(result.stderr)
    assert result.code == 0
