"""The commands that a site supplies: they get no secrets, hold nothing up, and leave no view behind."""

import os
import signal
import time
from datetime import datetime

import pytest

from event_clock import hurried
from mounts import needs_root
from programs import wait_until
from runs.test_joiners import ONE, fill, machine, stop_early


@pytest.fixture
def tree(tmp_path):
    fill(tmp_path / "tree", 20)
    return tmp_path / "tree"


def held(gate):
    """A shell command that says when it has begun, and ends once the gate is gone."""
    gate.touch()
    return f"if [ -e {gate} ]; then touch {gate}.reached; while [ -e {gate} ]; do sleep 0.05; done; fi"


def await_gate(gate):
    wait_until(gate.with_suffix(".reached").exists, "the command")


class View:
    """Has one fixed name, so it cannot be made while it exists."""

    def __init__(self, tmp_path, then="true"):
        self.path = tmp_path / "view"
        make = f'mkdir {self.path} && cp -a "$SHEAF_SOURCE_PATH"/. {self.path} && {then} && echo {self.path}'
        self.options = ("--make-view", make, "--release-view", f"rm -r {self.path}", "--accept-new-filesystem")


def test_the_command_that_lists_changes_gets_the_view_and_no_secret(repo, tree, tmp_path):
    view = View(tmp_path)
    repo.backup(tree, *ONE, *view.options, "--changes-command", f"env > {tmp_path / 'seen'}",
                env={"AWS_SECRET_ACCESS_KEY": "secret"})
    seen = dict(line.partition("=")[::2] for line in (tmp_path / "seen").read_text().splitlines())
    assert not {"SHEAF_PASSWORD", "AWS_SECRET_ACCESS_KEY"} & seen.keys()
    assert seen["SHEAF_SOURCE"] == seen["SHEAF_VIEW"] == str(view.path)


@hurried
def test_a_command_that_hangs_is_killed_with_its_children_at_the_deadline(repo, tree):
    backup = repo.start("backup", tree, *ONE, "--make-view", "sleep 1h & sleep 1h", "--stop-at", "1s")
    assert backup.wait(code=4, seconds=60).summary["snapshot"] is None
    wait_until(lambda: not backup.pids(), "the end of its children")


@hurried
@pytest.mark.parametrize("option", ["--changes-command", "--changes"])
def test_a_list_that_hangs_is_given_up_in_time_for_a_rescan(repo, tree, tmp_path, option):
    repo.backup(tree, *ONE, "--changes-command", "echo from; echo end 1")
    os.mkfifo(tmp_path / "pipe")
    origin = tmp_path / "pipe" if option == "--changes" else "sleep 1h & sleep 1h"
    backup = repo.start("backup", tree, *ONE, option, origin, "--stop-at", "30s")
    summary = backup.wait().summary
    assert summary["verdict"] == "complete" and "has not ended within" in summary["rescan_reason"]
    wait_until(lambda: not backup.pids(), "the end of its children")


def test_a_list_ends_with_its_command_though_that_leaves_a_job_running(repo, tree, tmp_path):
    repo.backup(tree, *ONE, "--changes-command", "echo from; echo end 1")
    gate = tmp_path / "gate"
    # More than a pipe holds.
    command = f"echo from 1; seq -f 'look %g' 10000; echo end 2; ({held(gate)}) 2>/dev/null &"
    try:
        backup = repo.start("backup", tree, *ONE, "--changes-command", command)
        assert backup.wait(seconds=120).summary["mode"] == "list"
    finally:
        gate.unlink()


def test_a_list_is_read_on_through_a_filter_that_outlives_its_command(repo, tree):
    repo.backup(tree, *ONE, "--changes-command", "echo from; echo end 1")
    ended = "until grep -qs ') Z' /proc/$$/stat || [ ! -e /proc/$$ ]; do sleep 0.05; done"
    command = f"echo from 1; ({ended}; sleep 0.3; echo end 2) &"
    assert repo.backup(tree, *ONE, "--changes-command", command)["mode"] == "list"


