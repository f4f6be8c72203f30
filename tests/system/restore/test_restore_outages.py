"""A server of the target that is down holds up only the files that need it."""

import pytest

from programs import simfs
from restore.scenes import lift_caps, start_until


@pytest.mark.parametrize("server", ["oss1", "mds1"])
def test_the_other_files_are_restored_meanwhile(repo, simfs_up, server):
    source = simfs_up("--files", 4000, "--sizes", "tiny", "--mds", 4, "--oss", 4)
    repo.backup(source)
    target = simfs_up("--preset", "empty", "--mds", 4, "--oss", 4)
    restore = start_until(repo, "files", "restore", "latest", target)
    simfs("down", target.folder, server)
    lift_caps(repo)
    restore.wait_for("checkpoint", lambda line: line["saved"] > 2000)
    simfs("up", target.folder)
    summary = restore.wait().summary
    assert (summary["verdict"], summary["files"]) == ("complete", 4000)
    simfs("diff", source, target)
