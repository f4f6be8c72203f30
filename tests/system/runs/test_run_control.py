"""Caps that hold, counts that are true, and machines that find the night's run."""

import os
import signal
from pathlib import Path

import pytest

from event_clock import hurried, on_clock
from mounts import needs_root
from programs import wait_until
from runs.test_joiners import ONE, fill, machine, stop_early
from trees import MIB, write


@pytest.fixture
def source(simfs_up):
    return simfs_up("--mds", 2, "--oss", 1, "--files", 20000, "--sizes", "tiny")


def test_a_resumed_run_that_is_aborted_reports_no_more_than_it_read(repo, source):
    capped = ("backup", source, *ONE, "--max-ops", 500, "--checkpoint-interval", 0.2)
    first = repo.start(*capped)
    first.wait_for("checkpoint", lambda line: line["saved"] > 300)
    first.process.send_signal(signal.SIGINT)
    saved = first.wait(code=4).summary["files"]
    second = repo.start(*capped)
    second.wait_for("checkpoint")
    repo("abort")
    summary = second.wait(code=1).summary
    assert summary["files_read"] <= 20000 and summary["files"] >= saved


@hurried
def test_a_summary_keeps_what_was_acknowledged_when_the_ledger_is_down(sheaf, etcd, source):
    sheaf.init(etcd.location)
    backup = sheaf.start("backup", source, *ONE, "--max-ops", 500, "--checkpoint-interval", 0.2)
    saved = backup.wait_for("checkpoint", lambda line: line["saved"] > 0)["saved"]
    etcd.stop()
    backup.process.send_signal(signal.SIGINT)
    assert backup.wait(code=4).summary["files"] >= saved


@needs_root
def test_roots_shell_finds_the_runs_of_roots_timers(repo, tmp_path):
    fill(tmp_path / "tree", 5)
    repo.backup(tmp_path / "tree")
    (tmp_path / "cache").mkdir()
    host = machine(f"mount --bind {tmp_path / 'cache'} /var/cache")
    repo.start("check", *ONE, "--stop-at", "0s", prefix=host, env={"XDG_CACHE_HOME": "/var/cache"}).wait(code=4)
    status = repo.start("status", prefix=host, env={"XDG_CACHE_HOME": None, "HOME": str(tmp_path)}).wait()
    assert status.lines("status")[0]["name"] == "check"


def test_a_repeated_command_undoes_no_limit(repo, source):
    stop_early(repo, "backup", source, "--greedy")
    repo("limit", "--no-greedy", "--max-ops", 1)
    again = repo.start("backup", source, "--greedy", *ONE)
    again.wait_for("progress")
    assert repo.json("limit")[0]["greedy"] is False


@hurried
def test_a_dry_run_keeps_to_the_caps_and_the_deadline(repo, source):
    result = repo("backup", source, "--dry-run", "--max-ops", 10, "--stop-at", "3s", code=4)
    assert "--stop-at" in result.stderr
    assert repo.backup(source, "--dry-run", "--no-greedy", "--max-ops", 100000)["files"] == 20000


def test_limit_promises_no_cap_that_a_run_cannot_keep(repo, tmp_path):
    fill(tmp_path / "tree", 5)
    repo.backup(tmp_path / "tree")
    repo("check", *ONE, "--stop-at", "0s", code=4)
    assert "only backups, restores and copies" in repo("limit", "--max-rate", "1M", code=2).stderr


def test_a_rescan_waits_for_a_plain_run_that_is_at_work(repo, simfs_up):
    source = simfs_up("--mds", 2, "--oss", 1, "--files", 500, "--sizes", "tiny")
    plain = repo.start("backup", source, *ONE, "--max-ops", 1)
    plain.wait_for("progress", lambda line: line["phase"] == "walk")
    rescan = repo.start("backup", source, *ONE, "--rescan")
    wait_until(lambda: "waiting for its end" in rescan.err.read_text() or not rescan.running(), "its verdict")
    repo("limit", "--max-ops", 0)
    assert rescan.wait().summary["mode"] == "rescan"


def test_join_helps_the_source_whose_turn_it_is(repo, simfs_up, tmp_path):
    source = simfs_up("--mds", 2, "--oss", 1, "--files", 500, "--sizes", "tiny")
    (tmp_path / "sheaf.toml").write_text("".join(f'[[source]]\nname = "{name}"\npath = "{source}"\n' for name in "ab"))
    stop_early(repo, "backup", source, "--name", "b")
    repo.start("backup", source, "--name", "a", *ONE, "--max-ops", 1).wait_for("progress")
    helper = repo.start("join", "--wait", *ONE, "--config", tmp_path / "sheaf.toml")
    assert helper.wait_for("joined")["name"] == "backup-a"


def test_join_goes_on_from_last_nights_run_to_tonights(repo, tmp_path):
    fill(tmp_path / "tree", 50)
    obstacle = repo.path / "manifests"
    obstacle.touch()
    repo("backup", tmp_path / "tree", *ONE, code=1)
    obstacle.unlink()
    helper = repo.start("join", "--wait", *ONE)
    last_night = helper.wait_for("left")["run"]
    repo.start("backup", tmp_path / "tree", *ONE, "--full", "--max-ops", 1)
    helper.wait_for("joined", lambda line: line["run"] != last_night)


def test_a_waiting_join_outlasts_a_ledger_that_is_lost_and_rebuilt(sheaf, tmp_path):
    fill(tmp_path / "tree", 50)
    sheaf.init(tmp_path / "ledger")
    trace = tmp_path / "trace"
    trace.touch()
    traced = ["strace", "-f", "-e", "trace=openat,openat2", "-o", trace]
    helper = sheaf.start("join", "--wait", *ONE, prefix=traced)
    wait_until(lambda: trace.read_text().count("/runs") > 1, "its looks at the ledger")
    (tmp_path / "ledger").rename(tmp_path / "lost")
    sheaf("rebuild-ledger")
    sheaf.start("backup", tmp_path / "tree", *ONE, "--max-ops", 1)
    helper.wait_for("joined")


@on_clock
def test_under_a_cap_young_files_are_saved_one_after_another(repo, tmp_path):
    """Each is read twice. If the second readings waited for all first ones, a stop would lose all of them."""
    for number in range(60):
        write(tmp_path / "tree" / str(number), os.urandom(MIB))
    backup = repo.start("backup", tmp_path / "tree", *ONE, "--max-rate", "4M", "--checkpoint-interval", 0.2)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 1)
    backup.signal_all(signal.SIGSTOP)
    read = sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in backup.pids("walker"))
    backup.process.send_signal(signal.SIGINT)
    backup.signal_all(signal.SIGCONT)
    saved = backup.wait(code=None).summary["files"]
    assert read <= 4 * (saved + 2) * MIB
