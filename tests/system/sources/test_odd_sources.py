"""Sources whose ids, times, sizes or rights cannot be believed, and machines that lose them or lack a system call."""

import mmap
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from event_clock import hurried
from mounts import Local, needs_root, unmount
from odd_sources import FEW, Encrypted, Quirky, assert_restores_as, listed, saved
from programs import BIN, Background, run, wait_until
from trees import MIB, assert_identical, make_plain_tree, write

pytestmark = needs_root
OPENAT2, CACHESTAT = 437, 451  # the same on every architecture


@pytest.mark.parametrize("quirk", ["lookup-numbers", "one-number"])
def test_inode_numbers_of_an_unknown_filesystem_are_not_believed(repo, owned, quirk):
    mock = owned(Quirky, quirk)
    names = [f"top/{side}/{number}" for side in "ab" for number in range(10, 30)]
    for name in names:
        os.utime(write(mock.shown / name, name.encode()), (10**9, 10**9))
    for name in names[:2]:
        os.link(mock.shown / name, mock.shown / f"{name}-link")
    names += [f"{name}-link" for name in names[:2]]
    for order in (names, names[::-1]):
        numbers = [(mock.path / name).stat().st_ino for name in order]
        assert numbers == sorted(numbers)
        summary = repo.backup(mock.path / "top", *FEW)
        assert (summary["verdict"], summary["files"]) == ("complete", len(names))
        assert_restores_as(repo, mock.shown / "top", split_links=4)
        mock.stop()
        mock.mount()


def test_another_directory_of_an_unknown_filesystem_is_another_source(repo, owned):
    mock = owned(Quirky)
    write(mock.shown / "one/file")
    write(mock.shown / "two/file")
    repo.backup(mock.path / "one", "--name", "source", *FEW)
    assert "not the same" in repo("backup", mock.path / "two", "--name", "source", code=1).stderr


@hurried
def test_dated_views_of_an_unknown_filesystem_are_one_source(repo, owned):
    mock = owned(Quirky)
    write(mock.shown / "live/file", b"live")
    repo.backup(mock.path / "live", *FEW)
    for day in ("monday", "tuesday"):
        write(mock.shown / day / "file", day.encode())
        assert repo.backup(mock.path / "live", "--make-view", f"echo {mock.path / day}", *FEW)["mode"] == "rescan"
        assert saved(repo, "file") == day.encode()


@pytest.mark.parametrize("quirk", ["empty", "page"])
def test_contents_are_saved_whatever_the_size_says(repo, owned, quirk):
    mock = owned(Quirky, quirk)
    for size in (0, 5, 4096, 70_000, 5 * MIB + 3):
        write(mock.shown / str(size), os.urandom(size))
    assert (mock.path / "5").stat().st_size != 5
    assert repo.backup(mock.path, *FEW)["skipped"] == 0
    assert_restores_as(repo, mock.shown)


def test_a_file_that_was_read_in_the_tick_of_its_change_is_read_again(repo, owned):
    mock = owned(Quirky, "whole-seconds")
    write(mock.shown / "file", b"old")
    assert repo.backup(mock.path, *FEW)["files_read"] == 1
    assert repo.backup(mock.path, *FEW)["files_read"] == 1
    write(mock.shown / "file", b"new")
    repo.backup(mock.path, *FEW)
    assert saved(repo, "file") == b"new"


def test_a_write_in_the_same_second_of_a_slow_server_is_not_missed(repo, owned):
    mock = owned(Quirky, "slow-clock")
    file = write(mock.shown / "file", b"one")
    second = time.time() // 2 * 2
    os.utime(file, (second, second))
    began = time.monotonic()
    backup = repo.start("backup", mock.path, *FEW)
    # The server's clock stays in that second for as long as it can.
    for value in range(10):
        time.sleep(0.08)
        if time.monotonic() - began < 1:
            with open(file, "r+b") as opened:
                opened.write(b"%03d" % value)
            os.utime(file, (second, second))
    backup.wait()
    repo.backup(mock.path, *FEW)
    assert saved(repo, "file") == file.read_bytes()
    os.utime(file, (second - 86400, second - 86400))
    # That is a change too, and so counts as young once.
    assert [repo.backup(mock.path, *FEW)["files_read"] for _ in range(3)] == [1, 1, 0]