def test_a_prune_while_the_list_is_read_does_no_harm(repo, tree, tmp_path):
    changes, gate = tmp_path / "list", tmp_path / "gate"
    changes.write_text("from 0\nend 1\n")
    repo.backup(tree, *ONE, "--changes", changes)
    (tree / "new").write_text("new")
    hints = "".join(f"look {os.urandom(16).hex()}\n" for _ in range(20000))
    changes.write_text(f"from 1\nlook new\n{hints}end 2\n")
    places = ("segments/*/*", "parameters/*/*")
    before = {path for place in places for path in repo.path.glob(place)}
    backup = repo.start("backup", tree, *ONE, "--changes-command", f"cat {changes}; exec >&-; {held(gate)}")
    wait_until(lambda: any(set(repo.path.glob(place)) - before for place in places), "the stored list")
    repo("prune")
    gate.unlink()
    assert backup.wait().summary["mode"] == "list"
    assert repo("dump", "latest", "new").stdout == "new"
    assert list(repo.path.glob("parameters/list-*/*")) == []


@pytest.mark.parametrize("ending", [("join", *ONE), ("abort", "--keep"), ("abort",)])
def test_the_next_backup_releases_the_view_of_a_run_that_another_command_ended(repo, tree, tmp_path, ending):
    view = View(tmp_path)
    stop_early(repo, "backup", tree, *view.options)
    repo(*ending)
    assert repo.backup(tree, *ONE, *view.options)["verdict"] == "complete"
    assert not view.path.exists()


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("during", ["making", "listing"])
def test_the_view_of_a_command_that_is_stopped_before_its_run_is_released(repo, tree, tmp_path, end, during):
    gate = tmp_path / "gate"
    view = View(tmp_path, held(gate) if during == "making" else "true")
    options = (*view.options, "--changes-command", held(gate))
    first = repo.start("backup", tree, *ONE, *options)
    await_gate(gate)
    first.process.send_signal(end)
    assert first.wait(code=None).code == (4 if end == signal.SIGTERM else -end)
    first.kill()
    gate.unlink()
    assert repo.backup(tree, *ONE, *options)["verdict"] == "complete"
    assert not view.path.exists()


@pytest.mark.parametrize("killed", ["sheaf", "all"])
@pytest.mark.parametrize("by_path", [False, True])
def test_a_view_with_a_new_name_is_released_after_a_kill_in_its_making(repo, tree, tmp_path, killed, by_path):
    gate, views = tmp_path / "gate", tmp_path / "views"
    views.mkdir()
    make = f'v={views}/$SHEAF_VIEW_NAME && cp -a "$SHEAF_SOURCE_PATH"/. $v && {held(gate)} && echo $v'
    release = 'rm -r "$SHEAF_VIEW"' if by_path else f"rm -r {views}/$SHEAF_VIEW_NAME"
    options = ("--make-view", make, "--release-view", release, "--accept-new-filesystem")
    if by_path:  # an earlier night shows where such names lie
        gate.unlink()
        repo.backup(tree, *ONE, *options)
        gate.touch()
    first = repo.start("backup", tree, *ONE, *options)
    await_gate(gate)
    first.kill() if killed == "all" else first.process.kill()
    first.process.wait()
    gate.unlink()
    wait_until(lambda: not first.pids(), "the end of its command")
    repo.backup(tree, *ONE, *options)
    assert list(views.iterdir()) == []


def time_of_latest(repo):
    return datetime.fromisoformat(repo.json("snapshots")[-1]["time"]).timestamp()


@pytest.mark.parametrize("naming, is_new", [("mv", True), ("ln -s", False)])
def test_only_a_view_that_bears_its_name_is_dated_by_its_command(repo, tree, tmp_path, naming, is_new):
    fill(tmp_path / "shelf/tree", 2)
    view = f"{tmp_path}/$SHEAF_VIEW_NAME"
    newest = max(path.stat().st_ctime for path in (tmp_path / "shelf").rglob("*"))
    began = time.time()
    repo.backup(tree, *ONE, "--make-view", f"{naming} {tmp_path}/shelf {view} && echo {view}/tree")
    assert time_of_latest(repo) >= began if is_new else time_of_latest(repo) == pytest.approx(newest, abs=1e-5)


def test_a_night_from_a_list_is_dated_no_later_than_the_list(repo, tree, tmp_path):
    changes = tmp_path / "list"
    changes.write_text("from 0\nend 1\n")
    repo.backup(tree, *ONE, "--changes", changes)
    first = time_of_latest(repo)
    changes.write_text("from 1\nend 2\n")
    listed = time.time()
    assert repo.backup(tree, *ONE, "--changes", changes)["mode"] == "list"
    assert first <= time_of_latest(repo) <= listed


