"""The same command always gets further, and its verdict rests on a look at the target."""

import contextlib
import os
import shutil
import signal
import time
from datetime import datetime

import pytest

from kernel import needs_strace
from mounts import AS_NOBODY, NOBODY, Local, needs_root
from programs import Sheaf, run, wait_until
from restore.scenes import ONE, interrupt, killed_at
from restore.test_restore_resuming import give_room
from sample_tree import assert_same
from trees import MIB, assert_identical, write

OVER = ("--overwrite", "if-changed")


def kill_at(repo, call, *command, path=None):
    """Whichever of its processes makes that call is held before it, and then all are killed."""
    log = repo.folder / f"trace-{len(repo.started)}"
    log.touch()
    hold = ("strace", "-f", "-qq", "-o", log, *(("-P", path) if path else ()), "-e", f"trace={call}",
            "-e", "signal=none", "-e", f"inject={call}:delay_enter=600s")
    restore = repo.start(*command, prefix=hold)
    wait_until(lambda: call.split(",")[0] in log.read_text(), call)
    # Without their tracer they would go on.
    for pid in set(restore.pids()) - {restore.process.pid}:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    restore.kill()


@pytest.fixture
def plain(owned, open_folder):
    os.chown(open_folder, NOBODY, NOBODY)
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    sheaf.init()
    return sheaf


def back_up_as_nobody(plain, tree):
    run("chown", "-R", f"{NOBODY}:{NOBODY}", tree)
    plain.backup(tree, *ONE)


@needs_strace
@pytest.mark.parametrize("first", ["restore", "join"])
def test_a_restore_that_was_killed_as_it_ended_looks_again(repo, tmp_path, first):
    source, out, scratch = tmp_path / "source", tmp_path / "out", tmp_path / "scratch"
    write(source / "d/lost", b"saved")
    repo.backup(source, *ONE)
    command = ("restore", "latest", out, "--scratch", scratch, *ONE)
    kill_at(repo, "unlinkat", *command, path=next(repo.path.glob("snapshots/*")))
    (out / "d/lost").unlink()
    if first == "join":
        assert "gives the verdict" in repo("join", "--scratch", scratch, *ONE, code=4).stderr
    repo(*command)
    assert_same(source, out)


@needs_root
@needs_strace
def test_a_file_in_the_veil_that_cannot_be_read_is_made_again(plain, open_folder):
    source, out = write(open_folder / "source/d/file", b"saved", 0o200).parents[1], open_folder / "out"
    run("chown", "-R", f"{NOBODY}:{NOBODY}", source)
    Sheaf(plain.folder, plain.location).backup(source, *ONE)
    run("chown", "-R", f"{NOBODY}:{NOBODY}", plain.path)
    plain.start("restore", "latest", out, prefix=killed_at("renameat2")).wait(code=-signal.SIGKILL)
    file = next(out.glob(".sheaf-*/*/d/file"))
    before = file.stat()
    os.utime(write(file, bytes(5)), ns=(0, before.st_mtime_ns))
    plain("restore", "latest", out)
    assert (out / "d/file").read_bytes() == b"saved"


@needs_strace
@pytest.mark.parametrize("last_stop", ["interrupt", "kill"])
def test_the_last_look_goes_on_after_orderly_stops_alone(repo, tmp_path, last_stop):
    for number in range(1500):
        write(tmp_path / f"source/d/{number}")
    repo.backup(tmp_path / "source", *ONE)
    command = ("restore", "latest", tmp_path / "out", "--scratch", tmp_path / "scratch", *ONE)
    kill_at(repo, "fremovexattr", *command)
    for cap, stop in ((20, "interrupt"), (1, last_stop)):
        restore = repo.start(*command, "--max-ops", cap)
        restore.wait_for("progress", lambda line: line["phase"] == "looking")
        wait_until(lambda: not list(tmp_path.glob("scratch/*/*/paused-*")), "a lead that takes the look up")
        interrupt(restore) if stop == "interrupt" else restore.kill()
    stopped = time.time()
    wait_until(lambda: int(time.time()) > stopped, "the next second")
    since = datetime.fromisoformat(repo(*command, "--max-ops", 0, "--json").summary["checked_since"]).timestamp()
    assert (since <= stopped) == (last_stop == "interrupt")


