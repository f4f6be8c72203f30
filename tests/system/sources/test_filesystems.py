"""Backup and restore on real filesystems. SHEAF_LONG=1 gives the long runs, and SHEAF_CEPH=1 adds CephFS."""

import os
import shutil

import pytest

from ceph import Ceph
from checkpoint_gate import HeldRun
from churning import Churn
from event_clock import on_clock
from mounts import AS_NOBODY, LOCAL_KINDS, NOBODY, Local, Overlay, SimfsMount, needs_root
from programs import BIN, PASSWORD, run, simfs, wait_until
from trees import MIB, allocated, assert_identical, describe, make_plain_tree, make_rich_tree, settle, write

LONG = bool(os.environ.get("SHEAF_LONG"))
CHURN_RUNS = 50 if LONG else 2
FEW = ("--jobs", 2, "--walkers", 2)


@needs_root
@pytest.mark.parametrize("kind", LOCAL_KINDS)
def test_everything_restores_identically(repo, owned, kind):
    mount = owned(Local, kind).path
    projects = kind == "xfs"
    make_rich_tree(mount / "tree", projects)
    assert repo.backup(mount / "tree", *FEW)["verdict"] == "complete"
    for _ in range(2):
        repo("restore", "latest", mount / "copy", *FEW)
        assert_identical(mount / "tree", mount / "copy", projects)
    assert allocated(mount / "copy/sparse") < MIB
    repo("diff", "latest", mount / "tree", *FEW)


@needs_root
@pytest.mark.parametrize("kind", ["xfs", "btrfs"])
def test_unit_tests_hold_on(owned, kind):
    captures = {"SHEAF_CAPTURES": "100000"} if LONG else {}
    run(BIN / "posix_test", env={"SHEAF_TEST_DIRECTORIES": str(owned(Local, kind).path), **captures})


@on_clock
@needs_root
@pytest.mark.parametrize("kind", LOCAL_KINDS)
def test_rescan_reads_only_what_changed(repo, owned, kind):
    tree = owned(Local, kind).path / "tree"
    make_plain_tree(tree)
    settle(tree)
    repo.backup(tree, *FEW)
    (tree / "d0").rename(tree / "d1/moved")
    (tree / "d2/e2/f2").unlink()
    write(tree / "d3/e0/f3", b"changed")
    summary = repo.backup(tree, *FEW)
    assert (summary["mode"], summary["files_read"]) == ("rescan", 1)
    repo("restore", "latest", tree.parent / "copy", *FEW)
    assert_identical(tree, tree.parent / "copy")


@on_clock
@needs_root
@pytest.mark.parametrize("kind", LOCAL_KINDS)
def test_rescan_sees_what_no_log_would_show(repo, owned, kind):
    tree = owned(Local, kind).path / "tree"
    make_plain_tree(tree)
    with open(tree / "d0/held", "wb", buffering=0) as held:
        held.write(b"opened before the first backup")
        os.utime(held.fileno(), (0, 0))
        settle(tree)
        repo.backup(tree, *FEW)
        os.pwrite(held.fileno(), b"OPENED", 0)
        os.setxattr(tree / "d1", "user.late", b"1")
        assert repo.backup(tree, *FEW)["files_read"] == 1
        repo("restore", "latest", tree.parent / "copy", *FEW)
    assert_identical(tree, tree.parent / "copy")


@needs_root
def test_btrfs_subvolumes_belong_to_the_tree(repo, owned):
    tree = owned(Local, "btrfs").path / "tree"
    tree.mkdir()
    for path in ("home", "home/nested", "home/other"):
        run("btrfs", "subvolume", "create", tree / path)
        write(tree / path / "file", path.encode())
    run("btrfs", "subvolume", "snapshot", tree / "home", tree / "snapshot")
    assert repo.backup(tree, *FEW)["files"] == 4
    repo("restore", "latest", tree.parent / "copy", *FEW)
    run("diff", "-r", tree, tree.parent / "copy")


