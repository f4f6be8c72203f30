"""An owner that only a joining machine has seen."""

import os

import pytest

from mounts import needs_root
from odd_sources import Quirky
from programs import wait_until
from runs.test_joiners import ONE, fill, machine, stop_early

pytestmark = needs_root


@pytest.fixture
def mounts(repo, owned, request):
    """A run is open on the first. The second shows the user 1042 as another, whose files lie beyond the sample."""
    true, false = owned(Quirky), owned(Quirky, getattr(request, "param", "other-1042"))
    false.stop()
    false.shown = true.shown
    false.mount()
    for directory in range(16):
        fill(true.shown / str(directory), 16)
        fill(true.shown / f"{directory}/a/b", 2)
        os.chown(true.shown / f"{directory}/a/b/0", 1042, 0)
        os.chown(true.shown / f"{directory}/a/b/1", 3000, 0)
    stop_early(repo, "backup", true.path)
    return true.path, machine(f"mount --bind {false.path} {true.path}")


def listed(repo):
    return {line["path"] for line in repo.json("skipped", "latest") if "reason" in line}


def has_warned(joiner):
    return "backup command shows 1042:0" in joiner.err.read_text() + joiner.out.read_text()


def test_without_the_command_a_joiner_lists_each_owner_that_it_alone_has_seen(repo, mounts):
    path, elsewhere = mounts
    repo.start("join", *ONE, prefix=elsewhere).wait()
    assert listed(repo) == {f"{directory}/a/b/{name}" for directory in range(16) for name in "01"}
    assert list(repo.path.glob("ledger/**/*unanswered*")), "other walkers would wait in vain too"
    repo.backup(path, *ONE)
    assert not list(repo.path.glob("ledger/**/*unanswered*"))
    assert not listed(repo) and len(repo("find", "latest", "--owner", 1042).out.splitlines()) == 16


def test_the_command_confirms_or_corrects_what_a_joiner_sees(repo, mounts):
    path, elsewhere = mounts
    command = repo.start("backup", path, *ONE, "--max-ops", 40)
    joiner = repo.start("join", *ONE, prefix=elsewhere)
    wait_until(lambda: has_warned(joiner) or not joiner.running(), "the joiner's warning")
    repo("limit", "--max-ops", 0, code=None)
    command.wait()
    assert has_warned(joiner) and listed(repo) <= {f"{directory}/a/b/0" for directory in range(16)}
    assert len(repo("find", "latest", "--owner", 1042).out.splitlines()) == 16


@pytest.mark.parametrize("command_lives", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="README: only the command can tell, and it is gone"))])
@pytest.mark.parametrize("mounts", ["root-1042"], indirect=True)
def test_an_owner_that_a_joiner_shows_as_a_known_one_is_not_saved_so(repo, mounts, command_lives):
    path, elsewhere = mounts
    command = repo.start("backup", path, *ONE, "--max-ops", 40) if command_lives else None
    joiner = repo.start("join", *ONE, prefix=elsewhere)
    if command:
        wait_until(lambda: has_warned(joiner) or not joiner.running(), "the joiner's warning")
        repo("limit", "--max-ops", 0, code=None)
    (command or joiner).wait()
    right = {line["path"] for line in repo.json("find", "latest", "--owner", 1042) if "path" in line}
    assert {f"{directory}/a/b/0" for directory in range(16)} <= right | listed(repo)
    assert has_warned(joiner) or not command
