"""A real mergerfs, which shows no error for a disk that has gone, and only the first disk's times."""

import os
import shutil

import pytest

from conftest import require
from mounts import Local, needs_root, unmount
from odd_sources import FEW, fill, held_at, saved
from pools import Merged, Union, under_clock
from programs import run, wait_until
from trees import write

pytestmark = needs_root


@pytest.fixture
def union(repo, owned, tmp_path):
    """Three files on each of two disks."""
    for program in ("mergerfs", "faketime"):
        require(program, "./dev installs it")
    # A directory that has just changed is listed again, whatever its times say.
    repo.prefix = list(under_clock("+2d"))
    made = owned(Union, "a", "b", path=tmp_path / "site/pool")
    write(made.disk("a") / "ann/gate", b"text")
    fill(made.disk("a") / "ann/data", 2)
    fill(made.disk("b") / "ann/data/run")
    return made


def held_before_data(repo, union, *options):
    """When `ann` has been listed, and `ann/data` has not."""
    gate = write(union.disk("a") / "ann/gate", b"changed")
    return held_at(gate, repo, union.path, "--json", *options, reads=0)


def night(repo, *source, code=0):
    summary = repo.backup(*source, *FEW, code=code)
    return summary["verdict"], summary["files"]


@pytest.mark.parametrize("crossed", [False, True])
def test_a_disk_whose_size_the_system_disk_makes_up_for_loses_no_file(repo, union, crossed):
    source = (union.path.parent, "--cross-mounts") if crossed else (union.path,)
    assert night(repo, *source) == ("complete", 6)
    union.unplug("b")
    (union.path / "ann/data/f0").unlink()
    for _ in range(2):
        assert night(repo, *source, code=3) == ("partial", 6)
    union.plug("b", union.disk("b"))
    assert night(repo, *source) == ("complete", 5)


@pytest.mark.parametrize("nights_before", [0, 1])
def test_a_disk_that_goes_during_the_walk_is_missed(repo, union, nights_before):
    for _ in range(nights_before):
        night(repo, union.path)
    with held_before_data(repo, union) as backup:
        union.unplug("b")
    summary = backup.wait(3).lines("summary")[0]
    assert (summary["verdict"], summary["files"]) == ("partial", 6 if nights_before else 3)
    union.plug("b", union.disk("b"))
    assert night(repo, union.path) == ("complete", 6)


def test_a_new_disk_ends_the_doubt_only_when_it_has_all_the_files(repo, union):
    night(repo, union.path)
    union.unplug("b")
    new = union.make_disk("new")
    union.plug("b", new)
    assert night(repo, union.path, code=3) == ("partial", 6)
    write(new / "ann/data/run/f0", b"run 0")
    assert night(repo, union.path, code=3) == ("partial", 6)
    repo("forget", "--keep-last", 1)
    assert saved(repo, "ann/data/run/f2", code=None) == b"run 2"
    shutil.copytree(union.disk("b"), new, dirs_exist_ok=True)
    assert night(repo, union.path) == ("complete", 6)
    (union.path / "ann/data/run/f0").unlink()
    assert night(repo, union.path) == ("complete", 5)


def test_a_disk_that_was_added_is_sound_and_is_missed_though_none_of_its_files_was_saved(repo, union):
    night(repo, union.path)
    union.add("c")
    (union.path / "ann/data/run/f0").unlink()
    assert night(repo, union.path) == ("complete", 5)
    fill(union.disk("c") / "ann/new")
    union.unplug("c")
    for _ in range(2):
        assert night(repo, union.path, code=3) == ("partial", 5)
    for options in (["--accept-missing"], []):
        assert night(repo, union.path, *options) == ("complete", 5)
    union.plug("c", union.disk("c"))
    assert night(repo, union.path) == ("complete", 8)


def test_a_disk_of_a_union_that_is_a_branch_of_another_is_missed(repo, union, owned):
    tiers = owned(Merged, union.make_disk("fast"), union.path)
    assert night(repo, tiers.path) == ("complete", 6)
    union.unplug("b")
    assert night(repo, tiers.path, code=3) == ("partial", 6)
    union.plug("b", union.disk("b"))
    (union.path / "ann/data/run/f0").unlink()
    assert night(repo, tiers.path) == ("complete", 5)


