"""With --cross-mounts, a mount that comes or goes costs no last copy."""

import pytest

from mounts import Bound, Local, Overlay, needs_root
from odd_sources import BY_PATHS, FEW, assert_restores_as, fill, held_at, listed, saved
from programs import run
from trees import write

pytestmark = needs_root

CROSS = ("--cross-mounts", *FEW)


@pytest.fixture
def tree(owned):
    return owned(Local, "ext4").path / "tree"


@pytest.mark.parametrize("when", ["before the walk", "after the walk", "between two commands"])
def test_a_mount_with_files_that_comes_during_the_run(repo, owned, tree, when):
    fill(tree / "above/data/project")
    disk = fill(owned(Local, "tmpfs").path)
    repo.backup(tree, *CROSS)
    before = repo.paths()
    # A file of several chunks is read once all names are known.
    held = write(tree / "above/data/project/f0", bytes(5 << 20)) if when == "after the walk" else tree / "above"
    with held_at(held, repo, tree, "--cross-mounts") as backup:
        if when == "between two commands":
            backup.kill()
        owned(Bound, disk, tree / "above/data")
    summary = repo.backup(tree, *CROSS, code=3) if when == "between two commands" else backup.wait(3).summary
    assert (summary["verdict"], repo.paths()) == ("partial", before)
    assert b"above/data" in listed(repo) if when == "after the walk" else listed(repo) == {b"above/data"}
    for names in ({b"above/data"}, set()):
        repo.backup(tree, *CROSS)
        assert listed(repo) == names
    assert_restores_as(repo, tree)


@pytest.mark.parametrize("when", ["before the walk", "in the walk"])
@pytest.mark.parametrize("nights_before", [0, 1])
def test_a_mount_that_goes_during_the_run_makes_it_partial(repo, owned, tree, nights_before, when):
    write(tree / "above/data/stray")
    disk = fill(owned(Local, "ext4").path / "disk/a/b").parents[1]
    bound = owned(Bound, disk, tree / "above/data")
    for _ in range(nights_before):
        repo.backup(tree, *CROSS)
    with held_at(disk / "a" if when == "in the walk" else tree / "above", repo, tree, "--cross-mounts") as backup:
        bound.stop()
    assert backup.wait(3).summary["files"] == 3 * nights_before
    assert listed(repo) and b"above/data/stray" not in repo.paths()
    owned(Bound, disk, tree / "above/data")
    repo.backup(tree, *CROSS)
    assert_restores_as(repo, tree)


@pytest.mark.parametrize("how", ["from another mount", "after a rename above", "after a rename on an overlay"])
def test_a_mount_that_was_never_saved_and_goes(repo, owned, tree, how):
    place = tree / "above/project/data"
    if how == "after a rename on an overlay":
        (tree / "above").mkdir(parents=True)
        owned(Bound, owned(Overlay, tree.parent / "layers").path, tree / "above")
    place.mkdir(parents=True)
    fill(tree / "data", 1)
    if how == "from another mount":
        owned(Local, "tmpfs", place)
    bound = owned(Bound, fill(owned(Local, "tmpfs").path), place)
    with held_at(tree / "above", repo, tree, "--cross-mounts") as backup:
        if how != "from another mount":
            bound.path = place = place.parent.rename(tree / "above/renamed") / "data"
        run("umount", place)
    backup.wait(3)
    assert listed(repo) == {bytes(place.relative_to(tree))} and b"data/f0" in repo.paths()


def test_mounts_that_move_or_go_with_their_directories_fail_no_namesake(repo, owned, tree):
    fill(tree / "above/plain/data", 1)
    mounts = {}
    for name in ("moves", "goes"):
        place = fill(tree / "above" / name / "data", 1)
        mounts[name] = owned(Bound, fill(owned(Local, "tmpfs").path), place)
    with held_at(tree / "above", repo, tree, "--cross-mounts") as backup:
        mounts["moves"].path = (tree / "above/moves").rename(tree / "above/moved") / "data"
        run("umount", mounts["goes"].path)
        (tree / "above/goes/data").rename(tree / "above/left")
    assert backup.wait().summary["files"] == 5


@pytest.mark.parametrize("covered", ["files", "a file", "a mount", "nothing", "itself"])
def test_a_mount_that_comes_over_what_was_never_saved(repo, owned, tree, covered):
    place, other = tree / "above/data", owned(Local, "tmpfs").path
    if covered == "a file":
        write(place, b"text")
        other = write(other / "file", b"other")
    else:
        place.mkdir(parents=True)
    if covered == "a mount":
        owned(Local, "tmpfs", place)
    if covered not in ("a file", "nothing"):
        fill(place)
    with held_at(tree / "above", repo, tree, "--cross-mounts") as backup:
        owned(Bound, place if covered == "itself" else other, place)
    code = 0 if covered in ("nothing", "itself") else 3
    backup.wait(code)
    assert listed(repo) == ({b"above/data"} if code else set())
    assert ("covered by a mount" in repo("skipped", "latest").stdout) == bool(code)
    repo("restore", "latest", repo.folder / "copy", *FEW, code=code)
    repo.backup(tree, *CROSS)


def test_a_new_file_that_is_covered_between_its_listing_and_its_reading(repo, owned, tree):
    file = write(tree / "data/large", bytes(9 << 20))
    repo.prefix = BY_PATHS
    with held_at(file, repo, tree, "--cross-mounts") as backup:
        owned(Local, "tmpfs", tree / "data")
    backup.wait(3)
    errors = {line["path"] for line in repo("skipped", "latest", "--json").lines("skipped") if line["error"]}
    assert "data/large" in errors


