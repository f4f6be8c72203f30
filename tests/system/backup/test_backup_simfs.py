"""Backups of simfs, on good days and bad, each checked by the judge."""

import os
import signal

import pytest

from checkpoint_gate import HeldRun
from event_clock import hurried, on_clock
from programs import simfs
from simfs_tools import LONGEST_RESCAN_SECONDS, back_up_under_churn, servers

FEW = ["--jobs", 2, "--walkers", 2]
# Slow enough that a run spans many checkpoints.
SLOW = ["--latency-us", 2000, "--slots", 16]
OFTEN = ["--checkpoint-interval", 0.1]
WITHOUT_A_LOG = [["--change-log", "off"], ["--log-limit", 300]]


def judged(repo, fs, *options, code=0):
    summary = repo.backup(fs, *FEW, *options, code=code)
    simfs("judge", fs, env=repo.env)
    return summary


@hurried
@pytest.mark.parametrize("switches", [[], ["--cookies", "opaque"], ["--hash-bits", 10], ["--change-log", "off"]])
def test_a_big_directory_is_listed_once_and_renamed_for_free(repo, simfs_up, switches):
    fs = simfs_up("--files", 30000, "--big-directory", 20000, "--sizes", "tiny", *switches)
    full = judged(repo, fs)
    assert (full["verdict"], full["files"]) == ("complete", 30000)
    assert full["files_read"] <= 30500
    simfs("churn", fs, "--rename-big")
    assert judged(repo, fs)["files_read"] == 0
    rescan = judged(repo, fs, "--rescan")
    assert (rescan["mode"], rescan["files_read"]) == ("rescan", 0) and rescan["bytes_stored"] < 100_000


def test_cookies_that_go_stale_cost_no_entry(repo, simfs_up):
    fs = simfs_up("--files", 20000, "--big-directory", 19000, "--sizes", "tiny", "--cookies", "opaque", *SLOW)
    backup = repo.start("backup", fs, "--jobs", 1, "--walkers", 1, *OFTEN)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 2000)
    simfs("set", fs, "--stale-cookies")
    assert backup.wait().summary["files"] == 20000
    simfs("judge", fs, env=repo.env)


@pytest.mark.parametrize("log", ["on", "off"])
def test_errors_are_partial_and_never_deletions(repo, simfs_up, log):
    fs = simfs_up("--files", 6000, "--big-directory", 3000, "--sizes", "small", "--change-log", log)
    judged(repo, fs)
    before = repo.paths()
    simfs("set", fs, "--fail-directory", "big", "--stripe", 1)
    assert judged(repo, fs, "--rescan", code=3)["verdict"] == "partial"
    assert repo.paths() == before
    assert repo("skipped", "latest", "-0", code=None).out == b"big\0"
    assert judged(repo, fs, code=3)["errors"] == 1
    simfs("set", fs, "--heal")
    assert judged(repo, fs)["errors"] == 0


def rescan_under_churn(repo, fs):
    result = back_up_under_churn(repo, fs, *FEW, "--rescan")
    simfs("judge", fs, env=repo.env)
    summary = result.summary
    unproved = summary["proof"] == "relisting" and summary["unproved"]
    assert (summary["verdict"], result.code) == (("partial", 3) if unproved else ("complete", 0))
    assert summary["errors"] == 0


@pytest.mark.timeout(LONGEST_RESCAN_SECONDS + 120)
@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("options", WITHOUT_A_LOG)
def test_a_rescan_under_churn(repo, simfs_up, options, seed):
    """It rests for minutes. A hurried clock would gain nothing, since the churn's own work takes as long."""
    fs = simfs_up("--files", 20000, "--sizes", "tiny", *options)
    judged(repo, fs)
    fs.start_churn("--seconds", 1000, "--rate", 2000, "--seed", seed)
    rescan_under_churn(repo, fs)


@pytest.mark.parametrize("options", WITHOUT_A_LOG)
def test_rescans_under_churn_build_on_each_other(repo, simfs_up, options):
    """Stamps that lie far ahead are waited for only briefly."""
    fs = simfs_up("--files", 20000, "--sizes", "tiny", *options)
    judged(repo, fs)
    simfs("set", fs, "--clock-skew", 600)
    fs.start_churn("--seconds", 1000, "--rate", 2000)
    for _ in range(3):
        rescan_under_churn(repo, fs)


@on_clock
def test_a_killed_walker_disturbs_no_other_process(repo, simfs_up):
    fs = simfs_up("--files", 30000, "--sizes", "tiny", *SLOW)
    backup = HeldRun(repo, "backup", fs, *FEW, *OFTEN, saved=3000)
    victim = backup.command.pids("walker")[0]
    others = set(backup.command.pids()) - {victim}
    os.kill(victim, signal.SIGKILL)
    assert backup.go_on_until(saved=12000)
    assert others <= set(backup.command.pids())
    assert backup.finish().summary["verdict"] == "complete"
    simfs("judge", fs, env=repo.env)


def test_a_killed_run_is_incomplete_and_resumes(repo, simfs_up):
    fs = simfs_up("--files", 30000, "--sizes", "tiny", *SLOW)
    backup = HeldRun(repo, "backup", fs, *FEW, *OFTEN, saved=10000)
    backup.kill()
    saved = max([backup.saved, *(line["saved"] for line in backup.command.lines("checkpoint"))])
    assert "incomplete" in repo("status", code=None).stdout
    assert not repo("snapshots", "--json").lines("snapshot")
    assert "other options" in repo("backup", fs, "--exclude", "big", code=2).stderr

    summary = judged(repo, fs)
    assert (summary["verdict"], summary["mode"], summary["files"]) == ("complete", "full", 30000)
    # Linked files count as saved by name, and are read at the walk's end.
    assert summary["files_read"] <= 30000 - saved + 300


def test_a_change_log_is_kept_only_for_a_run_that_can_use_it(repo, simfs_up):
    fs = simfs_up("--files", 20000, "--sizes", "tiny", *SLOW)

    def readers():
        return max(server.get("log_readers", 0) for server in servers(fs))

    def start_and_abort():
        HeldRun(repo, "backup", fs, "--full", *FEW, *OFTEN, saved=1).kill()
        assert readers() == 1
        assert "is open" in repo("release", fs, code=1).stderr
        repo("abort")

    start_and_abort()
    assert readers() == 0
    repo.backup(fs, *FEW)
    start_and_abort()
    assert repo.backup(fs, *FEW)["mode"] == "log"

    assert "--name" in repo("release", fs, "--name", "mistyped", code=1).stderr
    assert repo("release", fs, "--json").summary["released"]
    assert readers() == 0
    assert judged(repo, fs)["mode"] == "rescan"


def test_a_run_that_yields_to_users_saves_everything(repo, simfs_up):
    fs = simfs_up("--files", 5000, "--sizes", "tiny")
    assert judged(repo, fs, "--no-greedy")["verdict"] == "complete"
