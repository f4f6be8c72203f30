"""`simfs mount` under ordinary programs, and `simfs diff`."""

import errno
import fcntl
import os
import random
import stat

import pytest

from programs import run, simfs
from simfs_tools import LAYOUT, findings, mounted, requests

STRIPED = b"extent=131072:65536:2::3,1 extent=eof:131072:3::0,2,3"


@pytest.fixture
def empty(simfs_up):
    return simfs_up("--preset", "empty")


@pytest.fixture
def mount(empty, tmp_path):
    with mounted(empty, tmp_path / "mnt") as directory:
        yield directory


def fill(root):
    (root / "a" / "b").mkdir(parents=True)
    (root / "a" / "b" / "large").write_bytes(random.Random(1).randbytes(3_000_000))
    (root / "a" / os.fsdecode(b"odd \xff\n")).write_bytes(b"odd")
    (root / "empty").touch(0o600)
    os.link(root / "a" / "b" / "large", root / "linked")
    os.symlink("a/b", root / "symlink")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "empty", "user.note", b"\0value")
    with open(root / "sparse", "wb") as file:
        file.seek(8 << 20)
        file.write(b"x" * 4096)
        file.truncate(16 << 20)
    run("find", root, "-exec", "touch", "-h", "-d", "@1000000000", "{}", "+")


def differences(first, second):
    return run("rsync", "-naHXci", "--delete", f"{first}/", f"{second}/").stdout


@pytest.mark.parametrize("copy", [
    'cp -a "$0" "$1"',
    'rsync -aHXS "$0/" "$1/"',
    'mkdir "$1" && tar -C "$0" -cS --xattrs . | tar -C "$1" -xp --xattrs',
])
def test_a_tree_survives_the_way_in_and_out(copy, mount, tmp_path):
    fill(tmp_path / "tree")
    run("sh", "-c", copy, tmp_path / "tree", mount / "tree")
    run("sh", "-c", copy, mount / "tree", tmp_path / "back")
    assert differences(tmp_path / "tree", mount / "tree") == ""
    assert differences(tmp_path / "tree", tmp_path / "back") == ""
    assert (tmp_path / "back" / "sparse").stat().st_blocks < 2048
    run("rm", "-r", mount / "tree")
    assert os.listdir(mount) == []


def test_renames_appends_and_open_files(mount):
    (mount / "d").mkdir()
    (mount / "old").write_bytes(b"old")
    (mount / "d" / "new").write_bytes(b"new")
    with open(mount / "old", "rb") as victim:
        os.rename(mount / "d" / "new", mount / "old")
        assert os.pread(victim.fileno(), 10, 0) == b"old"
    with open(mount / "old", "ab") as file:
        file.write(b"er")
    assert (mount / "old").read_bytes() == b"newer"
    os.truncate(mount / "old", 2)
    os.rename(mount / "old", mount / "d" / "moved")
    os.rename(mount / "d", mount / "e")
    assert (mount / "e" / "moved").read_bytes() == b"ne"
    with pytest.raises(OSError) as refusal:
        os.rmdir(mount / "e")
    assert refusal.value.errno == errno.ENOTEMPTY


def test_a_layout_is_taken_only_before_the_first_open(mount):
    os.mknod(mount / "early", stat.S_IFREG | 0o640)
    os.setxattr(mount / "early", LAYOUT, STRIPED)
    contents = random.Random(2).randbytes(1_000_000)
    (mount / "early").write_bytes(contents)
    (mount / "late").touch()
    os.setxattr(mount / "late", LAYOUT, STRIPED)

    assert os.getxattr(mount / "early", LAYOUT) == STRIPED
    assert os.getxattr(mount / "late", LAYOUT) != STRIPED
    assert (mount / "early").read_bytes() == contents
    assert os.listxattr(mount / "early") == []
    assert sorted(os.listdir(mount)) == ["early", "late"]
    with pytest.raises(OSError) as refusal:
        os.setxattr(mount / "late", LAYOUT, b"extent=wide")
    assert refusal.value.errno == errno.EINVAL


