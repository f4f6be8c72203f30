"""Runs that are longer than their window. Each night ends with a snapshot, and the last is complete."""

import os
import shutil
import signal

import pytest

from event_clock import hurried
from programs import simfs, wait_until
from simfs_tools import judge, mounted
from trees import settle

pytestmark = hurried
JOBS = ("--jobs", 1, "--walkers", 2)
MIB = 1 << 20


def night(repo, source, *options, rate="3M"):
    """One window. A machine that is too slow to close in time leaves the run open, and the next command closes it."""
    assert "EVENT_CLOCK" in os.environ, "a test that gives a deadline takes the clock"
    result = repo("backup", source, *JOBS, "--json", "--stop-at", "6s", "--max-rate", rate, *options, code=None)
    assert result.code == {"complete": 0, "incomplete": 4}[result.summary["verdict"]], result.stderr
    return result.summary


def until_published(repo, source, *options, **more):
    return wait_until(lambda: (summary := night(repo, source, *options, **more))["snapshot"] and summary, "a snapshot")


def pending(repo):
    return {line["path"] for line in repo.json("skipped", "latest") if line.get("reason") == "pending"}


def fill(folder, count, size):
    folder.mkdir(parents=True)
    for number in range(count):
        (folder / str(number)).write_bytes(os.urandom(size))


def test_a_first_run_of_many_windows(repo, simfs_up):
    filesystem = simfs_up("--files", 2500, "--sizes", "small", "--huge-file", "24M")
    nights = []
    while not nights or nights[-1]["verdict"] != "complete":
        assert len(nights) < 40
        nights.append(night(repo, filesystem, rate="4M"))
        if nights[-1]["snapshot"]:
            judge(repo, filesystem)
        simfs("churn", filesystem, "--files", 10, "--seed", len(nights))
        if len(nights) == 2:
            simfs("set", filesystem, "--drop-readers")
    assert len(nights) > 2 and any(summary["pending"] > 0 for summary in nights)
    assert sum(summary["bytes_read"] for summary in nights) < 1.1 * nights[-1]["bytes"]


@pytest.mark.parametrize("kind", ["local", "simfs"])
def test_a_drop_delays_nobody_else(kind, repo, simfs_up, tmp_path):
    root = tmp_path / "source"
    filesystem = simfs_up("--preset", "empty")
    with mounted(filesystem, tmp_path / "mount") as mount:
        root, source = (mount, filesystem) if kind == "simfs" else (root, root)
        fill(root / "other", 1, 10)
        repo.backup(source, *JOBS)
        fill(root / "drop", 8, 8 * MIB)
        for day in (b"tuesday", b"wednesday"):
            (root / "other" / "0").write_bytes(day)
            (root / "other" / "new").write_bytes(day)
            assert until_published(repo, source, rate="2M")["verdict"] == "incomplete"
            assert repo("dump", "latest", "other/0", code=None).out == day
            assert repo("dump", "latest", "other/new", code=None).out == day
            assert any(path.startswith("drop/") for path in pending(repo))
        repo("restore", "latest", tmp_path / "part", "--no-layouts", code=3)
        assert repo.backup(source, *JOBS)["pending"] == 0
        assert repo("dump", "latest", "drop/7").out == (root / "drop" / "7").read_bytes()


def test_what_is_named_first_is_saved_first(repo, tmp_path):
    source = tmp_path / "source"
    for name in "abcd":
        fill(source / name / "inner", 40, 256 * 1024)
    (source / "c" / "inner" / "large").write_bytes(os.urandom(5 * MIB))
    settle(source)
    until_published(repo, source, "--first", source / "c" / "inner", rate="8M")
    while "c/inner/large" in pending(repo) or "c/inner" in pending(repo) or "c" in pending(repo):
        assert not any(path.startswith((b"a/inner/", b"b/inner/", b"d/inner/")) for path in repo.paths())
        until_published(repo, source, "--first", "c/inner/", rate="8M")
    assert repo("dump", "latest", "c/inner/large", code=None).out == (source / "c" / "inner" / "large").read_bytes()
    assert "not below" in repo("backup", source, "--first", "../x", code=2).stderr


