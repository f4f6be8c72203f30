"""Writes that a server has lost are no fault of their file, and nothing may build on them."""

import contextlib
import os
from pathlib import Path

import pytest

from mounts import SimfsMount, needs_root
from programs import BIN, simfs, wait_until
from restore.scenes import ONE
from restore.test_restore_hidden_writes import aged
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


def test_a_mount_gives_no_mode_to_a_directory_that_has_just_lost_its_xattrs(owned, simfs_up):
    cluster = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)
    directory = owned(SimfsMount, cluster).path / "directory"
    directory.mkdir(0o700)
    with lost_by(cluster, "mds0"):
        os.setxattr(directory, "user.rights", b"narrow")
    with contextlib.suppress(OSError):
        directory.chmod(0o770)
    assert "user.rights" in os.listxattr(directory) or directory.stat().st_mode & 0o70 == 0


def test_an_open_directory_takes_no_further_step_after_a_lost_one_until_it_is_opened_anew(owned, simfs_up):
    cluster = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)
    top = owned(SimfsMount, cluster).path
    for name in ("lost", "synced"):
        (top / name).mkdir(0o700)
    lost, synced = (os.open(top / name, os.O_RDONLY) for name in ("lost", "synced"))
    os.chown(synced, 1, 1)
    os.fsync(synced)
    with lost_by(cluster, "mds0"):
        os.chown(lost, 1, 1)
    for step in 2 * [lambda: os.chmod(lost, 0o770), lambda: os.setxattr(lost, "user.a", b""), lambda: os.fsync(lost)]:
        with pytest.raises(OSError, match="Input/output"):
            step()
    os.chmod(synced, 0o770)
    assert [(os.stat(each).st_gid, os.stat(each).st_mode & 0o777) for each in (lost, synced)] == [
        (0, 0o700), (1, 0o770)]
    for descriptor in (lost, synced):
        os.close(descriptor)

    def takes_its_mode():
        descriptor = os.open(top / "lost", os.O_RDONLY)
        try:
            os.chmod(descriptor, 0o750)
            return True
        except OSError:  # The kernel passes a close on in its own time.
            return False
        finally:
            os.close(descriptor)
    wait_until(takes_its_mode, "a step through a new descriptor")


def test_a_name_that_has_lost_its_object_is_restored_through_a_mount(repo, owned, simfs_up, tmp_path):
    names = [str(number) for number in range(32)]
    for name in names:
        write(tmp_path / "source" / name, b"saved")
    repo.backup(aged(tmp_path / "source"), *ONE)
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 1)
    with lost_by(cluster, "mds1"):
        earlier = owned(SimfsMount, cluster).path
        for name in names:
            (earlier / name).mkdir()
    out = owned(SimfsMount, cluster).path
    for directory in filter(Path.is_dir, list(out.iterdir())):  # No file would replace those that have survived.
        directory.rmdir()
    assert os.listdir(out)
    repo("restore", "latest", out)
    assert [(out / name).read_bytes() for name in names] == [b"saved"] * len(names)
