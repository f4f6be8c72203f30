"""What ends a run early and what must not, and the runs that a night finds open."""

import os
import signal

import pytest

from event_clock import hurried
from mounts import Local, needs_root
from programs import wait_until
from runs.test_joiners import ONE, fill


@pytest.fixture
def source(simfs_up):
    return simfs_up("--mds", 2, "--oss", 1, "--files", 20000, "--sizes", "tiny")


@hurried
def test_the_deadline_outlives_its_command_and_a_look_at_the_caps(repo, source):
    helper = repo.start("join", "--wait", *ONE)
    backup = repo.start("backup", source, *ONE, "--max-ops", 20, "--stop-at", "12s")
    helper.wait_for("joined")
    wait_until(lambda: backup.lines("progress") or not backup.running(), "the run's work")
    backup.kill()
    while helper.running():
        repo("limit", code=None)
        assert repo.json("status")[0].get("saved", 0) < 2000
    assert helper.wait(code=None).code in (0, 4)


@hurried
def test_a_waiting_join_ends_at_its_time(repo):
    assert "before a run was open" in repo("join", "--wait", "--stop-at", "1s", code=4, timeout=60).stderr


@needs_root
def test_a_closing_run_is_published_without_a_source_that_was_replaced(repo, owned):
    disk = owned(Local, "tmpfs")
    for directory in range(20):
        fill(disk.path / str(directory), 20)
    first = repo.start("backup", disk.path, *ONE, "--max-ops", 10)
    first.wait_for("progress", lambda line: line["phase"] == "walk")
    obstacle = repo.path / "manifests"
    obstacle.touch()
    repo("abort", "--keep", code=1)
    first.kill()
    obstacle.unlink()
    disk.stop()
    disk.mount()
    fill(disk.path, 5)
    summary = repo.backup(disk.path, *ONE, "--accept-new-filesystem", timeout=60)
    assert (summary["verdict"], summary["files"]) == ("complete", 5)
    assert [snapshot["verdict"] for snapshot in repo.json("snapshots")] == ["incomplete", "complete"]


def test_a_night_that_publishes_a_stopped_run_goes_on_to_its_own(repo, tmp_path):
    fill(tmp_path / "tree", 5)
    obstacle = repo.path / "manifests"
    obstacle.touch()
    repo("backup", tmp_path / "tree", *ONE, code=1)
    obstacle.unlink()
    (tmp_path / "tree/today").write_text("a day's work")
    assert repo.backup(tmp_path / "tree", *ONE)["files"] == 6


def test_a_closed_pipe_stops_no_run(repo, source):
    reader = ["bash", "-c", '"$@" | head -1 > /dev/null', "bash"]
    repo.start("backup", source, *ONE, "--max-ops", 10000, prefix=reader).wait()
    assert [snapshot["verdict"] for snapshot in repo.json("snapshots")] == ["complete"]


def test_sigterm_to_every_process_ends_them_with_a_checkpoint(repo, source):
    backup = repo.start("backup", source, *ONE, "--max-ops", 500)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 0)
    [job], [walker] = backup.pids("job"), backup.pids("walker")
    for pid in (walker, job):
        os.kill(pid, signal.SIGTERM)
    began = len(backup.lines("checkpoint"))
    wait_until(lambda: len(backup.lines("checkpoint")) > began + 1, "further checkpoints")
    backup.signal_all(signal.SIGTERM)
    result = backup.wait(code=4)
    assert "has died" not in result.stderr
