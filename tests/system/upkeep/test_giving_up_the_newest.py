"""Once a source's newest snapshot is lost or given up, the one before stands for it with every command."""

import os
import shutil

import pytest

from mounts import Local, needs_root
from odd_sources import assert_restores_as, held_at, listed, saved
from trees import write

SMALL = ("--jobs", 1, "--walkers", 1)


@pytest.fixture
def tree(tmp_path):
    write(tmp_path / "home/ann/thesis", b"text")
    return tmp_path / "home"


def night(repo, tree, *options, **more):
    return repo.backup(tree, "--name", "home", *SMALL, *options, **more)["snapshot"]


def lose(store, kind, snapshot):
    folders = list(store.glob(f"**/{kind}/{snapshot}"))
    assert folders
    for folder in folders:
        shutil.rmtree(folder)


def give_up(repo, snapshot):
    lose(repo.path, "manifests", snapshot)
    repo("forget", snapshot, "--force")


@needs_root
@pytest.mark.parametrize("way", ["forget", "rebuild-ledger", "full"])
def test_what_a_mount_covers_keeps_its_copy(repo, tree, owned, way):
    night(repo, tree)
    lose(repo.path, "manifests", newest := night(repo, tree))
    repo("check", *SMALL, code=1)
    options = ["--full"] if way == "full" else []
    if not options:
        repo("forget", newest, "--force", "--prune", *SMALL)
    if way == "rebuild-ledger":
        repo("rebuild-ledger", "--ledger", repo.folder / "new-ledger")
    assert "not the same" in repo("backup", tree / "ann", "--name", "home", *SMALL, *options, code=1).stderr
    owned(Local, "tmpfs", tree / "ann")
    for each in (options, []):
        night(repo, tree, *each, code=3)
        assert (listed(repo), saved(repo, "ann/thesis", 3)) == ({b"ann"}, b"text")


def test_the_one_before_is_as_safe_from_forget(repo, tree):
    first = night(repo, tree)
    give_up(repo, night(repo, tree))
    assert "is the newest" in repo("forget", first, "--force", code=1).stderr


@pytest.mark.parametrize("checks_again", [False, True])
def test_damage_that_only_the_newest_had_mended_counts_again(repo, tree, checks_again):
    lose(repo.path, "packs", first := night(repo, tree))
    repo("check", *SMALL, code=1)
    give_up(repo, night(repo, tree))
    if checks_again:
        repo("check", *SMALL, code=1)
    assert repo("projects", code=None).code != 0
    night(repo, tree)
    repo("projects")
    repo("forget", first, "--prune", *SMALL)
    assert_restores_as(repo, tree)


@needs_root
def test_a_prune_beside_the_next_backup_ends(repo, tree):
    night(repo, tree)
    give_up(repo, night(repo, tree))
    with held_at(tree / "ann/thesis", repo, tree, "--name", "home") as backup:
        assert "backup-home" in repo("prune", *SMALL, code=None).stderr
    backup.wait()
    repo("prune", *SMALL)
    assert_restores_as(repo, tree)


@needs_root
def test_a_copy_takes_a_night_that_needs_what_it_has_pruned(repo, tree, owned, tmp_path):
    for name in ("ann/a", "ann/b", "ann/c"):
        write(tree / name, os.urandom(30_000))
    night(repo, tree)
    contents = (tree / "ann/b").read_bytes()
    (tree / "ann/b").unlink()
    newest = night(repo, tree)
    repo.new_copy(copy := tmp_path / "copy", *SMALL)
    repo("-r", copy, "forget", "--keep-last", 1, "--prune", "--max-unused", 0, *SMALL)
    give_up(repo, newest)
    owned(Local, "tmpfs", tree / "ann")
    stepped_back = night(repo, tree, code=3)
    night(repo, tree, code=3)
    repo("forget", stepped_back)
    repo("copy", "--to", copy, *SMALL)
    assert repo("-r", copy, "dump", "latest", "ann/b", code=3).out == contents
    repo("-r", copy, "check", "--read-data", *SMALL)
