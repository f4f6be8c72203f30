"""A restore among live files changes only what was selected, as --overwrite allows."""

import glob
import os
import shutil
import signal
import stat

import pytest

from mounts import AS_NOBODY, NOBODY, Local, needs_root
from programs import Sheaf, run, wait_until
from trees import write


def remarks(result):
    return sorted((line["kind"], line["path"]) for line in result.lines("remark"))


def mode_of(path):
    return stat.S_IMODE(path.lstat().st_mode)


@pytest.fixture
def source(repo, tmp_path):
    tree = tmp_path / "source"
    write(tree / "db/data", b"saved")
    write(tree / "v1", b"first")
    (tree / "empty").mkdir()
    (tree / "current").symlink_to("v1")
    repo.backup(tree)
    return tree


@needs_root
def test_a_read_only_directory_is_opened_and_closed_again_and_keeps_all_that_it_has(owned, open_folder):
    tree = open_folder / "source"
    for name in ("list", "lost"):
        write(tree / "raw" / name, b"saved")
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    run("chown", "-R", f"{NOBODY}:{NOBODY}", open_folder)
    (tree / "raw").chmod(0o555)
    sheaf.init()
    sheaf.backup(tree)
    (tree / "raw/lost").unlink()
    (tree / "raw/list").chmod(0o600)
    os.setxattr(tree / "raw", "user.note", b"mine")
    sheaf("restore", "latest", tree, "--path", "raw/lost")
    assert (tree / "raw/lost").read_bytes() == b"saved"
    assert remarks(sheaf("restore", "latest", tree, "--json", code=3)) == [("kept", "raw"), ("kept", "raw/list")]
    assert (mode_of(tree / "raw"), mode_of(tree / "raw/list")) == (0o555, 0o600)
    assert os.listxattr(tree / "raw") == ["user.note"]

    os.chown(tree / "raw", NOBODY, 5001)
    (tree / "raw").chmod(0o2555)
    sheaf.backup(tree)
    sheaf("restore", "latest", tree, "--path", "raw/lost")
    assert mode_of(tree / "raw") == 0o2555


@pytest.mark.parametrize("mode", [0o1700, 0o1777])
def test_no_mode_makes_a_users_directory_pass_for_an_unfinished_one(repo, source, mode):
    (source / "db").chmod(0o777)
    os.setxattr(source / "db", "user.note", b"saved")
    repo.backup(source)
    mtime = (source / "db/data").stat().st_mtime_ns
    os.truncate(source / "db/data", 2)
    os.utime(source / "db/data", ns=(0, mtime))
    for name in ("db", "empty"):
        (source / name).chmod(mode)
    for _ in range(2):
        assert remarks(repo("restore", "latest", source, "--json", code=3)) == [
            ("kept", "db"), ("kept", "db/data"), ("kept", "empty")]
    assert (mode_of(source / "db"), mode_of(source / "empty"), (source / "db/data").read_bytes()) == (mode, mode, b"sa")


@pytest.mark.parametrize("leads_to", ["v2", "db", "nowhere"])
def test_a_link_is_restored_in_its_place_and_not_in_that_of_its_file(repo, source, leads_to):
    write(source / "v2", b"today")
    (source / "current").unlink()
    (source / "current").symlink_to(leads_to)
    command = ("restore", "latest:current", source / "current", "--json")
    assert remarks(repo(*command, code=3)) == [("kept", "current")]
    repo(*command, "--overwrite", "if-changed")
    assert os.readlink(source / "current") == "v1"
    assert (source / "v2").read_bytes() == b"today" and os.listdir(source / "db") == ["data"]
    assert not os.path.lexists(source / "nowhere")


def test_a_file_goes_into_the_directory_that_a_link_leads_to(repo, source, tmp_path):
    (tmp_path / "way").symlink_to(source / "empty")
    repo("restore", "latest:v1", tmp_path / "way")
    repo("restore", "latest:current", tmp_path / "way", "--overwrite", "always")
    assert (source / "empty/current").read_bytes() == b"first" and (tmp_path / "way").is_dir()


