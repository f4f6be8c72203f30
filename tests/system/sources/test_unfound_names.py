"""A name that is listed, and that no lookup or no open finds, has not been deleted."""

import os
import time

import pytest

from mounts import needs_root
from odd_sources import FEW, Quirky, assert_restores_as, fill, held_at, listed, saved
from programs import wait_until
from trees import write

pytestmark = needs_root
IDS = pytest.mark.parametrize("ids", [[], ["stable-ids"]], ids=["by-path", "stable"])


def remount(mock, *quirks):
    mock.stop()
    mock.quirks = quirks
    mock.mount()


def make_tree(mock):
    fill(mock.shown / "top/odd directory")
    write(mock.shown / "top/odd file", b"text")
    write(mock.shown / "top/plain")


@IDS
@pytest.mark.parametrize("fault", ["unfound", "unopened", "unread"])
def test_saved_names_keep_their_copies_night_after_night(repo, owned, ids, fault):
    mock = owned(Quirky, *ids)
    make_tree(mock)
    repo.backup(mock.path, *FEW)
    paths = repo.paths()
    remount(mock, fault, *ids)
    for _ in range(2):
        night = repo.backup(mock.path, *FEW, code=3)
        assert night["errors"] > 0 and night["unproved"] == 0
        assert repo.paths() == paths and saved(repo, "top/odd file", None) == b"text"
        assert listed(repo) == {b"top/odd directory", *([] if fault == "unread" else [b"top/odd file"])}
    remount(mock, *ids)
    repo.backup(mock.path, *FEW)
    assert_restores_as(repo, mock.shown)


@IDS
@pytest.mark.parametrize("fault", ["unfound", "unopened"])
def test_new_names_are_errors_until_they_are_excluded(repo, owned, ids, fault):
    mock = owned(Quirky, fault, *ids)
    make_tree(mock)
    assert repo.backup(mock.path, *FEW, code=3)["errors"] == 2
    assert listed(repo) == {b"top/odd directory", b"top/odd file"}
    repo.backup(mock.path, *FEW, "--exclude", "odd*")


def test_nights_from_lists_do_not_forget_such_a_name(repo, owned, tmp_path):
    mock = owned(Quirky, "stable-ids")
    make_tree(mock)
    repo.backup(mock.path, *FEW, "--changes", write(tmp_path / "list", b"from 0\nend 1\n"))
    remount(mock, "stable-ids", "unfound")
    for text in (b"from 1\nlook top/odd file\nend 2\n", b"from 2\nend 3\n"):
        assert repo.backup(mock.path, *FEW, "--changes", write(tmp_path / "list", text), code=3)["mode"] == "list"
        assert saved(repo, "top/odd file", None) == b"text"


def test_a_name_that_goes_after_its_listing_is_no_error(repo, owned):
    mock = owned(Quirky, "stable-ids")
    files = list(fill(mock.shown / "top", 400).iterdir())
    with held_at(files[0], repo, mock.path) as backup:
        for file in files[1:]:
            file.unlink()
    assert backup.wait().summary["verdict"] == "complete"


def test_a_name_that_a_still_directory_fails_to_find_for_a_while_is_saved(repo, owned):
    """So it looks to a client that goes by paths, while a directory above is moved to and fro."""
    mock = owned(Quirky, "lookup-numbers", "elusive")
    os.utime(write(mock.shown / "top/odd file", b"text").parent, (1e9, 1e9))
    repo.backup(mock.path, *FEW)
    assert saved(repo, "top/odd file") == b"text"


def test_a_large_directory_that_changes_keeps_such_names_and_loses_only_the_deleted(repo, owned):
    mock = owned(Quirky, "stable-ids")
    top = fill(mock.shown / "top", 300)
    files, filler = list(top.iterdir()), write(top / "x")
    for number in range(18500):
        os.link(filler, top / f"x{number}")
    for number in range(200):
        write(top / f"odd {number}", b"text")
    for name in os.listdir(top)[:-1000]:  # only a whole listing shows those that stay
        if name.startswith("odd"):
            (top / name).unlink()
    odd = {b"top/" + path.name.encode() for path in top.glob("odd*")}
    repo.backup(mock.path, *FEW, "--exclude", "x*")
    remount(mock, "stable-ids", "unfound")
    with held_at(fill(top, len(files)), repo, mock.path, "--exclude", "x*", inside=True) as backup:
        for file in files:
            file.unlink()
    assert backup.wait(code=3).summary["errors"] == len(odd) > 0
    paths = set(repo.paths())
    assert odd <= paths & listed(repo) and len(paths - odd) < len(files) / 2


def test_a_file_whose_listing_shows_another_number_has_not_left_its_name(repo, owned):
    mock = owned(Quirky, "stable-ids", "listed-numbers")
    newest = fill(mock.shown / "still").stat().st_ctime
    wait_until(lambda: time.time() > newest + 0.1, "a tick of the clock")
    mock.shown.touch()
    wait_until(lambda: time.time() > newest + 5.1, "a server's directory to settle")
    assert repo.backup(mock.path, *FEW)["files"] == 3
    assert listed(repo) == set()
