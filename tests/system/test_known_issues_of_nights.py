"""What nights still get wrong. The README's known issues say how to avoid each."""

import os
import shutil

import pytest

from mounts import Local, needs_root
from programs import run, wait_until
from sample_tree import make_many
from trees import write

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


@needs_root
@known_issue("a file on tape that was never saved leaves the night `complete`")
def test_a_night_that_has_no_copy_of_a_file_is_partial(repo, owned):
    stub = write(owned(Local, "ext4").path / "tree" / "stub")
    run("truncate", "--size=1M", stub)
    os.setxattr(stub, "trusted.SGI_DMI_DMFATTR", b"offline")
    assert repo.backup(stub.parent, *JOBS, code=None)["verdict"] == "partial"


@needs_root
@known_issue("the seal looks for only 64 of the older packs, so `complete` can rest on one that is lost")
def test_a_night_notices_any_lost_pack(repo, owned):
    tree = owned(Local, "tmpfs").path
    # Each night has a pack of its own, and tmpfs numbers files in the order of their making.
    for night in range(65):
        write(tree / f"f{night}", b"%d" % night)
        last = repo.backup(tree, *JOBS)["snapshot"]
    shutil.rmtree(repo.path / "packs" / last)
    repo.backup(tree, *JOBS)
    assert repo("dump", "latest", "f64", code=None).out == b"64"
