"""A run from the outside: joining, stopping, aborting, and caps."""

import json
import os
import signal
from pathlib import Path

import pytest

from event_clock import hurried, on_clock
from programs import run, simfs, wait_until

FILES = 40000
SMALL = ("--jobs", 2, "--walkers", 2, "--checkpoint-interval", 0.2)


@pytest.fixture
def source(simfs_up):
    return simfs_up("--mds", 2, "--oss", 2, "--files", FILES, "--sizes", "tiny")


def start_slow(repo, source, *options, jobs=2):
    """A run that goes on until its cap is lifted, and its first acknowledged files."""
    backup = repo.start("backup", source, "--jobs", jobs, *SMALL[2:], "--max-ops", 1000, *options)
    return backup, backup.wait_for("checkpoint", lambda line: line["saved"] > 0)["saved"]


def test_another_command_joins_and_finishes_the_run_alone(repo, source):
    helper = repo.start("join", "--wait", *SMALL)
    backup, saved = start_slow(repo, source)
    backup.wait_for("progress", lambda line: line["jobs"] == 4)
    backup.kill()
    status = repo.json("status")[0]
    assert status["verdict"] == "incomplete" and status["saved"] >= saved
    assert repo.json("snapshots") == []
    repo("limit", "--max-ops", 0)
    helper.wait()
    [snapshot] = repo.json("snapshots")
    assert (snapshot["verdict"], snapshot["files"]) == ("complete", FILES)
    assert repo.json("status")[0]["verdict"] is None


def test_join_takes_the_configured_source_among_several(repo, source, tmp_path):
    for name in (["--name", "other"], []):
        repo.backup(source, *SMALL, *name, "--max-ops", 10, "--stop-at", "0s", code=4)
    assert "several runs" in repo("join", code=2).stderr
    [limits] = repo.json("limit", "other", "--max-ops", "010", "--max-rate", "1.5M")
    assert (limits["max_ops"], limits["max_rate"]) == (10, 3 << 19)
    (tmp_path / "sheaf.toml").write_text(f'[backup]\nsource = "{source}/"\n')
    helper = repo.start("join", *SMALL, "--config", tmp_path / "sheaf.toml")
    assert helper.wait_for("joined")["name"].startswith("backup-127")


def test_join_without_a_run_says_so(repo):
    assert "no run is open" in repo("join", code=1).stderr


@pytest.mark.parametrize("name", [(), ("--name", "other")])
def test_a_run_is_known_by_the_location_of_its_source(repo, source, tmp_path, name):
    (tmp_path / "tree").mkdir()
    for number in range(100):
        (tmp_path / "tree" / str(number)).touch()
    for location in (source, tmp_path / "tree"):
        repo.backup(location, *SMALL, *name, "--max-ops", 10, "--stop-at", "0s", code=4)
        run_id = repo.json("status")[0]["run"]
        assert run_id and repo.json("status", f"{location}/")[0]["run"] == run_id
        assert "open are: backup-" in repo("status", "mistyped").stdout
        assert "open are: backup-" in repo("abort", tmp_path, code=1).stderr
        assert repo.json("abort", location)[0]["run"] == run_id


def test_interrupted_run_resumes_without_reading_saved_files_again(repo, source):
    backup, _ = start_slow(repo, source)
    backup.process.send_signal(signal.SIGINT)
    first = backup.wait(code=4).summary
    assert first["verdict"] == "incomplete" and first["files_read"] > 0
    second = repo.backup(source, *SMALL, "--max-ops", 0)
    assert (second["verdict"], second["files"]) == ("complete", FILES)
    assert first["files_read"] + second["files_read"] <= FILES


@hurried
def test_stop_at_closes_the_run_on_joined_machines_too(repo, source):
    helper = repo.start("join", "--wait", *SMALL)
    assert repo.backup(source, *SMALL, "--max-ops", 500, "--stop-at", "4s", code=4)["verdict"] == "incomplete"
    joined = helper.wait(None)
    assert joined.lines("left")[0]["finished"]
    # If the job of `backup` starts too late to take part, `join` ends the run, and reports the verdict too.
    assert (joined.code, [line["verdict"] for line in joined.lines("summary")]) in ((0, []), (4, ["incomplete"]))
    assert [snapshot["verdict"] for snapshot in repo.json("snapshots")] == ["incomplete"]
    assert repo.backup(source, *SMALL, "--max-ops", 0)["files"] == FILES