def test_a_disk_that_dies_with_its_top_in_the_cache_loses_no_file(repo, union, owned):
    disk = owned(Local, "ext4", size="32M")
    fill(disk.path / "ann/data/run")
    pool = owned(Merged, union.disk("a"), disk.path)
    assert night(repo, pool.path) == ("complete", 6)
    # Nothing of a copy is in the cache.
    run("fsfreeze", "--freeze", disk.path)
    run("fsfreeze", "--unfreeze", disk.path)
    copy = disk.image.with_name("copy")
    shutil.copy(disk.image, copy)
    unmount(disk.path)
    assert disk.mount(copy) is None
    assert "ann" in os.listdir(disk.path)
    os.truncate(copy, 0)
    run("losetup", "--set-capacity", run("findmnt", "--noheadings", "--output", "SOURCE", disk.path).stdout.strip())
    assert night(repo, pool.path, code=3) == ("partial", 6)


def test_a_branch_that_a_sandbox_does_not_show_is_not_taken_for_down(repo, union):
    showing = f"mount --mkdir --bind {union.disk('a')} {union.system}/a"
    hiding = f'mount -t tmpfs none {union.system} && {showing} && exec "$@"'
    repo.prefix = ["unshare", "--mount", "sh", "-c", hiding, "-", *repo.prefix]
    assert night(repo, union.path) == ("complete", 6)
    (union.path / "ann/data/run/f0").unlink()
    assert night(repo, union.path) == ("complete", 5)


@pytest.mark.parametrize("crossed", [False, True])
def test_a_union_stays_the_same_when_it_is_mounted_with_another_last_disk(repo, union, crossed):
    source = (union.path.parent, "--cross-mounts") if crossed else (union.path,)
    for name in ("bob", "cat"):
        fill(union.disk("b") / name, 1)
    night(repo, *source)
    union.mount_again("a")
    for _ in range(2):
        assert night(repo, *source, code=3) == ("partial", 8)
    union.plug("c", fill(union.make_disk("c"), 1))
    union.mount_again("a", "b", "c")
    summary = repo.backup(*source, *FEW)
    assert (summary["verdict"], summary["mode"], summary["files"]) == ("complete", "rescan", 9)


def test_a_crossed_union_that_an_older_release_knew_by_its_last_branch_hides_nothing(repo, union):
    (union.path / "inner").mkdir()
    inner = fill(union.make_disk("inner"), 1)
    for name in ("b", ""):
        union.mount_again("a", "b", name=name)
        run("mount", "--bind", inner, union.path / "inner")
        assert night(repo, union.path.parent, "--cross-mounts") == ("complete", 7)
        assert repo("skipped", "latest").stdout == ""
    repo("forget", "--keep-last", 1)
    assert len(repo.json("snapshots")) == 1


def test_a_union_of_other_disks_is_refused(repo, union):
    night(repo, union.path)
    for name in ("c", "d"):
        union.plug(name, union.make_disk(name))
    fill(union.disk("c") / "ann/data")
    union.mount_again("c", "d")
    assert "not the same filesystem" in repo("backup", union.path, *FEW, code=1).stderr


def test_a_file_that_is_moved_over_another_on_the_second_disk_during_the_walk_is_found(repo, union):
    write(union.disk("b") / "result", b"replaced")
    with held_before_data(repo, union) as backup:
        (union.disk("b") / "ann/data/run/f0").rename(union.disk("b") / "result")
    assert backup.wait().lines("summary")[0]["verdict"] == "complete"
    assert saved(repo, "result") == b"run 0"


@pytest.mark.parametrize("other_names", [0, 100_000])
def test_a_directory_that_moves_on_the_second_disk_during_the_walk_is_found(repo, union, other_names):
    for number in range(other_names):
        os.mknod(union.disk("a") / f"other{number}")
    with held_before_data(repo, union, "--exclude", "/other*") as backup:
        (union.disk("b") / "ann/data/run").rename(union.disk("b") / "moved")
    summary = backup.wait().lines("summary")[0]
    assert (summary["verdict"], summary["files"]) == ("complete", 6)
    assert saved(repo, "moved/f0") == b"run 0"


def test_no_complete_snapshot_lacks_what_has_moved_on_the_second_disk_between_the_nights_of_a_rescan(repo, union):
    deep = "/".join(["deep"] * 60)
    (union.disk("a") / deep).mkdir(parents=True)
    moving = fill(union.disk("b") / deep / "run")

    def has_listed_the_root():
        """The cap allows far fewer calls than it takes to get to the bottom."""
        summary = repo("backup", union.path, *FEW, "--json", "--max-ops", 20, "--stop-at", "5s", code=4).summary
        return summary["snapshot"] and {b"ann", b"deep"} <= set(repo.paths())
    wait_until(has_listed_the_root, "a short night", 400)
    moving.rename(union.disk("b") / "moved")
    repo.backup(union.path, *FEW, "--stop-at", "1h", "--max-ops", 0, code=None)
    assert night(repo, union.path) == ("complete", 9)
    assert {line["files"] for line in repo.json("snapshots") if line["verdict"] == "complete"} == {9}
