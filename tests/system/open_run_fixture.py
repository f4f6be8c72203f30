"""Adds a repository with a release's open backup to fixtures/open-runs: `open_run_fixture.py RELEASE`.

Run it with SHEAF_BIN naming that release's programs.
"""

import shutil
import signal
import sys
import tempfile
from pathlib import Path

from programs import Sheaf, Simfs, wait_until

OPEN_RUNS = Path(__file__).parents[1] / "fixtures" / "open-runs"
FILES = 400
SOURCE = ("--host", "127.0.0.1", "--files", FILES, "--sizes", "tiny", "--mds", 1, "--oss", 1)


def add_release(release: str, scratch: Path) -> None:
    repo, source = Sheaf(scratch, scratch / "repository"), Simfs(scratch / "simfs", *SOURCE)
    try:
        repo("init")
        run = repo.start("backup", source, "--name", "open", "--jobs", 1, "--walkers", 1, "--max-ops", 30,
                         "--checkpoint-interval", 0.2)
        wait_until(lambda: any(line.get("saved") for line in repo.json("status")), "a saved file")
        run.process.send_signal(signal.SIGINT)
        assert 0 < run.wait(4).summary["files"] < FILES
    finally:
        source.stop()
    shutil.copytree(repo.path, OPEN_RUNS / release, ignore=shutil.ignore_patterns("reserve*", "~drafts", "lock"))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        add_release(sys.argv[1], Path(temporary))
