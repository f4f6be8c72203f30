"""An erasure also takes the names that lie outside the catalog's tree, and the files that had the same bytes."""

import os
import shutil

import pytest

from mounts import needs_root
from programs import run
from tapes import Hsm
from trees import MIB, write
from upkeep import test_erase
from upkeep.test_erase import ERASE, LEAVER, SMALL, back_up, holders, kinds, text

plain, home = test_erase.plain, test_erase.home
BY_PATH = ("--path", LEAVER)
either_way = pytest.mark.parametrize("what", [BY_PATH, pytest.param(("--owner", 1005), marks=needs_root)],
                                     ids=["path", "owner"], indirect=True)


@pytest.fixture
def what(request, home):
    if request.param != BY_PATH:
        run("chown", "-R", 1005, home / LEAVER)
    return request.param


def excluding(*patterns):
    return [word for pattern in patterns for word in ("--exclude", pattern)]


@either_way
def test_no_pattern_keeps_an_erased_name_and_the_others_stay(plain, home, what):
    others = "*.tmp", "/other/d1", "file3"
    back_up(plain, home, "--first", home / LEAVER, "--projects", f"/{LEAVER}/*",
            *excluding(f"/{LEAVER}/0-SECRET/*", f"!/{LEAVER}/0-SECRET/3-SECRET", f"/{LEAVER}/never-SECRET"))
    for pattern in (f"{LEAVER}/", f"/{LEAVER}*", f"/{LEAVER}"):
        back_up(plain, home, *excluding(pattern, *others))
    plain(*ERASE, *what)
    plain("prune")
    assert holders(plain.path) == []
    plain("check")
    for pattern, path in zip(others, ("a.tmp", "other/d1", "other/d0/file3")):
        assert plain.json("explain", path, code=None)[0]["pattern"] == pattern

    # The blank does not pass for no pattern, or a change log would be trusted to show all that is missing.
    assert "left out" in back_up(plain, home, *excluding(*others))["rescan_reason"]
    assert plain("dump", "latest", f"{LEAVER}/1-SECRET/1-SECRET").out == text(b"SECRET", 300)


def test_a_repetition_takes_the_pattern_that_later_backups_were_given(plain, home):
    back_up(plain, home)
    plain(*ERASE, *BY_PATH)
    back_up(plain, home, *excluding(f"/{LEAVER}"))
    plain(*ERASE, *BY_PATH)
    plain("prune")
    assert holders(plain.path) == []


@either_way
@pytest.mark.parametrize("forgotten", [False, True])
def test_the_receipts_of_restores_go_with_their_paths(plain, home, tmp_path, what, forgotten):
    back_up(plain, home)
    for number, (top, order) in enumerate([("", f"{LEAVER}\nother"), (f":{LEAVER}", "1-SECRET"), (":other", "d1")]):
        plain("restore", f"latest{top}", tmp_path / f"out{number}", *SMALL,
              "--in-order", write(tmp_path / "order", order.encode()))
    if forgotten:
        back_up(plain, home)
        plain("forget", "--keep-last", 1, "--prune")
    plain(*ERASE, *what)
    plain("prune")
    assert holders(plain.path) == []
    assert {"other", "d1"} <= {line.get("path") for line in plain.json("receipts")}


def test_no_name_ever_reaches_etcd(sheaf, etcd, home, tmp_path):
    sheaf.env |= {"SHEAF_NO_ENCRYPTION": "1", "SHEAF_PASSWORD": None}
    sheaf("init", "--ledger", etcd.location)
    back_up(sheaf, home, "--first", LEAVER)
    back_up(sheaf, home, "--changes", write(tmp_path / "list", f"{LEAVER}/1-SECRET/1-SECRET\n".encode()))
    back_up(sheaf, home, *excluding(f"/{LEAVER}"))
    sheaf("backup", home / LEAVER / "mistyped", "--name", "home", code=1)
    assert "mistyped" in sheaf("status", code=None).stdout
    sheaf(*ERASE, *BY_PATH)
    sheaf("prune")
    log, = tmp_path.glob("etcd-*/m0/data/member")
    assert holders(log, sheaf.path) == []
    assert "an erasure has removed the message" in sheaf("status", code=None).stdout


@pytest.mark.parametrize("size, kind", [(400, ()), (30000, ("--full",)), (5 * MIB, ("--full",))])
def test_files_count_that_had_the_same_path_and_bytes(plain, tmp_path, size, kind):
    home, key, other = tmp_path / "home", text(b"SECRET", size), text(b"public", size)

    def replace(path, contents):
        write(home / "new", contents).rename(home / path)
        back_up(plain, home, *kind)

    write(home / "cy/ssh/key", other)
    back_up(plain, home)
    replace("cy/ssh/key", key)
    # As a restore does, with new ids for the directories too.
    shutil.copytree((home / "cy").rename(tmp_path / "old"), home / "cy")
    back_up(plain, home, *kind)
    os.rename(home / "cy/ssh/key", home / "cy/moved")
    back_up(plain, home)
    replace("cy/moved", key)
    os.rename(home / "cy/moved", home / "last")
    back_up(plain, home)

    assert "cy/ssh/key" in plain(*ERASE, "--path", "last", code=1).stdout
    plain(*ERASE, "--path", "last", "--everywhere")
    plain("prune")
    assert holders(plain.path) == []
    assert plain("dump", plain.json("snapshots")[0]["id"], "cy/ssh/key").out == other


