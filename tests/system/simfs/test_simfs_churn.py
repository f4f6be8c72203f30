"""`simfs churn` makes the changes that benchmarks and tests count on."""

from collections import Counter

from event_clock import on_clock
from programs import simfs
from simfs_tools import servers

ONE_WALKER = ("--jobs", 1, "--walkers", 1)


@on_clock
def test_a_day_has_every_kind_of_change(simfs_up):
    summary = simfs("churn", simfs_up("--files", 20000), "--seconds", 2, "--rate", 2000).summary
    assert len(summary["kinds"]) == 18
    assert summary["changes"] < 4600


def test_a_night_has_ten_records_for_each_changed_file(repo, simfs_up):
    filesystem = simfs_up("--files", 50000, "--sizes", "tiny")
    repo.backup(filesystem, *ONE_WALKER)
    parts = [simfs("churn", filesystem, "--files", 2000, "--part", f"{part}/2", "--threads", part) for part in (1, 2)]
    assert sum(part.summary["changes"] for part in parts) == 2000
    assert 18000 < sum(server["log_records"] for server in servers(filesystem)) < 21000
    assert 1400 < repo.backup(filesystem, *ONE_WALKER)["files_read"] <= 2000


def test_deletions_are_as_many_as_asked_and_scattered(repo, simfs_up):
    filesystem = simfs_up("--files", 5000, "--sizes", "tiny")
    repo.backup(filesystem, *ONE_WALKER)
    before = set(repo.paths())
    assert simfs("churn", filesystem, "--delete", 2600, "--threads", 2).summary["kinds"] == {"unlink": 2600}
    repo.backup(filesystem, *ONE_WALKER)
    gone = before - set(repo.paths())
    assert len(gone) == 2600
    had, lost = (Counter(path.rpartition(b"/")[0] for path in paths) for paths in (before, gone))
    large = [directory for directory, names in had.items() if names >= 100]
    assert large and all(0.25 < lost[directory] / had[directory] < 0.75 for directory in large)


def test_wrong_usage(simfs_up):
    filesystem = simfs_up("--files", 100)
    assert "of the 100" in simfs("churn", filesystem, "--files", 101, code=2).stderr
    assert "whole filesystem" in simfs("churn", f"{filesystem}/big", "--seconds", 1, code=2).stderr
    simfs("churn", filesystem, code=2)
    simfs("churn", filesystem, "--files", 1, "--part", "3/2", code=2)