def test_an_exclude_that_would_miss_what_it_names_is_refused(repo, source, tmp_path):
    copy = shutil.copytree(source, tmp_path / "copy", symlinks=True)
    for tree in (source, copy):
        write(tree / "db/data", b"today")
    mistakes = [("latest", source, source / "db/data"), ("latest", copy, copy / "db/data"),
                ("latest:db", copy / "db", copy / "db/data"), ("latest:db", copy / "db", "/data")]
    for snapshot, target, pattern in mistakes:
        refusal = repo("restore", snapshot, target, "--overwrite", "always", "--exclude", pattern, code=2).stderr
        assert "write /db/data" in refusal
    assert {(tree / "db/data").read_bytes() for tree in (source, copy)} == {b"today"}


@pytest.mark.parametrize("pattern", ["db/data", "/db/*", "/*/data", "db/new"])
def test_an_exclude_that_is_written_from_the_chosen_directory_is_refused(repo, tmp_path, pattern):
    file = write(tmp_path / "source/home/ann/db/data", b"saved")
    repo.backup(tmp_path / "source")
    write(file, b"today")
    command = ("restore", "latest:home/ann", file.parents[1], "--overwrite", "always", "--exclude")
    assert "write /home/ann/" in repo(*command, pattern, code=2).stderr.replace('"', "")
    for right in ("/home/ann/db/*", "**/db/data", "/*/*/db"):
        repo(*command, right, "--exclude", "/bob/mail")
    assert file.read_bytes() == b"today"


def test_a_name_on_the_way_to_a_path_is_never_replaced(repo, source, tmp_path):
    (source / "db").rename(tmp_path / "moved")
    (source / "db").symlink_to(tmp_path / "moved")
    command = ("restore", "latest", source, "--path", "db/data", "--overwrite", "always", "--json")
    assert [line["action"] for line in repo(*command, "--dry-run").lines("action")] == ["keep"]
    assert remarks(repo(*command, code=3)) == [("kept", "db")]
    assert (source / "db").is_symlink()


def test_the_repository_the_scratch_and_the_cache_in_the_target_are_spared(repo, owned, tmp_path):
    home = tmp_path / "home"
    spared = ["backup/repo", "cache/sheaf", "scratch/ledger"]
    for path in spared:
        write(home / path / "config", b"of another day")
    write(home / "scratch/notes", b"saved")
    repo.backup(home)
    shutil.rmtree(home)
    fetched = owned(Sheaf, shutil.copytree(repo.path, home / "backup/repo"), {"XDG_CACHE_HOME": str(home / "cache")})
    command = ("restore", "latest", home, "--overwrite", "always", "--scratch", home / "scratch", "--json")
    assert remarks(fetched(*command, code=3)) == [("kept", path) for path in spared]
    assert (home / "scratch/notes").read_bytes() == b"saved"
    assert (fetched.path / "config").read_bytes() == (repo.path / "config").read_bytes()
    assert not any((home / path / "config").exists() for path in spared[1:])
    assert "part of" in fetched("restore", "latest", home / "cache/sheaf/here", code=2).stderr


def test_a_dry_run_tells_what_would_happen_to_the_target_itself(repo, source):
    (source / "db").chmod(0o700)
    for options, action in (((), "keep"), (("--overwrite", "if-changed"), "attributes")):
        planned = repo("restore", "latest:db", source / "db", *options, "--dry-run", "--json").lines("action")
        assert [(line["action"], line["path"], line["cause"]) for line in planned] == [(action, "db", "mode")]


