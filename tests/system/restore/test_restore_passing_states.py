"""What a restore has done to its own target does not keep it from ending well."""

import contextlib
import os
import signal

import pytest

from kernel import needs_strace
from mounts import Local, needs_root
from programs import run, wait_until
from restore.scenes import ONE
from restore.test_restore_close_writes import held
from restore.test_restore_endings import back_up_as_nobody, plain  # noqa: F401 (a fixture)
from trees import write

pytestmark = needs_root


def back_up_closed(plain, data, mode):  # noqa: F811
    """Root makes the snapshot, of a directory that belongs to the user of `plain`."""
    back_up_as_nobody(plain, data.parent)
    data.chmod(mode)
    plain.prefix, as_nobody = (), plain.prefix
    plain.backup(data.parent, *ONE)
    run("chown", "-R", "--reference", data, data.parents[1])
    plain.prefix = as_nobody


def test_a_user_restores_a_directory_that_she_may_not_enter(plain, open_folder):  # noqa: F811
    back_up_closed(plain, write(open_folder / "tree/data/file", b"saved").parent, 0o644)
    # A cap gives it checkpoints, and so jobs.
    plain("restore", "latest:/data", open_folder / "back", *ONE, "--max-ops", 100000)
    assert (os.stat(open_folder / "back").st_mode & 0o777, (open_folder / "back/file").read_text()) == (0o644, "saved")


@pytest.mark.parametrize("mode", [0, 0o300, 0o644])
def test_a_user_restores_such_a_directory_in_order_and_repairs_it(plain, open_folder, mode):  # noqa: F811
    names, back = ("first", "second", "rest"), open_folder / "back"
    for name in names:
        write(open_folder / "tree/data" / name, b"saved")
    order = write(open_folder / "order", b"first\nsecond")
    back_up_closed(plain, open_folder / "tree/data", mode)
    in_order, over = ("--in-order", order), ("--overwrite", "always")
    for options in (in_order, over, (*in_order, *over), ("--path", "rest"), ()):
        plain("restore", "latest:/data", back, *ONE, *options)
        assert back.stat().st_mode & 0o7777 == mode
        assert {path.name: path.read_bytes() for path in back.iterdir()} == dict.fromkeys(names, b"saved")
        (back / "rest").unlink()


def kill_traced(restore):
    """Without their tracer its processes would go on."""
    for pid in set(restore.pids()) - {restore.process.pid}:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    restore.kill()


def closed_target(plain, open_folder, target, mode):  # noqa: F811
    """The snapshot has `a/file`, and the target a file of its user's."""
    back_up_as_nobody(plain, write(open_folder / "tree/a/file", b"saved").parents[1])
    run("chown", "-R", "--reference", open_folder, write(target / "mine", b"mine").parent)
    target.chmod(mode)
    return target


@pytest.mark.parametrize("mode", [0, 0o600])
@pytest.mark.parametrize("closed", [".", "a"])
def test_the_names_in_a_directory_that_stays_closed_are_checked_first(plain, open_folder, mode, closed):  # noqa: F811
    back = closed_target(plain, open_folder, open_folder / "back", 0o755)
    run(*plain.prefix, "mkdir", "-p", back / closed)
    (back / closed).chmod(mode)
    plain("restore", "latest", back, "--path", "a/file", *ONE)
    assert ((back / closed).stat().st_mode & 0o7777, (back / "a/file").read_text()) == (mode, "saved")


@pytest.mark.parametrize("mode", [0o311, 0o600])
def test_a_full_disk_leaves_a_closed_target_its_mode(open_folder, plain, owned, mode):  # noqa: F811
    disk = owned(Local, "tmpfs", open_folder / "disk").path
    back = closed_target(plain, open_folder, disk / "back", mode)
    room = os.statvfs(disk)
    run("mount", "-o", f"remount,nr_inodes={room.f_files - room.f_ffree}", disk)
    command = ("restore", "latest", back, "--path", "a", *ONE)
    plain(*command, code=4)
    run("mount", "-o", "remount,nr_inodes=1000", disk)
    plain(*command)
    assert (back.stat().st_mode & 0o7777, (back / "a/file").read_text()) == (mode, "saved")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="known issue: an open run is examined before its target is reopened")
def test_a_restore_goes_on_in_a_target_that_was_closed_while_it_stood(plain, open_folder):  # noqa: F811
    back = closed_target(plain, open_folder, open_folder / "back", 0o755)
    command = ("restore", "latest", back, "--path", "a", *ONE)
    first = plain.start(*command, "--max-rate", 1)
    first.wait_for("progress", lambda line: line["phase"] == "files")
    first.kill()
    back.chmod(0)
    assert plain(*command, "--max-rate", 0, code=None).code in (0, 4)


@needs_strace
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="known issue: the note of its mode goes before the directory is closed again")
def test_a_kill_before_the_closing_and_a_lost_scratch_leave_a_directory_its_mode(plain, open_folder):  # noqa: F811
    back, closed = open_folder / "back", write(open_folder / "tree/closed/first/file", b"saved").parents[1]
    write(closed / "rest/file", b"saved")
    back_up_closed(plain, closed, 0o300)
    command = ("restore", "latest", back, "--in-order", write(open_folder / "order", b"closed/first"), *ONE)
    # That directory gets its attributes after the last wave's clearing, and before the closing.
    first = held(plain, log := open_folder / "trace", "fchmod", "delay_enter=600s", *command, "--scratch",
                 open_folder / "lost", only=("-P", back / "closed/rest"))
    wait_until(lambda: log.exists() and "fchmod" in log.read_text(), "the last attributes")
    kill_traced(first)
    plain(*command, code=None)
    assert (back / "closed").stat().st_mode & 0o7777 == 0o300


def project_of(file):
    return int(run("lsattr", "-p", file).stdout.split()[0])


def kill_while_in_project(repo, command, file, project):
    """The restore stands still after each link. If the kill comes too late all the same, the next try waits longer."""
    for seconds in (1, 5, 25):
        file.unlink()
        restore = held(repo, repo.folder / "trace", "linkat", f"delay_exit={seconds}s", *command)
        wait_until(lambda: not restore.running() or file.exists() and project_of(file) == project, "it", 240)
        kill_traced(restore)
        if project_of(file) == project:
            return
        repo(*command)
    pytest.fail("no kill came while the file had that project")


@needs_strace
def test_a_file_that_a_kill_has_left_in_its_directorys_project_gets_its_own(repo, owned):
    top = owned(Local, "xfs").path / "top"
    file = write(top / "lab/file", b"saved")
    run("chattr", "-p", 9, "+P", file.parent)
    repo.backup(top, *ONE)
    command = ("restore", "latest", top, "--overwrite", "if-changed")
    kill_while_in_project(repo, command, file, 9)
    repo(*command)
    assert project_of(file) == 0
