"""What `status`, the progress and `snapshots` tell an administrator."""

import os
import signal

import pytest

from event_clock import hurried
from programs import wait_until
from nights.test_nights import until_published
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2, "--checkpoint-interval", 0.2]


@pytest.fixture
def tree(tmp_path):
    for number in range(1500):
        write(tmp_path / "tree" / str(number % 50) / str(number), b"x")
    return tmp_path / "tree"


def test_a_backup_tells_its_share_its_end_and_whether_it_runs(repo, tree):
    repo.backup(tree, *SMALL)
    backup = repo.start("backup", tree, "--full", "--exclude", "*.old", "--max-ops", 40, *SMALL)
    line = backup.wait_for("progress", lambda line: line["seconds_left"] is not None)
    assert 0 < line["share_done"] < 1
    wait_until(lambda: "% done, ends about" in repo("status").stdout, "the expected end in the status")
    wait_until(lambda: f"the backup of {tree} is running" in repo("status").stdout, "a sign of life")
    backup.process.send_signal(signal.SIGINT)
    backup.wait(4)
    text = repo("status").stdout
    assert "is stopped" in text and "ends about" not in text and "shard" not in text
    assert all(option in text for option in ("--exclude *.old", "--full", "--max-ops 40"))


def test_a_restore_is_seen_capped_and_given_up_without_naming_its_scratch(repo, tree, tmp_path):
    repo.backup(tree, *SMALL)
    restore = repo.start("restore", "latest", tmp_path / "out", "--max-ops", 10, *SMALL)
    restore.wait_for("progress")
    assert f"to {tmp_path / 'out'} is" in repo("status").stdout
    assert repo.json("limit")[0]["max_ops"] == 10
    backup = repo.start("backup", tree, "--full", "--max-ops", 10, *SMALL)
    backup.wait_for("progress")
    names = {line["kind"]: line["name"] for line in repo("status", "--json").lines("status")}
    assert names["restore"] in repo("abort", code=2).stderr
    repo("abort", names["restore"])
    restore.wait(1)
    assert [line["kind"] for line in repo("status", "--json").lines("status")] == ["backup"]


def test_snapshots_show_local_time_what_was_added_and_the_options(repo, tree):
    stored = repo.backup(tree, "--exclude", "*.old", "--exclude-caches", *SMALL)["bytes_stored"]
    [line] = repo.json("snapshots", "--long")
    assert 0 < line["bytes_added"] <= stored and line["seconds"] >= 0
    assert line["options"]["exclude"] == ["*.old"] and line["options"]["exclude-caches"] == ["true"]
    heading, row = repo("snapshots", env={"TZ": "IST-5:30"}).stdout.splitlines()
    assert "+05:30" in row and heading.index("Verdict") == row.index("complete")
    assert "Added" in heading and "Took" in heading


def test_the_metrics_tell_of_the_last_check(repo, tree):
    repo.backup(tree, *SMALL)
    assert "last_check" not in repo("metrics").stdout
    repo("check")
    metrics = repo("metrics").stdout
    assert "sheaf_last_check_problems 0" in metrics and "sheaf_last_snapshot_added_bytes{" in metrics


@hurried
def test_what_is_pending_is_told_by_directory_and_owner(repo, tmp_path):
    root = tmp_path / "source"
    write(root / "quiet" / "file", b"x")
    repo.backup(root, *SMALL)
    assert repo("status", "--json").lines("pending") == [] and "pending_age" not in repo("metrics").stdout
    drop = root / 'lab "<b>' / "scans"
    for number in range(8):
        write(drop / str(number), os.urandom(8 << 20))
    until_published(repo, root)

    [pending] = repo("status", "--json").lines("pending")
    assert pending["main_directory"] == '/lab "<b>/scans' and pending["nights_left"] >= 1
    [directory], [owner] = pending["directories"], pending["owners"]
    assert directory["path"] == '/lab "<b>' and owner["uid"] == str(os.geteuid())
    assert directory["entries"] == owner["entries"] == pending["entries"] and directory["bytes"] == pending["bytes"]
    assert 'Most of it is in /lab "<b>/scans' in repo("status").stdout
    page = repo("report", "latest", "--output", "-").stdout
    assert "<h2>Pending</h2>" in page and "<b>" not in page
    assert f'sheaf_pending_owner_bytes{{source="{pending["source"]}",owner="{os.geteuid()}"}}' in repo("metrics").stdout
    repo.backup(root, *SMALL)
    assert repo("status", "--json").lines("pending") == []


def test_each_source_has_a_line_that_tells_of_a_failure_until_its_next_snapshot(repo, tmp_path):
    tables = "".join(f'[[source]]\nname = "{name}"\npath = "{tmp_path / name}"\n' for name in ("home", "projects"))
    config = ("--config", write(tmp_path / "site.toml", tables.encode()))

    def told(*options):
        lines = repo("status", "--json", *options).lines("source")
        return {line["source"]: (line["verdict"], bool(line["failure"])) for line in lines}
    assert told(*config) == {"home": (None, False), "projects": (None, False)}
    write(tmp_path / "home/file", b"x")
    repo("backup", *config, *SMALL, code=1)
    assert told(*config) == {"home": ("complete", False), "projects": (None, True)}
    assert "projects: it has NO snapshot. A backup FAILED at" in repo("status", *config).stdout

    write(tmp_path / "projects/file", b"x")
    (tmp_path / "home").rename(tmp_path / "away")
    repo("backup", *config, *SMALL, code=1)
    repo("backup", tmp_path / "mistyped", code=1)
    assert told() == told(*config) == {"home": ("complete", True), "projects": ("complete", False)}
    assert told("home") == {"home": ("complete", True)}
    assert "No such file or directory" in repo("status").stdout

    (tmp_path / "away").rename(tmp_path / "home")
    repo("backup", "home", *config, *SMALL)
    repo("forget", "--source", "projects", "--all")
    assert told() == {"home": ("complete", False)}
