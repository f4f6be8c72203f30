"""Files that are appended to all through the run are saved, as they once were."""

import contextlib
import os
import threading

import pytest

from simfs_tools import judge, mounted

MIB = 1 << 20


@contextlib.contextmanager
def appending(*paths):
    stop = threading.Event()

    def append():
        while not stop.wait(0.0005):
            for path in paths:
                with open(path, "ab", buffering=0) as file:
                    file.write(os.urandom(100))

    thread = threading.Thread(target=append)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


@pytest.mark.parametrize("kind", ["local", "simfs", "simfs mount"])
def test_logs_that_keep_growing(kind, repo, simfs_up, tmp_path):
    with contextlib.ExitStack() as stack:
        source = root = tmp_path / "source"
        if kind == "local":
            root.mkdir()
        else:
            filesystem = simfs_up("--preset", "empty")
            stack.enter_context(mounted(filesystem, root))
            source = filesystem if kind == "simfs" else root
        files = {"large": 40 * MIB, "small": MIB}
        for name, size in files.items():
            (root / name).write_bytes(os.urandom(size))
        stack.enter_context(appending(*(root / name for name in files)))
        for night in range(3):
            least = {name: (root / name).stat().st_size for name in files}
            summary = repo.backup(source, "--jobs", 1, "--walkers", 2)
            assert summary["bytes_stored"] < (30 if night else 70) * MIB
            listed = [line["path"] for line in repo("skipped", "latest", "--json").lines("skipped")]
            for name in files:
                saved = repo("dump", "latest", name, code=3 if name in listed else 0).out
                assert len(saved) >= least[name] and (root / name).read_bytes().startswith(saved)
            assert {line["reason"] for line in repo("skipped", "latest", "--json").lines("skipped")} <= {"prefix"}
            if kind == "simfs":
                judge(repo, filesystem)
