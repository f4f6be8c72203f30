"""A backup that the last release has left open loses nothing to the upgrade."""

import json
import shutil

import pytest

from open_run_fixture import FILES, OPEN_RUNS
from programs import BIN, Sheaf, run
from runs.test_joiners import ONE


@pytest.fixture
def old(owned, tmp_path):
    shutil.copytree(OPEN_RUNS / "0.5.0", tmp_path / "old")
    return owned(Sheaf, tmp_path / "old/repository")


@pytest.mark.parametrize("ledger_lost", [False, True])
def test_it_is_resumed(old, private_network, tmp_path, ledger_lost):
    [status] = old("status", "--json", code=None).lines("status")
    if ledger_lost:
        shutil.rmtree(old.path / "ledger")
        old("rebuild-ledger")
    old.prefix = private_network
    source = run(*private_network, BIN / "simfs", "up", tmp_path / "old/simfs").stdout.splitlines()[-1]
    try:
        old("limit", "--max-ops", 0)
        summary = old.backup(source, "--name", "open", *ONE)
        assert old.json("snapshots")[0]["id"] == status["run"]
        assert (summary["verdict"], summary["files"]) == ("complete", FILES)
        old("diff", status["run"], source)
    finally:
        run(*private_network, BIN / "simfs", "down", tmp_path / "old/simfs", code=None)
    old("check", "--read-data")
    assert "evidence" in json.loads((old.path / "config").read_text())["features"]["read"]


def test_what_it_has_saved_is_published_without_the_source(old):
    [status] = old("status", "--json", code=None).lines("status")
    old("prune")
    [kept] = old("abort", "--keep", "--json").lines("aborted")
    assert kept["snapshot"] == status["run"] and kept["files"] >= status["saved"] > 0
    old("check", "--read-data")
