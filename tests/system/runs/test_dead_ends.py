"""From every state of a run, the same command leads on, or one that it names."""

import os
import shutil
import signal

import pytest

from event_clock import hurried
from mounts import needs_root
from programs import run, wait_until
from runs.test_joiners import ONE, fill, machine, stop_early


@pytest.fixture
def tree(tmp_path):
    for directory in range(10):
        fill(tmp_path / "tree" / str(directory), 20)
    return tmp_path / "tree"


@pytest.fixture
def source(simfs_up):
    return simfs_up("--mds", 2, "--oss", 1, "--files", 20000, "--sizes", "tiny")


def remove(folder, pattern):
    found = [path for path in folder.glob(pattern) if path.is_file()]
    assert found
    for path in found:
        path.unlink()


def stop_as_it_publishes(repo, tree):
    entries = repo.path / "snapshots" / "tree"
    entries.mkdir(parents=True)
    refusing = machine(f"mount --bind -o ro {entries} {entries}")
    assert "sheaf abort" in repo.start("backup", tree, "--name", "tree", *ONE, prefix=refusing).wait(code=1).stderr


@needs_root
@pytest.mark.parametrize("command", ["backup", "abort"])
def test_a_decided_backup_needs_no_stage_to_publish(repo, tree, command):
    stop_as_it_publishes(repo, tree)
    remove(repo.path, "runs/*/*")
    repo(command, *([tree, "--name", "tree"] if command == "backup" else []))
    assert repo.json("snapshots")[0]["files"] == 200
    assert repo.json("status")[0]["verdict"] is None


@needs_root
def test_a_decided_backup_that_cannot_be_finished_can_be_given_up(repo, tree):
    stop_as_it_publishes(repo, tree)
    remove(repo.path, "**/manifests/*/*")
    repo("abort")
    assert repo.backup(tree, "--name", "tree", "--full")["files"] == 200


@pytest.mark.parametrize("keeps_its_points", [False, True])
def test_a_backup_whose_checkpoint_names_lost_segments_begins_anew(repo, source, keeps_its_points):
    backup = repo.start("backup", source, *ONE, "--max-ops", 2000, "--checkpoint-interval", 0.1)
    wait_until(lambda: len(list(repo.path.glob("segments/*/*"))) > 2, "some segments")
    backup.process.send_signal(signal.SIGINT)
    backup.wait(code=4)
    remove(repo.path, "segments/*/*")
    if not keeps_its_points:
        remove(repo.path, "resume/*/*")
    result = repo("backup", source, *ONE, "--max-ops", 0, "--json")
    assert "has lost a part of its work" in result.stderr and (keeps_its_points or "begins anew" in result.stderr)
    assert (result.summary["verdict"], result.summary["files"]) == ("complete", 20000)


@pytest.mark.parametrize("state", ["ended", "stopped"])
def test_every_file_of_the_cache_can_be_lost(repo, tree, tmp_path, state):
    repo.backup(tree)
    commands = [("check",), ("prune",), ("verify", "latest"), ("restore", "latest", tmp_path / "out")]
    for command in commands:
        repo(*command, *ONE, *(["--stop-at", "0s"] if state == "stopped" else []), code=None)
    remove(repo.folder / "cache", "**/*")
    shutil.rmtree(tmp_path / "out")
    for command in [("status",), *((*command, *ONE) for command in commands)]:
        repo(*command)
    run("diff", "-r", tree, tmp_path / "out")


def test_a_restore_whose_checkpoints_are_lost_begins_anew(repo, tree, tmp_path):
    repo.backup(tree)
    restore = ("restore", "latest", tmp_path / "out")
    stop_early(repo, *restore)
    remove(repo.folder / "cache", "sheaf/*/runs/*/*")
    repo(*restore, *ONE)
    run("diff", "-r", tree, tmp_path / "out")


def test_a_damaged_record_of_another_run_spoils_no_verdict(repo, tree):
    repo.backup(tree, "--name", "other")
    for version in repo.path.glob("ledger/*/runs/backup-other@/*"):
        version.chmod(0o600)
        version.write_bytes(b"damaged")
    assert repo.backup(tree, *ONE)["verdict"] == "complete"


@hurried
def test_a_job_that_falls_silent_is_replaced(repo, source):
    backup = repo.start("backup", source, *ONE, "--max-ops", 100)
    backup.wait_for("progress", lambda line: line["phase"] == "walk")
    os.kill(backup.pids("job")[0], signal.SIGSTOP)
    repo("limit", "--max-ops", 0)
    assert backup.wait(seconds=120).summary["files"] == 20000


def test_a_walker_without_memory_takes_down_only_itself(repo, source):
    backup = repo.start("backup", source, *ONE, "--max-ops", 10)
    backup.wait_for("progress", lambda line: line["busy_walkers"] > 0)
    run("prlimit", "--pid", backup.pids("walker")[0], "--data=1", "--as=1")
    repo("limit", "--max-ops", 0)
    assert backup.wait().summary["files"] == 20000