def test_no_bytes_are_cached(empty, mount, tmp_path):
    (mount / "file").write_bytes(b"one")
    with mounted(empty, tmp_path / "other") as other, open(other / "file", "rb", buffering=0) as reader:
        assert reader.read() == b"one"
        (mount / "file").write_bytes(b"two")
        assert os.pread(reader.fileno(), 10, 0) == b"two"


def test_an_answer_that_has_changed_is_paid_for_again(empty, mount, tmp_path):
    (mount / "file").write_bytes(b"one")
    with mounted(empty, tmp_path / "other") as other:
        for mode in range(0o600, 0o610):
            os.chmod(other / "file", mode)
            before = requests(empty, "lookup")
            assert os.stat(mount / "file").st_mode & 0o777 == mode
            assert requests(empty, "lookup") == before + 1


def test_data_versions_follow_contents_alone(mount):
    def version():
        with open(mount / "file", "rb") as file:
            return fcntl.ioctl(file, 0x801066DA, bytes(16))[:8]

    (mount / "file").write_bytes(b"one")
    first = version()
    os.chmod(mount / "file", 0o600)
    assert version() == first
    (mount / "file").write_bytes(b"two")
    assert version() != first


@pytest.mark.parametrize("switches", [(), ("--cookies", "opaque"), ("--hash-bits", 10)])
def test_a_big_directory_is_listed_whole(switches, simfs_up, tmp_path):
    filesystem = simfs_up("--files", 6000, "--big-directory", 5000, *switches)
    with mounted(filesystem, tmp_path / "mnt") as mount:
        assert len(set(os.listdir(mount / "big"))) == 5000


def rewrite(path):
    with open(path, "r+b") as file:
        file.seek(2_000_000)
        file.write(b"other")


def restripe(path):
    path.unlink()
    os.mknod(path, stat.S_IFREG | 0o600)
    os.setxattr(path, LAYOUT, STRIPED)
    os.setxattr(path, "user.note", b"\0value")


def part_links(path):
    run("cp", "-a", path, f"{path}.copy")
    os.rename(f"{path}.copy", path)


@pytest.mark.parametrize("kind, change", [
    ("contents", lambda tree: rewrite(tree / "linked")),
    ("attributes", lambda tree: os.chmod(tree / "a" / "b", 0o711)),
    ("attributes", lambda tree: os.setxattr(tree / "empty", "user.note", b"other")),
    ("missing", lambda tree: os.unlink(tree / "fifo")),
    ("extra", lambda tree: os.mkdir(tree / "a" / "more")),
    ("layout", lambda tree: restripe(tree / "empty")),
    ("links", lambda tree: part_links(tree / "linked")),
    ("holes", lambda tree: (tree / "sparse").write_bytes((tree / "sparse").read_bytes())),
])
def test_diff_sees_each_kind_of_difference(kind, change, empty, mount):
    fill(mount / "first")
    fill(mount / "second")
    command = ("diff", f"{empty}/first", f"{empty}/second", "--any-servers", "--threads", 2)
    assert simfs(*command).summary["entries"] == 10
    change(mount / "second")
    run("find", mount / "second", "-exec", "touch", "-h", "-d", "@1000000000", "{}", "+")
    assert findings(simfs(*command, code=1).summary) == {kind}


def test_diff_matches_names_across_the_pages_of_a_big_directory(simfs_up, tmp_path):
    first, second = (simfs_up("--files", 3000, "--big-directory", 2000, "--sizes", "tiny") for _ in range(2))
    assert simfs("diff", first, second).summary["entries"] > 3000
    with mounted(second, tmp_path / "mnt") as mount:
        os.rename(mount / "big" / os.listdir(mount / "big")[1500], mount / "big" / "other")
    assert simfs("diff", first, second, code=1).summary["findings"] == {"attributes": 1, "extra": 1, "missing": 1}


def test_a_chmod_moves_the_mask_of_an_acl(mount, tmp_path):
    for folder in (mount / "folder", tmp_path / "folder"):
        folder.mkdir()
        run("setfacl", "-m", "u:1001:rw", folder)
        folder.chmod(0o741)
    assert len({os.getxattr(top / "folder", "system.posix_acl_access") for top in (mount, tmp_path)}) == 1
