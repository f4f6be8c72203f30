"""`forget` removes no last copy unasked, and nothing by a slip or by a wrong clock."""

import datetime
import os
import shutil

import pytest

from conftest import require
from mounts import NOBODY, Local, needs_root
from odd_sources import Quirky
from trees import flip, write

SMALL = ("--jobs", 1, "--walkers", 1)
PLAIN_USER = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]


@pytest.fixture
def tree(tmp_path):
    for number in range(9):
        write(tmp_path / f"tree/files/{number}", b"text")
    return tmp_path / "tree"


def night(repo, tree, *options, **more):
    return repo.backup(tree, "--name", "home", *SMALL, *options, **more)["snapshot"]


def kept(repo, *options, code=0):
    """What stays beside the newest."""
    repo("forget", "--keep-last", 1, *options, code=code)
    return [line["id"] for line in repo.json("snapshots")][:-1]


def test_a_sound_snapshot_stays_until_the_damaged_files_are_stored_again(repo, tree):
    sound = night(repo, tree)
    shutil.rmtree(repo.path / "packs" / night(repo, tree, "--full"))
    repo("check", *SMALL, code=1)
    assert kept(repo, code=1) == [sound]
    night(repo, tree)
    assert kept(repo) == []


def test_a_name_is_never_an_id(repo, tree):
    first = night(repo, tree)
    night(repo, tree)
    assert "8 digits" in repo("forget", first[:7], code=2).stderr
    repo.backup(tree, "--name", first[:8], *SMALL)
    for command in ("forget", "ls"):
        assert "--source" in repo(command, first[:8], code=2).stderr
    repo("forget", first[:9])


@needs_root
@pytest.mark.parametrize("end", ["returns", "given up"])
def test_a_stray_file_on_a_bare_mount_point_does_not_stand_for_the_disk(repo, owned, tree, end):
    disk = owned(Local, "ext4", tree / "data")
    write(disk.path / "result", b"text")
    long_ago = ["--time", datetime.date.today() - datetime.timedelta(40)] * (end == "given up")
    before = night(repo, tree, "--cross-mounts", *long_ago)
    disk.stop()
    write(disk.path / "job.log")
    for _ in range(3):
        night(repo, tree, "--cross-mounts", *long_ago, code=None)
        assert kept(repo, code=None) == [before]
    kept(repo, code=3 if long_ago else 0)
    if end == "returns":
        assert disk.mount() is None
        # On the first of these the disk is itself a new blind place.
        for _ in range(2):
            night(repo, tree, "--cross-mounts", code=None)
    assert before not in kept(repo, *["--force"] * bool(long_ago))


@needs_root
@pytest.mark.parametrize("way", ["renamed", "renamed above", "removed"])
def test_what_happens_to_a_bare_mount_point_does_not_give_up_the_disk(repo, owned, tree, way):
    if way == "renamed above":
        mock = owned(Quirky)
        shutil.copytree(tree, mock.shown, dirs_exist_ok=True)
        (mock.shown / "study/data").mkdir(parents=True)
        tree, shown = mock.path, mock.shown
    disk = owned(Local, "tmpfs", tree / "study/data")
    write(disk.path / "result", b"text")
    before = night(repo, tree, "--cross-mounts")
    disk.stop()
    if way == "renamed above":
        (shown / "study").rename(shown / "paper")
    else:
        disk.path.rmdir() if way == "removed" else disk.path.rename(tree / "study/broken")
    for _ in range(2):
        night(repo, tree, "--cross-mounts")
        assert kept(repo) == [before]


@needs_root
def test_a_disk_that_moves_or_is_excluded_keeps_no_snapshot(repo, owned, tree):
    disk = owned(Local, "tmpfs", tree / "study/data")
    write(disk.path / "result", b"text")
    night(repo, tree, "--cross-mounts")
    disk.path = (tree / "study").rename(tree / "paper") / "data"
    for options in ((), ("--exclude", "/paper")):
        night(repo, tree, "--cross-mounts", *options)
        assert kept(repo) == []


@needs_root
@pytest.mark.parametrize("way", ["covered", "away"])
def test_hidden_files_keep_a_copy_when_a_directory_above_them_is_missed_once(repo, owned, tree, way):
    repo.prefix = PLAIN_USER
    options = ["--cross-mounts"] * (way == "away")
    disk = owned(Local, "tmpfs", tree / "study/data") if options else None
    write(tree / "study/data/result", b"text")
    shutil.chown(write(tree / "closed/a").parent, NOBODY)
    night(repo, tree, *options)
    disk.stop() if disk else owned(Local, "tmpfs", tree / "study/data")
    night(repo, tree, *options, code=None)
    (tree / "study").rename(tree / "closed/study")
    for mode in (0o700, 0o755, 0o755):
        (tree / "closed").chmod(mode)
        night(repo, tree, *options, code=None)
        snapshots = [*kept(repo), "latest"]
        assert any("result" in repo("ls", "-R", "--with-lost", snapshot).stdout for snapshot in snapshots)
    (tree / "closed/study").rename(tree / "study")  # where its mount is looked for


