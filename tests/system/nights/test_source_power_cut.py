"""A loss of power at the source's servers, which undoes changes together with their records."""

import os

import pytest

from mounts import SimfsMount, needs_root
from odd_sources import FEW
from programs import simfs
from simfs_tools import LAYOUT
from trees import MIB, write

pytestmark = needs_root


def test_a_change_that_the_walk_has_seen_and_a_power_cut_undoes_leaves_the_snapshots(repo, owned, simfs_up):
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 2)
    mount = owned(SimfsMount, cluster)
    for server, name in enumerate(("quick", "slow")):
        (mount.path / name).mkdir()
        os.setxattr(mount.path / name, LAYOUT, b"extent=eof:1048576:1::%d" % server)
        write(mount.path / name / "file", b"text")
    repo.backup(cluster, *FEW)
    # Its checkpoint tells that the walk has listed this directory.
    write(mount.path / "quick/new", b"text")
    # The walk would take days, so the kill comes before the catch-up.
    write(mount.path / "slow/new", os.urandom(8 * MIB))
    simfs("set", cluster, "--server", "oss1", "--oss-rate", 1)
    durable = {journal: journal.stat().st_size for journal in cluster.folder.glob("*/journal")}
    (mount.path / "quick/file").rename(mount.path / "quick/undone")
    backup = repo.start("backup", cluster, *FEW, "--rescan", "--checkpoint-interval", 0.2)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 0)
    backup.kill()
    mount.stop()
    simfs("down", cluster.folder)
    for journal, size in durable.items():
        os.truncate(journal, size)
    simfs("up", cluster.folder)
    simfs("set", cluster, "--oss-rate", 0)
    repo.backup(cluster, *FEW, "--rescan")
    assert repo.paths() == [b"quick", b"quick/file", b"quick/new", b"slow", b"slow/file", b"slow/new"]


@pytest.mark.parametrize("loses_power", [False, True])
def test_a_write_whose_records_a_power_cut_takes_between_two_nights_is_saved(repo, owned, simfs_up, loses_power):
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 2)
    mount = owned(SimfsMount, cluster)
    write(mount.path / "file", b"monday")
    repo.backup(cluster, *FEW)
    repo.backup(cluster, *FEW)
    durable = {journal: journal.stat().st_size for journal in cluster.folder.glob("mds*/journal")}
    with (mount.path / "file").open("r+b") as file:
        file.write(b"friday")
    mount.stop()
    simfs("down", cluster.folder)
    for journal, size in durable.items() if loses_power else ():
        os.truncate(journal, size)
    simfs("up", cluster.folder)
    night = repo.backup(cluster, *FEW)
    assert repo("dump", "latest", "file").out == b"friday"
    assert night["mode"] == ("rescan" if loses_power else "log")