@pytest.mark.parametrize("when", ["tonight", "25:00", "2001-01-01T00:00", "-5m", "nanh"])
def test_bad_stop_time_is_wrong_usage(repo, tmp_path, when):
    assert "--stop-at" in repo("backup", tmp_path, f"--stop-at={when}", code=2).stderr


def test_aborted_run_ends_and_publishes_nothing(repo, source):
    backup, _ = start_slow(repo, source)
    repo("abort")
    assert "aborted" in backup.wait(code=1).stderr
    assert repo.json("snapshots") == []
    repo("abort", code=1)


@pytest.mark.parametrize("jobs", [1, 2])
def test_stuck_walker_is_replaced(repo, source, jobs):
    backup, _ = start_slow(repo, source, jobs=jobs)
    stuck = backup.pids("walker")[0]
    os.kill(stuck, signal.SIGSTOP)
    wait_until(lambda: stuck not in backup.pids(), "the stuck walker to go")
    if jobs == 1:  # Otherwise a rival may be quicker, and win the shard.
        backup.wait_for("warning", lambda line: "stuck" in line["message"])
    repo("limit", "--max-ops", 0)
    assert backup.wait().summary["files"] == FILES


def pause_with_a_shard(repo, backup, pid):
    """Stops that job, and returns a test for the line that tells of its loss. A job that was just seen to be busy may
    be between two shards when the signal comes. So the ledger is asked once the job stands still."""
    name = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2]

    def try_once():
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: set(run("ps", "-L", "-o", "state=", pid).stdout.split()) == {"T"}, "the job to stop")
        held = {line["shard"] for line in repo("status", "--json").lines("shard") if line["job"] == name}
        if not held:
            seen = len(backup.lines("checkpoint"))
            os.kill(pid, signal.SIGCONT)
            wait_until(lambda: any(line["job"] == name for line in backup.lines("checkpoint")[seen:]), "its checkpoint")
        return held

    shards = wait_until(try_once, "a shard of its own")
    return lambda line: line["job"] == name and line["shard"] in shards


@on_clock
@pytest.mark.parametrize("paused", [0, 1])
def test_paused_job_is_replaced(repo, source, paused):
    backup, _ = start_slow(repo, source)
    backup.wait_for("progress", lambda line: line["busy_walkers"] == 4 and line["saved"] > 1000)
    backup.wait_for("takeover", pause_with_a_shard(repo, backup, backup.pids("job")[paused]), seconds=60)
    repo("limit", "--max-ops", 0)
    assert backup.wait().summary["files"] == FILES


def test_cap_is_never_passed_and_can_be_lowered(repo, source, hurried_clock):
    def busiest_rate():
        def sample():
            servers = json.loads(simfs("stats", source, "--json").stdout)["servers"]
            return [server["operations"] for server in servers if server["kind"] == "mds"]

        began, before = hurried_clock.now(), sample()
        hurried_clock.sleep(3)
        after = sample()
        return max(b - a for a, b in zip(before, after)) / (hurried_clock.now() - began)

    start_slow(repo, source)
    assert 0 < busiest_rate() <= 1100
    repo("limit", "--max-ops", 200)
    hurried_clock.sleep(5)
    assert 0 < busiest_rate() <= 220


@hurried
def test_byte_cap_holds_from_the_first_read(repo, simfs_up):
    source = simfs_up("--mds", 2, "--oss", 2, "--files", FILES, "--sizes", "real")
    summary = repo.backup(source, *SMALL, "--max-rate", "8M", "--stop-at", "3s", code=4)
    read = sum(server["bytes_read"] for server in json.loads(simfs("stats", source, "--json").stdout)["servers"])
    assert read <= summary["seconds"] * 8 * 2**20
