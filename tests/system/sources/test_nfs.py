"""Linux's own NFS as source, target and repository. `./dev guest` runs these where tests/guest/init.sh has set it up.

What is done below /srv is done on the server, as by another client: no cache of the mounts learns of it.
"""

import collections
import contextlib
import os
import re
import sys
import tempfile
import time
from pathlib import Path

import pytest

from odd_sources import held_at
from programs import BIN, Sheaf, run
from trees import assert_identical, make_plain_tree, make_rich_tree, write

pytestmark = pytest.mark.skipif(not os.environ.get("SHEAF_GUEST"), reason="runs in ./dev guest")
SERVER = Path("/srv")
SEEDS = Path(__file__).parents[2] / "mounts" / "seeds.py"
FEW = ("--jobs", 1, "--walkers", 2)
CACHE_SECONDS = 10
SHORT_CACHE = (f"acregmin={CACHE_SECONDS}", f"acregmax={CACHE_SECONDS}")


@pytest.fixture
def server():
    folder = Path(tempfile.mkdtemp(dir=SERVER))
    folder.chmod(0o755)
    yield folder
    run("rm", "-rf", folder)


@pytest.fixture(params=["nfs3", "nfs4"])
def client(request, server):
    return Path("/", request.param, server.name)


def test_source(repo, server, client, tmp_path):
    make_plain_tree(server / "tree")
    assert repo.backup(client / "tree", *FEW)["verdict"] == "complete"
    repo("restore", "latest", tmp_path / "copy", *FEW)
    assert_identical(server / "tree", tmp_path / "copy")


def test_source_with_attributes_goes_back_to_its_like(repo, server, client):
    make_rich_tree(server / "tree")
    assert repo.backup(client / "tree", *FEW)["verdict"] == "complete"
    repo("restore", "latest", client / "copy", *FEW)
    assert_identical(client / "tree", client / "copy")


def test_target(repo, server, client, tmp_path):
    make_plain_tree(tmp_path / "tree")
    repo.backup(tmp_path / "tree", *FEW)
    repo("restore", "latest", client / "copy", *FEW)
    assert_identical(tmp_path / "tree", server / "copy")


def test_changes_behind_the_clients_caches(repo, server, client, tmp_path):
    tree = server / "tree"
    for name in ("a/rewritten", "a/saved", "a/deleted", "b/moved/file"):
        write(tree / name, b"old " + name.encode())
    time.sleep(6)  # so that its times are trusted
    repo.backup(client / "tree", *FEW)
    run("grep", "-r", "old", client / "tree")
    assert not (client / "tree/a/new").exists()
    (tree / "a/rewritten").write_bytes(b"new a/rewritten")
    write(tree / "a/temporary", b"new a/saved").rename(tree / "a/saved")
    write(tree / "a/new")
    (tree / "a/deleted").unlink()
    (tree / "b/moved").rename(tree / "a/moved")
    assert repo.backup(client / "tree", *FEW)["verdict"] == "complete"
    repo("restore", "latest", tmp_path / "copy", *FEW)
    assert_identical(tree, tmp_path / "copy")


def test_a_squashed_root_deletes_nothing(repo, server, tmp_path):
    write(server / "tree/public", b"anyone's")
    write(server / "tree/private/file", b"root's").parent.chmod(0o700)
    mount = tmp_path / "mount"
    mount.mkdir()
    for export, code in (("/nfs3", 0), ("/nfs3-squashed", 3)):
        run("mount", "--bind", Path(export, server.name), mount)
        try:
            repo.backup(mount / "tree", *FEW, "--accept-new-filesystem", code=code)
        finally:
            run("umount", mount)
    assert "private" in {line["path"] for line in repo("skipped", "latest", "--json").lines("skipped")}
    assert repo("dump", "latest", "public").out == b"anyone's"


def test_repository(owned, client, tmp_path):
    repo, tree = owned(Sheaf, client / "repository"), tmp_path / "tree"
    repo.init()
    make_plain_tree(tree)
    for night in range(2):
        write(tree / "d0/e0/f0", bytes([night]) * 5000)
        repo.backup(tree, "--jobs", 2, "--walkers", 1)
    repo("forget", "--keep-last", 1)
    repo("prune", *FEW)
    repo("check", "--read-data", *FEW)
    repo("restore", "latest", tmp_path / "copy", *FEW)
    assert_identical(tree, tmp_path / "copy")


@pytest.mark.parametrize("users", ["beside", "on the server"])
def test_seeded_churn(server, client, users):
    where = ["--users-at", server] if users == "on the server" else []
    run(sys.executable, SEEDS, "--seeds", 3, "--processes", 1, "--filesystem", client, *where, "--patience", 900,
        env={"SHEAF_BIN": str(BIN)}, timeout=2900)


