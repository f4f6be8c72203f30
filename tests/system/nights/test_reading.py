"""How much a night reads: of its catalog, in bytes as the summary's `stages` count them, and of its source."""

import time

import pytest

from mounts import needs_root
from programs import simfs
from simfs_tools import mounted, requests

# Each has a cache of its own, so whatever is read at random places is read by all.
WALKERS = ("--jobs", 1, "--walkers", 6)


def read_by(summary, *stages):
    return sum(stage["read_bytes"] for stage in summary["stages"] if stage["name"].startswith(stages))


def catalog_bytes(repo):
    return sum(path.stat().st_size for path in (repo.path / "segments").rglob("*") if path.is_file())


@pytest.fixture
def source(repo, simfs_up):
    source = simfs_up("--files", 120_000, "--sizes", "tiny")
    repo.backup(source, *WALKERS)
    return source


def test_the_rolling_rescan_reads_its_share_once(repo, source):
    catalog = catalog_bytes(repo)
    simfs("churn", source, "--files", 500)
    night = repo.backup(source, *WALKERS, "--rescan-every", "1s")
    assert (night["mode"], night["missed_changes"]) == ("log", 0)
    assert 0.8 * catalog < read_by(night, "sweep", "catch-up/share") < 2.5 * catalog


@needs_root
def test_the_rolling_rescan_of_a_mount_opens_one_file_in_four(repo, simfs_up, tmp_path):
    source = simfs_up("--files", 3000, "--sizes", "tiny")
    with mounted(source, tmp_path / "mount") as path:
        repo.backup(path, *WALKERS)
        # For a second, the servers count no answer that the mount has had already.
        time.sleep(1.5)
        opened, asked = requests(source, "getxattrs"), requests(source, "getattr")
        night = repo.backup(path, *WALKERS, "--rescan-every", "40s")
    stages = [stage["name"] for stage in night["stages"]]
    assert "sweep" in stages and "sweep/strike" not in stages
    assert requests(source, "getxattrs") - opened < (requests(source, "getattr") - asked) / 3


def test_the_audit_does_not_read_again_what_the_refresh_has_read(repo, source):
    # The first night may merge what the full run has left.
    for seed in range(2):
        simfs("churn", source, "--files", 500, "--seed", seed)
        night = repo.backup(source, *WALKERS, "--rescan-every", 0)
    assert read_by(night, "seal/audit") < read_by(night, "catch-up/objects", "catch-up/names") / 2
