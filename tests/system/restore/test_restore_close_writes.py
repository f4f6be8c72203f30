"""Writes that come just after an overwriting restore has begun, or while it replaces their file."""

import os

import pytest

from kernel import needs_strace
from mounts import SimfsMount, needs_root
from programs import simfs, wait_until
from restore.scenes import ONE, remarks
from restore.test_restore_among_moves import OVER, SAVED, tree
from restore.test_restore_hidden_writes import aged
from trees import MIB, write


def write_unseen(file):
    """It keeps the size and the mtime."""
    before = file.stat()
    with file.open("r+b") as opened:
        opened.write(b"my work")
    os.utime(file, ns=(0, before.st_mtime_ns))


def start_of(file):
    with file.open("rb") as opened:
        return opened.read(7)


def held(repo, log, calls, how, *command, only=()):
    hold = ("strace", "-f", "-o", log, *only, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}")
    return repo.start(*command, prefix=hold)


def let_go(restore):
    restore.process.kill()
    wait_until(lambda: not restore.pids(), "the restore, which its tracer has let go")
    return restore.lines("summary")[0]


@needs_root
@pytest.mark.parametrize("through", ["url", "mount"])
def test_simfs_tells_the_moment_before_the_beginning_from_the_one_after(repo, owned, simfs_up, tmp_path, through):
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 2, "--clock-skew", 0)
    simfs("set", cluster, "--server=oss1", "--server=mds1", "--clock-skew", -2)
    top, paths = owned(SimfsMount, cluster).path, [f"{number}/file" for number in range(6)]
    repo.backup(aged(tree(tmp_path / "source", SAVED, *paths)), *ONE)
    tree(top, b"damaged", *paths)
    restore = repo.start("restore", "latest", cluster if through == "url" else top, *OVER, "--no-layouts", *ONE,
                         "--max-rate", 1)
    wait_until(lambda: [name for area in top.glob(".sheaf-*") for name in os.listdir(area) if "-record-" in name],
               "the beginning")
    for path in paths[:4]:
        write_unseen(top / path)
    restore.wait_for("progress", lambda line: line["phase"] == "files")
    repo("limit", "--max-rate", 0)
    result = restore.wait(code=None)
    assert [(top / path).read_bytes() for path in paths] == [b"my work"] * 4 + [SAVED] * 2
    assert remarks(result) == [("kept", path) for path in paths[:4]]


@needs_root
@pytest.mark.parametrize("through", ["url", "mount"])
def test_a_new_attempt_that_reads_a_clock_slowly_keeps_the_first_writes(repo, owned, simfs_up, tmp_path, through):
    """Its reading is too early, which makes that clock the slowest, and would date all changes back."""
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 1, "--clock-skew", -120)
    top = owned(SimfsMount, cluster).path
    repo.backup(aged(tree(tmp_path / "source", SAVED, "mine", "untouched")), *ONE)
    tree(top, b"damaged", "mine", "untouched")
    simfs("set", cluster, "--clock-skew", 0)
    command = ("restore", "latest", cluster if through == "url" else top, *OVER, "--no-layouts", *ONE)

    def records():
        return set(top.glob(".sheaf-*/*-record-*"))
    first = repo.start(*command, "--max-rate", 1, "--scratch", tmp_path / "lost")
    earlier = wait_until(records, "the beginning")
    (top / "mine").write_bytes(b"my work")
    first.kill()
    simfs("set", cluster, "--server=mds1", "--latency-us", 100_000)
    second = repo.start(*command)
    wait_until(lambda: records() - earlier, "the reading of the clocks", 120)
    simfs("set", cluster, "--server=mds1", "--latency-us", 150)
    result = second.wait(code=None)
    assert [(top / name).read_bytes() for name in ("mine", "untouched")] == [b"my work", SAVED]
    assert remarks(result) == [("kept", "mine")]


