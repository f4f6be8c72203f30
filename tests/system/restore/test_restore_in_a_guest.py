"""Restores that need a kernel with NFS and quotas. `./dev guest` runs them, as it does test_nfs.py."""

import os
import tempfile
from pathlib import Path

import pytest

from mounts import Local
from programs import run
from restore.scenes import ONE, remarks
from trees import MIB, write

pytestmark = pytest.mark.skipif(not os.environ.get("SHEAF_GUEST"), reason="runs in ./dev guest")


@pytest.fixture
def server():
    folder = Path(tempfile.mkdtemp(dir="/srv"))
    folder.chmod(0o755)
    return folder


def mount_anew(owned, kind, path, options="rw"):
    """Also where the server's daemon sees it: the tests have mounts of their own."""
    disk = owned(Local, kind, path, "512M")
    run("umount", path)
    run("mount", "-o", options, disk.image, path)
    run("nsenter", "-m", "-t", 1, "mount", "-o", options, run("findmnt", "-no", "SOURCE", path).stdout.strip(), path)
    return path


def export(path):
    run("exportfs", "-o", f"rw,no_subtree_check,no_root_squash,fsid={os.urandom(16).hex()}", f"127.0.0.1:{path}",
        env={"LD_LIBRARY_PATH": "/packages/usr/lib/x86_64-linux-gnu:/packages/lib/x86_64-linux-gnu",
             "PATH": "/packages/usr/sbin"})
    return Path("/nfs4", path.relative_to("/srv"))


def test_a_target_that_another_client_has_put_aside_is_left_alone(repo, server):
    client = Path("/nfs4", server.name)
    write(server / "thesis/draft", b"saved")
    repo.backup(client, *ONE)
    write(server / "thesis/draft", b"today")
    command = ("restore", "latest:thesis", client / "thesis", "--overwrite", "if-changed")
    repo(*command, "--dry-run")
    (server / "thesis").rename(server / "mine")
    repo(*command)
    assert [(server / name / "draft").read_bytes() for name in ("thesis", "mine")] == [b"saved", b"today"]


@pytest.mark.parametrize("mount", ["/nfs3", "/nfs4"])
def test_replaced_files_leave_no_name_behind(repo, server, mount):
    client, names = Path(mount, server.name), sorted(f"{directory}/{name}" for directory in "ab" for name in "wxyz")
    for name in names:
        write(server / name, b"saved")
    repo.backup(client, *ONE)
    for name in names:
        (server / name).unlink()
        write(server / name, b"damaged") if name < "a/y" or name == "b/z" else os.link(server / "a/x", server / name)
    repo("restore", "latest", client, "--overwrite", "if-changed")
    assert sorted(str(path.relative_to(server)) for path in server.glob("*/*")) == names
    assert {(server / name).read_bytes() for name in names} == {b"saved"}


def test_a_home_that_is_mounted_on_demand_is_entered(repo, owned, server, tmp_path):
    repo.backup(write(tmp_path / "source/bob/thesis", b"saved").parents[1], *ONE)
    home = export(mount_anew(owned, "ext4", server / "bob"))
    repo("restore", "latest", home.parent, "--path", "bob/thesis")
    assert (server / "bob/thesis").read_bytes() == b"saved"


@pytest.mark.parametrize("kind", ["project", "group"])
def test_one_quota_stops_nobody_elses_files(repo, owned, server, tmp_path, kind):
    for name in ("a", "b", "c"):
        os.chown(write(tmp_path / "source" / name / "large", os.urandom(5 * MIB)), 0, 7 if name == "b" else 0)
    repo.backup(tmp_path / "source", *ONE)
    disk = mount_anew(owned, "xfs", server / "disk", "prjquota,grpquota")
    (disk / "b").mkdir()
    # Root may give a file away beyond a quota, but not write to one.
    os.chown(disk / "b", 0, 7)
    (disk / "b").chmod(0o2755)
    orders = [f"project -s -p {disk}/b 7", "limit -p bhard=2m 7"] if kind == "project" else ["limit -g bhard=2m 7"]
    for order in orders:
        run("xfs_quota", "-x", "-c", order, disk)
    result = repo("restore", "latest", disk if kind == "project" else export(disk), "--no-layouts", "--json", code=4)
    assert [path for how, path in remarks(result) if how == "failed"] == ["b/large"] and "quota" in result.stderr
    assert (disk / "a/large").exists() and (disk / "c/large").exists()
