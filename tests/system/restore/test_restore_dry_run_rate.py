"""A dry run reads the target no faster than a restore may."""

import os

from restore.scenes import ONE
from trees import write


def test_a_dry_run_keeps_to_max_rate(repo, tmp_path):
    source = tmp_path / "source"
    for name in "abcd":
        write(source / name, os.urandom(1 << 20))
    repo.backup(source, *ONE)
    dry_run = ("restore", "latest", source, "--overwrite", "if-changed", "--dry-run")
    assert "the dry run is incomplete" in repo(*dry_run, "--max-rate", "1K", "--stop-at", "2s", code=4).stderr
    repo(*dry_run, "--max-rate", "1G")
