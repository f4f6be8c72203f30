"""A command that finishes another command's run goes on to a backup of its own."""

import itertools
from datetime import date, timedelta

import pytest

from checkpoint_gate import HeldRun
from conftest import require
from event_clock import on_clock
from mounts import Local, SimfsMount, needs_root
from programs import run, wait_until
from runs.test_joiners import ONE, fill
from trees import write


def on_day(day):
    require("faketime", "it is in Debian's faketime")
    return ["env", "DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "faketime", "-f", f"+{day}d"]


@pytest.mark.parametrize("kind", ["local", pytest.param("logged", marks=needs_root)])
def test_a_night_that_is_killed_at_any_checkpoint_does_not_cost_the_next(repo, owned, simfs_up, tmp_path, kind):
    source = tree = tmp_path / "tree"
    if kind == "logged":
        source = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)
        tree = owned(SimfsMount, source).path
    notes = write(tree / "home/notes", b"")
    backup = ("backup", source, *ONE, "--stop-at", "8h")
    repo(*backup)
    for step in itertools.count():
        notes.write_text(f"yesterday's {step}")
        night = HeldRun(repo, *backup, prefix=on_day(2 * step))
        if not all(night.go_on_until() for _ in range(step)):
            break
        night.kill()
        notes.write_text(f"today's {step}")
        repo.start(*backup, prefix=on_day(2 * step + 1)).wait()
        assert repo("dump", "latest", "home/notes").stdout == f"today's {step}"
    assert step > 2


@pytest.mark.parametrize("days, modes", [(0, ["full"]), (1, ["full", "rescan"])])
def test_only_an_old_run_is_followed_and_by_a_plain_backup(repo, tmp_path, days, modes):
    fill(tmp_path / "tree", 5)
    backup = ("backup", tmp_path / "tree", *ONE, "--full", "--time", "30d")
    HeldRun(repo, *backup, phase="walk", committed=False).kill()
    repo.start(*backup, prefix=on_day(days)).wait()
    snapshots = repo.json("snapshots")
    assert [snapshot["mode"] for snapshot in snapshots] == modes
    lately = (date.today() - timedelta(days=2)).isoformat()
    assert [snapshot["time"] < lately for snapshot in snapshots] == [True, False][:len(modes)]


def test_an_import_that_is_resumed_a_day_later_makes_one_snapshot(repo, tmp_path):
    fill(tmp_path / "tree", 5)
    backup = ("backup", tmp_path / "tree", *ONE, "--time", "2020-01-01")
    HeldRun(repo, *backup, phase="walk", committed=False).kill()
    repo.start(*backup, prefix=on_day(1)).wait()
    assert [snapshot["time"] < "2021" for snapshot in repo.json("snapshots")] == [True]


@pytest.mark.parametrize("has_new_list", [False, True])
def test_only_a_new_list_file_calls_for_a_further_backup(repo, tmp_path, has_new_list):
    fill(tmp_path / "tree", 5)
    changes = write(tmp_path / "list", b"from 0\nend 1\n")
    backup = ("backup", tmp_path / "tree", *ONE, "--changes", changes)
    HeldRun(repo, *backup, phase="walk", committed=False).kill()
    if has_new_list:
        changes.write_text("from 1\nend 2\n")
    repo.start(*backup, prefix=on_day(1)).wait()
    assert [snapshot["mode"] for snapshot in repo.json("snapshots")] == ["full"] + has_new_list * ["list"]


def test_a_machine_that_waits_goes_on_to_the_commands_own_backup(repo, tmp_path):
    fill(tmp_path / "tree", 5)
    backup = ("backup", tmp_path / "tree", *ONE)
    HeldRun(repo, *backup, phase="walk", committed=False).kill()
    helper = HeldRun(repo, "join", "--wait", *ONE, prefix=on_day(1))
    night = HeldRun(repo, *backup, prefix=on_day(1))
    while not repo.json("snapshots") or not repo("status", "--json").lines("status")[0]["run"]:
        assert night.go_on_until()
    helper.go_on()
    first = helper.command.wait_for("joined")["run"]
    helper.command.wait_for("joined", lambda line: line["run"] != first)


@needs_root
def test_the_own_backup_reads_a_new_view(repo, owned):
    disk = owned(Local, "btrfs").path
    run("btrfs", "subvolume", "create", disk / "tree")
    notes = write(disk / "tree/notes", b"yesterday's")
    (disk / "views").mkdir()
    view = f"{disk}/views/$SHEAF_VIEW_NAME"
    backup = ("backup", notes.parent, *ONE, "--release-view", 'btrfs subvolume delete "$SHEAF_VIEW"',
              "--make-view", f"btrfs subvolume snapshot -r {notes.parent} {view} >&2 && echo {view}")
    HeldRun(repo, *backup, phase="walk", committed=False).kill()
    notes.write_text("today's")
    repo.start(*backup, prefix=on_day(1)).wait()
    assert repo("dump", "latest", "notes").stdout == "today's"
    assert not list((disk / "views").iterdir())


def test_options_that_the_open_run_does_not_take_are_named(repo, tmp_path):
    fill(tmp_path / "tree/ann", 5)
    backup = ("backup", tmp_path / "tree", *ONE)
    HeldRun(repo, *backup, phase="walk", committed=False).kill()
    options = {"--first": "ann", "--projects": "/*/*", "--rescan-every": "1d", "--keep-lost": "never",
               "--changes": write(tmp_path / "list", b"")}
    said = repo(*backup, *itertools.chain(*options.items())).stderr
    assert [option for option in options if option not in said] == []


@on_clock
@pytest.mark.parametrize("night_ends", [("--stop-at", "8h"), ()], ids=["later", "never"])
def test_an_earlier_deadline_ends_only_its_own_commands_night(repo, simfs_up, night_ends):
    source = simfs_up("--mds", 1, "--oss", 1, "--files", 1000, "--sizes", "tiny")
    backup = ("backup", source, *ONE, "--max-ops", 20)
    night = repo.start(*backup, *night_ends)
    night.wait_for("checkpoint", lambda line: line["saved"] > 0)
    repo(*backup, "--stop-at", "6s", code=4)

    def has_ended():
        repo("limit", "--max-ops", 0, code=None)
        return not night.running()
    wait_until(has_ended, "the night's end")
    summary = night.wait().summary
    assert (summary["verdict"], summary["files"]) == ("complete", 1000)
