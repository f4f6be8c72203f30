"""What a restore that was stopped still gets wrong (journal/a-restore-that-stood-still.md)."""

import os

import pytest

from mounts import Local, needs_root
from restore.test_restore_resuming import JOBS, give_room
from trees import MIB, write

pytestmark = needs_root


class WrongContents(Exception):
    pass


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=WrongContents, reason="known issue: " + reason)


def expect(path, contents):
    if path.read_bytes() != contents:
        raise WrongContents(path)


@pytest.fixture
def out(repo, owned, tmp_path):
    """It is full once the small files are in, which come before the large one."""
    write(tmp_path / "source/doc", b"january")
    write(tmp_path / "source/large", os.urandom(6 * MIB))
    repo.backup(tmp_path / "source")
    path = owned(Local, "tmpfs").path
    write(path / "doc", b"garbage")
    give_room(path, 2)
    return path


def stopped(repo, out, tmp_path, order=None):
    options = ("--in-order", write(tmp_path / "order", order), *JOBS) if order else JOBS
    command = ("restore", "latest", out, "--overwrite", "if-changed", "--scratch", tmp_path / "scratch", *options)
    repo(*command, code=4)
    give_room(out, 64)
    return command


@known_issue("a run that join finishes has no second pass")
def test_join_sees_what_was_rewritten_during_the_stop(repo, out, tmp_path):
    stopped(repo, out, tmp_path)
    assert (out / "doc").read_bytes() == b"january"
    write(out / "doc", b"garbage")
    if repo("join", "--scratch", tmp_path / "scratch", *JOBS, code=None).code == 0:
        expect(out / "doc", b"january")


@known_issue("join does not know that the snapshot is outdated")
def test_join_replaces_nothing_that_was_written_since(repo, out, tmp_path):
    stopped(repo, out, tmp_path, b"large")
    write(out / "doc", b"june")
    repo.backup(tmp_path / "source")
    repo("join", "--scratch", tmp_path / "scratch", *JOBS, code=None)
    expect(out / "doc", b"june")


@known_issue("the receipts of an aborted restore count for the same snapshot")
def test_a_restore_after_an_abort_vouches_only_for_what_it_has_seen(repo, out, tmp_path):
    command = stopped(repo, out, tmp_path, b"doc")
    repo("abort", "--scratch", tmp_path / "scratch")
    write(out / "doc", b"garbage")
    if repo(*command, code=None).code == 0:
        expect(out / "doc", b"january")


@known_issue("the second pass cannot tell a user's work from damage")
def test_a_resumed_restore_spares_an_edit_of_a_finished_file(repo, out, tmp_path):
    command = stopped(repo, out, tmp_path)
    assert (out / "doc").read_bytes() == b"january"
    write(out / "doc", b"an edit")
    repo(*command, code=None)
    expect(out / "doc", b"an edit")
