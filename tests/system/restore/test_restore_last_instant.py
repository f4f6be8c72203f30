"""A file is written in the instant before it is replaced, and the restore is killed right after that rename."""

import ctypes
import os
import signal

import pytest

from kernel import needs_strace
from mounts import SimfsMount, needs_root
from programs import BIN, wait_until
from restore.scenes import ONE, Remote, interrupt, remarks
from restore.test_restore_among_moves import OVER, SAVED, tree
from restore.test_restore_close_writes import held, let_go
from restore.test_restore_hidden_writes import age_damage_on_simfs, aged
from trees import MIB, write

pytestmark = needs_strace
LINKAT = 37 if os.uname().machine == "aarch64" else 265
PLACES = ["local", pytest.param("server", marks=needs_root), pytest.param("simfs", marks=needs_root)]


@pytest.fixture
def top(where, owned, simfs_up, tmp_path):
    if where == "simfs":
        return owned(SimfsMount, simfs_up("--preset", "empty", "--mds", 2, "--oss", 1)).path
    return owned(Remote, tmp_path / "export", True).path if where == "server" else tmp_path / "out"


def hold_at_rename(repo, tmp_path, file, *command):
    """At the first rename to or from that name."""
    age_damage_on_simfs(file)
    restore = held(repo, log := tmp_path / "trace", "renameat,renameat2", "delay_enter=600s:when=1", *command,
                   only=("-P", file.name))
    wait_until(lambda: log.exists() and f'"{file.name}"' in log.read_text() or not restore.running(), "the rename")
    assert restore.running(), restore.wait(code=None).stdout
    restore.held_thread = next(int(line.split()[0]) for line in log.read_text().splitlines() if "rename" in line)
    return restore


def inode_of(file):
    try:
        return file.stat().st_ino
    except FileNotFoundError:
        return None


def kill_after_rename(restore, file):
    """The held thread itself gets the signal, so it stops as soon as its call has returned."""
    [pid], before = set(restore.pids()) - {restore.process.pid}, file.stat().st_ino
    assert ctypes.CDLL(None).tgkill(pid, restore.held_thread, signal.SIGSTOP) == 0
    restore.process.kill()
    wait_until(lambda: inode_of(file) != before, "the end of the rename")
    restore.kill()


def kill_before_rename(restore):
    for pid in set(restore.pids()) - {restore.process.pid}:
        os.kill(pid, signal.SIGKILL)
    restore.kill()


def files_of(top):
    return {str(path.relative_to(top)): path.read_bytes() for path in top.rglob("*") if path.is_file()}


@pytest.mark.parametrize("path, saved", [("file", SAVED), ("a/file", SAVED), ("a/file", b"x" * 5 * MIB)],
                         ids=["top", "below", "large"])
@pytest.mark.parametrize("where", PLACES)
def test_the_write_gets_its_name_back(repo, top, tmp_path, path, saved):
    repo.backup(aged(tree(tmp_path / "source", saved, path)), *ONE)
    file = aged(tree(top, b"damaged", path)) / path
    restore = hold_at_rename(repo, tmp_path, file, *(command := ("restore", "latest", top, *OVER, "--no-layouts")))
    file.write_bytes(b"new work")
    kill_after_rename(restore, file)
    assert file.read_bytes() == saved
    result = repo(*command, "--json", code=None)
    assert files_of(top) == {path: b"new work"} and not list(top.rglob(".sheaf-*"))
    assert ("kept", path) in remarks(result) and result.code == 3


@pytest.mark.parametrize("renamed", [True, False])
@pytest.mark.parametrize("where", PLACES)
def test_without_a_write_the_kill_costs_nothing(repo, top, tmp_path, renamed):
    repo.backup(aged(tree(tmp_path / "source", SAVED, "a/file")), *ONE)
    file = aged(tree(top, b"damaged", "a/file")) / "a/file"
    restore = hold_at_rename(repo, tmp_path, file, *(command := ("restore", "latest", top, *OVER, "--no-layouts")))
    if renamed:
        kill_after_rename(restore, file)
    else:
        kill_before_rename(restore)
        assert file.read_bytes() == b"damaged"
    repo(*command)
    assert files_of(top) == {"a/file": SAVED} and file.stat().st_nlink == 1


@pytest.mark.parametrize("then", ["written again", "a directory", "a long name"])
@pytest.mark.parametrize("where", PLACES[:2])
def test_a_write_that_cannot_have_its_name_back_goes_beside_it(repo, top, tmp_path, then):
    name = "n" * 255 if then == "a long name" else "file"
    saved = f"a/{name}/inner" if then == "a directory" else f"a/{name}"
    repo.backup(aged(tree(tmp_path / "source", SAVED, saved)), *ONE)
    file = aged(tree(top, b"damaged", f"a/{name}")) / "a" / name
    restore = hold_at_rename(repo, tmp_path, file, *(command := ("restore", "latest", top, *OVER, "--no-layouts")))
    file.write_bytes(b"new work")
    kill_after_rename(restore, file)
    if then == "written again":
        write(file, b"newer work")
    result = repo(*command, code=None)
    [beside] = top.glob("a/*.sheaf-kept-*")
    assert files_of(top) == {saved: b"newer work" if then == "written again" else SAVED,
                             f"a/{beside.name}": b"new work"}
    assert beside.name in result.stdout + result.stderr


