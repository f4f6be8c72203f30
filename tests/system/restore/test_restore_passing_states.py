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


def project_of(file):
    return int(run("lsattr", "-p", file).stdout.split()[0])


def kill_while_in_project(repo, command, file, project):
    """The restore stands still after each link. If the kill comes too late all the same, the next try waits longer."""
    for seconds in (1, 5, 25):
        file.unlink()
        restore = held(repo, repo.folder / "trace", "linkat", f"delay_exit={seconds}s", *command)
        wait_until(lambda: not restore.running() or file.exists() and project_of(file) == project, "it", 240)
        for pid in set(restore.pids()) - {restore.process.pid}:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        restore.kill()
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
