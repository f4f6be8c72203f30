"""The first night of this release, on a filesystem that an earlier one has backed up."""

import os
import shutil

import pytest

from night_fixture import NIGHTS, mounted, unpacked
from trees import assert_identical, write


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="it mounts an image")
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_it_stores_no_unchanged_file_again(release, sheaf, tmp_path):
    shutil.copytree(NIGHTS / release / "repository", sheaf.path)
    old_packs = set(sheaf.path.glob("packs/*/*"))
    with mounted(unpacked(tmp_path)) as tree:
        write(tree / "new", b"tonight")
        night = sheaf.backup(tree, "--name", "tree")
        assert night["verdict"] == "complete"
        assert 0 < sum(pack.stat().st_size for pack in set(sheaf.path.glob("packs/*/*")) - old_packs) < 1500
        sheaf("forget", "--keep-last", 1, "--prune")
        sheaf("check", "--read-data")
        sheaf("restore", "latest", tmp_path / "out")
        assert_identical(tree, tmp_path / "out")