@needs_root
@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("where", ["server"])
def test_without_links_the_write_is_kept(repo, top, tmp_path, killed):
    repo.backup(aged(tree(tmp_path / "source", SAVED, "a/file")), *ONE)
    file = aged(tree(top, b"damaged", "a/file")) / "a/file"
    repo.prefix = [BIN / "without_call", LINKAT]
    restore = hold_at_rename(repo, tmp_path, file, *(command := ("restore", "latest", top, *OVER)))
    file.write_bytes(b"new work")
    if killed:
        kill_after_rename(restore, file)
        repo(*command, code=None)
    else:
        let_go(restore)
    assert files_of(top) == {"a/file": b"new work"}


@needs_root
@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("where", ["server"])
def test_without_links_an_unwritten_file_is_replaced(repo, top, tmp_path, killed):
    repo.backup(aged(tree(tmp_path / "source", SAVED, "a/file")), *ONE)
    file = aged(tree(top, b"damaged", "a/file")) / "a/file"
    repo.prefix = [BIN / "without_call", LINKAT]
    if killed:
        kill_after_rename(hold_at_rename(repo, tmp_path, file, "restore", "latest", top, *OVER), file)
    repo("restore", "latest", top, *OVER)
    assert files_of(top) == {"a/file": SAVED}


@pytest.mark.parametrize("where", PLACES)
def test_an_xattr_that_is_set_just_before_the_rename_is_kept(repo, top, tmp_path):
    repo.backup(aged(tree(tmp_path / "source", SAVED, "a/file")), *ONE)
    file = aged(tree(top, b"damaged", "a/file")) / "a/file"
    restore = hold_at_rename(repo, tmp_path, file, "restore", "latest", top, *OVER, "--no-layouts")
    os.setxattr(file, "user.tag", b"mine")
    assert let_go(restore)["kept"] == 1 and os.getxattr(file, "user.tag") == b"mine"


@needs_root
@pytest.mark.parametrize("where", ["server"])
def test_without_ids_files_that_look_alike_are_all_replaced(repo, top, tmp_path):
    """Two names of one file have their turns before and after a file with one name."""
    paths = [f"{turn}/file" for turn in "abc"]
    repo.backup(aged(tree(tmp_path / "source", SAVED, *paths)), *ONE)
    tree(top, b"damaged", *paths)
    (top / paths[2]).unlink()
    os.link(top / paths[0], top / paths[2])
    os.link(top / paths[0], top / "third name")
    order = write(tmp_path / "order", b"a\nb\n")
    repo("restore", "latest", aged(top), *OVER, "--in-order", order, *ONE)
    assert [(top / path).read_bytes() for path in paths] == [SAVED] * 3


@needs_root
@pytest.mark.parametrize("where", ["server"])
def test_a_large_file_is_replaced_unread(repo, top, tmp_path):
    repo.backup(aged(tree(tmp_path / "source", SAVED, "file")), *ONE)
    file = aged(tree(top, b"x" * 8 * MIB, "file")) / "file"
    trace = ("strace", "-f", "-o", log := tmp_path / "trace", "-P", file, "-e", "trace=pread64")
    repo.start("restore", "latest", top, *OVER, prefix=trace).wait()
    assert file.read_bytes() == SAVED and '"xxxx' not in log.read_text()


@needs_root
@pytest.mark.parametrize("where", ["server"])
def test_a_replaced_file_leaves_no_note_that_takes_room(repo, top, tmp_path):
    paths = [f"a/{number}" for number in range(60)]
    tree(tmp_path / "source", b"saved", *paths)
    for path in paths:
        write(top / path, path.encode())
    # The restore then stops with the first path done, and its notes in place.
    order = write(tmp_path / "order", b"a\n")
    write(tmp_path / "source/rest", SAVED)
    repo.backup(tmp_path / "source", *ONE)
    restore = repo.start("restore", "latest", aged(top), *OVER, "--in-order", order, *ONE, "--max-rate", "2K")
    wait_until(lambda: repo.json("receipts"), "the first receipt")
    interrupt(restore)
    assert (top / paths[-1]).read_bytes() == b"saved" and 0 < len(list(top.glob(".sheaf-*/theirs/**/*"))) < 40


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="stated limit: its link in limbo has moved the ctime of a file too large to read")
@pytest.mark.parametrize("where", ["server"])
def test_a_kill_before_the_rename_costs_a_large_file_nothing(repo, top, tmp_path):
    repo.backup(aged(tree(tmp_path / "source", SAVED, "file")), *ONE)
    file = aged(tree(top, b"x" * 2 * MIB, "file")) / "file"
    kill_before_rename(hold_at_rename(repo, tmp_path, file, *(command := ("restore", "latest", top, *OVER))))
    repo(*command)
