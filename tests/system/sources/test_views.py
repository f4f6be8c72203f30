"""Backups from a filesystem's own snapshots, and of files that are on tape."""

import os
import signal
import time

import pytest

from mounts import Local, needs_root
from odd_sources import Quirky
from programs import BIN, run
from trees import MIB, assert_identical, make_plain_tree, write

pytestmark = needs_root
FEW = ("--jobs", 1, "--walkers", 2)


@pytest.fixture
def old_files(repo):
    """A file that changed shortly before its view was made is read again by the next run."""
    repo.env["LD_PRELOAD"] = str(BIN / "old_ctimes.so")


@pytest.fixture
def home(owned):
    """A btrfs subvolume with files."""
    path = owned(Local, "btrfs").path / "home"
    run("btrfs", "subvolume", "create", path)
    make_plain_tree(path / "tree")
    write(path / "large", os.urandom(9 * MIB))
    time.sleep(0.1)
    return path


def snapshot(subvolume, name):
    path = subvolume.parent / name
    if path.exists():
        run("btrfs", "subvolume", "delete", path)
    run("btrfs", "subvolume", "snapshot", "-r", subvolume, path)
    return path


def assert_holds(repo, original):
    copy = original.parent / "copy"
    repo("restore", "latest", copy, *FEW)
    assert_identical(original, copy)
    run("rm", "-r", copy)


@pytest.mark.parametrize("names", [("nightly", "nightly"), ("monday", "tuesday")])
def test_a_fresh_snapshot_is_an_incremental(repo, old_files, home, names):
    first = repo.backup(snapshot(home, names[0]), "--name", "home", *FEW)
    assert first["proof"] == "frozen"
    assert first["bytes_read"] < 1.1 * first["bytes"]
    (home / "tree/d0").rename(home / "tree/d1/moved")
    write(home / "tree/d3/e0/f3", b"changed")
    view = snapshot(home, names[1])
    second = repo.backup(view, "--name", "home", *FEW)
    assert (second["mode"], second["proof"], second["files_read"]) == ("rescan", "frozen", 1)
    assert_holds(repo, view)


def test_a_snapshot_goes_on_from_the_live_tree_but_not_from_another(repo, home):
    repo.backup(home, "--name", "home", *FEW)
    view = snapshot(home, "view")
    assert repo.backup(view, "--name", "home", *FEW)["bytes_stored"] < 9 * MIB
    assert_holds(repo, view)
    run("btrfs", "subvolume", "create", home.parent / "other")
    assert "not the same" in repo("backup", snapshot(home.parent / "other", "view"), "--name", "home", code=1).stderr


def test_the_live_tree_goes_on_from_its_snapshot_but_not_from_that_of_another(repo, home):
    repo.backup(snapshot(home, "view"), "--name", "home", *FEW)
    other = home.parent / "other"
    run("btrfs", "subvolume", "create", other)
    write(other / "large")
    assert "not the same" in repo("backup", other, "--name", "home", code=1).stderr
    write(home / "tree/d3/e0/f3", b"changed")
    assert repo.backup(home, "--name", "home", *FEW)["bytes_stored"] < 9 * MIB
    assert_holds(repo, home)


def test_a_tree_without_lasting_ids_goes_on_from_its_view(repo, owned):
    mock = owned(Quirky, "lookup-numbers")
    write(mock.shown / "file", b"text")
    repo.backup(mock.path, "--make-view", f"echo {mock.path}", *FEW)
    assert repo.backup(mock.path, *FEW)["mode"] == "rescan"


def interrupt(repo, *arguments):
    backup = repo.start("backup", *arguments, *FEW, "--max-ops", 40)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 0)
    backup.process.send_signal(signal.SIGINT)
    backup.wait(4)


def test_a_run_does_not_mix_two_snapshots(repo, home):
    interrupt(repo, snapshot(home, "view"))
    run("find", home, "-type", "f", "-exec", "truncate", "--size=3", "{}", "+")
    view = snapshot(home, "view")
    assert repo.backup(view, *FEW, "--max-ops", 0)["proof"] == "frozen"
    assert_holds(repo, view)


def configure_view(repo, make, release):
    """Returns the options, and a function that tells which commands have run."""
    log, configuration = repo.folder / "commands", repo.folder / "sheaf.toml"
    log.touch()
    configuration.write_text(f"""
        [backup]
        make-view = '''test -z "$SHEAF_PASSWORD" && echo make >> {log} && {make}'''
        release-view = '''echo release >> {log} && {release}'''
    """)
    return ("--config", configuration), lambda: log.read_text().split()