@pytest.mark.parametrize("size", [100_000, 9 * MIB])
def test_cached_pages_are_not_taken_for_the_servers_bytes(repo, owned, size):
    mock = owned(Quirky, "old-pages")
    write(mock.shown / "file", b"o" * size)
    (mock.path / "file").read_bytes()
    with open(mock.shown / "file", "r+b") as file:
        file.write(b"n" * size)
    assert b"o" in (mock.path / "file").read_bytes()
    repo.backup(mock.path, *FEW)
    assert saved(repo, "file") == b"n" * size


def test_a_lost_mount_is_waited_for(repo, owned):
    mock = owned(Quirky)
    for number in range(300):
        write(mock.shown / f"{number % 10}/{number}", b"%d" % number)
    backup = repo.start("backup", mock.path, *FEW, "--max-ops", 100)
    backup.wait_for("progress", lambda line: line["bytes_read"] > 0)
    mock.daemon.kill()
    wait_until(lambda: "cannot reach the source" in backup.err.read_text() + backup.out.read_text(), "the outage")
    unmount(mock.path)
    time.sleep(1)
    assert repo.json("snapshots") == []
    mock.mount()
    summary = backup.wait().summary
    assert (summary["verdict"], summary["files"], summary["skipped"]) == ("complete", 300, 0)
    assert_restores_as(repo, mock.shown)


@hurried
def test_the_work_of_a_machine_that_loses_its_mount_moves(repo, owned):
    ours, theirs = owned(Quirky), owned(Quirky)
    for number in range(600):
        write(ours.shown / f"{number % 30}/{number}", b"%d" % number)
    theirs.stop()
    theirs.shown = ours.shown
    theirs.mount()
    # The command's machine has its own mount at the source's path, and is the one to lose it.
    elsewhere = ["unshare", "--mount", "sh", "-c", f'mount --bind {theirs.path} {ours.path} && exec "$@"', "sh"]
    backup = repo.start("backup", ours.path, *FEW, "--max-ops", 100, prefix=elsewhere)
    backup.wait_for("progress", lambda line: line["bytes_read"] > 0)
    theirs.daemon.kill()
    wait_until(lambda: "cannot reach the source" in backup.err.read_text() + backup.out.read_text(), "the outage")
    repo.start("join", *FEW)
    summary = backup.wait().summary
    assert (summary["verdict"], summary["files"], summary["skipped"]) == ("complete", 600, 0)
    assert_restores_as(repo, ours.shown)


def test_a_private_mount_is_a_mount_point(repo, owned):
    tree = owned(Local, "tmpfs").path
    (tree / "private").mkdir()
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=999,group_id=999"
        run("mount", "-i", "-t", "fuse", "-o", options, "theirs", tree / "private", pass_fds=[device.fileno()])
        with pytest.raises(PermissionError):
            (tree / "private").stat()
        for name, flags in (("plain", []), ("crossing", ["--cross-mounts"])):
            assert repo.backup(tree, "--name", name, *flags, *FEW)["verdict"] == "complete"


HOLD_LEASE = """
import fcntl, os, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
for path in sys.argv[1:]:
    fcntl.fcntl(os.open(path, os.O_WRONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
signal.sigwait([signal.SIGIO])
time.sleep(2)
"""


