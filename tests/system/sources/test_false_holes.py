"""Seeking for data may miss some, or be refused. True holes must stay cheap all the same."""

import os
import random

import pytest

from mounts import LOCAL_KINDS, Local, needs_root
from odd_sources import FEW, Quirky, assert_restores_as
from programs import run
from trees import MIB, allocated, write, write_sparse

pytestmark = needs_root
HUGE = 1 << 43


def fill_with_shapes(directory):
    data = random.Random(1).randbytes(9 * MIB)
    write(directory / "dense", data)
    write(directory / "zeros-inside", data[:MIB] + bytes(MIB) + data[:MIB])
    write_sparse(directory / "sparse", 40 * MIB, [0, 5 * MIB, 33 * MIB])
    write_sparse(directory / "small-sparse", 3 * MIB, [0, 2 * MIB])


@pytest.mark.parametrize("quirks", [
    ["data-to=0"], [f"data-to={MIB}"], ["data-to=0", "blocks=30"], ["seek-error=77"], ["seek-error=5"]], ids=" ".join)
def test_data_that_seeking_does_not_find_is_saved(repo, owned, quirks):
    mock = owned(Quirky, "stable-ids", *quirks)
    fill_with_shapes(mock.shown)
    repo.backup(mock.path, *FEW)
    assert_restores_as(repo, mock.shown)


def test_a_dense_file_with_no_blocks_and_no_data_to_seek_is_saved(repo, owned):
    mock = owned(Quirky, "stable-ids", "data-to=0", "blocks=0")
    write(mock.shown / "dense", os.urandom(9 * MIB))
    repo.backup(mock.path, *FEW)
    assert_restores_as(repo, mock.shown)


@pytest.mark.parametrize("blocks", [0, 30, 100, 120])
def test_true_holes_on_a_server_are_not_read(repo, owned, blocks):
    mock = owned(Quirky, "stable-ids", f"blocks={blocks}")
    write_sparse(mock.shown / "huge", HUGE, [0, 5 * MIB, HUGE // 2])
    assert repo.backup(mock.path, *FEW, timeout=60)["bytes"] == HUGE


def test_a_huge_file_whose_blocks_a_server_does_not_explain_is_saved_and_listed(repo, owned, tmp_path):
    mock = owned(Quirky, "stable-ids", "blocks=900", "old-files")
    write_sparse(mock.shown / "huge", HUGE, [0, HUGE // 2])
    for read in (1, 0):
        night = repo.backup(mock.path, *FEW, code=3, timeout=60)
        assert (night["out_of_reach"], night["errors"], night["files_read"]) == (1, 0, read)
        assert "huge: is saved, but has more blocks than data" in repo("skipped", "latest").stdout
    repo("restore", "latest", tmp_path / "copy", *FEW, code=3)
    assert 2 * 65536 <= allocated(tmp_path / "copy/huge") < MIB


@pytest.mark.parametrize("kind", LOCAL_KINDS)
def test_reserved_blocks_do_not_have_a_huge_hole_read(repo, owned, kind):
    disk = owned(Local, kind).path
    write_sparse(write(disk / "tree/huge"), HUGE, [0, HUGE // 2])
    run("fallocate", "-o", "1G", "-l", "64M", disk / "tree/huge")
    repo.backup(disk / "tree", *FEW, timeout=60)
    repo("restore", "latest", disk / "copy", *FEW)
    assert 2 * 65536 <= allocated(disk / "copy/huge") < MIB


def test_a_drill_finds_data_in_a_hole_that_seeking_and_the_blocks_agree_on(repo, owned):
    mock = owned(Quirky, "stable-ids", "data-to=0", "blocks=0", "old-files")
    write_sparse(mock.shown / "sparse", 8 * MIB, [5 * MIB])
    repo.backup(mock.path, *FEW)
    drill = repo("verify", "latest", code=None)
    assert drill.code != 0 and "differs from the source" in drill.stdout + drill.stderr
