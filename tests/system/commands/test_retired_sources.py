"""A retired source gets no backups, and its policy goes on thinning."""

import shutil
from datetime import datetime, timedelta, timezone

import pytest

from trees import write

ONE = ("--jobs", 1, "--walkers", 1)


def configure(repo, folder, rules, retired):
    sources = (f'[[source]]\nname = "{name}"\npath = "{folder / name}"\nretired = {str(name in retired).lower()}\n'
               for name in ("old", "new"))
    repo.env["SHEAF_CONFIG"] = str(write(folder / "sheaf.toml", f"[forget]\n{rules}\n{''.join(sources)}".encode()))


def counts(repo):
    sources = [line["source"] for line in repo.json("snapshots")]
    return sources.count("old"), sources.count("new")


@pytest.mark.parametrize("rules, left", [("keep-daily = 13", {3, 4}), ('keep-within = "12d12h"', {3}),
                                         ("keep-daily = 7", {1}), ("keep-last = 5", {5})])
def test_its_rules_count_from_today_and_its_newest_snapshot_stays(repo, tmp_path, rules, left):
    configure(repo, tmp_path, rules, retired=[])
    write(tmp_path / "old/file", b"data")
    now = datetime.now(timezone.utc)
    for days in range(14, 9, -1):
        repo("backup", "old", "--time", f"{now - timedelta(days):%F %T}", *ONE)
    newest = repo.json("snapshots")[-1]["id"]
    repo("forget", "--source", "old")
    assert counts(repo) == (5, 0)
    configure(repo, tmp_path, rules, retired=["old"])
    repo("forget", "--source", "old")
    # Today may not have had its night, and midnight may pass during the test.
    assert counts(repo)[0] in left and repo.json("snapshots")[-1]["id"] == newest


def test_it_is_neither_backed_up_nor_compared_with_its_path(repo, tmp_path):
    configure(repo, tmp_path, "", retired=[])
    for name in ("old", "new"):
        write(tmp_path / name / "file", b"data")
    repo("backup", *ONE)
    configure(repo, tmp_path, "", retired=["old"])
    shutil.rmtree(tmp_path / "old")
    repo("backup", *ONE)
    assert counts(repo) == (1, 2)
    assert "old" not in repo("verify", "latest", *ONE).stdout.split()
    assert "old is retired" in repo("backup", "old", code=2).stderr
    assert repo("dump", "latest", "file", "--source", "old").stdout == "data"
