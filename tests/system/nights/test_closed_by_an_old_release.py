"""Release 0.6.0 saved some entries with altered rights, as `closed`. They restore, and the next night mends them."""

import lzma
import os
import shutil

import pytest

from closed_fixture import CLOSED, DIRECTORY_MODE, FILE_MODE, FILES, ONE, OWNER, closed_paths
from mounts import needs_root
from night_fixture import mounted
from programs import Sheaf, Simfs
from trees import write

pytestmark = needs_root
TRUE_RIGHTS = {("f", FILE_MODE, OWNER), ("d", DIRECTORY_MODE, 0)}


@pytest.fixture
def old(owned, tmp_path):
    shutil.copytree(CLOSED, tmp_path / "old")
    repo = owned(Sheaf, tmp_path / "old/repository")
    repo.cheapen_key()
    return repo


def restored_rights(repo, name, out, code):
    """Of the project's files and their directories, by path."""
    repo("restore", "latest", out, "--source", name, "--no-layouts", *ONE, code=code)
    assert [len(path.read_bytes()) for path in out.rglob("f*")] == FILES * [20]
    return {str(path.relative_to(out)): (path.name[0], path.stat().st_mode & 0o7777, path.stat().st_uid)
            for path in out.rglob("[df]*")}


def assert_is_mended(repo, name, tmp_path, *night):
    """Returns the night's mode."""
    before = restored_rights(repo, name, tmp_path / "before", 3)
    altered = {path for path, rights in before.items() if rights not in TRUE_RIGHTS}
    assert altered and altered <= closed_paths(repo, name)
    summary = repo.backup(*night, "--name", name, "--rescan-every", 0, *ONE)
    assert (summary["verdict"], summary["skipped"]) == ("complete", 0)
    assert set(restored_rights(repo, name, tmp_path / "after", 0).values()) == TRUE_RIGHTS
    return summary["mode"]


@pytest.fixture
def source(old, private_network, tmp_path):
    old.prefix = private_network
    yield (started := Simfs(tmp_path / "old/simfs", "--host", "127.0.0.1", prefix=private_network))
    started.stop()


@pytest.mark.parametrize("folder, options, mode", [("moved", [], "log"), ("moved", ["--rescan"], "rescan"),
                                                   ("kept", [], "rescan")])
def test_on_a_source_with_a_log(old, source, tmp_path, folder, options, mode):
    assert assert_is_mended(old, f"simfs-{folder}", tmp_path, f"{source}/{folder}", *options) == mode


@pytest.fixture
def tree(tmp_path):
    if not os.path.exists("/dev/loop-control"):
        pytest.skip("it mounts an image")
    with mounted(write(tmp_path / "image", lzma.decompress((CLOSED / "ext4.xz").read_bytes()))) as top:
        yield top / "moved"


@pytest.mark.parametrize("mode", ["list", "rescan"])
def test_on_a_mount(old, tree, tmp_path, mode):
    """The list names nothing."""
    options = ["--changes", write(tmp_path / "changes", b"from 1\nend 2\n")] if mode == "list" else []
    assert assert_is_mended(old, "ext4-moved", tmp_path, tree, *options) == mode


def test_one_that_cannot_be_read_stays_listed_until_it_can(old, tree, tmp_path):
    file = tree / "project/d0/f8"
    file.chmod(0o600)
    old.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    old.backup(tree, "--name", "ext4-moved", *ONE, code=3)
    assert closed_paths(old, "ext4-moved") == {str(file.relative_to(tree))}
    old.prefix = []
    file.chmod(FILE_MODE)
    assert_is_mended(old, "ext4-moved", tmp_path, tree)


def test_its_copy_stays_listed_under_an_unreadable_file_that_inherits_it(old, tree, tmp_path):
    file = tree / "project/d0/f8"
    owner = file.stat()
    os.chown(write(file.with_name("draft"), b"new", 0o600), owner.st_uid, owner.st_gid)
    file.with_name("draft").rename(file)
    old.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    for _ in range(2):
        old.backup(tree, "--name", "ext4-moved", *ONE, code=3)
        assert closed_paths(old, "ext4-moved") == {str(file.relative_to(tree))}
    old.prefix = []
    old.backup(tree, "--name", "ext4-moved", *ONE)
    assert not closed_paths(old, "ext4-moved")