def test_attributes_that_change_behind_the_clients_caches(repo, server, tmp_path):
    tree, client = server / "tree", Path("/nfs4", server.name, "tree")
    os.link(write(tree / "a/linked", b"linked"), tree / "again")
    write(tree / "a/single", b"single")
    time.sleep(6)
    for night in range(3):
        assert repo.backup(client, *FEW)["verdict"] == "complete"
        repo("restore", "latest", tmp_path / f"copy{night}", *FEW)
        assert_identical(tree, tmp_path / f"copy{night}")
        for name in ("a", "a/linked", "a/single"):
            os.setxattr(tree / name, "user.night", b"%d" % night)


@contextlib.contextmanager
def fresh_mount(point, version, *options):
    """With a cache of its own."""
    export, own = ("/srv", "nolock,proto=tcp") if version == "3" else ("/", "clientaddr=127.0.0.1")
    point.mkdir(exist_ok=True)
    run("mount", "-i", "-t", "nfs", "-o", ",".join([f"vers={version},{own},addr=127.0.0.1,nosharecache", *options]),
        f"127.0.0.1:{export}", point)
    try:
        yield point
    finally:
        run("umount", "--lazy", point)


def requests(point):
    own = Path("/proc/self/mountstats").read_text().partition(f" mounted on {point} ")[2].partition("\ndevice ")[0]
    return collections.Counter({name: int(count) for name, count in re.findall(r"(?m)^\s+([A-Z_]+): ([1-9]\d*) ", own)})


def age(repo):
    """Two days pass, for Sheaf and for the times that are stamped from now on."""
    repo.env |= {"LD_PRELOAD": str(BIN / "lockstep.so"), "LOCKSTEP_DAYS": " ".join([str(time.time_ns())] * 2)}
    time.sleep(0.1)


def back_up_after_the_cache(repo, tree):
    """As after a run's first minute: it comes to the directory `top` once a short cache has been outlasted."""
    with held_at(tree / "top", repo, tree, in_lone_walker=True) as backup:
        time.sleep(CACHE_SECONDS + 0.5)
    return backup.wait().summary


@pytest.mark.parametrize("version, full", [("3", 4.9), ("4.2", 7.1)])
def test_requests_for_each_file(repo, server, tmp_path, version, full):
    files = 2000
    (server / "top").mkdir()
    run(BIN / "bare", "make", server / "top", files, "tiny", "per=10")
    age(repo)
    for most in (full, 0.7):
        with fresh_mount(tmp_path / "mount", version, *SHORT_CACHE) as mount:
            summary = back_up_after_the_cache(repo, mount / server.name)
            assert summary["verdict"] == "complete"
            made = requests(mount)
        print(version, made.total() / files, made, [stage["name"] for stage in summary["stages"]])
        assert made.total() < most * files, made


@pytest.mark.parametrize("version, most", [("3", 11), ("4.2", 14.5)])
def test_requests_for_each_restored_file(repo, server, tmp_path, version, most):
    files = 2000
    (tmp_path / "tree").mkdir()
    run(BIN / "bare", "make", tmp_path / "tree", files, "tiny", "per=10")
    repo.backup(tmp_path / "tree", *FEW)
    with fresh_mount(tmp_path / "mount", version) as mount:
        repo("restore", "latest", mount / server.name / "copy", *FEW)
        made = requests(mount)
    assert_identical(tmp_path / "tree", server / "copy")
    print(version, made.total() / files, made)
    assert made.total() < most * files and made["READ"] == 0 and made["RENAME"] < files / 10, made


@pytest.mark.parametrize("version", ["3", "4.2"])
def test_a_warm_client_sees_what_changed_just_before_the_run(repo, server, tmp_path, version):
    names = [f"top/d{number % 3}/f{number}" for number in range(30)]
    for name in names:
        write(server / name, b"old")
    age(repo)
    with fresh_mount(tmp_path / "mount", version, *SHORT_CACHE) as mount:
        tree = mount / server.name
        repo.backup(tree, *FEW)
        for night, back_up in enumerate([lambda: repo.backup(tree, *FEW), lambda: back_up_after_the_cache(repo, tree)]):
            run("grep", "-r", "old", tree)
            for name in names[night::4]:
                (server / name).write_bytes(b"new")
            write(server / f"top/d0/added{night}")
            assert back_up()["verdict"] == "complete"
            repo("restore", "latest", tmp_path / f"copy{night}", *FEW, env={"LD_PRELOAD": None})
            run("diff", "-r", server, tmp_path / f"copy{night}")
