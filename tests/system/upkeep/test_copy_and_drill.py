"""A second repository, mending from it, and restore drills."""

import datetime
import os
import re
import select
import shutil
import socket
import time

import pytest

from checkpoint_gate import HeldRun
from mounts import Local, needs_root
from programs import Sheaf, run, wait_until
from trees import assert_identical, flip, make_plain_tree, write

SMALL = ("--jobs", 1, "--walkers", 2)


@pytest.fixture
def tree(tmp_path):
    make_plain_tree(tmp_path / "tree", 100)
    write(tmp_path / "tree" / "large", os.urandom(9 << 20))
    return tmp_path / "tree"


def ids(repo):
    return [line["id"] for line in repo.json("snapshots")]


def test_a_copy_outlives_its_origin(owned, repo, tree, tmp_path):
    copy = owned(Sheaf, tmp_path / "copy", {"SHEAF_PASSWORD": "another"})
    copy.init()
    to = ("copy", "--to", copy.path, "--to-password-file", write(tmp_path / "password", b"another"), *SMALL, "--json")
    repo.backup(tree, *SMALL)
    repo("hold", "latest", "--reason", "audit")
    assert repo(*to).summary["bytes_stored"] > 9 << 20
    for night in range(2):
        write(tree / "new", bytes([night]))
        last = repo.backup(tree, *SMALL)["snapshot"]
    repo("forget", "--keep-last", 1, "--prune")
    night = repo(*to).summary
    assert night["snapshots"] == 1 and night["bytes_stored"] < 100000
    assert ids(copy) == ids(repo)
    assert [line["reason"] for line in copy.json("hold")] == [line["reason"] for line in repo.json("hold")] == ["audit"]

    shutil.rmtree(repo.path)
    copy("prune")
    assert copy("check", "--read-data").stderr == ""
    copy("restore", last, tmp_path / "out")
    assert_identical(tree, tmp_path / "out")
    before = copy.kept_bytes()
    copy.backup(tree, *SMALL)
    assert copy.kept_bytes() - before < 100000


@needs_root
@pytest.mark.parametrize("loses", [False, True])
@pytest.mark.parametrize("blocked", ["pack-layers", "manifests"])
def test_a_copy_that_was_stopped_late_publishes_only_what_it_still_has(owned, repo, tree, tmp_path, blocked, loses):
    repo.backup(tree, *SMALL)
    copy = owned(Sheaf, owned(Local, "ext4").path / "copy")
    repo.new_copy(copy.path, *SMALL)

    def bundles():
        return set(filter(os.path.isfile, (copy.path / "packs").rglob("*")))

    older = bundles()
    write(tree / "new", os.urandom(9 << 20))
    repo.backup(tree, *SMALL)
    stopped = repo.start("copy", "--to", copy.path, *SMALL, "--max-rate", "10K")
    stopped.wait_for("progress", lambda line: line["phase"] == "contents")
    run("chattr", "-R", "+i", copy.path / blocked)
    copy("limit", "--max-rate", 0)
    assert blocked in stopped.wait(code=None).stderr
    run("chattr", "-R", "-i", copy.path / blocked)
    assert len(ids(copy)) == 1
    own = bundles() - older
    assert own
    for path in own if loses else ():
        path.unlink()
    assert "Copied 1 " in repo("copy", "--to", copy.path, *SMALL).stdout
    assert loses or bundles() == older | own
    copy("restore", "latest", tmp_path / "back")
    assert_identical(tree, tmp_path / "back")


def test_a_killed_copy_to_s3_resumes(owned, repo, minio, tree, tmp_path):
    for number in range(12):
        write(tree / str(number), os.urandom(10 << 20))
    repo.backup(tree, *SMALL)
    repo.env.update(minio.env)
    repo("-r", minio.location(), "init", "--ledger", tmp_path / "ledger")
    to = ("copy", "--to", minio.location(), *SMALL)
    HeldRun(repo, *to, "--checkpoint-interval", 0.01, phase="catalogs").kill()
    copy = owned(Sheaf, minio.location(), minio.env)
    assert not ids(copy) and "being copied" in repo("hold").stdout
    assert "a copy into this repository is open" in copy("prune", code=3).stderr
    repo(*to)
    assert repo("hold").stdout == ""
    copy("restore", "latest", tmp_path / "out")
    assert_identical(tree, tmp_path / "out")


def test_a_copy_asks_no_ledger_that_its_origin_names(sheaf, etcd, tree, tmp_path):
    """Whoever can write the origin could name a server of their own, and so get the puller's login."""
    sheaf.init(etcd.location)
    sheaf.backup(tree, "--name", "home", *SMALL)
    etcd.stop()
    with socket.create_server(("127.0.0.1", int(re.search(r":(\d+)", etcd.location)[1]))) as impostor:
        sheaf.new_copy(tmp_path / "copy", *SMALL, "--stop-at", "0s", code=4)
        sheaf("-r", tmp_path / "copy", "abort")
        pulled = sheaf("copy", "--to", tmp_path / "copy", "--source", "home", *SMALL, "--json")
        assert not select.select([impostor], [], [], 0)[0]
    assert pulled.summary["snapshots"] == 1 and not pulled.stderr


