"""A mount whose server does not answer holds up only those who cannot do without it."""

import os
import signal

import pytest

from event_clock import hurried
from mounts import needs_root
from programs import simfs, wait_until
from runs.test_joiners import ONE, fill, machine, stop_early
from sources.test_odd_sources import Quirky
from trees import write

pytestmark = [needs_root, hurried]


@pytest.fixture
def hanging(owned):
    """A mount, whose hang() stops its server."""
    mount = owned(Quirky)
    mount.hang = lambda: mount.daemon.signal_all(signal.SIGSTOP)
    yield mount
    mount.daemon.kill()


def test_a_machine_whose_source_hangs_loses_its_work_and_the_lead(repo, owned, hanging):
    for directory in range(30):
        fill(hanging.shown / str(directory), 10)
    sound = owned(Quirky)
    sound.stop()
    sound.shown = hanging.shown
    sound.mount()
    three = ("--jobs", 3, *ONE[2:])
    elsewhere = machine(f"mount --bind {hanging.path} {sound.path}")
    backup = repo.start("backup", sound.path, *three, "--max-ops", 20, prefix=elsewhere)
    backup.wait_for("progress", lambda line: line["busy_walkers"] == 3)
    hanging.hang()
    helper = repo.start("join", *ONE)
    repo("limit", "--max-ops", 0)
    helper.wait(seconds=120)
    assert [(snapshot["verdict"], snapshot["files"]) for snapshot in repo.json("snapshots")] == [("complete", 300)]


def test_a_machine_works_again_once_its_mount_answers(repo, owned, hanging):
    for directory in range(200):
        fill(hanging.shown / str(directory), 10)
    sound = owned(Quirky)
    sound.stop()
    sound.shown = hanging.shown
    sound.mount()
    backup = repo.start("backup", sound.path, *ONE, "--max-ops", 20)
    first = backup.wait_for("checkpoint")["job"]
    repo.start("join", *ONE, prefix=machine(f"mount --bind {hanging.path} {sound.path}"))
    second = backup.wait_for("checkpoint", lambda line: line["job"] != first)["job"]
    hanging.hang()
    backup.wait_for("takeover", lambda line: line["job"] == second)
    back = backup.lines("progress")[-1]["seconds"]
    hanging.daemon.signal_all(signal.SIGCONT)
    again = backup.wait_for("checkpoint", lambda line: line["seconds"] > back and line["job"] == second)
    assert again["seconds"] < back + 10
    repo("limit", "--max-ops", 0)
    assert backup.wait().summary["files"] == 2000


@pytest.mark.parametrize("dies, is_view", [
    (False, False), (True, False), pytest.param(True, True, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="open bug: a run with a view or a change log stays open"))])
def test_a_night_whose_whole_source_is_down_at_its_end_publishes_what_it_has_saved(repo, hanging, dies, is_view):
    for directory in range(100):
        fill(hanging.shown / str(directory), 1)
    source = (hanging.shown, "--make-view", f"echo {hanging.path}") if is_view else (hanging.path,)
    backup = repo.start("backup", *source, *ONE, "--stop-at", "12s", "--max-ops", 10)
    backup.wait_for("checkpoint")
    hanging.daemon.kill() if dies else hanging.hang()
    # As in a longer night, in which each is sooner or later taken for stuck.
    for walker in backup.pids("walker"):
        os.kill(walker, signal.SIGKILL)
    summary = backup.wait(4).summary
    assert [(each["id"], each["verdict"]) for each in repo.json("snapshots")] == [(summary["snapshot"], "incomplete")]
    hanging.stop()
    hanging.mount()
    summary = repo.backup(*source, *ONE, "--max-ops", 0)
    assert (summary["verdict"], summary["files"]) == ("complete", 100)


def configure(tmp_path, first):
    fill(tmp_path / "home", 3)
    sources = "".join(f'[[source]]\nname = "{name}"\npath = "{path}"\n'
                      for name, path in (("projects", first), ("home", tmp_path / "home")))
    (tmp_path / "sheaf.toml").write_text(sources)
    return "--config", tmp_path / "sheaf.toml"


def test_a_source_that_hangs_holds_up_no_other(repo, hanging, tmp_path):
    configured = configure(tmp_path, hanging.path)
    hanging.hang()
    assert "has not answered" in repo("backup", *ONE, *configured, code=1, timeout=120).stderr
    assert [snapshot["source"] for snapshot in repo.json("snapshots")] == ["home"]


def test_a_source_that_hangs_is_restored_by_its_path_and_drilled(repo, hanging, tmp_path):
    write(hanging.shown / "folder/file", b"saved")
    (tmp_path / "link").symlink_to(hanging.path)
    configured = configure(tmp_path, tmp_path / "link")
    for name in ("home", "projects", "home"):
        repo("backup", name, *ONE, *configured)
    hanging.hang()
    restore = repo.start("restore", f"latest:{tmp_path}/link/folder/file", tmp_path / "out")
    drill = repo.start("verify", "latest", *ONE, *configured)
    assert [line["verdict"] for line in drill.wait(seconds=90).lines("summary")] == ["passed", "passed"]
    assert "has not answered" in restore.wait(seconds=90).stderr
    assert (tmp_path / "out").read_bytes() == b"saved"


