"""A machine finds a run, and stalls until the next one has removed that run's parameters."""

import contextlib
import fcntl
import os
import subprocess
from pathlib import Path

from programs import BIN, environment, wait_until, words
from runs.test_joiners import ONE, fill, stop_early
from trees import write

PIPE_BYTES = 4096


def is_writing_to_a_pipe(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return any("pipe_write" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/wchan"))


def test_it_is_told_that_the_run_has_ended(repo, tmp_path):
    fill(tmp_path / "tree", 50)
    # These are too long for the ledger.
    excludes = write(tmp_path / "excludes", "".join(f"{number:040}\n" for number in range(500)).encode())
    backup = ("backup", tmp_path / "tree", "--exclude-file", excludes)
    stop_early(repo, *backup)
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, PIPE_BYTES)))
    command = words([BIN / "sheaf", "join", *ONE])
    with subprocess.Popen(command, env=environment(repo.env), stdout=writer, stderr=subprocess.PIPE) as joiner:
        os.close(writer)
        with open(reader, "rb") as printed:
            wait_until(lambda: is_writing_to_a_pipe(joiner.pid), "the line that says that it has joined")
            for _ in range(2):
                repo(*backup, *ONE)
            assert b"joined" in printed.read()
        assert (b"the run has ended" in joiner.stderr.read(), joiner.wait()) == (True, 4)