@pytest.mark.parametrize("rule, displaced", [("--keep-daily", 0), ("--keep-last", 1)])
def test_a_flood_of_backdated_snapshots_displaces_only_one(owned, repo, tmp_path, rule, displaced):
    copy = owned(Sheaf, tmp_path / "copy")
    copy.init()
    for second, text in enumerate((b"good", b"junk")):
        for day in (1, 2, 3):
            repo.backup(write(tmp_path / "one/file", text).parent, "--time", f"2026-01-0{day} 01:00:0{second}", *SMALL)
        repo("copy", "--to", copy.path, *SMALL)
    assert copy("dump", "2026-01-02", "file").out == b"good"
    copy("forget", rule, 3)
    good = ids(repo)[:3]
    assert set(good) - set(ids(copy)) == set(good[:displaced])


def test_a_source_that_is_refused_holds_up_no_other(owned, repo, tree, tmp_path):
    copy = owned(Sheaf, tmp_path / "copy")
    repo.backup(tree, "--name", "one", *SMALL)
    repo.new_copy(copy.path, *SMALL)
    copy.backup(tree, "--name", "one", *SMALL)
    other = repo.backup(tree, "--name", "two", *SMALL)["snapshot"]
    assert "nothing of one is copied" in repo("copy", "--to", copy.path, *SMALL, code=1).stderr
    assert other in ids(copy) and not repo("hold").stdout


def test_a_repository_with_backups_of_its_own_is_no_copy(owned, repo, tree, tmp_path):
    other = owned(Sheaf, tmp_path / "other")
    other.init()
    other.backup(tree, *SMALL)
    assert "Copy to a new place" in repo("copy", "--to", other.path, code=1).stderr
    assert "this same repository" in repo("copy", "--to", repo.path, code=1).stderr
    assert "neither a copy" in repo("check", "--repair", "--from", other.path, code=1).stderr
    other("check")


def test_what_a_drill_has_found_is_mended_from_a_copy(repo, tmp_path):
    file = write(tmp_path / "one/file", os.urandom(3 << 20))
    repo.backup(file.parent, *SMALL)
    repo.new_copy(tmp_path / "copy", *SMALL)
    flip(max(repo.path.glob("packs/*/*"), key=lambda path: path.stat().st_size))
    repo("verify", "latest", code=1)
    assert "last_check_" not in repo("metrics").stdout
    assert repo("check", "--repair", "--from", tmp_path / "copy", "--json").summary["repaired"] > 0
    assert "last_check_" in repo("metrics").stdout
    assert repo("dump", "latest", "file").out == file.read_bytes()
    assert repo("check", "--json").summary["packs_read"] == 0


@pytest.mark.parametrize("size, reader", [
    (100000, "restore latest"), (40 << 20, "restore latest"), (3 << 20, "restore latest:folder/file"),
    (3 << 20, "dump latest folder/file --target")])
def test_what_a_restore_has_met_is_mended_from_a_copy(repo, tmp_path, size, reader):
    file = write(tmp_path / "one/folder/file", os.urandom(size))
    repo.backup(tmp_path / "one", *SMALL)
    repo.new_copy(tmp_path / "copy", *SMALL)
    for pack in repo.path.glob("packs/*/*"):
        for offset in range(50000, pack.stat().st_size, 10 << 20):
            flip(pack, offset)
    failed = repo(*reader.split(), tmp_path / "out", code=1 if reader.startswith("dump") else 3)
    assert repo("check", "--repair", "--from", tmp_path / "copy", "--json").summary["repaired"] > 0
    assert "`sheaf check --repair --from COPY`" in failed.stderr
    assert repo("dump", "latest", "folder/file").out == file.read_bytes()
    assert repo("check", "--json").summary["packs_read"] == 0


def test_what_a_restore_has_met_is_stored_again_after_a_check(repo, tmp_path):
    file = write(tmp_path / "one/file", os.urandom(3 << 20))
    repo.backup(file.parent, *SMALL)
    flip(max(repo.path.glob("packs/*/*"), key=lambda path: path.stat().st_size))
    repo("restore", "latest", tmp_path / "out", code=3)
    repo("check", code=1)
    repo.backup(file.parent, *SMALL)
    assert repo("dump", "latest", "file").out == file.read_bytes()


