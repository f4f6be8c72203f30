"""`check` passes only a store that lacks nothing."""

import os
import shutil

import pytest

from faulty_proxy import FaultyProxy
from programs import Sheaf, wait_until
from runs.test_joiners import ONE
from trees import flip, write


@pytest.fixture
def tree(tmp_path):
    write(tmp_path / "tree/secret", b"secret")
    return write(tmp_path / "tree/file", os.urandom(50000)).parent


def test_a_store_that_has_lost_its_newest_snapshot(sheaf, tree, tmp_path):
    sheaf.init(tmp_path / "ledger")
    sheaf.backup(tree, *ONE)
    lost = sheaf.backup(tree, *ONE)["snapshot"]
    for path in [path for path in sheaf.path.rglob("*") if lost in str(path) and path.is_file()]:
        path.unlink()
    assert lost in sheaf("check", "--json", code=1).lines("problem")[0]["message"]


def test_the_record_of_an_erasure(repo, tree):
    repo.backup(tree, *ONE)
    (tree / "secret").unlink()
    repo.backup(tree, *ONE)
    repo("erase", "--source", tree, "--path", "secret", "--reason", "asked", *ONE)
    [record] = repo.path.glob("erasures/*/*finished*")
    sound = record.read_bytes()
    flip(record)
    assert record.name in repo("check", code=1).stdout
    repo("check", "--repair")
    assert record.read_bytes() == sound


def test_the_entry_of_a_held_snapshot(repo, tree):
    held = repo.backup(tree, *ONE)["snapshot"]
    repo("hold", held)
    repo.backup(tree, *ONE)
    for entry in list(repo.path.glob(f"**/snapshots/*/*{held}*")):
        if entry.suffix != ".held":
            flip(entry)
    assert held in repo("check", code=1).stdout


@pytest.mark.parametrize("kind", ["config", "snapshots", "keys", "ledgers", "pack-layers", "pack-tables"])
def test_twins_that_were_written_once(repo, tree, kind):
    repo.backup(tree, *ONE)
    if kind != "pack-tables":
        repo("prune")
    shutil.move(repo.path / "twin" / kind, repo.folder)
    repo("check", code=1)
    repo("check", "--repair")
    repo("check")


def test_an_archived_bundle_that_a_resumed_check_has_met(owned, minio, tree, tmp_path):
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    repo.backup(tree, *ONE)
    check = ("check", "--read-data", *ONE)
    proxy.held.append(".bundle")
    first = repo.start(*check)
    wait_until(lambda: proxy.ever_held, "its reading")
    first.kill()
    proxy.held.clear()
    (tmp_path / "empty").mkdir()
    repo.backup(tmp_path / "empty", *ONE)
    proxy.spoil_path = lambda method, path: (403, "InvalidObjectState") if (method, path[-7:]) == (
        "GET", ".bundle") else None
    assert repo(*check, "--json", code=1).summary["problems"] == 1


def test_a_note_of_the_ledger_that_has_gone_with_its_twin(repo, tree):
    repo.backup(tree, *ONE)
    for folder in ("ledgers", "twin/ledgers"):
        shutil.rmtree(repo.path / folder)
    repo("check", code=1)
    repo("rebuild-ledger")
    repo("check")


def test_a_key_may_lack_its_twin_only_after_a_killed_command(repo):
    [twin] = repo.path.glob("twin/keys/*")
    twin.unlink()
    write(repo.path / f"markers/key-{twin.name[:12]}", b"")
    repo("check")
    repo("check", "--repair")
    twin.unlink()
    repo("check", code=1)


@pytest.fixture
def held(repo, tree):
    snapshot = repo.backup(tree, *ONE)["snapshot"]
    repo("hold", snapshot)
    return snapshot


@pytest.mark.parametrize("copies", ["twin", "**"])
def test_a_hold_that_has_gone_without_a_release(repo, held, copies):
    for path in list(repo.path.glob(f"{copies}/snapshots/*/*.held")):
        path.unlink()
    assert held in repo("check", code=1).stdout
    repo("check", "--repair")
    repo("check")
    repo("hold", "--release", held)
    repo("check")
    assert repo.json("hold") == []


def test_a_hold_of_which_both_copies_are_damaged(repo, held):
    for path in list(repo.path.glob("**/snapshots/*/*.held")):
        flip(path)
    assert held in repo("check", code=1).stdout
    repo("hold", "--release", held)
    repo("hold", held)
    repo("check")


def test_rot_stays_known_while_its_manifest_is_away(repo, tree):
    repo.backup(tree, *ONE)
    flip(next(repo.path.glob("packs/*/*")))
    repo("check", "--read-data", code=1)
    manifests = {path: path.read_bytes() for path in repo.path.glob("**/manifests/*/*")}
    for path in manifests:
        path.unlink()
    repo("check", code=1)
    for path, contents in manifests.items():
        path.write_bytes(contents)
    assert repo("check", "--json", code=1).summary["damaged_files"] > 0


def test_a_tombstone_may_lack_its_twin_only_after_a_killed_forget(repo, tree):
    first = repo.backup(tree, *ONE)["snapshot"]
    repo.backup(tree, *ONE)
    entries = {path: path.read_bytes() for path in repo.path.glob(f"**/snapshots/*/*{first}*")}
    repo("forget", "--keep-last", 1)
    [twin] = repo.path.glob("twin/snapshots/*/*.forgotten")
    twin.unlink()
    assert twin.name in repo("check", code=1).stdout
    for path, content in entries.items():
        path.write_bytes(content)
    repo("check")
    repo("forget", "--keep-last", 1)
    repo("check")
    twin.unlink()
    repo("check", "--repair")
    repo("check")


@pytest.mark.parametrize("record", ["begun", "finished"])
def test_a_record_of_an_erasure_that_has_lost_its_twin(repo, tree, record):
    repo.backup(tree, *ONE)
    (tree / "secret").unlink()
    repo.backup(tree, *ONE)
    repo("erase", "--source", tree, "--path", "secret", "--reason", "asked", *ONE)
    [twin] = repo.path.glob(f"twin/erasures/*/*{record}*")
    twin.unlink()
    assert twin.name in repo("check", code=1).stdout
    repo("check", "--repair")
    repo("check")
