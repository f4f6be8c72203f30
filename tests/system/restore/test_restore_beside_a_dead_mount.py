"""A user's mount in the target has lost its process."""

import os

from mounts import needs_root, unmount
from programs import BIN, Background, wait_until
from restore.scenes import remarks
from runs.test_joiners import ONE
from trees import write


@needs_root
def test_it_costs_a_restore_only_that_directory(repo, simfs_up, tmp_path):
    home = tmp_path / "home"
    files = [write(home / user / "notes", b"text") for user in ("ann", "bob")]
    (remote := home / "ann/remote").mkdir()
    repo.backup(home, *ONE)
    for file in files:
        file.unlink()
    server = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)
    fuse = Background([BIN / "simfs", "mount", "-f", server, remote], tmp_path / "fuse")
    try:
        wait_until(remote.is_mount, "the mount")
        fuse.kill()
        wait_until(lambda: not os.path.exists(remote), "the end of the kernel's cache")
        result = repo("restore", "latest", home, *ONE, "--overwrite", "always", "--json", code=3)
    finally:
        fuse.kill()
        unmount(remote)
    assert remarks(result) == [("failed", "ann/remote")]
    assert [file.read_bytes() for file in files] == [b"text"] * 2