def test_a_file_larger_than_a_night_gains_each_night_through_prune_and_check(repo, simfs_up):
    filesystem = simfs_up("--files", 1, "--huge-file", "100M", "--contents", "random")
    first = until_published(repo, filesystem, rate="8M")
    assert (first["pending"], first["pending_bytes"], first["files"]) == (1, 100 * MIB, 0)
    second = until_published(repo, filesystem, rate="8M")
    repo("forget", "--keep-last", 1, "--prune", "--force")
    repo("check", "--read-data")
    last = repo.backup(filesystem, *JOBS)
    assert 0 < first["bytes_read"] and first["bytes_read"] + second["bytes_read"] + last["bytes_read"] <= 110 * MIB
    assert judge(repo, filesystem)["sampled_files"] == 1


def test_a_sparse_file_goes_on_between_its_holes(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--files", 1, "--sizes", "tiny")
    with mounted(filesystem, tmp_path / "mount") as mount, open(mount / "image", "wb") as image:
        for extent in range(120):
            image.seek(extent * 17 * MIB)
            image.write(os.urandom(MIB))
    first = until_published(repo, filesystem, rate="8M")
    last = repo.backup(filesystem, *JOBS)
    assert (first["verdict"], last["verdict"]) == ("incomplete", "complete") and last["mode"] == "log"
    assert first["bytes_read"] + last["bytes_read"] <= 130 * MIB


def test_a_full_run_goes_on_under_the_same_command(repo, tmp_path):
    fill(tmp_path / "source", 200, 256 * 1024)
    settle(tmp_path / "source")
    repo.backup(tmp_path / "source", *JOBS)
    first = wait_until(lambda: (cut := until_published(repo, tmp_path / "source", "--full"))["files_read"] > 1 and cut,
                       "a night that reads")
    assert (first["verdict"], first["files"]) == ("incomplete", 200)
    assert repo.backup(tmp_path / "source", "--full", *JOBS)["files_read"] <= 200 - first["files_read"] // 2
    assert repo.backup(tmp_path / "source", "--full", *JOBS)["files_read"] == 200


@pytest.mark.parametrize("kind", ["local", "simfs"])
def test_abort_keeps_what_was_saved_when_the_source_is_gone(kind, repo, simfs_up, tmp_path):
    source = tmp_path / "source"
    if kind == "simfs":
        source = simfs_up("--files", 5000, "--sizes", "small")
    else:
        for name in range(20):
            fill(source / str(name), 50, 32 * 1024)
    run = repo.start("backup", source, *JOBS, "--max-rate", "2M", "--checkpoint-interval", 0.3)
    saved = run.wait_for("checkpoint", lambda line: line["saved"] > 50)["saved"]
    run.process.send_signal(signal.SIGINT)
    run.wait(4)
    source.stop() if kind == "simfs" else shutil.rmtree(source)
    kept = repo.json("abort", "--keep")[-1]
    assert kept["verdict"] == "incomplete" and kept["files"] >= saved
    restored = repo("restore", "latest", tmp_path / "restored", "--no-layouts", "--json", code=3).summary
    assert restored["files"] == kept["files"]
    repo("check", "--read-data")


def test_a_pending_copy_is_no_plain_success(repo, tmp_path):
    source = tmp_path / "source"
    fill(source / "drop", 8, 10)
    fill(source / "other", 1, 10)
    repo.backup(source, *JOBS)
    for file in (source / "drop").iterdir():
        file.write_bytes(os.urandom(8 * MIB))
    assert until_published(repo, source, rate="2M")["verdict"] == "incomplete"
    path = max(path for path in pending(repo) if path.startswith("drop/"))
    dumped = repo("dump", "latest", path, code=3)
    assert len(dumped.out) == 10 and "is incomplete" in dumped.stderr
    repo("dump", "latest", "drop", code=3)
    remarks = repo("restore", "latest", tmp_path / "part", "--path", path, "--json", code=3).lines("remark")
    assert ("pending", path) in [(line["kind"], line["path"]) for line in remarks]
    if not pending(repo) & {"", ".", "other", "other/0"}:
        repo("restore", "latest", tmp_path / "other", "--path", "other")
