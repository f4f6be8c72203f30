"""What becomes of the findings of a sweep beside the night, and of a night that is stopped while it waits for one."""

import signal

import pytest

from checkpoint_gate import HeldRun
from event_clock import hurried
from mounts import needs_root
from programs import simfs
from simfs_tools import judge, mounted

pytestmark = hurried
DAY = 86400
# All of the tree is due after a day, and nothing is late.
NIGHT = ("--jobs", 1, "--walkers", 2, "--rescan-every", "1d")


@pytest.fixture
def source(repo, simfs_up, clock):
    source = simfs_up("--mds", 2, "--oss", 1, "--files", 3000, "--sizes", "tiny")
    repo.backup(source, *NIGHT)
    clock.skip(DAY)
    return source


def churn_without_records(source, files):
    simfs("set", source, "--change-log", "mute")
    simfs("churn", source, "--files", files)
    simfs("set", source, "--change-log", "on")


def test_the_same_command_saves_what_its_sweep_has_found(repo, source):
    churn_without_records(source, 5)
    summary = repo.backup(source, *NIGHT)
    assert summary["missed_changes"] > 0 and "missed_changes_left" not in summary
    assert len(repo.json("snapshots")) == 3
    judge(repo, source)


def test_the_summary_counts_the_work_of_both_backups(repo, source):
    churn_without_records(source, 5)
    simfs("churn", source, "--files", 200)
    summary = repo.backup(source, *NIGHT)
    _, first, second = repo.json("snapshots")
    assert summary["bytes_stored"] >= first["bytes_added"] + second["bytes_added"]
    assert "sweep/strike" in [stage["name"] for stage in summary["stages"]]


def test_a_night_without_findings_makes_one_snapshot(repo, source):
    simfs("churn", source, "--files", 50)
    assert "sweep/strike" in [stage["name"] for stage in repo.backup(source, *NIGHT)["stages"]]
    assert len(repo.json("snapshots")) == 2


def test_findings_that_the_night_has_no_time_for_are_counted_and_fail_the_command(repo, source):
    churn_without_records(source, 1000)
    summary = repo.backup(source, *NIGHT, "--max-ops", 60, "--stop-at", "20s", code=4)
    assert summary["verdict"] == "complete" and summary["missed_changes_left"] > 0
    assert repo.backup(source, *NIGHT, "--max-ops", 0)["missed_changes"] > 0
    judge(repo, source)


def test_a_run_that_was_stopped_in_the_wait_for_its_sweep_is_published_without_the_rest(repo, source, clock):
    # At this cap, which the run keeps, the sweep takes twenty minutes, and all else a few seconds.
    backup = repo.start("backup", source, *NIGHT, "--max-ops", 1)
    backup.wait_for("progress")
    clock.sleep(20)
    assert backup.lines("progress")[-1]["phase"] == "rolling rescan"
    backup.process.send_signal(signal.SIGTERM)
    backup.wait(code=4)
    simfs("churn", source, "--files", 20)
    began = clock.now()
    repo.backup(source, *NIGHT)
    assert clock.now() - began < 600
    assert [snapshot["verdict"] for snapshot in repo.json("snapshots")] == 3 * ["complete"]
    judge(repo, source)


@needs_root
def test_a_write_through_a_handle_that_the_log_shows_is_no_missed_change(repo, source, clock, tmp_path):
    with mounted(source, tmp_path / "mount") as root, open(root / "log", "ab", buffering=0) as log:
        log.write(b"first")
        repo.backup(source, *NIGHT)
        clock.skip(3 * DAY)
        log.write(b"before")
        night = HeldRun(repo, "backup", source, *NIGHT, phase="refreshing")
        log.write(b"meanwhile")
        summary = night.finish().summary
    assert "catch-up/judge share" in [stage["name"] for stage in summary["stages"]]
    assert summary["missed_changes"] == 0
