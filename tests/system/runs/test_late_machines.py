"""Machines that come to a night while no command drives it."""

import shutil

import pytest

from conftest import require
from programs import wait_until
from runs.test_joiners import ONE, fill, stop_early

TOMORROW = {"prefix": ["faketime", "-f", "+1d"], "env": {"DONT_FAKE_MONOTONIC": "1"}}
# The store's files keep their true times.
FAST_CLOCK = {**TOMORROW, "env": {**TOMORROW["env"], "NO_FAKE_STAT": "1"}}


@pytest.mark.parametrize("ledger_lost", [False, True])
def test_after_its_deadline_a_night_waits_for_the_next_command_and_takes_its_deadline(repo, tmp_path, ledger_lost):
    require("faketime", "it is in Debian's faketime")
    fill(tmp_path / "tree", 100)
    backup = ("backup", tmp_path / "tree", "--stop-at", "8h")
    stop_early(repo, *backup)
    if ledger_lost:
        shutil.rmtree(repo.path / "ledger")
        repo("rebuild-ledger")
    helper = repo.start("join", *ONE, **TOMORROW)
    wait_until(lambda: "deadline has passed" in helper.err.read_text() + helper.out.read_text() or not helper.running(),
               "the machine's first lead")
    assert helper.running() and repo.json("snapshots") == []
    summary = repo.start(*backup, *ONE, **FAST_CLOCK).wait().summary
    assert summary["verdict"] == "complete"
    # The command has finished that run, and then made its own.
    assert [(snapshot["id"], snapshot["verdict"]) for snapshot in repo.json("snapshots")] == [
        (helper.wait().summary["snapshot"], "complete"), (summary["snapshot"], "complete")]


def test_a_machine_whose_clock_is_only_fast_finishes_the_night(repo, tmp_path):
    require("faketime", "it is in Debian's faketime")
    fill(tmp_path / "tree", 100)
    stop_early(repo, "backup", tmp_path / "tree", "--stop-at", "8h")
    summary = repo.start("join", *ONE, **FAST_CLOCK).wait().summary
    assert (summary["verdict"], summary["files"]) == ("complete", 100)