@needs_root
def test_they_count_too_for_a_file_that_the_owner_has_handed_over(plain, tmp_path):
    home = tmp_path / "home"
    os.chown(key := write(home / "key", text(b"SECRET", 400)), 1005, 0)
    back_up(plain, home)
    os.chown(key, 1006, 0)
    back_up(plain, home)
    run("sh", "-c", "cp -a key new && mv new key", cwd=home)
    back_up(plain, home)
    plain(*ERASE, "--owner", 1005, "--everywhere")
    plain("prune")
    assert holders(plain.path) == []


def test_a_predecessor_counts_that_has_stayed_beside_it_for_a_night(plain, tmp_path):
    home = tmp_path / "home"
    write(home / "a/key", text(b"SECRET", 100))
    for change in ("true", "mv a/key a/key~ && cp a/key~ a/key", "rm a/key~ && mv a/key key"):
        run("sh", "-c", change, cwd=home)
        back_up(plain, home)
    plain(*ERASE, "--path", "key", "--everywhere")
    plain("prune")
    assert holders(plain.path) == []


@pytest.mark.parametrize("side_by_side", [True, False])
def test_an_equal_file_stays_if_it_has_only_come_through_the_same_path(plain, tmp_path, side_by_side):
    home = tmp_path / "home"
    for project in ("first", "second"):
        file = write(home / "inbox/data", text(b"equal", 30000))
        back_up(plain, home)
        (home / project).mkdir()
        file.rename(home / project / "data")
        back_up(plain, home)
        if project == "first" and not side_by_side:
            shutil.rmtree(home / project)
    plain(*ERASE, "--path", "first", "--everywhere")
    assert plain("dump", "latest", "second/data").out == text(b"equal", 30000)


def hand_over_a_sparse_copy(repo, home, size, change=":"):
    """Returns the bundles of the successor's night. Only their bytes lead from one file to the other."""
    file = write(home / "leaver/image", b"SECRET" + bytes(size) + b"end")
    back_up(repo, home)
    file.rename(home / "image")
    back_up(repo, home)
    run("sh", "-c", f"cp --sparse=always image new && {change} && mv new image", cwd=home)
    night = back_up(repo, home, "--full")["snapshot"]
    return list(repo.path.glob(f"*/{night}/*.bundle"))


@pytest.mark.parametrize("size", [MIB, 9 * MIB])
def test_a_successor_counts_that_differs_only_in_its_holes(plain, tmp_path, size):
    hand_over_a_sparse_copy(plain, tmp_path / "home", size)
    plain(*ERASE, "--path", "leaver", "--everywhere")
    plain("prune")
    assert holders(plain.path) == []


@pytest.mark.parametrize("at", [7, 5 * MIB, 9 * MIB + 7])
def test_a_successor_with_other_holes_stays_if_one_byte_differs(plain, tmp_path, at):
    hand_over_a_sparse_copy(plain, tmp_path / "home", 9 * MIB, f"printf x | dd of=new bs=1 seek={at} conv=notrunc")
    plain(*ERASE, "--path", "leaver", "--everywhere")
    assert plain("dump", "latest", "image").out == (tmp_path / "home/image").read_bytes()


@pytest.mark.parametrize("size, why", [(MIB, "damage"), (9 * MIB, "damage"), (9 * MIB, "tape")])
def test_a_successor_that_cannot_be_compared_stays_and_is_named(plain, tmp_path, size, why):
    if why == "tape":
        plain("set", "cold", "on")
    for bundle in hand_over_a_sparse_copy(plain, tmp_path / "home", size):
        if why == "damage":
            bundle.unlink()
    if why == "tape":
        Hsm(plain.path, tmp_path / "tapes").archive()
    summary = plain(*ERASE, "--path", "leaver", "--everywhere", "--json", code=3).summary
    assert {"kind": "uncompared", "name": "/image"} in summary["kept_by"] and plain.paths() == [b"image"]
    plain(*ERASE, "--path", "image", code=3 if why == "tape" else 0)
    assert "uncompared" not in kinds(plain.json("erase", "--list")[0])


def test_an_equal_file_stays_if_only_its_directory_has_had_the_same_path(plain, tmp_path):
    home = tmp_path / "home"
    for name in ("trial", "thesis"):
        (home / "new").mkdir(parents=True)
        back_up(plain, home)
        write((home / "new").rename(home / name) / "settings", b"equal")
    back_up(plain, home)
    plain(*ERASE, "--path", "trial/settings")
    assert plain.paths() == [b"thesis", b"thesis/settings", b"trial"]


@needs_root
@pytest.mark.parametrize("pattern, is_deleted", [(f"/{LEAVER}", False), (f"/{LEAVER}/", True), (LEAVER, True)])
def test_a_repetition_by_owner_takes_the_pattern_too(plain, home, pattern, is_deleted):
    run("chown", "-R", 1005, home / LEAVER)
    for patterns in ([], [pattern]):
        if patterns and is_deleted:
            shutil.rmtree(home / LEAVER)
        back_up(plain, home, *excluding(*patterns))
        plain(*ERASE, "--owner", 1005)
    plain("prune")
    assert holders(plain.path) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: a backup records all of its patterns")
def test_a_later_backup_records_no_pattern_with_an_erased_name(plain, home):
    back_up(plain, home)
    plain(*ERASE, *BY_PATH)
    back_up(plain, home, *excluding(f"/{LEAVER}"))
    plain("prune")
    assert holders(plain.path) == []
