"""CephFS, Storage Scale and BeeGFS, on a mock: see tests/posix/preload/as_parallel_fs.cpp."""

import os
import shutil

import pytest

from mounts import AS_NOBODY, NOBODY, needs_root, unmount
from odd_sources import FEW, saved
from programs import BIN, Sheaf, run
from trees import MIB, assert_identical, write

pytestmark = needs_root
QUOTA = b"max_bytes=1000000 max_files=100"
SETTINGS = {"ceph.quota": QUOTA, "ceph.dir.pin": b"0", "ceph.dir.pin.distributed": b"1", "ceph.dir.pin.random": b"0.01"}
SCALE_ACL = "user.system.gpfs_nfs4_acl"


class Mock:
    def __init__(self, folder, repo, kind, point=None):
        folder = point or folder
        self.path, self.source, self.copy = folder, folder / "source", folder / "copy"
        folder.mkdir(exist_ok=True)
        run("mount", "-t", "tmpfs", f"mock:{kind}", folder)
        self.source.mkdir()
        repo.prefix = ["env", f"LD_PRELOAD={BIN / 'as_parallel_fs.so'}", f"MOCK_DEVICE={folder.stat().st_dev}"]

    def stop(self):
        unmount(self.path)


@pytest.fixture
def ceph(repo, owned):
    mock = owned(Mock, repo, "ceph")
    for name in ("lab/urgent/file", "lab/later/file", "other/file"):
        write(mock.source / name, b"text")
    for name, value in SETTINGS.items():
        os.setxattr(mock.source / "lab", f"user.{name}", value)
    return mock


def causes(result):
    return [(line["kind"], line["path"], line["cause"].split(" (")[0]) for line in result.lines("remark")]


@pytest.mark.parametrize("in_order", [False, True])
def test_quotas_and_pins_come_back_after_the_files(repo, ceph, tmp_path, in_order):
    os.setxattr(ceph.source / "other", "user.ceph.quota", b"max_bytes=0 max_files=1")
    assert repo.backup(ceph.source, *FEW)["caveats"] == []
    order = ("--in-order", write(tmp_path / "order", b"lab/urgent")) if in_order else ()
    repo("restore", "latest", ceph.copy, *order, *FEW)
    assert_identical(ceph.source, ceph.copy)


def test_a_target_without_quotas_and_pins_says_so_unless_they_are_not_wanted(repo, ceph, tmp_path):
    repo.backup(ceph.source, *FEW)
    result = repo("restore", "latest", tmp_path / "plain", *FEW, "--json", code=3)
    assert causes(result) == [("inexact", "lab", "quota, pin")]
    repo("restore", "latest", ceph.copy, "--no-layouts", *FEW)
    assert os.listxattr(ceph.copy / "lab") == []


def test_diff_sees_a_quota_that_has_changed_or_come(repo, ceph):
    repo.backup(ceph.source, *FEW)
    for name in ("lab", "other"):
        os.setxattr(ceph.source / name, "user.ceph.quota", b"max_bytes=1 max_files=0")
    lines = repo("diff", "latest", ceph.source, *FEW, code=None).stdout.splitlines()
    assert [line for line in lines if "lab" in line or "other" in line] == [line for line in lines if "quota" in line]
    assert len([line for line in lines if "quota" in line]) == 2


def test_a_restore_lifts_no_quota_and_remarks_on_one_below_its_top(repo, ceph):
    repo.backup(ceph.source, *FEW)
    ceph.copy.mkdir()
    os.setxattr(ceph.copy, "user.ceph.quota", QUOTA)
    repo("restore", "latest", ceph.copy, *FEW)
    os.setxattr(ceph.copy / "other", "user.ceph.quota", QUOTA)
    os.setxattr(ceph.copy / "lab", "user.ceph.quota", b"max_bytes=1 max_files=0")
    result = repo("restore", "latest", ceph.copy, "--overwrite", "always", *FEW, "--json", code=3)
    assert causes(result) == [("inexact", "other", "quota")]
    assert {os.getxattr(ceph.copy / name, "user.ceph.quota") for name in (".", "lab", "other")} == {QUOTA}


def test_only_directories_that_have_changed_are_asked_for_their_quotas(repo, ceph, tmp_path):
    repo.prefix[1] += f":{BIN / 'old_ctimes.so'}"
    asked = []
    for night in range(2):
        repo.backup(ceph.source, *FEW, env={"CEPH_ASKED": str(write(tmp_path / f"asked-{night}"))})
        asked.append((tmp_path / f"asked-{night}").read_text().split().count("ceph.quota"))
    # There are five directories. The root is looked at afresh.
    assert 5 <= asked[0] <= 10 and asked[1] <= 1


@pytest.mark.parametrize("kind, settings, words", [
    ("ceph", {"CEPH_OLD": "1"}, ["ephemeral pins"]),
    ("gpfs", {}, ["Storage Scale's layouts", "libgpfs.so"]),
    ("panfs", {}, ["PanFS's layouts"]),
    ("beegfs", {}, ["BeeGFS's layouts"]),
    ("beegfs", {"BEEGFS_HIDES": "acls"}, ["BeeGFS's layouts", "ACLs are not saved"]),
    ("beegfs", {"BEEGFS_HIDES": "all"}, ["BeeGFS's layouts", "xattrs and ACLs are not saved"])])
