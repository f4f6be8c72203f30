"""What nights still get wrong. The README's known issues say how to avoid each."""

import shutil

import pytest

from mounts import Local, needs_root
from programs import wait_until
from sample_tree import make_many

JOBS = ("--jobs", 1, "--walkers", 2)
# It gives up the log, and opening by id, as a plain user must.
AS_ANY_USER = "--cross-mounts"


def known_issue(what, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=f"known issue: {what}")


def short_night(repo, source, *options):
    """The cap allows far fewer calls than the tree has files."""
    return repo("backup", source, *JOBS, "--json", "--max-ops", 20, "--stop-at", "5s", *options, code=None).summary


def published_short_night(repo, source, *options):
    return wait_until(lambda: (summary := short_night(repo, source, *options))["snapshot"] and summary, "a snapshot")


@needs_root
@known_issue("a short first night on a new filesystem lacks what lies in its pending directories")
def test_a_short_night_on_a_new_filesystem_keeps_what_was_saved(repo, owned):
    old, new = owned(Local, "tmpfs").path, owned(Local, "tmpfs").path
    make_many(old / "tree", 20, 50)
    saved = repo.backup(old / "tree", *JOBS, "--name", "tree")["files"]
    shutil.copytree(old / "tree", new / "tree")
    assert published_short_night(repo, new / "tree", "--name", "tree", "--accept-new-filesystem")["files"] == saved