def test_a_copy_builds_on_no_segment_that_has_rotted_with_its_twin(repo, tmp_path):
    tree, copy = tmp_path / "one", tmp_path / "copy"
    for number in range(3000):
        write(tree / str(number % 10) / os.urandom(20).hex(), b"x")
    repo.backup(tree, *SMALL)
    repo.new_copy(copy, *SMALL)
    for segment in [*copy.glob("segments/*/*"), *copy.glob("twin/segments/*/*")]:
        flip(segment)
    repo("-r", copy, "check", code=1)
    write(tree / "new", b"new")
    repo.backup(tree, *SMALL)
    repo("copy", "--to", copy, *SMALL)
    repo("-r", copy, "restore", "latest", tmp_path / "out", *SMALL)
    assert_identical(tree, tmp_path / "out")
    repo("-r", copy, "forget", "--keep-last", 1, "--prune")
    repo("-r", copy, "check")


def test_the_configured_ledger_is_not_the_copys(sheaf, tmp_path):
    origin, ledger, copy = (tmp_path / name for name in ("origin", "ledger", "copy"))
    file = write(tmp_path / "site.toml", f'repo = "{origin}"\nledger = "{ledger}"'.encode())
    sheaf.env |= {"SHEAF_REPOSITORY": None, "SHEAF_CONFIG": str(file)}
    (tmp_path / "link").symlink_to(tmp_path)
    sheaf("-r", tmp_path / "link/origin/", "init")
    assert ledger.is_dir()
    sheaf.backup(write(tmp_path / "one/file", b"x").parent, *SMALL)
    sheaf.new_copy(copy, *SMALL)
    sheaf("-r", copy, "status")
    sheaf("-r", copy, "prune")


@pytest.mark.parametrize("damage", [flip, os.unlink])
def test_contents_are_mended_from_a_copy(damage, repo, tree, tmp_path):
    repo.backup(tree, *SMALL)
    repo.new_copy(tmp_path / "copy", *SMALL)
    damage(max(repo.path.glob("packs/*/*"), key=lambda path: path.stat().st_size))
    repo("check", "--read-data", "--repair", code=1)
    assert repo("check", "--repair", "--from", tmp_path / "copy", "--json").summary["repaired"] > 0
    shutil.rmtree(tmp_path / "copy")
    for target in ("before", "after"):
        repo("restore", "latest", tmp_path / target)
        assert_identical(tree, tmp_path / target)
        repo("check", "--read-data")
        repo("prune")


def test_a_drill_reads_a_sample_and_compares_what_is_unchanged(repo, tmp_path):
    tree = tmp_path / "tree"
    for number in range(200):
        write(tree / f"d{number % 7}" / str(number), os.urandom(1000))
    write(tree / "large", os.urandom(9 << 20))
    time.sleep(0.1)
    repo.backup(tree, *SMALL)
    whole = repo("verify", "latest", "--json").summary
    assert (whole["verdict"], whole["pieces"], whole["pieces_compared"]) == ("passed", 203, 203)
    assert 50 < repo("verify", "latest", "--sample", "50%", *SMALL, "--json").summary["pieces"] < 150
    repo("verify", "latest", "--sample", "7", code=2)
    write(tree / "d0" / "0", b"changed")
    assert repo("verify", "latest", "--json").summary["pieces_compared"] == 202

    shutil.rmtree(tree)
    flip(max(repo.path.glob("packs/*/*"), key=lambda path: path.stat().st_size))
    failed = repo("verify", "latest", "--json", code=1)
    assert "nothing is compared" in failed.stderr
    damaged = repo("check", "--read-data", "--json", code=1).lines("damaged_file")
    assert {line["path"] for line in failed.lines("failure")} == {line["path"] for line in damaged} != set()
    assert f'"}} {len(damaged)}\n' in repo("metrics").stdout.split("sheaf_last_drill_failures{")[1][:80]


@pytest.mark.parametrize("kind, command", [("check", ("check", "--read-data")), ("drill", ("verify", "latest"))])
def test_a_resumed_run_is_dated_by_its_start(repo, tree, kind, command):
    repo.backup(tree, *SMALL)
    began = int(time.time())
    repo(*command, *SMALL, "--stop-at", "0s", code=4)
    stopped = int(time.time())
    if kind == "check":
        repo.backup(tree, *SMALL)
    wait_until(lambda: time.time() > stopped + 1, "the next second")
    printed = datetime.datetime.fromisoformat(repo(*command, *SMALL, "--json").summary["time"]).timestamp()
    noted = re.search(rf"^sheaf_last_{kind}_timestamp_seconds\S* (\S+)", repo("metrics").stdout, re.MULTILINE)[1]
    assert began <= printed == float(noted) <= stopped


def test_a_plain_check_says_what_it_has_not_seen(repo, tree):
    repo.backup(tree, *SMALL)
    assert "or archived" in repo("check").stdout and "or archived" not in repo("check", "--read-data").stdout