def test_commands_make_a_view_that_lasts_as_long_as_its_run(repo, old_files, home):
    make = 'v="$SHEAF_SOURCE_PATH-$$" && btrfs subvolume snapshot -r "$SHEAF_SOURCE_PATH" "$v" && echo "$v"'
    options, commands = configure_view(repo, make, 'btrfs subvolume delete "$SHEAF_VIEW"')
    then = snapshot(home, "then")
    interrupt(repo, home, *options)
    write(home / "late", b"text")
    assert repo.backup(home, *options, *FEW, "--max-ops", 0)["proof"] == "frozen"
    assert commands() == ["make", "release"]
    assert_holds(repo, then)

    interrupt(repo, home, *options, "--full")
    repo("abort")
    assert repo.backup(home, *options, *FEW)["files_read"] == 1
    assert commands() == ["make", "release"] * 3
    assert list(home.parent.glob("home-*")) == []
    assert_holds(repo, home)


@pytest.mark.parametrize("kind", ["ext4", "ext3"])
def test_a_snapshot_of_a_whole_device_is_frozen(repo, old_files, owned, tmp_path, kind):
    """Sheaf knows nothing of ext3's file handles, as of those of ZFS, so there the first view is matched by path."""
    disk = owned(Local, kind)
    make_plain_tree(disk.path / "tree")
    run("sync", "--file-system", disk.path)
    (tmp_path / "view").mkdir()
    make = (f"fsfreeze -f {disk.path} && cp --sparse=always {disk.image} {tmp_path}/copy; fsfreeze -u {disk.path} && "
            f"mount -o ro {tmp_path}/copy {tmp_path}/view && echo {tmp_path}/view/tree")
    options, commands = configure_view(repo, make, f"umount {tmp_path}/view")
    repo.backup(disk.path / "tree", *FEW)
    first = repo.backup(disk.path / "tree", *options, *FEW)
    assert (first["files_read"] == 0) == (kind == "ext4")
    (disk.path / "tree/d0").rename(disk.path / "tree/d1/moved")
    write(disk.path / "tree/new", b"text")
    summary = repo.backup(disk.path / "tree", *options, *FEW)
    assert (summary["proof"], commands()) == ("frozen", ["make", "release"] * 2)
    assert summary["files_read"] == 1
    assert not (tmp_path / "view").is_mount()
    assert_holds(repo, disk.path / "tree")


@pytest.mark.parametrize("make, cause, ran", [("exit 7", "exited with 7", ["make"]),
                                              ("echo done", "absolute path", ["make"]),
                                              ("echo /no/such/view", "/no/such/view", ["make", "release"])])
def test_no_backup_comes_of_a_view_that_fails(repo, tmp_path, make, cause, ran):
    options, commands = configure_view(repo, make, "true")
    assert cause in repo("backup", write(tmp_path / "tree/file").parent, *options, code=1).stderr
    assert (repo.json("snapshots"), commands()) == ([], ran)


def test_a_view_that_can_be_written_is_not_frozen(repo, tmp_path):
    options, _ = configure_view(repo, 'echo "$SHEAF_SOURCE_PATH"', "true")
    assert repo.backup(write(tmp_path / "tree/file").parent, *options, *FEW)["proof"] != "frozen"


def test_a_stub_is_not_recalled(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    saved, unsaved = (write(tree / name, os.urandom(MIB)) for name in ("saved", "unsaved"))
    contents = saved.read_bytes()

    def migrate(path):
        os.truncate(path, 0)
        os.truncate(path, MIB)
        os.setxattr(path, "trusted.SGI_DMI_DMFATTR", b"offline")

    migrate(unsaved)
    os.truncate(write(tree / "sparse"), MIB)
    assert repo.backup(tree, *FEW, code=3)["out_of_reach"] == 1
    migrate(saved)
    assert repo.backup(tree, *FEW, code=3)["bytes_read"] == 0
    assert repo("dump", "latest", "saved", code=3).out == contents
    assert repo("skipped", "latest", "-0").out.split(b"\0")[:-1] in ([b"saved", b"unsaved"], [b"unsaved", b"saved"])
    assert repo("dump", "latest", "sparse").out == bytes(MIB)
    assert repo.backup(tree, "--recall", *FEW)["skipped"] == 0
    assert repo("dump", "latest", "unsaved").out == bytes(MIB)
