"""Commands that something else gets in the way of, and that have not failed."""

import contextlib
import os
import signal

from event_clock import hurried
from programs import wait_until
from runs.test_joiners import ONE, fill, stop_early


def test_a_run_whose_scratch_is_removed_under_it_is_incomplete(repo, tmp_path):
    fill(tmp_path / "tree/a", 200)
    repo.backup(tmp_path / "tree", *ONE)
    words = ("restore", "latest", tmp_path / "out", "--scratch", tmp_path / "scratch", *ONE)
    restore = repo.start(*words, "--max-ops", 5)
    restore.wait_for("progress", lambda line: line["phase"] == "files")
    (tmp_path / "scratch").rename(tmp_path / "removed")
    assert "have been removed" in restore.wait(code=4).stderr
    assert repo(*words, "--max-ops", 0, "--json").summary["files"] == 200


@hurried
def test_abort_keep_outlasts_the_deadline_of_the_command_that_drives_the_run(repo, tmp_path):
    """Paused walkers hold the run up. On a slow machine either command may yet end it early, which does no harm."""
    fill(tmp_path / "tree/a", 200)
    stop_early(repo, "backup", tmp_path / "tree")
    driver = repo.start("backup", tmp_path / "tree", *ONE, "--max-ops", 2, "--stop-at", "5s")
    wait_until(lambda: not driver.running() or driver.lines("progress"), "its job")

    def hold_up(*commands):
        for walker in (pid for command in commands for pid in command.pids("walker")):
            with contextlib.suppress(ProcessLookupError):
                os.kill(walker, signal.SIGSTOP)
    hold_up(driver)
    keeper = repo.start("abort", "--keep", prefix=["taskset", "--cpu-list", min(os.sched_getaffinity(0))])
    wait_until(lambda: hold_up(driver, keeper) or not driver.running(), "the deadline")
    keeper.signal_all(signal.SIGCONT)
    came_too_late = any(line.get("snapshot") for line in driver.lines("summary"))
    keeper.wait(code=None if came_too_late else 0)
    assert len(repo.json("snapshots")) == 1