def test_a_mount_that_comes_with_every_run_is_saved_by_the_second(repo, owned, tree):
    fill(tree / "above/data", 1)
    disk = fill(owned(Local, "tmpfs").path)
    repo.backup(tree, *CROSS)
    for files in (1, 3):
        with held_at(tree / "above", repo, tree, "--cross-mounts") as backup:
            automount = owned(Bound, disk, tree / "above/data")
        assert backup.wait(3).summary["files"] == files
        automount.stop()


@pytest.mark.parametrize("stub", [b"", b"stub"])
def test_a_bound_file_that_goes_away(repo, owned, tree, stub):
    original = write(owned(Local, "tmpfs").path / "file", b"bound")
    bound = owned(Bound, original, write(tree / "file", stub))
    repo.backup(tree, *CROSS)
    bound.stop()
    repo.backup(tree, *CROSS)
    assert (saved(repo, "file", 3), listed(repo)) == (stub or b"bound", {b"file"})
    repo("restore", "latest", tree.with_name("back"), "--jobs", 1, "--walkers", 1, code=3)
    repo.backup(tree, *CROSS)
    assert saved(repo, "file", 0 if stub else 3) == (stub or b"bound")
    owned(Bound, write(original, b"back"), tree / "file")
    repo.backup(tree, *CROSS)
    assert saved(repo, "file", 3 if stub else 0) == b"back"


def test_a_file_that_a_device_covers(repo, owned, tree):
    file = write(tree / "secret", b"text")
    repo.backup(tree, *CROSS)
    owned(Bound, "/dev/null", file)
    for _ in range(2):
        repo.backup(tree, *CROSS)
        assert (saved(repo, "secret", 3), listed(repo)) == (b"text", {b"secret"})


def test_what_a_mount_hides_outlasts_a_full_run_and_goes_once_it_is_excluded(repo, owned, tree):
    disk = owned(Local, "tmpfs", tree / "data")
    fill(disk.path)
    repo.backup(tree, *CROSS)
    before = repo.paths()
    disk.stop()
    repo.backup(tree, *CROSS, "--full")
    assert (repo.paths(), listed(repo)) == (before, {b"data"})
    repo.backup(tree, *CROSS, "--exclude", "/data")
    repo.backup(tree, *CROSS)
    assert (repo.paths(), listed(repo)) == ([b"data"], set())


@pytest.mark.parametrize("old_parent", ["removed", "renamed", "renamed with the mount"])
def test_a_mount_that_is_away_while_its_parent_is_replaced_by_a_copy(repo, owned, tree, old_parent):
    parent = tree / "above/project"
    (parent / "data").mkdir(parents=True)
    disk = fill(owned(Local, "tmpfs").path / "below", 1).parent
    bound = owned(Bound, disk, parent / "data")
    repo.backup(tree, *CROSS)
    if old_parent != "renamed with the mount":
        bound.stop()
    (tree / "copy/data").mkdir(parents=True)
    bound.path = parent.rename(tree / "old") / "data"
    (tree / "copy").rename(parent)
    if old_parent == "removed":
        run("rm", "-r", tree / "old")
    home = b"above/project/data" if old_parent == "removed" else b"old/data"
    for _ in range(2):
        repo.backup(tree, *CROSS)
        assert [path for path in repo.paths() if b"f0" in path] == [home + b"/below/f0"]
        assert b"above/project/data" in repo.paths()
    assert listed(repo) == (set() if old_parent == "renamed with the mount" else {home})
    if old_parent == "removed":
        owned(Bound, disk, parent / "data")
        # Its ids go by its parent's, so for one night it is listed as another filesystem.
        for _ in range(2):
            repo.backup(tree, *CROSS)
        assert_restores_as(repo, tree)


def test_an_empty_file_at_the_former_path_of_a_mount(repo, owned, tree):
    disk = owned(Local, "tmpfs", tree / "project/data")
    fill(disk.path, 1)
    repo.backup(tree, *CROSS)
    disk.path = (tree / "project").rename(tree / "old") / "data"
    write(tree / "project/data", b"")
    repo.backup(tree, *CROSS)
    assert (saved(repo, "project/data"), listed(repo)) == (b"", set())


def test_a_mount_that_comes_on_an_empty_directory_after_the_walk_has_its_name(repo, owned, tree):
    (tree / "above/data").mkdir(parents=True)
    disk = fill(owned(Local, "tmpfs").path)
    with held_at(write(tree / "large", b"x" * (5 << 20)), repo, tree, "--cross-mounts", reads=2) as backup:
        owned(Bound, disk, tree / "above/data")
        write(tree / "above/new")
    backup.wait(0)
    assert b"above/data/f0" in repo.paths()


@pytest.mark.parametrize("held", ["above", "large"])
def test_a_stopped_run_resumes_after_a_rename_above_its_mount(repo, owned, tree, held):
    fill(owned(Local, "tmpfs", fill(tree / "above") / "data").path / "project")
    write(tree / "large", bytes(5 << 20))
    with held_at(tree / held, repo, tree, "--cross-mounts") as backup:
        backup.kill()
    (tree / "above").rename(tree / "renamed")
    try:
        repo.backup(tree, *CROSS)
        assert_restores_as(repo, tree)
    finally:
        (tree / "renamed").rename(tree / "above")
