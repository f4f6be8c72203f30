"""Rescans that take more than one night, on a source without a lasting log."""

import signal

from event_clock import hurried
from programs import wait_until
from sample_tree import make_many
from trees import write

pytestmark = hurried
# The last gives up the log, and opening by id, as a plain user must.
OPTIONS = ("--jobs", 1, "--walkers", 2, "--cross-mounts")


def short_night(repo, source):
    """The cap allows far fewer calls than the tree has files."""
    return repo("backup", source, *OPTIONS, "--json", "--max-ops", 20, "--stop-at", "5s", code=None).summary


def begin_long_rescan(repo, source):
    """Short nights, until one has published that goes on with an earlier one. At this cap the walk would take many, so
    only a run that closes in it can. LongRescan.EachNightPublishesAtItsDeadline demands that of each night."""
    def has_gone_on():
        summary = short_night(repo, source)
        return summary["snapshot"] and "goes on with the rescan" in summary.get("rescan_reason", "")
    wait_until(has_gone_on, "a snapshot of a night that goes on", 400)


def test_each_short_night_of_a_long_rescan_has_a_snapshot(repo, tmp_path):
    make_many(tmp_path / "source", 20, 50)
    saved = repo.backup(tmp_path / "source", *OPTIONS)["files"]
    begin_long_rescan(repo, tmp_path / "source")
    assert {snapshot["files"] for snapshot in repo.json("snapshots")} == {saved}


def test_the_night_that_ends_a_long_rescan_also_takes_the_days_changes(repo, tmp_path):
    source = tmp_path / "source"
    make_many(source, 20, 50)
    repo.backup(source, *OPTIONS)
    begin_long_rescan(repo, source)
    write(source / "new", b"tuesday")
    summary = repo.backup(source, *OPTIONS, "--stop-at", "1h")
    assert (summary["verdict"], summary["rescan_reason"].count("goes on")) == ("complete", 0)
    assert repo("dump", "latest", "new").out == b"tuesday"
    *_, cut, ended, newest = (snapshot["verdict"] for snapshot in repo.json("snapshots"))
    assert cut == "incomplete" != ended and newest == "complete"


def test_a_command_without_a_deadline_that_ends_a_long_rescan_also_takes_the_days_changes(repo, tmp_path):
    source = tmp_path / "source"
    make_many(source, 20, 50)
    repo.backup(source, *OPTIONS)
    begin_long_rescan(repo, source)
    write(source / "new", b"tuesday")
    night = repo.start("backup", source, *OPTIONS, "--max-ops", 5, "--stop-at", "1h")
    night.wait_for("progress", lambda line: line["phase"] == "walk")
    night.process.send_signal(signal.SIGINT)
    night.wait(code=4)
    summary = repo.backup(source, *OPTIONS, "--max-ops", 0)
    assert repo("dump", "latest", "new").out == b"tuesday"
    assert (summary["verdict"], summary["rescan_reason"].count("goes on")) == ("complete", 0)
