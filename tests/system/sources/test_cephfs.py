"""Nights from the snapshots of a real CephFS. Users work through one client, and Sheaf reads through another."""

import os
import shutil
import time
from datetime import datetime
from pathlib import Path

import pytest

from ceph import Ceph
from churning import Churn
from conftest import require
from mounts import Bound, Local, needs_root, unmount
from odd_sources import held_at
from pools import under_clock
from programs import Sheaf, run, wait_until
from trees import MIB, assert_identical, describe, write

pytestmark = [needs_root, pytest.mark.xdist_group("cephfs")]

FEW = ("--jobs", 1, "--walkers", 2)
LISTER = Path(__file__).parents[3] / "packaging/examples/cephfs_changes.py"
LISTS = ("--changes-command", f"{LISTER} --margin 0 --wait 0", "--rescan-every", 0)
MAKE = 'view=$SHEAF_SOURCE_PATH/.snap/$SHEAF_VIEW_NAME && mkdir "$view" && echo "$view"'
VIEWS = ("--make-view", MAKE, "--release-view", 'rmdir "$SHEAF_VIEW"')
LAYOUT = b"stripe_unit=65536 stripe_count=4 object_size=262144 pool=other"
NIGHTS = 7 if os.environ.get("SHEAF_LONG") else 2


@pytest.fixture(scope="module")
def ceph(tmp_path_factory):
    for program in ("ceph", "ceph-mon", "ceph-osd", "ceph-mds", "ceph-fuse", "radosgw"):
        require(program, "./dev installs it")
    folder = tmp_path_factory.mktemp("ceph")
    cluster = Ceph(folder)
    yield cluster
    cluster.stop()
    shutil.rmtree(folder)


class Site:
    """One directory, as the users' client and as Sheaf's show it."""

    def __init__(self, ceph, name):
        self.users, self.source = ceph.other / name / "site", ceph.path / name / "site"
        self.users.mkdir(parents=True)

    def await_stamps(self, *paths):
        """Until their ctimes have climbed to the top, or to a directory whose rctime lies in the future."""
        for path in map(Path, paths):
            ctime = (self.source / path).stat().st_ctime
            for above in path.parents:
                wait_until(lambda: float(os.getxattr(self.source / above, "ceph.dir.rctime")) >= ctime - 1e-3, path)


@pytest.fixture
def site(ceph):
    return Site(ceph, f"test{len(os.listdir(ceph.other))}")


@pytest.fixture
def slow(ceph, site, tmp_path):
    """The site, as a client shows it whose clock is an hour behind."""
    yield ceph.mount_behind(tmp_path / "slow") / site.users.relative_to(ceph.other)
    unmount(tmp_path / "slow")


def assert_same_with_layouts(original, copy):
    assert_identical(original, copy)
    for name in ("ceph.file.layout", "ceph.dir.layout", "ceph.quota"):
        ask = ("getfattr", "--no-dereference", "--name", name)
        assert describe(copy, *ask) == describe(original, *ask)