@on_clock
@needs_root
def test_overlay(repo, owned):
    layers = owned(Local, "ext4").path
    (layers / "lower/tree").mkdir(parents=True)
    make_rich_tree(layers / "lower/tree")
    mount = owned(Overlay, layers).path
    settle(layers)
    repo.backup(mount / "tree", *FEW)
    write(mount / "tree/d0/e1/f7", b"copied up")
    (mount / "tree/d2/e2/f2").unlink()
    assert repo.backup(mount / "tree", *FEW)["files_read"] == 1
    repo("restore", "latest", mount / "copy", *FEW)
    assert_identical(mount / "tree", mount / "copy")
    # These race with true writers.
    run(BIN / "posix_test", "--gtest_filter=*Writers*", env={"SHEAF_TEST_DIRECTORIES": str(mount), "LD_PRELOAD": None})


@on_clock
@needs_root
def test_plain_user(owned):
    """Its paths are all relative, since the user may not be able to reach the test's folder from the top."""
    home = owned(Local, "ext4").path
    make_plain_tree(home / "tree")
    run("chown", "-hR", f"{NOBODY}:{NOBODY}", home)
    shutil.copy(BIN / "sheaf", home)

    def sheaf(*arguments, **options):
        inside = 'mount --bind . /mnt && cd /mnt && exec "$@"'
        env = {"SHEAF_REPOSITORY": "repo", "SHEAF_PASSWORD": PASSWORD, "HOME": "/mnt", "XDG_CACHE_HOME": "/mnt/cache"}
        return run("unshare", "--mount", "sh", "-c", inside, "-", *AS_NOBODY, "./sheaf", *arguments, "--json",
                   cwd=home, env=env, **options)

    sheaf("init")
    settle(home / "tree")
    assert sheaf("backup", "tree", *FEW).summary["verdict"] == "complete"
    sheaf("restore", "latest", "copy", *FEW)
    assert_identical(home / "tree", home / "copy")

    (home / "tree/d0").rename(home / "tree/moved")
    write(home / "tree/public", b"anyone's", 0o644)
    write(home / "tree/secret", b"root's", 0o600)
    write(home / "tree/private/file").parent.chmod(0o700)
    summary = sheaf("backup", "tree", *FEW, code=3).summary
    assert summary["files_read"] == 1
    assert {line["path"] for line in sheaf("skipped", "latest").lines("skipped")} == {"secret", "private"}
    assert sheaf("ls", "latest", "public").lines("entry")[0]["size"] == 8


@needs_root
def test_copy_of_a_system_directory(repo, tmp_path):
    original = "/usr" if LONG else os.path.dirname(os.__file__)
    run("rsync", "-aHAX", "--max-size=2M", f"{original}/", tmp_path / "tree")
    assert repo.backup(tmp_path / "tree")["verdict"] == "complete"
    repo("restore", "latest", tmp_path / "copy")
    assert_identical(tmp_path / "tree", tmp_path / "copy")


def test_simfs_mount_keeps_layouts(repo, owned, simfs_up):
    source, target = simfs_up("--files", 600), simfs_up("--preset", "empty")
    assert repo.backup(owned(SimfsMount, source).path, *FEW)["verdict"] == "complete"
    repo("restore", "latest", owned(SimfsMount, target).path, *FEW)
    simfs("diff", source, target)


def check_runs_under_churn(repo, churn, source, copy, runs):
    churn.start()
    for number in range(runs):
        backup = HeldRun(repo, "backup", source, *FEW, *(["--full"] if number % 3 == 0 else []))
        before = churn.changes.value
        wait_until(lambda: churn.changes.value > before, "a change during the backup")
        result = backup.finish(code=None)
        summary = result.summary
        unproved = summary["proof"] == "relisting" and summary["unproved"]
        assert (summary["verdict"], result.code) == (("partial", 3) if unproved else ("complete", 0))
        assert summary["errors"] == 0
        shutil.rmtree(copy, ignore_errors=True)
        # A local directory takes no layouts, which makes the restore partial.
        assert repo("restore", "latest", copy, *FEW, code=None).code in (0, 3)
        assert churn.faults(copy) == {}, f"run {number}"
    churn.stop()