def test_the_summary_says_what_is_not_saved(repo, owned, kind, settings, words):
    source = owned(Mock, repo, kind).source
    write(source / "file")
    caveats = repo.backup(source, *FEW, env=settings)["caveats"]
    assert len(caveats) == len(words) and all(map(str.startswith, caveats, words))
    for options in ((), ("--dry-run",)):
        assert set(caveats) <= set(repo("backup", source, *options, env=settings).stdout.splitlines())


@pytest.mark.parametrize("crossed", [False, True])
def test_a_restore_tells_of_hidden_acls_and_of_layouts_that_were_not_saved(repo, owned, tmp_path, crossed):
    (tmp_path / "site").mkdir()
    mock = owned(Mock, repo, "beegfs", tmp_path / "site/mount")
    run("setfacl", "-m", "u:1001:r", write(mock.source / "file", b"text"))
    source = (tmp_path / "site", "--cross-mounts") if crossed else (mock.source,)
    assert "BeeGFS's layouts" in repo.backup(*source, *FEW, env={"BEEGFS_HIDES": "acls"})["caveats"][0]
    assert "hides ACLs" in repo("skipped", "latest").stdout
    told = repo("restore", "latest", tmp_path / "copy", *FEW, code=3).stderr
    assert "BeeGFS's layouts" in told and "ACLs, here and below" in told


def test_unchanged_files_gain_their_acls_once_the_client_shows_them(repo, owned):
    mock = owned(Mock, repo, "beegfs")
    repo.prefix[1] += f":{BIN / 'old_ctimes.so'}"
    file = write(mock.source / "lab/file", b"text")
    run("setfacl", "-m", "u:1001:r", file, file.parent)
    repo.backup(mock.source, *FEW, env={"BEEGFS_HIDES": "all"})
    repo.backup(mock.source, *FEW)
    repo("restore", "latest", mock.copy, *FEW)
    assert_identical(mock.source, mock.copy)


@pytest.fixture
def scale(repo, owned):
    mock = owned(Mock, repo, "gpfs")
    for name, mode in (("lab/read", 0o644), ("lab/shared", 0o660), ("lab/program", 0o2755)):
        write(mock.source / name, b"text", mode)
    for path in (mock.source / "lab", *(mock.source / "lab").iterdir()):
        os.setxattr(path, SCALE_ACL, b"deny 1002")
    return mock


def test_what_a_chmod_discards_or_leaves_wrong_comes_back(repo, scale):
    os.setxattr(write(scale.source / "other/file", b"text", 0o2755), "user.system.other", b"value")
    run("setfacl", "-m", "u:1001:r", scale.source / "other")
    repo.backup(scale.source, *FEW)
    repo("restore", "latest", scale.copy, *FEW, env={"CHMOD_LEAVES_ACL": "1"})
    assert_identical(scale.source, scale.copy)


def test_a_target_without_scales_acls_lets_nobody_else_in(repo, scale, tmp_path):
    repo.backup(scale.source, *FEW)
    assert len(causes(repo("restore", "latest", tmp_path / "plain", *FEW, "--json", code=3))) == 4
    assert {path.stat().st_mode & 0o77 for path in (tmp_path / "plain").rglob("*")} == {0}


def test_a_plain_user_does_not_reopen_a_directory_at_the_cost_of_its_acl(open_folder, owned):
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")})
    mock = owned(Mock, sheaf, "gpfs", open_folder / "mount")
    file = write(mock.source / "lab/file")
    os.setxattr(file.parent, "user.system.gpfs_nfs4_acl", b"deny 1002")
    file.parent.chmod(0o555)
    run("chown", "-R", f"{NOBODY}:{NOBODY}", open_folder)
    sheaf.prefix += AS_NOBODY
    sheaf.init()
    sheaf.backup(mock.source, *FEW)
    file.unlink()
    result = sheaf("restore", "latest", mock.source, *FEW, "--json", code=3)
    assert os.listxattr(file.parent) == ["user.system.gpfs_nfs4_acl"]
    assert [cause[:2] for cause in causes(result)] == [("failed", "lab/file")]


@pytest.mark.parametrize("has_library", [True, False])
def test_a_clone_is_saved_and_a_file_on_tape_is_left_there(repo, owned, tmp_path, has_library):
    source = owned(Mock, repo, "gpfs").source
    files = {"clone": os.urandom(MIB // 8), "large": bytes(MIB) + os.urandom(4 * MIB) + b"end",
             "offline": os.urandom(MIB // 8)}
    for name, contents in files.items():
        os.setxattr(write(source / name, contents), "user.offline" if name == "offline" else "user.clone", b"")
    if has_library:
        shutil.copy(BIN / "as_parallel_fs.so", tmp_path / "libgpfs.so")
        del files["offline"]
    summary = repo.backup(source, *FEW, env={"LD_LIBRARY_PATH": str(tmp_path)}, code=3 if has_library else 0)
    assert summary["out_of_reach"] == has_library
    assert {name: saved(repo, name) for name in files} == files