def test_a_lease_is_outlasted(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    files = [write(tree / str(size), os.urandom(size)) for size in (10, 5 * MIB)]
    with subprocess.Popen([sys.executable, "-c", HOLD_LEASE, *files], stdout=subprocess.PIPE) as holder:
        try:
            holder.stdout.readline()
            assert repo.backup(tree, *FEW)["skipped"] == 0
            assert holder.wait(10) == 0
        finally:
            holder.send_signal(signal.SIGKILL)
    assert_restores_as(repo, tree)


@pytest.mark.parametrize("size", [4096, 5 * MIB])
def test_a_mapping_that_came_and_went_on_tmpfs(repo, owned, size):
    tree = owned(Local, "tmpfs").path
    file = write(tree / "file", b"o" * size)
    time.sleep(0.1)
    repo.backup(tree, *FEW)
    assert repo.backup(tree, *FEW)["files_read"] == 0
    before = file.stat().st_ctime_ns
    with open(file, "r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        mapping[0] = mapping[0] - 1
    assert file.stat().st_ctime_ns == before
    repo.backup(tree, *FEW)
    assert saved(repo, "file") == file.read_bytes()
    assert repo.backup(tree, *FEW)["files_read"] == 0


def test_a_quiet_file_is_read_once_on_tmpfs_and_without_cachestat(repo, owned, clock):
    trees = {kind: owned(Local, kind).path for kind in ("tmpfs", "ext4")}
    for tree in trees.values():
        write(tree / "file", os.urandom(9 * MIB))
    clock.skip(10.1)  # until no write can be under way
    repo.prefix = [BIN / "without_call", CACHESTAT]
    for kind, tree in trees.items():
        assert repo.backup(tree, "--name", kind, *FEW)["bytes_read"] == 9 * MIB


def test_a_mapping_that_stays_is_followed_without_cachestat(repo, owned, clock):
    tree = owned(Local, "ext4").path
    file = write(tree / "file", b"o" * 4096)
    repo.prefix = [BIN / "without_call", CACHESTAT]
    with open(file, "r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        mapping[0] = 1
        clock.skip(10.1)
        for value in (2, 3):
            repo.backup(tree, *FEW)
            assert saved(repo, "file") == mapping[:]
            mapping[0] = value


def test_backup_and_restore_without_openat2(repo, owned):
    mount = owned(Local, "ext4").path
    make_plain_tree(mount / "tree")
    owned(Local, "tmpfs", mount / "tree/inner")
    write(mount / "tree/inner/hidden")
    repo.prefix = [BIN / "without_call", OPENAT2]
    repo.backup(mount / "tree", *FEW)
    assert b"inner/hidden" not in repo.paths()
    repo.backup(mount / "tree", "--name", "crossing", "--cross-mounts", *FEW)
    repo("restore", "latest", "--source", "crossing", mount / "copy", *FEW)
    assert_identical(mount / "tree", mount / "copy")


def test_refused_xattrs_are_listed_every_night_and_cost_no_reading(repo, owned):
    mock = owned(Quirky, "no-xattrs", "old-files")
    write(mock.shown / "file", b"text")
    for reads in (1, 0):
        assert repo.backup(mock.path, *FEW)["files_read"] == reads
        assert (saved(repo, "file", 3), listed(repo)) == (b"text", {b"file"})


@pytest.mark.parametrize("count, name_bytes, value_bytes", [(300, 240, 1), (300, 3, 65536)])
def test_a_file_with_too_many_xattrs_is_saved_and_listed(repo, owned, count, name_bytes, value_bytes):
    tree = owned(Local, "xfs").path
    file = write(tree / "file", b"text")
    run("setfacl", "-m", "u:77:r", file)
    names = [f"user.{number:0{name_bytes}}" for number in range(count)]
    for name in names:
        os.setxattr(file, name, bytes(value_bytes))
    repo.backup(tree, *FEW)
    assert (saved(repo, "file", 3), listed(repo)) == (b"text", {b"file"})
    repo("restore", "latest", tree / "copy", *FEW, code=None)
    assert "user:77:r" in run("getfacl", "-n", tree / "copy/file").stdout
    run("rm", "-r", tree / "copy")
    for name in names:
        os.removexattr(file, name)
    repo.backup(tree, *FEW)
    assert listed(repo) == set()


def test_an_unmapped_owner_is_listed_until_a_run_can_see_it(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    os.chown(write(tree / "theirs", b"text", 0o644), 4321, 4321)
    time.sleep(0.1)
    repo.prefix = ["unshare", "--user", "--map-root-user"]
    for _ in range(2):
        repo.backup(tree, *FEW)
        assert listed(repo) == {b"theirs"}
    repo.prefix = []
    repo.backup(tree, *FEW)
    assert listed(repo) == set()
    repo("restore", "latest", tree.parent / "copy", *FEW)
    assert_identical(tree, tree.parent / "copy")


@pytest.mark.parametrize("version", [1, 2])
def test_a_locked_directory_keeps_its_last_version(repo, owned, version):
    disk = owned(Encrypted, version)
    tree = disk.home.parent
    write(disk.home / "below/paper", b"one")
    repo.backup(tree, *FEW)
    disk.lock()
    assert not (disk.home / "below").exists()
    for _ in range(2):
        assert repo.backup(tree, *FEW, code=3)["out_of_reach"] == 1
        assert repo.paths() == [b"home", b"home/below", b"home/below/paper"]
        assert saved(repo, "home/below/paper", 3) == b"one" and listed(repo) == {b"home"}
    disk.unlock()
    write(disk.home / "below/paper", b"two")
    repo.backup(tree, *FEW)
    assert (saved(repo, "home/below/paper"), listed(repo)) == (b"two", set())


@pytest.mark.parametrize("stray", [False, True])
def test_a_mount_that_has_gone_is_listed(repo, owned, stray):
    tree = owned(Local, "ext4").path / "tree"
    inner = owned(Local, "tmpfs", tree / "inner")
    write(inner.path / "file", b"text")
    repo.backup(tree, "--cross-mounts", *FEW)
    inner.stop()
    if stray:
        write(inner.path / "stray")
    repo.backup(tree, "--cross-mounts", *FEW)
    assert listed(repo) == {b"inner"}
    assert (b"inner/stray" if stray else b"inner/file") in repo.paths()


def test_an_acl_with_an_unmapped_user_is_listed_until_a_run_can_see_it(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    run("setfacl", "-m", "u:4321:r", write(tree / "shared/file", b"text"), tree / "shared")
    repo.prefix = ["unshare", "--user", "--map-root-user"]
    repo.backup(tree, *FEW)
    assert listed(repo) == {b"shared", b"shared/file"}
    repo.prefix = []
    repo.backup(tree, *FEW)
    repo("restore", "latest", tree.parent / "copy", *FEW)
    assert_identical(tree, tree.parent / "copy")


def test_a_user_namespace_with_all_ids_drops_no_trusted_xattr(repo, owned, tmp_path):
    file = write(owned(Local, "ext4").path / "tree/file", b"old")
    os.setxattr(file, "trusted.note", b"kept")
    repo.backup(file.parent, *FEW)
    write(file, b"new")
    holder = Background(["unshare", "--user", "sh", "-c", "echo up; exec sleep 1h"], tmp_path / "holder")
    try:
        wait_until(holder.out.read_text, "the namespace")
        for kind in ("uid", "gid"):
            Path(f"/proc/{holder.process.pid}/{kind}_map").write_text("0 0 4294967295")
        repo.prefix = ["nsenter", "--user", "--target", holder.process.pid]
        repo.backup(file.parent, *FEW)
    finally:
        holder.kill()
    repo.prefix = []
    repo("restore", "latest", file.parent.parent / "copy", *FEW)
    assert_identical(file.parent, file.parent.parent / "copy")


def test_a_mount_point_may_lie_deeper_than_a_path_is_long(repo, owned):
    tree = owned(Local, "tmpfs").path
    descend = "for n in $(seq 20); do mkdir $0 && cd -P $0; done; mkdir point"
    run("bash", "-c", f"{descend} && mount --no-canonicalize -t tmpfs deep point", "x" * 250, cwd=tree)
    assert repo.backup(tree, *FEW)["skipped"] == 1


def test_a_list_may_name_what_is_too_long_to_be_a_name(repo, tmp_path):
    tree = write(tmp_path / "tree/file").parent
    for text in ("from 0\nend 1\n", f"from 1\nlook {'x' * 300}\nend 2\n"):
        assert repo.backup(tree, "--changes", write(tmp_path / "list", text.encode()), *FEW)["verdict"] == "complete"
