"""fsync on the mount vouches only for what the servers still have."""

import errno
import os

import pytest

from mounts import SimfsMount, needs_root
from programs import simfs

pytestmark = needs_root


@pytest.mark.parametrize("loses_power", [False, True])
@pytest.mark.parametrize("server", ["mds0", "oss0"])
def test_fsync_reports_once_what_a_power_cut_has_taken(owned, simfs_up, server, loses_power):
    cluster = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)
    mount = owned(SimfsMount, cluster)
    with open(mount.path / "file", "wb", buffering=0) as file:
        directory = os.open(mount.path, os.O_RDONLY)
        os.fsync(file.fileno())
        os.fsync(directory)
        journal = cluster.folder / server / "journal"
        durable = journal.stat().st_size
        file.write(b"text")
        (mount.path / "new").mkdir()
        simfs("down", cluster.folder, server)
        if loses_power:
            os.truncate(journal, durable)
        simfs("up", cluster.folder)
        for descriptor in (file.fileno(), directory):
            if loses_power:
                with pytest.raises(OSError) as refusal:
                    os.fsync(descriptor)
                assert refusal.value.errno == errno.EIO
            os.fsync(descriptor)
        os.close(directory)
