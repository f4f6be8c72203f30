"""A restore that replaces files stands still, and others write to its target meanwhile."""

import os
import signal

import pytest

from programs import wait_until
from sample_tree import assert_same
from trees import write

JOBS = ("--jobs", 1, "--walkers", 1, "--checkpoint-interval", 0.05)


def fill(tree, count, size):
    for number in range(count):
        write(tree / "d" / str(number), os.urandom(size))
    return tree


def interrupt(restore):
    restore.process.send_signal(signal.SIGINT)
    restore.wait(code=None)


def test_what_was_rewritten_during_the_stop_is_restored_again(repo, tmp_path):
    source, out = fill(tmp_path / "source", 400, 100_000), fill(tmp_path / "out", 400, 1)
    repo.backup(source)
    command = ("restore", "latest", out, "--overwrite", "if-changed", *JOBS)
    restore = repo.start(*command, "--max-rate", "16M")
    restore.wait_for("checkpoint", lambda line: line["saved"] > 0)
    interrupt(restore)
    fill(out, 400, 2)
    repo(*command, "--max-rate", 0)
    assert_same(source, out)


@pytest.mark.parametrize("rule", ["if-changed", "always"])
def test_an_outdated_snapshot_replaces_nothing_that_was_written_since(repo, tmp_path, rule):
    tree = fill(tmp_path / "tree", 20, 100_000)
    write(tree / "urgent", b"january")
    write(tree / "edited", b"january")
    os.link(write(tree / "ruined", b"january"), tree / "link")
    begun = repo.backup(tree)["snapshot"]
    fill(tree, 20, 1)
    write(tree / "ruined", b"garbage")
    command = ("restore", "latest", tree, "--overwrite", rule, "--in-order", write(tmp_path / "order", b"urgent\nd\n"))
    restore = repo.start(*command, *JOBS, "--max-rate", "1K")
    wait_until(lambda: repo.json("receipts"), "the first receipt")
    interrupt(restore)
    for name in ("urgent", "edited"):
        write(tree / name, b"june")
    repo.backup(tree)
    assert "urgent" not in [line["path"] for line in repo(*command, "--dry-run", "--json").lines("action")]
    result = repo(*command, *JOBS, "--max-rate", 0, "--json", code=3)
    assert result.summary["snapshot"] == begun
    assert [(line["kind"], line["path"]) for line in result.lines("remark")] == [("kept", "edited")]
    assert [(tree / name).read_bytes() for name in ("urgent", "edited")] == [b"june"] * 2
    assert [(tree / name).read_bytes() for name in ("ruined", "link")] == [b"january"] * 2
