"""The main job: a sharded backup of a live simfs, nights from the change log, and a restore.

SHEAF_TEST_SCALE=100 gives the full sizes: 10 million tiny files, and 200,000 small ones.
"""

import os

import pytest

from programs import simfs
from simfs_tools import churning, judge, mounted, requests

SCALE = int(os.environ.get("SHEAF_TEST_SCALE", 1))
JOBS = ("--jobs", 4, "--walkers", 2)


def assert_restores_identically(repo, filesystem, simfs_up):
    target = simfs_up("--preset", "empty")
    repo("restore", "latest", target, *JOBS)
    simfs("diff", filesystem, target)
    return target


@pytest.mark.parametrize("sizes, files", [("tiny", 100_000 * SCALE), ("small", max(10_000, 2000 * SCALE))])
def test_a_full_run_and_three_nights_under_churn(sizes, files, repo, simfs_up):
    filesystem = simfs_up("--files", files, "--sizes", sizes)
    with churning(filesystem, "--rate", 5000):
        runs = [repo.backup(filesystem, *JOBS) for _ in range(4)]
    runs.append(repo.backup(filesystem, *JOBS))

    assert [run["mode"] for run in runs] == ["full"] + 4 * ["log"]
    assert {(run["verdict"], run["proof"]) for run in runs} == {("complete", "log")}
    for run in runs:
        assert judge(repo, filesystem, run["snapshot"])["files"] == run["files"]
    assert runs[-1]["skipped"] == 0
    target = assert_restores_identically(repo, filesystem, simfs_up)
    judge(repo, filesystem, "--restored", target, "--restored-only")


def test_large_sparse_files_of_several_extents(repo, simfs_up):
    filesystem = simfs_up("--files", 10 if SCALE == 1 else 40, "--sizes", "large")
    # Of so few files, faster churn would soon have deleted all. Its long writers still append to most.
    churn = filesystem.start_churn("--seconds", 3, "--rate", 1)
    runs = [repo.backup(filesystem, *JOBS) for _ in range(4)]
    churn.wait()
    runs.append(repo.backup(filesystem, *JOBS))

    assert [run["mode"] for run in runs] == ["full"] + 4 * ["log"]
    assert runs[-1]["bytes"] > 4 << 30
    for run in runs:
        judge(repo, filesystem, run["snapshot"])
    assert_restores_identically(repo, filesystem, simfs_up)


@pytest.mark.parametrize("path", ["", "/big"])
def test_snapshots_of_a_frantic_filesystem_restore_as_it_once_was(path, repo, simfs_up):
    """Everything changes all the time. With a path, subtrees also move into and out of the source."""
    filesystem = simfs_up("--files", 3000, "--sizes", "tiny", "--big-directory", 1000, "--big-stripes", 1)
    source = f"{filesystem}{path}"
    with churning(filesystem, "--rate", 5000):
        runs = [repo.backup(source, *JOBS) for _ in range(4)]
    target = simfs_up("--preset", "empty")
    for run in runs:
        assert run["verdict"] == "complete"
        result = repo("restore", run["snapshot"], f"{target}/{run['snapshot']}", "--jobs", 1, "--walkers", 2, "--json",
                      code=None)
        kinds = {line["kind"] for line in result.lines("remark") if line["cause"] != "name"}
        assert kinds <= {"old", "missing"} and result.code == (3 if result.lines("remark") else 0)
        judge(repo, source, run["snapshot"], "--restored", f"{target}/{run['snapshot']}")


def test_nights_cost_what_has_changed(repo, simfs_up):
    filesystem = simfs_up("--files", 50_000, "--sizes", "tiny")
    full = repo.backup(filesystem, *JOBS)
    assert full["source_operations"] <= 2.4 * full["files"]

    for change, most_read in [(("--rename-big",), 0), (("--chgrp", 2000), 0), (("--files", 500), 500), ((), 0)]:
        if change:
            simfs("churn", filesystem, *change)
        listings = requests(filesystem, "readdir")
        night = repo.backup(filesystem, *JOBS)
        assert night["mode"] == "log"
        assert night["files_read"] <= most_read
        assert requests(filesystem, "readdir") == listings
        judge(repo, filesystem)


def test_writes_through_a_handle_that_stays_open_are_found(repo, simfs_up, tmp_path):
    """The log shows nothing of them. One handle is even older than Sheaf's first sight of the log."""
    filesystem = simfs_up("--preset", "empty")
    with mounted(filesystem, tmp_path / "mnt") as mount, open(mount / "early", "wb", buffering=0) as early:
        early.write(b"0")
        repo.backup(filesystem, *JOBS)
        with open(mount / "late", "wb", buffering=0) as late:
            repo.backup(filesystem, *JOBS)
            for _ in range(2):
                early.write(b"1")
                late.write(b"1")
                assert repo.backup(filesystem, *JOBS)["files_read"] == 2
                judge(repo, filesystem)


def test_a_striped_root_restores_into_a_new_directory(repo, simfs_up):
    filesystem = simfs_up("--files", 2000, "--sizes", "tiny", "--big-directory", 1000, "--big-stripes", 3)
    repo.backup(f"{filesystem}/big", *JOBS)
    target = f"{simfs_up('--preset', 'empty')}/new/place"
    assert repo("restore", "latest", target, "--json").summary["verdict"] == "complete"
    simfs("diff", f"{filesystem}/big", target)