@needs_root
def test_files_that_a_mount_covers_are_not_put_over_its_own(repo, source, owned, tmp_path):
    write(source / "db/CACHEDIR.TAG")
    repo.backup(source)
    owned(Local, "tmpfs", source / "db")
    write(source / "db/data", b"today")
    repo.backup(source, code=None)
    for snapshot, target in (("latest", source), ("latest:db", source / "db"), ("latest:db/data", source / "db/data")):
        command = ("restore", snapshot, target, "--overwrite", "always", "--json")
        assert "replace" not in [line["action"] for line in repo(*command, "-n").lines("action")]
        assert ("kept", "db/data") in remarks(repo(*command, code=3))
        assert (source / "db/data").read_bytes() == b"today"
    assert (source / "db/CACHEDIR.TAG").exists()
    assert ("old", "db") in remarks(repo("restore", "latest", tmp_path / "out", "--json", code=3))
    assert (tmp_path / "out/db/data").read_bytes() == b"saved"


@needs_root
def test_a_mount_that_was_not_crossed_keeps_its_attributes(repo, source, owned):
    mount = owned(Local, "tmpfs", source / "mount").path
    write(mount / "secret")
    mount.chmod(0o700)
    run("setfacl", "-m", "u:5001:rwx", mount)
    repo.backup(source)
    before = run("getfacl", mount).stdout
    for options in ((), ("--overwrite", "if-changed")):
        repo("restore", "latest", source, *options)
        repo("restore", "latest:mount", mount, *options, code=3)
    assert run("getfacl", mount).stdout == before


def test_a_suffix_takes_no_name_that_is_restored_too(repo, source):
    os.link(source / "db/data", source / "v1.old")
    os.link(source / "db/data", source / "a")
    repo.backup(source)
    write(source / "v1", b"today")
    (source / "v1.old").unlink()
    assert remarks(repo("restore", "latest", source, "--suffix", ".old", "--json", code=3)) == [("failed", "v1")]
    assert (source / "v1.old").samefile(source / "db/data")


def test_two_equal_small_restores_do_not_fail_each_other(repo, tmp_path):
    for number in range(1900):
        write(tmp_path / "many" / str(number), os.urandom(20_000))
    repo.backup(tmp_path / "many")
    out = tmp_path / "out"
    first = repo.start("restore", "latest", out)
    wait_until(lambda: glob.glob(f"{out}/.sheaf-*/*-files/*") or not first.running(), "the staging area")
    first.signal_all(signal.SIGSTOP)
    repo("restore", "latest", out)
    first.signal_all(signal.SIGCONT)
    first.wait()
    assert sorted(os.listdir(out)) == sorted(os.listdir(tmp_path / "many"))


@needs_root
def test_an_urgent_path_comes_back_below_a_directory_that_must_be_taken_over(repo, source, tmp_path):
    (source / "db/data").unlink()
    os.chown(source / "db", 5002, 5002)
    repo("restore", "latest", source, "--overwrite", "if-changed", "--in-order", write(tmp_path / "order", b"db/data"))
    assert ((source / "db").stat().st_uid, (source / "db/data").read_bytes()) == (0, b"saved")


@pytest.mark.parametrize("top, lost, other, code", [
    ("one", "one", "two/f", 3), ("one/f", "one/f", "two/f", 3), ("one/f", "one/f", "one/g", 0)])
def test_a_part_that_is_restored_in_place_links_its_names_or_says_so(repo, tmp_path, top, lost, other, code):
    tree = tmp_path / "tree"
    (tree / "two").mkdir(parents=True)
    os.link(write(tree / "one/f", b"data"), tree / other)
    repo.backup(tree)
    run("rm", "-r", tree / lost)
    result = repo("restore", f"latest:{top}", tree / top, "--json", code=code)
    assert [line["kind"] for line in result.lines("remark")] == (["inexact"] if code else [])
    assert (tree / "one/f").samefile(tree / other) == (code == 0)


def test_the_last_line_names_a_single_file(repo, tmp_path):
    repo.backup(write(tmp_path / "home/thesis", b"draft").parent, "--jobs", 1, "--walkers", 1)
    for target, file in ((tmp_path / "other", "other"), (tmp_path, "thesis")):
        assert f"restored to {tmp_path / file} in" in repo("restore", "latest:thesis", target).stdout
