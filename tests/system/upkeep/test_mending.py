"""Damage that a twin, a copy or `rebuild-ledger` gets round, and disks that are full."""

import itertools
import mmap
import os
import random
import shutil

import pytest

from mounts import Local, needs_root, unmount
from programs import Sheaf, run
from trees import assert_identical, flip, write

SMALL = ["--jobs", 1, "--walkers", 2]


def files_in(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file())


def fill_tree(tree, files, size, seed=0):
    for number in range(files):
        write(tree / f"file-{number}", random.Random(f"{seed} {number}").randbytes(size))
    return tree


@pytest.fixture
def tree(tmp_path):
    return fill_tree(tmp_path / "tree", 20, 300000)


def assert_restores(repo, tree):
    out = tree.parent / "out"
    shutil.rmtree(out, ignore_errors=True)
    repo("restore", "latest", out)
    assert_identical(tree, out)


def test_a_flipped_bit_in_the_version_of_the_config_is_mended(repo):
    config = repo.path / "config"
    config.write_text(config.read_text().replace('"format":2', '"format":3'))
    assert "twin was read" in repo("snapshots").stderr
    repo("check", "--repair")
    assert not repo("snapshots").stderr


def test_leftovers_of_a_cut_transfer_hide_nothing(owned, repo, tree, tmp_path):
    repo.backup(tree, *SMALL)
    second = owned(Sheaf, tmp_path / "second")
    repo.new_copy(second.path, *SMALL)
    for path in [path for folder in ("packs", "pack-layers", "ledgers") for path in files_in(second.path / folder)]:
        write(path.with_name(f"{path.name}.1a2b3c4d.partial"), path.read_bytes()[:20])
    assert_restores(second, tree)
    second("forget", "--keep-last", 1)


def test_check_misses_no_twin_of_a_new_snapshot(repo, tree):
    repo.backup(tree, *SMALL)
    shutil.rmtree(repo.path / "twin")
    assert "twin/manifests/" in repo("check", code=1).stdout
    repo("check", "--repair")
    repo("check")


@pytest.mark.parametrize("noticed_by", ["check", "copy"])
def test_a_pack_is_mended_from_an_origin_that_has_pruned_a_part_of_it(owned, repo, tmp_path, noticed_by):
    # Each file has a block to itself, so the origin keeps all of the one that is spoilt.
    tree = fill_tree(tmp_path / "tree", 3, 2000000)
    repo.backup(tree, "--jobs", 1, "--walkers", 1)
    second = owned(Sheaf, tmp_path / "second")
    repo.new_copy(second.path, *SMALL)
    kept = tree / "file-0"
    for path in set(tree.iterdir()) - {kept}:
        path.unlink()
    repo.backup(tree, *SMALL)
    repo("forget", "--keep-last", 1, "--force", "--prune")
    # Which block holds the file is unknown, so each is tried. The origin cannot have the others.
    pack = max(files_in(second.path / "packs"), key=lambda path: path.stat().st_size)
    sound = pack.read_bytes()
    for offset in range(5000, len(sound), 1000000):
        flip(pack, offset)
        if second("dump", "latest", kept.name, code=None).code != 0:
            break
        pack.write_bytes(sound)
    assert pack.read_bytes() != sound
    if noticed_by == "copy":
        second("check", "--read-data", code=1)
        assert "check --repair --from" in repo("copy", "--to", second.path, *SMALL, code=1).stderr
        second("check", "--repair", "--from", repo.path)
        assert repo("copy", "--to", second.path, *SMALL, "--json").summary["snapshots"] == 1
    else:
        second("check", "--read-data", "--repair", "--from", repo.path)
    second.new_copy(tmp_path / "third", *SMALL)
    second("prune")
    assert not pack.exists()
    second("check", "--read-data")
    assert second("dump", "latest", kept.name).out == kept.read_bytes()


def test_a_resumed_check_reads_what_another_has_found_damaged_meanwhile(repo, tree):
    repo.backup(tree, *SMALL)
    repo("check", *SMALL, "--stop-at", "0s", code=4)
    flip(max(files_in(repo.path / "packs"), key=lambda path: path.stat().st_size))
    repo("check", "--read-data", code=1)
    assert "damaged: " in repo("check", *SMALL, code=1).stdout


def test_copies_of_two_sources_do_not_give_each_other_up(repo, tree, tmp_path):
    for name in ("one", "two"):
        repo.backup(tree, "--name", name, *SMALL)
    repo("-r", tmp_path / "second", "init")
    copy = ["copy", "--to", tmp_path / "second", *SMALL, "--source"]
    repo(*copy, "one", "--stop-at", "0s", code=4)
    repo(*copy, "two")
    assert {line["source"] for line in repo.json("-r", tmp_path / "second", "snapshots")} == {"one", "two"}


