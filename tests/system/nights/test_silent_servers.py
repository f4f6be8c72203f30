"""A server of the source that is down all night costs only what needs it."""

import contextlib
import os
import signal

import pytest

from event_clock import hurried
from mounts import needs_root
from programs import simfs
from runs.test_joiners import ONE, stop_early
from simfs_tools import judge, mounted

pytestmark = hurried
FEW = ("--jobs", 1, "--walkers", 2, "--rescan-every", 0)


@pytest.mark.parametrize("server, through_mount", [
    ("oss2", False), ("mds2", False), ("mds0", False),
    pytest.param("oss2", True, marks=needs_root), pytest.param("mds2", True, marks=needs_root)])
def test_a_night_saves_what_does_not_need_the_server(repo, simfs_up, tmp_path, server, through_mount):
    filesystem = simfs_up("--files", 3000, "--sizes", "tiny", "--mds", 4, "--oss", 4)
    with mounted(filesystem, tmp_path / "mount") if through_mount else contextlib.nullcontext(filesystem) as source:
        repo.backup(source, *FEW)
        simfs("churn", filesystem, "--files", 500)
        simfs("down", filesystem.folder, server)
        night = repo.backup(source, *FEW, "--stop-at", "1m", code=3 if server == "oss2" else 4)
        assert night["snapshot"] and night["seconds"] < 50
        assert "Host is down" in repo("skipped", "latest", code=None).stdout
        simfs("up", filesystem.folder)
        if not through_mount:
            judge(repo, filesystem)
        after = repo.backup(source, *FEW)
        assert after["mode"] == "log"
        # A quarter of the files lie on that server, and some more are reached through its directories.
        assert night["files_read"] >= (2.4 if server == "oss2" else 1) * after["files_read"] > 0
        if not through_mount:
            judge(repo, filesystem)


def test_the_judge_knows_of_a_server_that_stood_still(repo, simfs_up):
    source = simfs_up("--files", 1000, "--sizes", "tiny", "--mds", 4, "--oss", 1)
    repo.backup(source, *FEW)
    simfs("churn", source, "--files", 300)
    server = int((source.folder / "mds2" / "pid").read_text())
    os.kill(server, signal.SIGSTOP)
    try:
        assert repo.backup(source, *FEW, "--stop-at", "2m", code=4)["errors"] > 0
    finally:
        os.kill(server, signal.SIGCONT)
    judge(repo, source)


def test_a_resumed_night_has_the_patience_of_its_own_command(repo, simfs_up):
    source = simfs_up("--files", 200, "--sizes", "tiny", "--mds", 1, "--oss", 2)
    stop_early(repo, "backup", source)
    simfs("down", source.folder, "oss1")
    assert repo.backup(source, *ONE, "--stop-at", "100s", code=3)["verdict"] == "partial"


def test_a_short_night_waits_no_longer_than_its_patience(repo, simfs_up):
    source = simfs_up("--files", 20, "--sizes", "tiny", "--mds", 2, "--oss", 1)
    repo.backup(source, *FEW)
    simfs("down", source.folder, "mds1")
    assert repo.backup(source, *FEW, "--stop-at", "40s", code=4)["seconds"] < 5
