"""A longer retention for chosen projects."""

import random

import pytest

from trees import write

SMALL = ("--jobs", 1, "--walkers", 2)
SOURCE = """
[forget]
keep-last = 1
[[source]]
name = "site"
path = "{}"
projects = ["/p/*"]
"""
CLASS = """
[[source.class]]
name = "long"
projects = ["/p/kept"]
keep-monthly = 3
"""


@pytest.fixture
def night(repo, tmp_path):
    """Backs up a day's versions, and returns the one of the project that is kept."""
    site = tmp_path / "site"
    repo.env["SHEAF_CONFIG"] = str(write(tmp_path / "sheaf.toml", (SOURCE.format(site) + CLASS).encode()))

    def back_up(day):
        write(site / "p/other/data", random.Random(day).randbytes(500_000))
        write(site / "p/kept/d/file", day.encode() * 99)
        repo("backup", "--time", day, *SMALL)
        return day.encode() * 99
    return back_up


def extracts(repo, *options):
    return [repo(*options, "dump", line["id"], "p/kept/d/file").out
            for line in repo.json(*options, "snapshots") if line["source"] == "site.long"]


def test_the_last_of_each_month_outlives_its_snapshot(repo, night, tmp_path):
    saved = {}
    for day in ("2026-01-10", "2026-01-31", "2026-02-27", "2026-03-30", "2026-04-02", "2026-05-01"):
        saved[day[5:]] = night(day)
        repo("forget", "--prune", "--max-unused", 0, *SMALL)
    kept = [saved["02-27"], saved["03-30"], saved["04-02"]]
    assert extracts(repo) == kept
    assert sum(path.stat().st_size for path in repo.path.glob("packs/*/*")) < 600_000
    repo("restore", "latest", tmp_path / "out", "--source", "site.long", "--project", "kept")
    assert [path.name for path in (tmp_path / "out").rglob("*")] == ["p", "kept", "d", "file"]
    repo("check", "--read-data")

    # No other policy reaches them, and they are never late.
    repo("forget", "--source", "site.long")
    alone = {"SHEAF_CONFIG": None}
    assert "extracts" in repo("forget", "--source", "site.long", env=alone, code=2).stderr
    repo("forget", "--keep-last", 1, env=alone)
    assert extracts(repo) == kept
    for command in ("status", "projects", "metrics"):
        assert "site.long" not in repo(command, env=alone, code=None).stdout
    assert "extracts" in repo("backup", tmp_path / "site", "--name", "site.long", env=alone, code=2).stderr

    assert "--source site" in repo("erase", "--source", "site.long", "--path", "p", "--reason", "r", code=2).stderr
    repo("erase", "--source", "site", "--path", "p/kept/d", "--reason", "r", *SMALL)
    assert repo.paths(next(line["id"] for line in repo.json("snapshots", "--source", "site.long"))) == [b"p", b"p/kept"]


def test_a_new_class_reaches_back_and_a_copy_takes_the_extracts_of_what_it_has_pruned(repo, night, tmp_path):
    saved = [night(day) for day in ("2026-01-31", "2026-02-27", "2026-03-30")]
    copy = tmp_path / "copy"
    repo.new_copy(copy, *SMALL)
    repo("-r", copy, "forget", repo.json("snapshots")[0]["id"])
    repo("-r", copy, "prune", "--max-unused", 0, *SMALL)
    assert repo("forget", "--dry-run").stdout.count("Would extract") == 2 and extracts(repo) == []
    repo("forget", "--stop-at", "0s", *SMALL, code=4)
    assert len(repo.json("snapshots")) == 3
    repo("forget", "--prune", *SMALL)
    assert extracts(repo) == saved[:2]
    repo("copy", "--to", copy, "--source", "site", *SMALL)
    repo("-r", copy, "forget", "--prune")
    assert extracts(repo, "-r", copy) == saved[:2]
    repo("-r", copy, "check", "--read-data", *SMALL)


@pytest.mark.parametrize("patterns, told", [('"/p/kept", "/p/k2"', "selects no"), ('"/p/k*"', "has become")])
def test_a_project_does_not_leave_its_class_unnoticed(repo, night, tmp_path, patterns, told):
    source = SOURCE.format(tmp_path / "site").replace("/p/*", "/*")
    write(tmp_path / "sheaf.toml", (source + CLASS.replace('"/p/kept"', patterns)).encode())
    second = write(tmp_path / "site/p/k2/file", b"x").parent
    night("2026-01-31")
    night("2026-02-27")
    repo("forget", *SMALL)
    second.rename(tmp_path / "site/p/renamed")
    night("2026-03-30")
    before = repo.json("snapshots")
    assert told in repo("forget", *SMALL, code=1).stderr and repo.json("snapshots") == before
    repo("forget", "--force", *SMALL)


@pytest.mark.parametrize("old, new, told", [
    ("keep-monthly = 3", "", "keep-* rule"), ("keep-monthly", "keep-monthy", "keep-monthly"),
    ("keep-monthly", "exclude", "write it above"), ("/p/kept", "kept", "root"), ('"long"', '"Lo/ng"', "name"),
    ("[[source.class]]", "[source.class]", "[[source.class]]"), ("= 3", "= 3" + CLASS, "two sources or classes")])
def test_a_mistaken_class_is_refused(sheaf, tmp_path, old, new, told):
    file = write(tmp_path / "sheaf.toml", (SOURCE.format(tmp_path) + CLASS.replace(old, new)).encode())
    assert told in sheaf("-c", file, "forget", code=2).stderr