@needs_root
def test_a_drill_compares_a_snapshot_of_a_view_with_the_live_source(owned, repo):
    home = owned(Local, "btrfs").path / "home"
    run("btrfs", "subvolume", "create", home)
    fill_tree(home, 20, 1000)
    make = f"btrfs -q subvolume snapshot -r {home} {home}-view && echo {home}-view"
    repo.backup(home, "--make-view", make, "--release-view", f"btrfs -q subvolume delete {home}-view", *SMALL)
    write(home / "file-0", bytes(1000))
    assert repo("verify", "latest", "--json").summary["pieces_compared"] == 19


def test_a_hold_needs_a_name(repo):
    repo("hold", "", "--reason", "lawsuit", code=2)


@needs_root
@pytest.mark.parametrize("command", [["check", "--read-data"], ["verify", "latest", "--no-compare"]])
def test_proof_is_read_from_the_disk(owned, tree, command):
    disk = owned(Local, "ext4")
    repo = owned(Sheaf, disk.path / "repo")
    repo.init()
    repo.backup(tree, *SMALL)
    stored = max(files_in(repo.path / "packs"), key=lambda path: path.stat().st_size).read_bytes()
    repo(*command)
    run("sync", "--file-system", disk.path)
    with disk.image.open("r+b") as image, mmap.mmap(image.fileno(), 0) as blocks:
        at = blocks.find(stored[102400:102464])
        blocks[at] ^= 1
    repo(*command, code=1)


def test_a_ledger_from_before_a_source_was_removed_is_refused_and_rebuilt(sheaf, tree, tmp_path):
    ledger = tmp_path / "ledger"
    sheaf.init(ledger)
    sheaf.backup(tree, "--name", "home", *SMALL)
    shutil.copytree(ledger, tmp_path / "older")
    sheaf("forget", "--source", "home", "--all", "--prune")
    shutil.rmtree(ledger)
    (tmp_path / "older").rename(ledger)
    assert "older than the store" in sheaf("prune", code=1, timeout=60).stderr
    assert sheaf("rebuild-ledger", "--json").summary["sources_updated"] == 1
    sheaf.backup(tree, "--name", "home", *SMALL)
    sheaf("prune")


@pytest.mark.parametrize("lost", [["snapshots"], ["snapshots", "manifests"]], ids=" and ".join)
def test_a_ledger_is_rebuilt_past_a_snapshot_that_cannot_be_read(repo, tree, lost):
    repo.backup(tree, *SMALL)
    for folder in lost:
        for path in files_in(repo.path / folder) + files_in(repo.path / "twin" / folder):
            os.truncate(path, 20)
    shutil.rmtree(repo.path / "ledger")
    assert "is damaged" in repo("rebuild-ledger").stderr
    repo.backup(tree, *SMALL)
    assert_restores(repo, tree)


def test_rebuilding_says_that_a_ledger_is_newer_than_its_store(sheaf, tree, tmp_path):
    sheaf.init(tmp_path / "ledger")
    sheaf.backup(tree, *SMALL)
    shutil.copytree(sheaf.path, tmp_path / "older")
    sheaf.backup(tree, *SMALL)
    shutil.rmtree(sheaf.path)
    (tmp_path / "older").rename(sheaf.path)
    assert "with a new --ledger" in sheaf("rebuild-ledger", code=3).stderr
    sheaf("rebuild-ledger", "--ledger", tmp_path / "new")
    sheaf.backup(tree, *SMALL)


def test_a_backup_names_the_way_on_for_a_store_that_was_put_back_in_place(sheaf, tree, tmp_path):
    sheaf.init(tmp_path / "ledger")
    sheaf.backup(tree, *SMALL)
    older = set(files_in(sheaf.path))
    sheaf.backup(tree, *SMALL)
    for path in set(files_in(sheaf.path)) - older:
        path.unlink()
    assert "with a new --ledger" in sheaf("backup", tree, *SMALL, code=1).stderr
    sheaf("rebuild-ledger", "--ledger", tmp_path / "new")
    sheaf.backup(tree, *SMALL)
    sheaf("check")


@pytest.fixture
def small_disk(request, sheaf):
    sheaf.path.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=150M,nr_inodes=1000", "tmpfs", sheaf.path)
    request.addfinalizer(lambda: unmount(sheaf.path))
    sheaf.init()
    return sheaf


