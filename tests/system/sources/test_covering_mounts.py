"""A mount that shows what it covers is none. Any other puts what was saved there out of reach."""

import pytest

from mounts import Bound, Local, needs_root
from odd_sources import BY_PATHS, FEW, assert_restores_as, fill, listed, saved
from programs import run
from trees import write

pytestmark = [needs_root, pytest.mark.parametrize("prefix", [[], BY_PATHS], ids=["by-ids", "by-paths"])]


@pytest.fixture
def tree(repo, owned, prefix):
    repo.prefix = prefix
    disk = owned(Local, "ext4").path
    run("mount", "--make-private", disk)
    for name in ("a", "a/b", "a/b/c", "other"):
        fill(disk / "tree" / name)
    repo.backup(disk / "tree", *FEW)
    return disk / "tree"


@pytest.mark.parametrize("places", [["a"], ["a", "a/b", "a/b"], ["a/b/f0"]], ids=" ".join)
@pytest.mark.parametrize("options", [[], ["--cross-mounts"]], ids=["", "crossing"])
def test_what_is_bound_onto_itself_is_read(repo, owned, tree, places, options):
    for place in places:
        owned(Bound, tree / place, tree / place)
    write(tree / "a/b/f0", b"changed")
    write(tree / "a/b/c/new", b"new")
    (tree / "a/b/f1").unlink()
    assert repo.backup(tree, *FEW, *options)["skipped"] == 0
    assert_restores_as(repo, tree)


@pytest.mark.parametrize("below_a_bound_one", [False, True])
@pytest.mark.parametrize("cover, place", [("other", "a/b/c"), ("other/f0", "a/b/c/f0")])
def test_any_other_mount_makes_nights_partial_until_it_is_excluded(repo, owned, tree, below_a_bound_one, cover, place):
    if below_a_bound_one:
        owned(Bound, tree / "a", tree / "a")
    owned(Bound, tree / cover, tree / place)
    for options in ([], [], ["--full"]):
        night = repo.backup(tree, *FEW, *options, code=3)
        assert (night["out_of_reach"], night["errors"], listed(repo)) == (1, 0, {place.encode()})
        assert saved(repo, "a/b/c/f0", 3) == b"c 0"
    assert "--cross-mounts" in repo("skipped", "latest").stdout
    repo.backup(tree, *FEW, "--exclude", f"/{place}")


def test_a_mount_that_is_crossed_or_covers_nothing_saved_leaves_the_night_complete(repo, owned, tree):
    fill(owned(Local, "tmpfs", tree / "new").path)
    repo.backup(tree, *FEW)
    fill(owned(Local, "tmpfs", tree / "a").path)
    repo.backup(tree, *FEW, code=3)
    repo.backup(tree, *FEW, "--cross-mounts")
    assert b"a/b" not in repo.paths()
