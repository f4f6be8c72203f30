"""`status --check` names each thing that needs attention, until its next step has been taken."""

import os
import shutil
import signal

import pytest

from programs import Sheaf
from trees import MIB, write

SMALL = ("--jobs", 1, "--walkers", 2)
DAY = 24 * 3600


def concerns(repo, *options):
    result = repo("status", "--check", "--json", *options, code=None)
    found = [(line["kind"], line["source"]) for line in result.lines("concern")]
    text = repo("status", "--check", "--quiet", *options, code=3 if found else 0).stdout
    assert len(text.splitlines()) == (2 * len(found) + 1 if found else 0)
    return found


@pytest.fixture
def home(tmp_path):
    for number in range(100):
        write(tmp_path / f"home/ann/{number}", b"good")
    write(tmp_path / "home/bob/file", b"x")
    return tmp_path / "home"


def night(repo, home, *options, code=0):
    return repo("backup", home, "--name", "home", *SMALL, *options, code=code)


def test_sources_that_are_unsaved_late_or_have_failed(repo, home, tmp_path):
    assert concerns(repo) == [("unsaved", None)]
    night(repo, home, "--time", "30h")
    assert repo("status", "--check").stdout.startswith("All is well. 2 projects are saved")
    assert concerns(repo, "--max-age", "24h") == [("late", "home")]
    config = write(tmp_path / "site.toml", b"[[source]]\nname = 'lab'\npath = '/not/mounted'\n")
    assert concerns(repo, "-c", config) == [("unsaved", "lab")]
    night(repo, tmp_path / "unmounted", code=1)
    assert concerns(repo) == [("failed", "home")]
    night(repo, home)
    assert concerns(repo, "--max-age", "24h") == []


def test_a_run_counts_once_it_has_stopped(repo, home, clock):
    night(repo, home)
    backup = repo.start("backup", home, "--name", "home", "--full", "--max-ops", 1, *SMALL)
    backup.wait_for("progress", lambda line: line["phase"] == "walk")
    assert concerns(repo) == []
    backup.process.send_signal(signal.SIGINT)
    backup.wait(4)
    assert concerns(repo) == [("stopped", "home")]
    repo("abort", "home")
    assert concerns(repo) == []


def test_losses_count_on_the_first_morning(repo, home):
    night(repo, home, "--time", "3d")
    good = repo.json("snapshots")[0]["id"]
    shutil.rmtree(home / "bob")
    for file in (home / "ann").iterdir():
        file.write_bytes(b"ruined")
    night(repo, home, "--time", "30h")
    assert concerns(repo) == [("mass_change", "home"), ("vanished", "home")]
    assert repo("status", "--check", code=3).stdout.count(f"`sheaf hold {good}`") == 2
    night(repo, home)
    assert concerns(repo) == []
    repo("restore", f"{good}:ann", home / "ann", "--overwrite", "if-changed")
    night(repo, home)
    said = repo("status", "--check", code=3).stdout
    assert f"If that was a rollback, do nothing. Snapshot {good} " in said and "sheaf hold" not in said


def test_upkeep_and_a_copy_that_have_not_run(repo, owned, home, tmp_path, clock):
    night(repo, home)
    copy = owned(Sheaf, tmp_path / "copy")
    copy.init()
    repo("copy", "--to", copy.path)
    assert concerns(copy) == []
    for _ in ("never", "long ago"):
        clock.skip(16 * DAY)
        night(repo, home)
        assert concerns(repo) == [("check", None), ("drill", "home")]
        repo("check")
        repo("verify", "latest")
        assert concerns(repo) == []
    assert concerns(copy) == [("check", None), ("copy", "home"), ("drill", "home")]


def test_little_space_and_damage(repo, home):
    write(home / "bob/large", os.urandom(MIB))
    night(repo, home)
    repo("set", "capacity", repo("stats", "--json").summary["stored_bytes"] + 1000)
    assert concerns(repo) == [("space", None)]
    repo("set", "capacity", "off")
    max((repo.path / "packs").rglob("*.bundle"), key=lambda file: file.stat().st_size).unlink()
    repo("check", code=1)
    assert concerns(repo) == [("damage", None), ("in_part", "home")]