def test_nights_follow_the_changes_into_the_gateway(ceph, site, owned, tmp_path):
    top = site.users
    for i in range(2000):
        write(top / f"still/{i % 10}/{i % 100}/{i}")
    made = time.time()
    repo = owned(Sheaf, f"s3:{ceph.start_gateway()}/sheaf/repo", {**ceph.KEYS, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    for name in ("ann/a/b/notes", "bob/old/run/log", "cat/a/future", "cat/a/later", "../outside/first"):
        write(top / name, b"before")
    os.setxattr(write(top / "dan/run/data"), "ceph.file.layout", LAYOUT)
    write(top / "dan/run/data", os.urandom(MIB))
    os.setxattr(top / "ann", "ceph.dir.layout", LAYOUT)
    (top / "eve").mkdir()
    os.link(top / "../outside/first", top / "eve/second")
    os.utime(top / "cat/a/future", (4e9, 4e9))
    wait_until(lambda: time.time() > made + 10.1, "the files to be so old that one reading proves them")
    assert repo.backup(site.source, *VIEWS, *LISTS, *FEW)["verdict"] == "complete"

    for name in ("ann/a/b/notes", "cat/a/future", "cat/a/later", "eve/second"):
        with (top / name).open("r+b") as file:
            file.write(b"after")
    os.setxattr(top / "ann", "ceph.quota.max_bytes", b"1073741824")
    shutil.rmtree(top / "bob/old")
    (top / "dan/run").rename(top / "dan/done")
    site.await_stamps("ann/a/b/notes", "bob", "dan")
    night = repo.backup(site.source, *VIEWS, *LISTS, *FEW)
    assert (night["verdict"], night["mode"], night["proof"]) == ("complete", "list", "frozen")
    assert night["bytes_stored"] < MIB
    copy = site.source.with_name("copy")
    repo("restore", "latest", copy, "--exclude", "/still", *FEW)
    for name in ("ann", "bob", "cat", "dan", "eve"):
        assert_same_with_layouts(site.source / name, copy / name)
    rescan = repo.backup(site.source, *VIEWS, "--rescan", *FEW)
    assert night["source_operations"] * 20 <= rescan["source_operations"]
    repo("check", *FEW)


def test_a_live_tree_is_rescanned_and_the_next_snapshot_follows_its_list(repo, site):
    with write(site.users / "job/state", b"before").open("r+b", buffering=0) as held:
        repo.backup(site.source, *LISTS, *FEW)
        for contents, views, mode in ((b"second", (), "rescan"), (b"third.", VIEWS, "list")):
            os.pwrite(held.fileno(), contents, 0)
            if views:
                site.await_stamps("job/state")
            assert repo.backup(site.source, *views, *LISTS, *FEW)["mode"] == mode
            assert repo("dump", "latest", "job/state").out == contents


def test_nights_beside_users_are_complete(repo, site, owned):
    for night in range(NIGHTS):
        churn = owned(Churn, site.users / f"busy-{night}", 50, directories=10)
        churn.start()
        wait_until(lambda: churn.changes.value > 10, "changes")
        # A margin makes up for the wait, which this test cannot have.
        summary = repo.backup(site.source, *VIEWS, "--changes-command", f"{LISTER} --wait 0", *FEW)
        churn.stop()
        assert (summary["verdict"], summary["proof"]) == ("complete", "frozen")
        copy = site.source.with_name(f"copy-{night}")
        repo("restore", "latest", copy, *FEW, code=None)
        assert churn.faults(copy / churn.root.name) == {}


def test_every_snapshot_has_the_ids_of_the_live_tree_and_tells_its_time(repo, site):
    write(site.users / "0/data", os.urandom(MIB))
    repo.backup(site.source, "--name", "site", *FEW)
    inherited = f"_scheduled_{site.users.parent.stat().st_ino}"
    for night, (made_in, name, options) in enumerate([
        (site.users, "own", [site.source / ".snap/own"]),
        (site.users.parent, "scheduled", [site.source, "--make-view", f"echo {site.source}/.snap/{inherited}"]),
        (site.users.parent, "above", [site.source.parent / ".snap/above/site"]),
        (None, "", [site.source]),
    ]):
        (site.users / str(night)).rename(site.users / str(night + 1))
        if made_in:
            (made_in / ".snap" / name).mkdir()
        summary = repo.backup(*options, "--name", "site", *FEW)
        assert (summary["verdict"], summary["mode"]) == ("complete", "rescan")
        assert summary["bytes_stored"] < MIB and repo("skipped", "latest").stdout == ""
        if made_in:
            dated = datetime.fromisoformat(repo.json("snapshots")[-1]["time"]).timestamp()
            assert summary["proof"] == "frozen"
            assert int(dated) == int(float(os.getxattr(made_in / ".snap" / name, "ceph.snap.btime")))


def test_a_snapshot_of_another_directory_is_refused(repo, site):
    for name in ("ann", "bob"):
        write(site.users / name / "notes")
        (site.users / name / ".snap/night").mkdir()
    repo.backup(site.source / "ann/.snap/night", "--name", "site", *FEW)
    refusal = repo("backup", site.source / "bob/.snap/night", "--name", "site", *FEW, code=1)
    assert "not the same filesystem" in refusal.stderr


@pytest.mark.parametrize("is_mounted_alone", [False, True])
def test_a_snapshot_that_another_client_removes_is_not_saved_as_zeros(repo, ceph, site, owned, tmp_path,
                                                                      is_mounted_alone):
    data = write(site.users / "data", b"x" * 100000)
    run("sync", data)
    (site.users / ".snap/night").mkdir()
    run("sync", write(data, b"later"))
    view = site.source / ".snap/night"
    if is_mounted_alone:
        (tmp_path / "view").mkdir()
        view = owned(Bound, view, tmp_path / "view").path
    clones = ("rados", "--pool", "data", "listsnaps", f"{data.stat().st_ino:x}.00000000")
    with held_at(view / "data", repo, view, "--name", "site", reads=0) as backup:
        assert "100000" in ceph.call(*clones).split()
        (site.users / ".snap/night").rmdir()
        wait_until(lambda: "100000" not in ceph.call(*clones).split(), "the servers to drop its data")
    result = backup.wait(1)
    assert "while it was read" in result.stdout + result.stderr and repo.json("snapshots") == []
    repo("abort", "site", "--keep")
    assert b"\0" not in repo("dump", "latest", "data", code=None).out


def test_a_file_that_was_written_as_the_snapshot_was_made_is_listed_unless_the_live_one_is_the_same(repo, site):
    for name in ("ended", "goes on"):
        os.utime(write(site.users / name, b"first"), (time.time() + 300,) * 2)
        (site.source / name).stat()  # now its ctime is later than the snapshot
    (site.users / ".snap/night").mkdir()
    write(site.users / "goes on", b"later")
    assert repo.backup(site.source / ".snap/night", *FEW)["verdict"] == "complete"
    skipped = [(line["path"], line["reason"]) for line in repo.json("skipped", "latest")]
    assert skipped == [("goes on", "written_in_view")]


def test_a_write_that_moves_no_time_since_that_lies_ahead_is_saved(repo, site, clock):
    path = write(site.users / "file", b"first")
    os.utime(path, (4e9, 4e9))
    with (site.source / "file").open("rb"):  # a client that has the file to itself would stamp it
        for contents in (None, None, b"later"):
            if contents:
                with path.open("r+b") as file:
                    file.write(contents)
            clock.skip(3600)
            repo.backup(site.source, *FEW)
    assert repo("dump", "latest", "file").out == b"later"


def test_a_mount_below_the_source_is_not_taken_for_what_it_covers(repo, site, owned):
    (site.users / "a/scratch").mkdir(parents=True)
    write(owned(Local, "tmpfs", site.source / "a/scratch").path / "file")
    time.sleep(0.05)  # or the passes wait for the view's directories to grow older than a tick
    (site.users.parent / ".snap/night").mkdir()
    repo.backup(site.source, "--make-view", f"echo {site.source}/.snap/_night_*", "--cross-mounts", *FEW)
    assert b"a/scratch/file" in repo.paths()


def test_a_removal_by_a_client_with_a_slow_clock_is_believed(repo, site, slow):
    for name in ("ann/goes", "ann/stays"):
        write(site.users / name)
    repo.backup(site.source, *VIEWS, *FEW)
    (slow / "ann/goes").unlink()
    assert repo.backup(site.source, *VIEWS, *FEW)["files"] == 1


def test_no_complete_snapshot_lacks_what_a_slow_client_has_moved_between_the_nights_of_a_rescan(repo, site, slow):
    deep = "/".join(["deep"] * 60)
    write(site.users / deep / "run/result")
    write(site.users / "seen")

    def night(days, *options, code=0):
        repo.prefix = list(under_clock(f"+{days}d"))
        return repo("backup", site.source, *FEW, "--json", *options, code=code).summary

    for days in (0.1, 0.2):
        night(days)
    write(site.users / "seen", b"by the short night")

    def has_listed_the_root():
        """The cap allows far fewer calls than it takes to get to the bottom."""
        summary = night(0.4, "--max-ops", 20, "--stop-at", "5s", code=4)
        return summary["snapshot"] and repo("dump", "latest", "seen", code=None).out != b""
    wait_until(has_listed_the_root, "a short night", 400)
    (slow / deep / "run").rename(slow / "moved")
    night(0.5, "--stop-at", "1h", "--max-ops", 0, code=None)
    assert night(2)["verdict"] == "complete"
    assert {line["files"] for line in repo.json("snapshots") if line["verdict"] == "complete"} == {2}


@pytest.mark.parametrize("crossed", [False, True])
def test_a_write_by_a_client_with_a_slow_clock_is_saved_within_four_periods(repo, site, slow, owned, tmp_path, crossed):
    source, table = (site.source,), "table"
    if crossed:
        (tmp_path / "top/site").mkdir(parents=True)
        owned(Bound, site.source, tmp_path / "top/site")
        run("sync", write(tmp_path / "top/local", b"not read again"))
        source, table = (tmp_path / "top", "--cross-mounts"), "site/table"

    def night(days):
        repo.prefix = list(under_clock(f"+{days}d"))
        return repo.backup(*source, "--rescan-every", "7d", *FEW)["files_read"]

    write(site.users / "table", b"before")
    with (site.source / "table").open("rb"):  # a client that has the file to itself would stamp it
        for days in (0.1, 0.2):
            night(days)
        with (slow / "table").open("r+b") as file:
            file.write(b"after.")
        assert night(22) == 1
    assert repo("dump", "latest", table).out == b"after."
    # Its stamp was over a day old at that reading, so it is in doubt no longer.
    night(23)
    assert night(44) == 0


def test_a_layout_that_was_removed_does_not_come_back(repo, site):
    (site.users / "scratch").mkdir()
    os.setxattr(site.users / "scratch", "ceph.dir.layout", LAYOUT)
    # No client's clock is that slow, so nothing else puts the directory's times in doubt.
    repo.prefix = list(under_clock("+2d"))
    repo.backup(site.source, *VIEWS, *FEW)
    os.removexattr(site.users / "scratch", "ceph.dir.layout")
    repo.backup(site.source, *VIEWS, *FEW)
    copy = site.source.with_name("copy")
    repo("restore", "latest", copy, *FEW)
    assert run("getfattr", "--name", "ceph.dir.layout", copy / "scratch", code=None).code == 1