def test_what_a_killed_command_printed_last_is_not_taken_for_its_view(repo, tree, tmp_path):
    gate, released = tmp_path / "gate", tmp_path / "released"
    make = f'echo "$SHEAF_SOURCE_PATH"; {held(gate)}; false'
    options = ("--make-view", make, "--release-view", f'echo "$SHEAF_VIEW" >> {released}; false')
    first = repo.start("backup", tree, *ONE, *options)
    await_gate(gate)
    first.kill()
    gate.unlink()
    assert "remove that view" in repo("backup", tree, *ONE, *options, code=1).stderr
    assert set(released.read_text().split()) == {"/nonexistent/sheaf-view"}


def test_a_slow_release_is_not_cut_off_soon_after_the_deadline(repo, tree, tmp_path, hurried_clock):
    """The run is over long before the deadline, and the release lasts until 17 s after that."""
    view = View(tmp_path)
    end = int(hurried_clock.now()) + 12 + 18
    release = f"until [ $(date +%s) -ge {end} ]; do sleep 0.1; done; rm -r {view.path}"
    summary = repo.backup(tree, *ONE, *view.options[:3], release, "--stop-at", "12s")
    assert summary["snapshot"] and hurried_clock.now() >= end and not view.path.exists()


def test_a_view_that_no_longer_shows_is_released_too(repo, tree, tmp_path):
    view = View(tmp_path)
    stop_early(repo, "backup", tree, *view.options)
    view.path.rename(tmp_path / "old")
    view.path.mkdir()
    assert repo.backup(tree, *ONE, *view.options)["files"] == 20


@pytest.mark.parametrize("failing", ["release", "second half of making"])
def test_nights_go_on_once_a_views_command_works_again(repo, tree, tmp_path, failing):
    fault = tmp_path / "fault"
    works = f"test ! -e {fault}"
    view = View(tmp_path, "true" if failing == "release" else works)
    options = (*view.options[:3], f"{works} && rm -r {view.path}", *view.options[4:])
    repo.backup(tree, *ONE, *options)
    fault.touch()
    for _ in range(4):
        repo("backup", tree, *ONE, *options, code=None)
    fault.unlink()
    assert repo.backup(tree, *ONE, *options)["files"] == 20


@needs_root
def test_a_machine_that_lacks_the_view_of_a_running_run_leaves_it_alone(repo, tree, tmp_path):
    view = View(tmp_path)
    options = (*view.options[:3], f"touch {tmp_path / 'released'}")
    repo.start("backup", tree, *ONE, *options, "--max-ops", 1).wait_for("progress")
    other = repo.start("backup", tree, *ONE, *options, prefix=machine(f"mount -t tmpfs none {view.path}"))
    assert "does not show here" in other.wait(code=1).stderr
    assert not (tmp_path / "released").exists()


@hurried
def test_a_second_command_leaves_the_first_its_view(repo, tree, tmp_path):
    gate, view = tmp_path / "gate", View(tmp_path)
    options = (*view.options, "--changes-command", held(gate))
    first = repo.start("backup", tree, *ONE, *options)
    await_gate(gate)
    made = view.path.stat().st_ctime_ns
    assert repo.backup(tree, *ONE, *options, "--stop-at", "0s", code=4)["snapshot"] is None
    assert view.path.stat().st_ctime_ns == made
    gate.unlink()
    assert first.wait().summary["files"] == 20


def test_a_command_inherits_no_descriptor_that_leads_to_the_password(repo, tree, tmp_path):
    (password := tmp_path / "password").write_text(repo.env["SHEAF_PASSWORD"])
    repo.prefix = ["sh", "-c", f'exec "$@" 7<{password}', "sh"]
    repo.backup(tree, *ONE, "-p", "/dev/fd/7", "--changes-command", f"ls -l /proc/$$/fd/ > {tmp_path / 'seen'}",
                env={"SHEAF_PASSWORD": None})
    seen = (tmp_path / "seen").read_text()
    assert " 2 -> " in seen and str(password) not in seen