@needs_root
@pytest.mark.parametrize("kind", LOCAL_KINDS if LONG else ["ext4"])
def test_churn_on_a_local_filesystem(repo, owned, tmp_path, kind):
    tree = owned(Local, kind).path / "tree"
    check_runs_under_churn(repo, owned(Churn, tree, 5000), tree, tmp_path / "copy", CHURN_RUNS)
    repo.backup(tree, *FEW)
    repo("restore", "latest", tree.parent / "copy", *FEW)
    assert_identical(tree, tree.parent / "copy")


@needs_root
def test_churn_where_only_paths_lead_to_files(repo, owned, tmp_path):
    """Without these two capabilities root has, like any user, no file handles and no fanotify."""
    tree = owned(Local, "ext4").path / "tree"
    repo.prefix = ["setpriv", "--bounding-set=-dac_read_search,-sys_admin"]
    churn = owned(Churn, tree, 300)
    assert repo.backup(tree, *FEW)["proof"] == "relisting"
    check_runs_under_churn(repo, churn, tree, tmp_path / "copy", CHURN_RUNS)


def test_churn_on_the_simfs_mount(repo, owned, simfs_up, tmp_path):
    cluster = simfs_up("--preset", "empty")
    churn = owned(Churn, owned(SimfsMount, cluster).path / "tree", 100, directories=60)
    check_runs_under_churn(repo, churn, owned(SimfsMount, cluster).path / "tree", tmp_path / "copy", CHURN_RUNS)


def test_churn_check_notices_planted_faults(owned, tmp_path):
    churn = owned(Churn, tmp_path / "tree", 1, directories=2)
    assert churn.faults(churn.root) == {}
    first, second, third = sorted(churn.root.rglob("still-*"))[:3]
    first.unlink()
    shutil.copy(second, churn.root / "again")
    third.write_bytes(third.read_bytes()[:-2] + b"9\n")
    assert set(churn.faults(churn.root)) == {"lost", "doubled", "torn"}


@needs_root
@pytest.mark.skipif(not os.environ.get("SHEAF_CEPH"), reason="set SHEAF_CEPH=1: see docs/testing.md")
def test_cephfs_with_a_second_client(repo, owned, tmp_path):
    ceph = owned(Ceph)
    tree = ceph.other / "tree"
    for i, (unit, count, pool) in enumerate([(65536, 4, "data"), (MIB, 2, "other"), (4 * MIB, 1, "other")]):
        layout = f"stripe_unit={unit} stripe_count={count} object_size={unit * 4} pool={pool}".encode()
        own = write(tree / f"quiet/own-{i}")
        os.setxattr(own, "ceph.file.layout", layout)
        write(own, os.urandom([100, 300_000, 9 * MIB][i]), 0o640)
        (tree / f"quiet/d{i}").mkdir()
        os.setxattr(tree / f"quiet/d{i}", "ceph.dir.layout", layout)
    make_rich_tree(tree / "quiet")
    for i in range(5000):
        write(tree / f"quiet/wide/{i}")
    churn = owned(Churn, tree / "busy", 20, directories=40)
    churn.start()
    summary = repo("backup", ceph.path / "tree", *FEW, "--json", code=None).summary
    churn.stop()
    assert churn.changes.value > 0
    # Without a log, directories that never pause cannot be proved.
    assert (summary["verdict"], summary["errors"]) == ("partial" if summary["unproved"] else "complete", 0)
    assert repo("restore", "latest", ceph.path / "copy", *FEW, code=None).code in (0, 3)

    assert churn.faults(ceph.other / "copy/busy") == {}
    assert_identical(tree / "quiet", ceph.other / "copy/quiet")
    for name in ("ceph.file.layout", "ceph.dir.layout"):
        saved = describe(tree / "quiet", "getfattr", "--no-dereference", "--name", name)
        assert len({line for line in saved if line.startswith(b"ceph.")}) >= 3
        assert describe(ceph.other / "copy/quiet", "getfattr", "--no-dereference", "--name", name) == saved

    assert repo.backup(ceph.path / "tree", *FEW)["verdict"] == "complete"
    repo("restore", "latest", ceph.path / "busy", "--path", "busy", *FEW)
    assert_identical(tree / "busy", ceph.other / "busy/busy")