@needs_root
@needs_strace
@pytest.mark.parametrize("size, count, loses_scratch", [(MIB, 6, False), (MIB, 6, True), (5 * MIB, 1, True)])
def test_what_a_killed_walker_has_staged_gives_its_room_up(repo, owned, tmp_path, size, count, loses_scratch):
    source, out, scratch = tmp_path / "source", owned(Local, "tmpfs").path, tmp_path / "scratch"
    for top in (source, out):
        for number in range(count):
            write(top / f"d/{number}", os.urandom(size))
    repo.backup(source, *ONE)
    run("mount", "-o", f"remount,size={(count + 1) * size + MIB // 2}", out)
    command = ("restore", "latest", out, *OVER, "--scratch", scratch, "--jobs", 1, "--walkers", 2)
    kill_at(repo, "renameat,renameat2", *command, path=out / "d")
    if loses_scratch:
        shutil.rmtree(scratch)
    repo(*command)
    assert_same(source, out)


@needs_root
def test_a_hidden_tree_whose_name_has_been_taken_gives_its_room_up(repo, owned, tmp_path):
    source, out, scratch = tmp_path / "source", owned(Local, "tmpfs").path, tmp_path / "scratch"
    for number in range(8):
        write(source / f"ann/{number}", os.urandom(MIB))
    repo.backup(source, *ONE)
    give_room(out, 11)
    command = ("restore", "latest", out, "--scratch", scratch, *ONE)
    kill_at(repo, "renameat2", *command, path=out)
    shutil.rmtree(scratch)
    repo("restore", "latest", out, "--path", "ann/0", code=None)
    repo(*command)
    assert_same(source, out)


@needs_strace
@pytest.mark.parametrize("first", ["restore", "join"])
def test_erased_files_do_not_come_out_of_the_veil(repo, tmp_path, first):
    source, out, scratch = tmp_path / "source", tmp_path / "out", ("--scratch", tmp_path / "scratch")
    for path in ("home/left/secret", "home/stays/file"):
        write(source / path, path.encode())
    snapshot = repo.backup(source, *ONE)["snapshot"]
    out.mkdir()
    kill_at(repo, "renameat2", "restore", "latest", out, *scratch, *ONE, path=out)
    repo("hold", "--release", snapshot)
    repo("erase", "--source", source, "--path", "home/left", "--reason", "a leaver")
    if first == "join":
        assert repo("join", *scratch, *ONE, code=None).code != 0
    repo("restore", "latest", out, *scratch, *ONE)
    assert [path.name for path in out.rglob("*") if path.is_file()] == ["file"]


@needs_root
@needs_strace
@pytest.mark.parametrize("call", ["fsetxattr", "fchmod", "fremovexattr"])
@pytest.mark.parametrize("mode", [0o750, 0o550])
def test_a_directory_is_finished_after_a_kill_between_any_two_of_its_attributes(repo, tmp_path, call, mode):
    source, out = write(tmp_path / "source/d/file").parents[1], tmp_path / "out"
    os.setxattr(source / "d", "user.note", b"saved")
    run("setfacl", "-m", "u:9:r", source / "d")
    (source / "d").chmod(mode)
    repo.backup(source, *ONE)
    repo.start("restore", "latest", out, prefix=(*killed_at(call), "-P", out / "d")).wait(code=-signal.SIGKILL)
    repo("restore", "latest", out)
    assert_identical(source, out)


@needs_strace
def test_a_target_gets_its_saved_mode_after_a_kill_at_that_very_call(repo, tmp_path):
    home = write(tmp_path / "home/file").parent
    repo.backup(home, *ONE)
    saved = home.stat().st_mode
    home.chmod(0o777)
    repo.start("restore", "latest", home, *OVER, prefix=(*killed_at("fchmod"), "-P", home)).wait(code=-signal.SIGKILL)
    repo("restore", "latest", home, *OVER)
    assert home.stat().st_mode == saved


@needs_root
@pytest.mark.parametrize("form", ["path", "file", "overwrite"])
def test_a_directory_that_its_user_has_made_read_only_is_restored_into(plain, open_folder, form):
    file = write(open_folder / "home/d/file", b"saved")
    back_up_as_nobody(plain, file.parents[1])
    file.unlink()
    file.parent.chmod(0o555)
    words = {"path": ("latest", file.parents[1], "--path", "d/file"), "file": ("latest:d/file", file),
             "overwrite": ("latest", file.parents[1], *OVER)}[form]
    plain("restore", *words)
    assert file.read_bytes() == b"saved" and os.listdir(file.parent) == ["file"]
    assert file.parent.stat().st_mode & 0o7777 == (0o755 if form == "overwrite" else 0o555)
