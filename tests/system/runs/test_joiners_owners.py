"""All machines must map ids alike. `join` tests that on a sample, and asks nobody about any other entry."""

import os

import pytest

from mounts import needs_root
from odd_sources import Quirky, assert_restores_as, listed
from runs.test_joiners import ONE, fill, machine, stop_early
from trees import write

pytestmark = needs_root


@pytest.fixture
def site(owned, request):
    """A mount, and a machine that has another of the same files at that path."""
    first, second = owned(Quirky), owned(Quirky, *getattr(request, "param", ()))
    second.stop()
    second.shown = first.shown
    second.mount()
    return first, machine(f"mount --bind {second.path} {first.path}")


def test_a_sound_joiner_lists_nothing_once_the_command_is_lost(repo, site):
    mount, elsewhere = site
    for number in range(40):
        os.chown(write(mount.shown / f"a/b/c/d/{number}", b"text"), 1000 + number, 100)
    command = repo.start("backup", mount.path, *ONE, "--max-ops", 1)
    command.wait_for("progress", lambda line: line["phase"] == "walk")
    command.kill()
    repo("limit", "--max-ops", 0)
    repo.start("join", *ONE, prefix=elsewhere).wait()
    assert repo.json("snapshots")[0]["verdict"] == "complete" and not listed(repo)
    assert_restores_as(repo, mount.shown)


@pytest.mark.parametrize("site, owner", [(["other-1042"], (1042, 0)), (["root-1042"], (1042, 0)),
                                         (["other-group-1042"], (0, 1042))], indirect=["site"])
@pytest.mark.parametrize("place", ["7/a/b/diary", "homes/late"])
def test_a_joiner_that_maps_one_id_otherwise_takes_no_work(repo, site, owner, place):
    mount, elsewhere = site
    for number in range(40):
        os.chown(write(mount.shown / f"homes/{number}"), 2000 + number, 3000 + number)
    for number in range(8):
        fill(mount.shown / str(number), 17)
    os.chown(write(mount.shown / place), *owner)
    stop_early(repo, "backup", mount.path)
    assert "shows {}:{}".format(*owner) in repo.start("join", *ONE, prefix=elsewhere).wait(code=1).stderr
    assert repo.json("status")[0]["saved"] == 0


@pytest.mark.parametrize("site", [["other-1042"]], indirect=True)
def test_a_command_that_maps_one_user_otherwise_resumes_nothing(repo, site):
    mount, elsewhere = site
    os.chown(file := write(mount.shown / "a/b/c/diary"), 1042, 0)
    os.utime(file, (1, 1))
    stop_early(repo, "backup", mount.path)
    assert "shows 1042:0" in repo.start("backup", mount.path, *ONE, prefix=elsewhere).wait(code=1).stderr


@pytest.mark.parametrize("site", [["other-1042"]], indirect=True)
def test_large_files_are_read_by_machines_that_show_them_with_different_owners(repo, site):
    """The files come too late for the sample, and then stand still."""
    mount, elsewhere = site
    (deep := mount.shown.joinpath(*"abcdefghijkl")).mkdir(parents=True)
    stop_early(repo, "backup", mount.path)
    files = [write(deep / str(number), os.urandom(24 << 20)) for number in range(3)]
    for file in files:
        os.chown(file, 1042, 0)
    repo("limit", "--max-ops", 1)
    command = repo.start("backup", mount.path, *ONE)
    joiner = repo.start("join", *ONE, prefix=elsewhere)
    command.wait_for("progress", lambda line: line["jobs"] == 2)
    repo("limit", "--max-ops", 0, "--max-rate", "40M")
    assert command.wait(code=None).summary["skipped"] == 0
    joiner.wait()
    for file in files:
        assert repo("dump", "latest", file.relative_to(mount.shown), code=None).out == file.read_bytes()


def test_a_chgrp_in_the_second_of_the_last_change_does_not_stop_a_resume(repo, owned):
    mount = owned(Quirky, "whole-seconds")
    os.chown(file := write(mount.shown / "a/diary"), 0, 1042)
    os.utime(file, (1, 1))
    stop_early(repo, "backup", mount.path)
    mount.stop()
    mount.quirks = ("whole-seconds", "other-group-1042")  # as such a chgrp shows
    mount.mount()
    assert "resuming" in repo("backup", mount.path, *ONE).stderr
