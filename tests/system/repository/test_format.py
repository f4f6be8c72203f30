"""Repositories that earlier versions wrote. If one of these fails, fix the code: users have such repositories too."""

import json
import os
import shutil
from pathlib import Path

import pytest

from format_fixture import SECOND_PASSWORD, SOURCE, inventory
from mounts import Local, needs_root
from programs import run

FIXTURES = Path(__file__).parents[2] / "fixtures"
FORMAT_1_RELEASES = ["release-0.1.0", "release-0.2.0"]
FORMAT_2_RELEASES = ["release-0.3.0", "before-0.4.0", "release-0.4.0", "release-0.5.0", "release-0.6.0",
                     "release-0.7.0"]


@pytest.fixture(params=["format-1", *FORMAT_1_RELEASES, *FORMAT_2_RELEASES])
def expected(request, sheaf):
    """Puts a copy of the repository in place, and gives what each of its snapshots holds."""
    shutil.copytree(FIXTURES / request.param / "repository", sheaf.path)
    return json.loads((FIXTURES / request.param / "contents.json").read_text())


def restored(sheaf, snapshot, target):
    # The files are root's, and anyone else is told that they come back with another owner.
    sheaf("restore", snapshot, target, "--no-layouts", code=0 if os.geteuid() == 0 else 3)
    return inventory(target)


def format_of(sheaf):
    return json.loads((sheaf.path / "config").read_text())["format"]


def test_it_opens_checks_and_restores(sheaf, expected, tmp_path):
    moved_packs = [*sheaf.path.glob("moved/*/*/*"), *sheaf.path.glob("pack-layers/*")]
    assert moved_packs and list(sheaf.path.glob("snapshots/*/*.forgotten"))
    assert [line["id"] for line in sheaf.json("snapshots") if line["verdict"] == "complete"] == list(expected)
    assert sheaf("check", "--read-data", "--json").summary["verdict"] == "sound"
    assert "password" in sheaf("snapshots", env={"SHEAF_PASSWORD": "wrong"}, code=1).stderr
    for snapshot, contents in expected.items():
        assert restored(sheaf, snapshot, tmp_path / snapshot) == contents
    assert sheaf.json("explain", "never/there")[0]["state"] in ("unknown", "skipped")


@pytest.mark.parametrize("expected", FORMAT_2_RELEASES, indirect=True)
def test_status_shows_what_an_older_release_has_left_pending(sheaf, expected):
    [short] = [line for line in sheaf.json("snapshots") if line["verdict"] == "incomplete"]
    [shown] = [line for line in sheaf.json("status") if line["type"] == "pending"]
    assert (shown["snapshot"], shown["entries"]) == (short["id"], 1)


@pytest.mark.parametrize("expected", ["release-0.2.0"], indirect=True)
def test_a_run_holds_its_snapshot_in_the_old_format_too(sheaf, expected, tmp_path):
    oldest = next(iter(expected))
    sheaf.new_copy(tmp_path / "second", "--jobs", 1, "--stop-at", "0s", code=4)
    assert format_of(sheaf) == 1
    sheaf("check")
    listed = sheaf("hold")
    assert oldest in listed.stdout and not listed.stderr
    assert "held" in sheaf("forget", oldest, code=1).stderr


@needs_root
@pytest.mark.parametrize("expected", ["release-0.2.0"], indirect=True)
def test_the_old_format_can_forget_on_a_full_disk(owned, sheaf, expected):
    disk = owned(Local, "ext4", size="16M")
    shutil.copytree(sheaf.path, disk.path / "repo", ignore=shutil.ignore_patterns("~drafts"))
    run("dd", "if=/dev/zero", f"of={disk.path}/filler", "bs=1k", code=1)
    run("sync", "--file-system", disk.path)
    run("mkdir", *(disk.path / f"filler-{number}" for number in range(1000)), code=1)
    oldest = next(iter(expected))
    sheaf("-r", disk.path / "repo", "forget", oldest)
    assert oldest not in [line["id"] for line in sheaf.json("-r", disk.path / "repo", "snapshots")]


@pytest.mark.parametrize("ledger_lost", [False, True])
def test_it_takes_a_new_backup_and_a_prune(ledger_lost, sheaf, expected, tmp_path):
    had_twins = format_of(sheaf) >= 2
    if ledger_lost:
        shutil.rmtree(sheaf.path / "ledger")
        sheaf("rebuild-ledger")
    else:
        sheaf("abort", code=None)
    tree = tmp_path / "tree"
    restored(sheaf, "latest", tree)
    (tree / "later").write_text("gamma")
    new = sheaf.backup(tree, "--name", SOURCE, "--accept-new-filesystem")["snapshot"]
    assert format_of(sheaf) == 2
    oldest = next(iter(expected))
    del expected[oldest]
    sheaf("forget", oldest, "--prune", "--max-unused", 0)
    assert ("no twin" not in sheaf("check", "--read-data").stderr) == had_twins
    sheaf("check", "--repair")
    assert "no twin" not in sheaf("check").stderr
    for snapshot, contents in expected.items():
        assert restored(sheaf, snapshot, tmp_path / snapshot) == contents
    sheaf("restore", new, tmp_path / "new")
    assert inventory(tmp_path / "new") == inventory(tree)


