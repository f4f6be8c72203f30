"""A restore lets nobody read what the saved directories, modes and ACLs kept from them."""

import os
import shutil

import pytest

from mounts import needs_root, unmount
from programs import Sheaf, run
from restore.scenes import ONE, as_user, lift_caps, readable, remarks, start_until
from sample_tree import assert_same
from trees import write

pytestmark = needs_root
ANN, STRANGER, TEAM, EVERYBODY = 4101, 4102, 700, 100


def leaks(top):
    return readable([path for path in top.rglob("*") if path.is_file()], STRANGER, EVERYBODY)


def rights(path):
    status = path.stat()
    return status.st_mode & 0o7777, status.st_uid, status.st_gid


@pytest.fixture
def source(repo, open_folder):
    source = open_folder / "source"
    for name in ("diary", "thesis", "trial/consent/names"):
        write(source / "ann" / name, os.urandom(100_000))
    run("chown", "-R", f"{ANN}:{TEAM}", source / "ann")
    (source / "ann").chmod(0o2770)
    repo.backup(source, *ONE)
    return source


@pytest.mark.parametrize("urgent", ["ann/thesis", "ann/trial/consent"])
@pytest.mark.parametrize("by_hand", [False, True])
def test_an_urgent_restore_beside_a_whole_one_leaves_a_home_private(repo, source, open_folder, urgent, by_hand):
    out = open_folder / "out"
    restore = start_until(repo, "files", "restore", "latest", out)
    if by_hand:
        (out / "ann").mkdir(exist_ok=True)
    repo("restore", f"latest:{urgent}", out / urgent, code=None)
    assert not leaks(out)
    lift_caps(repo)
    restore.wait()
    assert_same(source, out)


@pytest.mark.parametrize("options", [(), ("--path", "ann/diary"), ("--overwrite", "if-changed")])
def test_a_home_that_was_made_beforehand_is_closed_before_it_is_filled(repo, source, open_folder, options):
    home = open_folder / "out/ann"
    home.mkdir(parents=True)
    restore = start_until(repo, "files", "restore", "latest", home.parent, *options)
    assert not readable([home], STRANGER, EVERYBODY)
    lift_caps(repo)
    restore.wait()
    assert [rights(home / path) for path in (".", "diary")] == [(0o2770, ANN, TEAM), (0o644, ANN, TEAM)]


@pytest.mark.parametrize("path", ["ann/trial/consent", "ann/trial/consent/names", "ann/diary"])
def test_a_restore_in_place_makes_lost_parents_as_they_were_saved(repo, source, path):
    shutil.rmtree(source / "ann")
    repo("restore", f"latest:{source / path}", source / path)
    assert rights(source / "ann") == (0o2770, ANN, TEAM) and rights((source / path).parent)[1] == ANN
    assert not leaks(source) and not os.listxattr((source / path).parent)


@pytest.mark.parametrize("form", ["whole", "path", "top"])
@pytest.mark.parametrize("lost", ["ann/diary", "ann/trial"])
def test_what_goes_into_a_directory_that_stays_too_open_is_closed_itself(repo, source, form, lost):
    run("rm", "-r", source / lost)
    (source / "ann").chmod(0o2775)
    open_before = leaks(source)
    words = {"whole": ("latest", source), "path": ("latest", source, "--path", lost),
             "top": (f"latest:{lost}", source / lost)}[form]
    assert ("inexact", lost) in remarks(repo("restore", *words, "--json", code=3))
    assert leaks(source) == open_before and rights(source / "ann")[0] == 0o2775
    assert readable([source / lost], STRANGER, TEAM)
    repo("restore", "latest", source, "--overwrite", "if-changed")
    assert not leaks(source) and rights(source / "ann/diary")[0] == 0o644


def test_a_project_that_has_gained_a_reader_stays_open_to_its_teams(repo, source):
    run("setfacl", "-R", "-m", "g:701:rX", source / "ann")
    repo.backup(source, *ONE)
    run("setfacl", "-R", "-m", f"u:{STRANGER}:rX", source / "ann")
    files = {write(source / "ann/trial" / path, b"today") for path in ("consent/names", "new")}
    repo("restore", "latest", source, "--path", "ann/trial", "--overwrite", "if-changed", code=3)
    assert readable(files, 9, TEAM) == readable(files, 9, 701) == files
    assert readable(files, STRANGER, EVERYBODY) == {source / "ann/trial/new"}


def test_a_read_only_directory_that_is_made_on_the_way_takes_a_second_restore(owned, open_folder):
    raw = open_folder / "source/raw"
    for name in "ab":
        write(raw / name / "file")
    run("chown", "-R", f"{ANN}:{TEAM}", open_folder)
    raw.chmod(0o555)
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, as_user(ANN, TEAM))
    sheaf.init()
    sheaf.backup(raw.parent, *ONE)
    for name in "ab":
        sheaf("restore", f"latest:raw/{name}", open_folder / "out/raw" / name)


def test_nothing_is_closed_where_the_way_is_still_as_private_or_is_the_users_choice(repo, source, open_folder):
    (source / "ann/trial").chmod(0o750)
    repo.backup(source, *ONE)
    (source / "ann/trial").chmod(0o755)
    shutil.rmtree(source / "ann/trial/consent")
    repo("restore", "latest", source, "--path", "ann/trial/consent")
    repo("restore", "latest:ann/diary", open_folder / "diary")
    repo("restore", "latest:ann/trial/consent", open_folder / "pickup/consent")
    repo("restore", "latest:ann", open_folder / "pickup", "--path", "diary")


@pytest.mark.parametrize("acl", [None, "u:9:rwx"])
def test_a_group_that_is_refused_leaves_its_rights_to_no_other(owned, open_folder, acl):
    marks = write(open_folder / "review/marks", b"marks", 0o660)
    marks.parent.chmod(0o770)
    if acl:
        run("setfacl", "-R", "-m", acl, marks.parent)
    run("chown", "-R", f"{ANN}:{TEAM}", open_folder)
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, as_user(ANN, EVERYBODY))
    sheaf.init()
    sheaf.backup(marks.parent, *ONE)
    out = open_folder / "out"
    sheaf("restore", "latest", out, code=3)
    assert not readable([out], STRANGER, EVERYBODY)
    out.chmod(0o755)
    assert not leaks(out) and bool(readable([out / "marks"], 9, 9)) == bool(acl)


@pytest.mark.parametrize("entry", [f"u:{STRANGER}:-", f"g:{EVERYBODY}:-"])
def test_an_acl_that_is_refused_lets_nobody_in_whom_it_shut_out(repo, open_folder, entry):
    source, out = open_folder / "source", open_folder / "out"
    run("setfacl", "-m", entry, write(source / "exam"), write(source / "course/answers").parent)
    repo.backup(source, *ONE)
    run("mount", "--mkdir", "-t", "ramfs", "ramfs", out)
    try:
        repo("restore", "latest", out, code=3)
        assert not leaks(out)
    finally:
        unmount(out)