def test_a_dead_data_server_keeps_no_other_source_from_its_drill(repo, simfs_up, tmp_path):
    dead = simfs_up("--mds", 1, "--oss", 1, "--files", 20, "--sizes", "tiny")
    fill(tmp_path / "home", 3)
    repo.backup(dead, "--name", "dead", *ONE)
    repo.backup(tmp_path / "home", "--name", "home", *ONE)
    simfs("down", dead.folder, "oss0")
    drills = repo.start("verify", "latest", *ONE)
    assert drills.wait_for("summary", lambda line: line["source"] == "home")["verdict"] == "passed"


def test_the_hung_view_of_an_open_run_holds_up_no_command(repo, hanging, tmp_path):
    for directory in (hanging.shown, tmp_path / "tree"):
        fill(directory / "a", 20)
    backup = ("backup", tmp_path / "tree", "--make-view", f"echo {hanging.path}")
    stop_early(repo, *backup)
    hanging.hang()
    assert "has not answered" in repo.start(*backup, *ONE).wait(code=1, seconds=90).stderr


def test_a_run_whose_source_hangs_can_be_given_up(repo, hanging):
    fill(hanging.shown / "a", 20)
    stop_early(repo, "backup", hanging.path)
    hanging.hang()
    assert "has not answered" in repo.start("abort").wait(seconds=90).stderr


def test_a_store_or_a_target_that_hangs_holds_no_command_past_its_time(repo, hanging, tmp_path):
    fill(tmp_path / "tree", 1)
    repo.backup(tmp_path / "tree", *ONE)
    hanging.hang()
    commands = [repo.start("restore", "latest", hanging.path / "out", "--stop-at", "1s"),
                repo.start("backup", tmp_path / "tree", "-r", hanging.path / "repo", "--stop-at", "1s")]
    for command in commands:
        assert "does not answer" in command.wait(code=4, seconds=90).stderr


def test_a_source_with_a_dead_server_and_the_others_all_have_their_night(repo, simfs_up, tmp_path):
    projects = simfs_up("--mds", 1, "--oss", 2, "--files", 500, "--sizes", "tiny")
    configured = configure(tmp_path, projects)
    simfs("down", projects.folder, "oss1")
    summaries = repo("backup", *ONE, *configured, "--stop-at", "60s", "--json", code=3).lines("summary")
    assert {line["source"]: line["verdict"] for line in summaries} == {"projects": "partial", "home": "complete"}
    simfs("up", projects.folder)
    summary = repo("backup", "projects", *ONE, *configured, "--json").summary
    assert (summary["verdict"], summary["files"]) == ("complete", 500)


def test_another_repository_does_not_wait_for_the_configured_one(repo, hanging, tmp_path):
    file = write(tmp_path / "sheaf.toml", f'repo = "{hanging.path}/repo"\nledger = "{tmp_path}/ledger"'.encode())
    hanging.hang()
    repo("status", "--config", file, timeout=35)


def test_every_shard_of_three_lost_jobs_has_a_successor(repo, simfs_up):
    source = simfs_up("--mds", 2, "--oss", 1, "--files", 400000, "--sizes", "tiny")
    backup = repo.start("backup", source, *ONE, "--max-ops", 1000)
    backup.wait_for("progress", lambda line: line["phase"] == "walk")
    helpers = [repo.start("join", *ONE) for _ in range(3)]

    def owners():
        return {shard["shard"]: shard["job"] for shard in repo("status", "--json").lines("shard")}

    def held_by_all():
        held = {shard: job for shard, job in owners().items() if job}
        return len(set(held.values())) == 4 and held
    # A shard that has just been stolen, and that no job has had yet, waits for an idle one.
    held = wait_until(held_by_all, "work for all")
    repo("limit", "--max-ops", 1)
    for helper in helpers:
        os.killpg(helper.process.pid, signal.SIGKILL)

    def have_one_job():
        jobs = [job for shard, job in owners().items() if shard in held]
        return len(jobs) > 1 and all(jobs) and len(set(jobs)) == 1
    wait_until(have_one_job, "one job with all that they held")


@pytest.mark.parametrize("place", [".", "..", "snapshots"])
def test_no_mount_covers_the_repository_that_it_reads(repo, tmp_path, place):
    fill(tmp_path / "tree", 1)
    repo.backup(tmp_path / "tree")
    command = repo.start("mount", repo.path / place, prefix=machine("true"))
    wait_until(lambda: not command.running() or command.lines("mounted"), "its answer")
    assert not command.lines("mounted") and "mount elsewhere" in command.wait(code=2).stderr