@needs_root
@needs_strace
def test_on_simfs_even_a_write_that_keeps_the_mtime_is_kept_just_before_the_rename(repo, owned, simfs_up, tmp_path):
    repo.backup(tree(tmp_path / "source", SAVED, "a/file"), *ONE)
    top = tree(owned(SimfsMount, simfs_up("--preset", "empty")).path, b"damaged", "a/file")
    os.link(top / "a/file", top / "link")
    restore = held(repo, log := tmp_path / "trace", "renameat,renameat2", "delay_enter=600s:when=1",
                   "restore", "latest", top, *OVER, "--no-layouts", only=("-P", top / "a"))
    wait_until(lambda: log.exists() and '"file"' in log.read_text(), "the rename")
    write_unseen(top / "link")
    assert let_go(restore)["kept"] == 1 and (top / "a/file").samefile(top / "link")


def kill_between_names(repo, tmp_path, size):
    """Returns the command, and the name that the damaged file still has."""
    out = tree(tmp_path / "out", b"", "a/one", "a/two")
    repo.backup(out, *ONE)
    (out / "a/two").unlink()
    os.truncate(write(out / "a/one", b"damaged"), size)
    os.link(out / "a/one", out / "a/two")
    command = ("restore", "latest", out, *OVER)
    restore = held(repo, tmp_path / "trace", "renameat2", "delay_exit=600s", *command, only=("-P", out / "a"))
    wait_until(lambda: not (out / "a/one").samefile(out / "a/two"), "the rename")
    restore.kill()
    return command, max(out / "a/one", out / "a/two", key=os.path.getsize)


@needs_strace
@pytest.mark.parametrize("written", [True, False])
def test_after_a_kill_a_huge_linked_file_is_replaced_unless_it_was_written(repo, tmp_path, written):
    command, file = kill_between_names(repo, tmp_path, 2048 * MIB)
    if written:
        write_unseen(file)
    repo(*command, code=3 if written else 0)
    assert start_of(file) == (b"my work" if written else b"")


@needs_strace
def test_a_write_just_before_a_file_gives_way_to_a_directory_is_kept(repo, tmp_path):
    repo.backup(tree(tmp_path / "source", SAVED, "a/results/file"), *ONE)
    file = write(tmp_path / "out/a/results", b"damaged")
    restore = held(repo, log := tmp_path / "trace", "renameat", "delay_enter=600s:when=1",
                   "restore", "latest", tmp_path / "out", *OVER, only=("-P", file.parent))
    wait_until(lambda: log.exists() and '"results"' in log.read_text(), "the rename")
    file.write_bytes(b"new work")
    assert let_go(restore)["kept"] == 1 and file.read_bytes() == b"new work"


@needs_root
@pytest.mark.parametrize("killed", [False, True])
def test_a_server_that_is_away_does_not_put_off_the_beginning(repo, owned, simfs_up, tmp_path, killed):
    """The new work is a symlink, which needs no data server."""
    cluster = simfs_up("--preset", "empty", "--mds", 1, "--oss", 2)
    top, target = owned(SimfsMount, cluster).path, owned(SimfsMount, cluster).path
    repo.backup(aged(tree(tmp_path / "source", SAVED, "mine", "untouched")), *ONE)
    tree(top, b"damaged", "untouched")
    (top / "mine").symlink_to("damaged")
    simfs("down", cluster.folder, "oss1")
    restore = repo.start(*(command := ("restore", "latest", target, *OVER, "--no-layouts")))
    wait_until(lambda: list(top.glob(".sheaf-*/*-clocks")), "the reading of the clocks")
    (top / "mine").unlink()
    (top / "mine").symlink_to("new work")
    if killed:
        restore.process.kill()
    simfs("up", cluster.folder)
    if killed:
        restore.kill()
    result = repo(*command, "--json", code=None) if killed else restore.wait(code=None)
    assert (top / "mine").is_symlink() and (top / "untouched").read_bytes() == SAVED
    assert remarks(result) == [("kept", "mine")]
