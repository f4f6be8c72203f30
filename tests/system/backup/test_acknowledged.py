"""What a run has acknowledged is stored, entry by entry. The fault records hold only its counts."""

import os
import shutil
import signal

from programs import Sheaf
from trees import write


def kept_by(repo, owned, folder):
    """The contents that a copy of the repository can publish of the open run, with no source to read."""
    shutil.copytree(repo.path, folder / "repo")
    copy = owned(Sheaf, folder / "repo")
    copy("abort", "--keep", code=None)
    copy("restore", "latest", folder / "out", code=3)
    return {path.relative_to(folder / "out"): path.read_bytes() for path in (folder / "out").glob("*/*")}


def test_each_acknowledged_file_outlasts_kills_with_its_contents(repo, owned, tmp_path):
    tree = tmp_path / "tree"
    paths = [write(tree / str(number % 100) / str(number), os.urandom(100)) for number in range(2500)]
    truth = {path.relative_to(tree): path.read_bytes() for path in paths}
    kept, acknowledged = {}, 0
    for leg in range(2):
        backup = repo.start("backup", tree, "--jobs", 2, "--walkers", 1, "--max-ops", 100, "--checkpoint-interval", 0.1)
        backup.wait_for("checkpoint", lambda line: line["saved"] > acknowledged)
        if leg == 1:
            os.kill(backup.pids("job")[0], signal.SIGKILL)
            seen = max(line["saved"] for line in backup.lines("checkpoint"))
            backup.wait_for("checkpoint", lambda line: line["saved"] > seen)
        backup.kill()
        acknowledged = max(line["saved"] for line in backup.lines("checkpoint"))
        tree.rename(tmp_path / "away")
        earlier, kept = kept, kept_by(repo, owned, tmp_path / f"leg{leg}")
        (tmp_path / "away").rename(tree)
        assert len(kept) >= acknowledged
        assert earlier.items() <= kept.items() <= truth.items()
