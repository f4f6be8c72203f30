"""Backups while simfs is at its worst."""

import os

import pytest

from programs import simfs
from simfs_tools import LONGEST_RESCAN_SECONDS, back_up_under_churn, churning, judge, mounted, requests

JOBS = ("--jobs", 2, "--walkers", 2)
SHAPE = ("--files", 12000, "--big-directory", 6000, "--sizes", "tiny")


@pytest.mark.timeout(LONGEST_RESCAN_SECONDS + 120)
@pytest.mark.parametrize("switches, mode", [
    (("--cookies", "opaque"), "log"),
    (("--hash-bits", 10), "log"),
    (("--in-flight", 8), "log"),
    (("--clock-skew", 600, "--server", "mds1", "--server", "oss2"), "log"),
    (("--clock-skew", -600), "log"),
    (("--latency-us", 3000, "--server", "mds2"), "log"),
    (("--change-log", "off"), "rescan"),
])
def test_runs_under_churn_stay_right(switches, mode, repo, simfs_up):
    filesystem = simfs_up(*SHAPE)
    simfs("set", filesystem, *switches)
    # Some files are open since before Sheaf registers, and their writers die: no log ever mentions them.
    with churning(filesystem, "--rate", 1000):
        first = back_up_under_churn(repo, filesystem, *JOBS).summary
    # Without a log, directories that keep turning up can use up the passes, and the run then says so.
    assert first["verdict"] == "complete" or mode == "rescan"
    judge(repo, filesystem)
    assert repo.backup(filesystem, *JOBS)["mode"] == mode
    assert judge(repo, filesystem)["skipped"] == 0


@pytest.mark.parametrize("accident", [("--drop-readers",), ("--log-limit", 100)])
def test_a_gap_in_a_log_means_a_rescan(accident, repo, simfs_up):
    filesystem = simfs_up(*SHAPE)
    repo.backup(filesystem, *JOBS)
    simfs("churn", filesystem, "--files", 300, "--seed", 1)
    repo.backup(filesystem, *JOBS)
    simfs("set", filesystem, *accident)
    simfs("churn", filesystem, "--files", 300, "--seed", 2)
    rescan = repo.backup(filesystem, *JOBS)
    assert rescan["mode"] == "rescan"
    assert rescan["files_read"] <= 300
    judge(repo, filesystem)
    assert repo.backup(filesystem, *JOBS)["mode"] == "log"


@pytest.mark.parametrize("skew", [0, -7200])
def test_writes_through_a_handle_older_than_the_registration_are_found(skew, repo, simfs_up, tmp_path):
    filesystem = simfs_up("--preset", "empty")
    simfs("set", filesystem, "--clock-skew", skew)
    with mounted(filesystem, tmp_path / "mnt") as mount, (mount / "log").open("wb", buffering=0) as log:
        for night, mode in enumerate(["full", "log", "log", "log"], 1):
            log.write(b"line\n")
            assert repo.backup(filesystem, *JOBS)["mode"] == mode
            assert repo("dump", "latest", "log").out == b"line\n" * night


def test_a_log_tail_that_was_lost_unread_is_a_gap(repo, simfs_up):
    filesystem = simfs_up(*SHAPE)
    repo.backup(filesystem, *JOBS)
    simfs("churn", filesystem, "--files", 300, "--seed", 1)
    simfs("set", filesystem, "--lose-log-tail", 1_000_000)
    night = repo.backup(filesystem, *JOBS)
    assert night["mode"] == "rescan" and "gap" in night["rescan_reason"]
    assert 0 < night["files_read"] <= 300
    judge(repo, filesystem)


@pytest.mark.parametrize("known", [False, True])
@pytest.mark.parametrize("fault, reason", [("--fail-file", "unreadable"), ("--fail-directory", "unlisted")])
def test_errors_make_a_run_partial_until_they_heal(fault, reason, known, repo, simfs_up, tmp_path):
    filesystem = simfs_up(*SHAPE)
    with mounted(filesystem, tmp_path / "mnt") as mount:
        (mount / "big" / "victim").write_bytes(b"first")
        if known:
            repo.backup(filesystem, *JOBS)
            os.truncate(mount / "big" / "victim", 3)
    path = "big/victim" if fault == "--fail-file" else "big"
    simfs("set", filesystem, fault, path)

    for options in (["--rescan"] if known else [], []):
        partial = repo.backup(filesystem, *JOBS, *options, code=3)
        assert {(line["reason"], line["path"]) for line in repo.json("skipped", "latest")} == {(reason, path)}
        assert partial["files"] == 12001 or not known
        judge(repo, filesystem)

    simfs("set", filesystem, "--heal")
    assert repo.backup(filesystem, *JOBS)["files"] == 12001
    assert judge(repo, filesystem)["skipped"] == 0


@pytest.mark.parametrize("server", ["mds0", "mds2", "oss1"])
def test_a_server_restarts_during_a_run(server, repo, simfs_up):
    filesystem = simfs_up(*SHAPE, "--latency-us", 3000)
    with churning(filesystem, "--rate", 500):
        backup = repo.start("backup", filesystem, *JOBS)
        while backup.running() and requests(filesystem, "open") < 2000:
            pass
        simfs("restart", filesystem.folder, server)
        assert backup.wait().summary["verdict"] == "complete"
    judge(repo, filesystem)