@pytest.mark.parametrize("expected", FORMAT_1_RELEASES, indirect=True)
def test_its_keys_notes_and_open_run_are_understood(sheaf, expected):
    keys = sheaf.json("key", "list", env={"SHEAF_PASSWORD": SECOND_PASSWORD})
    assert [(key["current"], key["damaged"]) for key in keys] == [(False, False), (True, False)]
    assert "checksum" not in sheaf("snapshots", env={"SHEAF_PASSWORD": "wrong"}, code=1).stderr
    assert not sheaf("check", "--instalments", 3, "--json").lines("warning")
    for snapshot in expected:
        sheaf("report", snapshot, "--output", sheaf.folder / f"{snapshot}.html")

    [run] = sheaf("status", "--json", code=None).lines("status")
    assert run["verdict"] == "incomplete"
    own = f"*/{run['run']}/*"
    stored = sorted(sheaf.path.glob(own))
    sheaf("prune")
    assert stored and sorted(sheaf.path.glob(own)) == stored
    assert "sheaf abort backup-open" in sheaf("backup", sheaf.folder, code=1).stderr
    assert format_of(sheaf) == 1
    sheaf("abort")
    sheaf("prune")
    assert not list(sheaf.path.glob(own))
    sheaf("check", "--read-data")


@pytest.mark.parametrize("expected", FORMAT_2_RELEASES, indirect=True)
def test_its_pending_work_and_holds_are_understood(sheaf, expected, tmp_path):
    [short] = [line for line in sheaf.json("snapshots") if line["source"] == "short"]
    assert [(line["path"], line["reason"]) for line in sheaf.json("skipped", short["id"])] == [("pending", "pending")]
    assert "held" in sheaf("forget", short["id"], code=1).stderr
    sheaf("restore", short["id"], tmp_path / "short", code=3)
    assert [path.read_text() for path in (tmp_path / "short").iterdir()] == ["saved\n"]
    assert len(sheaf.json("key", "list", env={"SHEAF_PASSWORD": SECOND_PASSWORD})) == 2


@pytest.mark.parametrize("expected, release", [("release-0.3.0", "0.3.0"), ("release-0.4.0", "0.4.0")],
                         indirect=["expected"])
def test_its_open_run_is_refused_and_keeps_all_that_it_has(sheaf, expected, release):
    [run] = sheaf("status", "--json", code=None).lines("status")

    def stored():
        return {path: path.read_bytes() for path in sheaf.path.rglob("*") if run["run"] in str(path) and path.is_file()}
    before = stored()
    for command in (("backup", sheaf.folder, "--name", "open"), ("join",), ("abort", "--keep")):
        assert release in sheaf(*command, code=1).stderr
    sheaf("prune")
    assert before and stored() == before
    assert sheaf("status", "--json", code=None).lines("status")[0]["run"] == run["run"]


@pytest.mark.parametrize("expected", ["release-0.2.0", "release-0.4.0"], indirect=True)
def test_a_file_is_erased_from_it(sheaf, expected, tmp_path):
    sheaf("abort", code=None)
    snapshot = sheaf.json("snapshots", "--source", SOURCE)[0]["id"]
    contents = expected[snapshot]
    first_names = [entry.get("same_as") for entry in contents.values()]
    path = next(name for name in contents if first_names.count(name) == 1)
    sheaf("erase", "--source", SOURCE, "--path", path, "--keep-elsewhere", "--reason", "r", "--walkers", 2)
    sheaf("prune")
    sheaf("check", "--read-data")
    del contents[path]
    assert restored(sheaf, snapshot, tmp_path / "out") == contents


@pytest.mark.parametrize("expected", ["release-0.2.0"], indirect=True)
def test_a_copy_into_an_unused_one_has_all_its_twins(sheaf, expected, tmp_path):
    for key in sheaf.json("key", "list"):
        sheaf("key", "remove", key["id"], code=None)  # All but the one in use.
    for folder in sheaf.path.iterdir():
        if folder.name not in ("config", "keys", "ledgers", "ledger"):
            shutil.rmtree(folder)
    for key in sheaf.path.glob("ledger/*/*"):
        if key.name != "repository@":
            shutil.rmtree(key)
    sheaf("-r", tmp_path / "origin", "init")
    sheaf("-r", tmp_path / "origin", "copy", "--to", sheaf.path, "--jobs", 1)
    sheaf("check")


@pytest.mark.parametrize("expected", ["release-0.5.0"], indirect=True)
def test_a_repair_says_that_it_cannot_verify_the_small_files_of_an_older_release(sheaf, expected, tmp_path):
    sheaf.new_copy(copy := tmp_path / "copy", "--jobs", 1)
    for bundle in copy.glob("packs/*/*"):
        bundle.unlink()
    repair = sheaf("-r", copy, "check", "--repair", "--from", sheaf.path, "--jobs", 1)
    assert "without a digest" in repair.stdout + repair.stderr


@pytest.mark.parametrize("expected", ["release-0.6.0"], indirect=True)
def test_an_erasure_empties_the_record_of_an_older_releases_run(sheaf, expected):
    """It is encrypted, so only its size tells. Its parameters and its result take most of that, and may name files."""
    def size():
        return max(path.stat().st_size for path in sheaf.path.glob("ledger/*/runs/backup-tree@/*"))
    before = size()
    sheaf("erase", "--source", "tree", "--path", "never-there", "--even-if-absent", "--reason", "a test")
    assert size() < before - 500
    sheaf("status", code=None)
    sheaf("prune")
    sheaf("check")