@needs_root
def test_forget_and_prune_free_a_disk_that_has_no_inodes_left(small_disk, tmp_path):
    for night in range(20):
        small_disk.backup(fill_tree(tmp_path / "tree", 2, 1000, night), *SMALL)
    for number in range(os.statvfs(small_disk.path).f_favail):
        (small_disk.path / f".filler-{number}").touch()
    small_disk("forget", "--keep-last", 1, "--prune")
    assert len(small_disk.json("snapshots")) == 1
    assert_restores(small_disk, tmp_path / "tree")


@needs_root
def test_a_prune_that_frees_nothing_leaves_the_reserve(owned, tree):
    disk = owned(Local, "ext4", size="32M")
    repo = owned(Sheaf, disk.path / "repo")
    repo.init()
    repo.backup(tree, *SMALL)
    run("dd", "if=/dev/zero", f"of={disk.path}/filler", "bs=1k", code=1)
    run("sync", "--file-system", disk.path)
    run("mkdir", *(disk.path / f"filler-{number}" for number in range(5000)), code=1)
    repo("prune")
    assert (repo.path / "reserve").exists()


@needs_root
def test_prune_begins_no_bundle_that_it_has_no_room_to_finish(small_disk, tmp_path):
    tree = fill_tree(tmp_path / "tree", 60, 1 << 20)
    small_disk.backup(tree, "--jobs", 1, "--walkers", 1, "--max-rate", "60M", "--checkpoint-interval", 600)
    largest = max(path.stat().st_size for path in files_in(small_disk.path / "packs"))
    for number in range(0, 60, 4):
        (tree / f"file-{number}").unlink()
    small_disk.backup(tree, *SMALL)
    small_disk("forget", "--keep-last", 1)
    write(small_disk.path / ".filler", bytes(shutil.disk_usage(small_disk.path).free - largest // 2))
    before = shutil.disk_usage(small_disk.path).free
    small_disk("prune", code=None)
    assert shutil.disk_usage(small_disk.path).free >= before - 100000
    (small_disk.path / ".filler").unlink()
    small_disk("prune")
    assert_restores(small_disk, tree)


def test_a_tombstone_that_forget_did_not_write_hides_nothing(repo, tree, tmp_path):
    first, second = (repo.backup(tree, *SMALL)["snapshot"] for _ in range(2))
    entries = files_in(repo.path / "snapshots")
    for entry in entries:
        write(entry.with_name(entry.name[:-16] + "0" * 16 + ".forgotten"))
    assert [line["id"] for line in repo.json("snapshots")] == [first, second]
    assert_restores(repo, tree)
    assert repo.new_copy(tmp_path / "copy", *SMALL, "--json").summary["snapshots"] == 2
    repo("hold", first)
    repo("hold", first, "--release")
    third = repo.backup(tree, *SMALL)["snapshot"]
    # So release 0.3.0 left a snapshot that it had forgotten.
    for folder in (repo.path, repo.path / "twin"):
        (folder / next(entry for entry in entries if first in entry.name).relative_to(repo.path)).unlink()
    assert [line["id"] for line in repo.json("snapshots")] == [second, third]
    assert repo.json("forget", "--keep-last", 1)[-1]["forgotten"] == 1
    repo("prune")


def test_a_tombstone_under_another_source_hides_no_damage(repo, tree):
    snapshot = repo.backup(tree, *SMALL)["snapshot"]
    write(repo.path / f"snapshots/other/0000000001-{snapshot}-0000000000000000.forgotten")
    flip(files_in(repo.path / "packs")[0])
    assert "damaged: file-" in repo("check", "--read-data", *SMALL, code=1).stdout


def test_a_flipped_bit_in_the_list_of_damaged_files_costs_no_mending(repo, tree):
    repo.backup(tree, *SMALL)
    flip(files_in(repo.path / "packs")[0])
    repo("check", "--read-data", *SMALL, code=1)
    flip(files_in(repo.path / "damage")[0])
    repo.backup(tree, *SMALL)
    assert_restores(repo, tree)
    assert not list(repo.path.glob("**/damage*/*/*"))


def test_a_check_follows_one_that_found_more_damaged_packs_than_a_ledger_record_holds(repo, tmp_path):
    # Each checkpoint ends a pack.
    often = ("--jobs", 2, "--walkers", 8, "--checkpoint-interval", 0.01, "--max-ops", 1500)
    for night in itertools.count():
        for number in range(800):
            write(tmp_path / f"tree-{night}" / str(number) / "file", b"x")
        repo.backup(tmp_path / f"tree-{night}", *often)
        if repo.json("check")[-1]["packs"] >= 800:
            break
    shutil.rmtree(repo.path / "packs")
    first, second = (repo.json("check", *SMALL, code=1)[-1] for _ in range(2))
    assert first["problems"] == second["problems"] > 0
