"""What an earlier restore has left behind, or an earlier root, never makes a command restore what it did not mean."""

import os
import shutil
import signal

import pytest

from conftest import require
from runs.test_joiners import ONE, fill
from trees import MIB, write

REPLACING = ("--overwrite", "if-changed", *ONE)


@pytest.fixture
def scratch(tmp_path):
    return "--scratch", tmp_path / "scratch"


def stop_after(repo, files, *command):
    """The cap holds it in the large file."""
    restore = repo.start(*command, "--max-rate", "200K", "--checkpoint-interval", 0.1)
    restore.wait_for("checkpoint", lambda line: line["saved"] >= files)
    restore.signal_all(signal.SIGSTOP)
    restore.kill()


def save_day(repo, tree, text, **options):
    for name in ("urgent", "rest"):
        fill(tree / name, 1, text)
    write(tree / "rest/large", os.urandom(12 * MIB))
    return repo.start("backup", tree, *ONE, **options).wait().summary["snapshot"]


def texts(tree):
    return {(tree / name / "0").read_text() for name in ("urgent", "rest")}


def kept(result):
    return {line["path"] for line in result.lines("remark") if line["kind"] == "kept"}


@pytest.mark.parametrize("lose_the_scratch", [False, True])
def test_the_restore_of_another_source_is_not_resumed(repo, tmp_path, scratch, lose_the_scratch):
    for name in ("home", "lab"):
        fill(tmp_path / name / "ann", 1, name)
        repo.backup(tmp_path / name, *ONE)
    command = ("restore", "latest", tmp_path / "out", *scratch, *ONE, "--path")
    repo(*command, tmp_path / "home/ann", "--stop-at", "0s", "--max-ops", 1, code=4)
    if lose_the_scratch:
        shutil.rmtree(scratch[1])
    else:
        assert "sheaf abort" in repo(*command, tmp_path / "lab/ann", "--max-ops", 0, code=2).stderr
        repo("abort", *scratch)
    repo(*command, tmp_path / "lab/ann", "--max-ops", 0)
    assert (tmp_path / "out/ann/0").read_text() == "lab"


def test_the_receipts_of_an_aborted_restore_bind_no_later_snapshot(repo, tmp_path, scratch):
    tree, out = tmp_path / "tree", tmp_path / "out"
    save_day(repo, tree, "january")
    command = ("restore", "latest", out, "--in-order", write(tmp_path / "order", b"urgent"), *scratch, *REPLACING)
    stop_after(repo, 2, *command)
    repo("abort", *scratch)
    for leftover in (scratch[1], *out.glob(".sheaf-*")):
        shutil.rmtree(leftover)
    june = save_day(repo, tree, "june")
    work = write(out / "urgent/0", b"a week's work")
    result = repo(*command, "--json", code=3)
    assert result.summary["snapshot"] == june and work.read_bytes() == b"a week's work"
    assert "urgent/0" in kept(result)
    repo("restore", june, *command[2:])
    assert texts(out) == {"june"}


def test_an_attempt_without_a_run_overwrites_nothing_with_an_older_snapshot(repo, tmp_path, scratch):
    tree = tmp_path / "tree"
    january = save_day(repo, tree, "january")
    command = ("restore", "latest", tree, *scratch, *REPLACING)
    repo(*command, "--max-ops", 1, "--stop-at", "0s", code=4)
    require("faketime", "it is in Debian's faketime")
    save_day(repo, tree, "june", prefix=["faketime", "-f", "+150d"],
             env={"DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"})
    assert january in repo(*command, "--dry-run").stderr
    shutil.rmtree(scratch[1])
    result = repo(*command, "--json", code=3)
    assert result.summary["snapshot"] == january and texts(tree) == {"june"}
    assert kept(result) == {"urgent/0", "rest/0", "rest/large"}


def test_a_stopped_restore_names_what_that_of_another_snapshot_has_replaced(repo, tmp_path):
    tree, out = tmp_path / "tree", tmp_path / "out"
    monday, tuesday = (save_day(repo, tree, day) for day in ("monday", "tuesday"))
    stop_after(repo, 2, "restore", tuesday, out, *REPLACING)
    repo("restore", monday, out, *REPLACING)
    result = repo("restore", tuesday, out, *REPLACING, "--max-rate", 0, "--json", code=3)
    assert kept(result) == {"urgent/0", "rest/0", "rest/large"} and texts(out) == {"monday"}
    repo("restore", tuesday, out, *REPLACING)
    assert texts(out) == {"tuesday"}


@pytest.mark.parametrize("first, second", [("data/ann", "data"), ("data", "data/ann")])
def test_a_snapshot_is_not_put_over_a_wider_or_narrower_root(repo, tmp_path, first, second):
    files = {write(tmp_path / path / "README", path.encode()): path.encode() for path in ("data", "data/ann")}
    old = repo.backup(tmp_path / first, "--name", "data", *ONE)["snapshot"]
    repo.backup(tmp_path / second, "--name", "data", "--accept-new-filesystem", *ONE)
    for paths in ([], ["--path", tmp_path / "data/ann/README"]):
        assert "their places" in repo("restore", old, tmp_path / second, *paths, *REPLACING, code=2).stderr
    write(tmp_path / "data/ann/README", b"junk")
    repo("restore", f"{old}:{tmp_path}/data/ann", tmp_path / "data/ann", *REPLACING)
    assert all(path.read_bytes() == text for path, text in files.items())