def test_a_date_does_not_silently_give_what_a_slow_clock_has_dated(repo, tree):
    require("faketime", "it is in Debian's faketime")
    year = datetime.date.today().year + 2
    repo.env["FAKETIME_DONT_FAKE_MONOTONIC"] = "1"
    for time, text in (("02 12:00", b"sound"), ("04 12:00", b"later"), ("02 13:00", b"ruined")):
        write(tree / "thesis", text)
        repo.prefix = ["faketime", f"{year}-02-{time}"]
        night(repo, tree)
    answer = repo("dump", f"{year}-02-02", "thesis")
    assert answer.out == b"sound" and "a clock was wrong" in answer.stderr


def test_latest_tells_of_a_snapshot_with_later_contents(repo, tree):
    present = night(repo, tree)
    for day in ("2020-01-01", "2020-02-01"):
        night(repo, tree, "--time", day)
        assert present in repo("ls", "latest").stderr
    night(repo, tree)
    assert repo("ls", "latest").stderr == ""


@needs_root
def test_a_lost_manifest_does_not_take_what_waits_in_lost_along(repo, tree):
    repo.prefix = PLAIN_USER
    shutil.chown(write(tree / "closed/a").parent, NOBODY)
    (tree / "closed").chmod(0o700)
    night(repo, tree, code=3)
    (tree / "files/0").rename(tree / "closed/0")
    _, damaged = (night(repo, tree, code=3) for _ in range(2))
    for folder in ("manifests", "twin/manifests"):
        shutil.rmtree(repo.path / folder / damaged)
    night(repo, tree, "--full", code=3)
    repo("forget", damaged)
    kept(repo, "--prune", *SMALL)
    [lost] = [path for path in repo("ls", "latest", "--with-lost", "-R", "-0").out.split(b"\0") if path.endswith(b"/0")]
    assert repo("dump", "latest", os.fsdecode(lost), "--with-lost", code=None).out == b"text"


@needs_root
def test_a_sound_version_outlasts_a_night_that_cannot_read_the_damaged_file(repo, tree):
    repo.prefix = PLAIN_USER
    sound = night(repo, tree)
    file = write(tree / "files/0", b"later")
    damaged = night(repo, tree, "--full")
    shutil.rmtree(repo.path / "packs" / damaged)
    repo("check", *SMALL, code=1)
    repo("forget", damaged, code=1)
    shutil.chown(file, NOBODY)
    file.chmod(0o600)
    night(repo, tree, code=3)
    assert sound in kept(repo, code=1)
    assert sound not in kept(repo, "--force")
    night(repo, tree, code=3)
    kept(repo)


def test_the_damaged_newest_snapshot_of_a_retired_source_can_be_given_up(repo, tree):
    repo("forget", night(repo, tree), "--force", code=1)
    damaged = night(repo, tree, "--full")
    shutil.rmtree(repo.path / "packs" / damaged)
    repo("check", *SMALL, code=None)
    repo("forget", damaged, "--force")
    repo("check", *SMALL)
    # The one before stands for it.
    assert "home" in repo("status").stdout
    repo("projects")
    assert "not the same" in repo("backup", tree / "files", "--name", "home", *SMALL, code=1).stderr
    night(repo, tree)
    assert kept(repo, "--prune", *SMALL) == []
    repo("check", "--read-data", *SMALL)


@needs_root
def test_a_damaged_copy_of_an_unreadable_file_keeps_no_later_night_out_of_a_copy(repo, tree, tmp_path):
    repo.prefix = PLAIN_USER
    write(tree / "files/0", os.urandom(99_999))
    flip(max((repo.path / "packs" / night(repo, tree)).iterdir(), key=os.path.getsize))
    repo("check", "--read-data", *SMALL, code=None)
    shutil.chown(successor := write(tree / "draft", b"later", 0o600), NOBODY)
    successor.rename(tree / "files/0")
    later = night(repo, tree, code=None)
    repo.new_copy(copy := tmp_path / "copy", *SMALL, code=None)
    assert later in [line["id"] for line in repo.json("-r", copy, "snapshots")]
