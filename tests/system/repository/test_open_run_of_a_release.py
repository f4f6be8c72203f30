"""A backup that an older release has left open is refused whole, and the message has the ways on."""

import shutil

import pytest

from open_run_fixture import OPEN_RUNS
from programs import Sheaf
from runs.test_joiners import ONE
from trees import write

each_release = pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "0.7.0"])


@pytest.fixture
def old(owned, tmp_path, release):
    shutil.copytree(OPEN_RUNS / release, tmp_path / "old/repository")
    return owned(Sheaf, tmp_path / "old/repository")


@pytest.fixture
def backup(tmp_path):
    return "backup", write(tmp_path / "tree/file").parent, "--name", "open", *ONE


@each_release
def test_it_stays_as_that_release_needs_it(old, backup, release):
    [status] = old("status", "--json", code=None).lines("status")

    def needed():
        files = [path for path in old.path.rglob("*") if path.is_file()]
        return {path: path.read_bytes() for path in files if status["run"] in str(path) or "backup-open" in str(path)}
    before, config = needed(), (old.path / "config").read_bytes()
    for command in (backup, ("join",), ("abort", "--keep")):
        refusal = old(*command, code=1).stderr
        assert f"Sheaf {release} began" in refusal and "`sheaf abort backup-open`" in refusal
        assert "Finish the run with that release" in refusal and "`sheaf abort --keep`" in refusal
    old("prune")
    assert before and needed() == before and (old.path / "config").read_bytes() == config


@each_release
@pytest.mark.parametrize("way", ["abort", "rebuild-ledger"])
def test_a_new_backup_follows_once_it_is_given_up(old, backup, way):
    if way == "rebuild-ledger":
        shutil.rmtree(old.path / "ledger")
    old(way)
    assert old(*backup, "--json").summary["files"] == 1
    old("prune")
    old("check", "--read-data")


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_giving_it_up_writes_the_twin_that_it_may_not_have_got_to(old, backup):
    old(*backup[:2], "--name", "other", *ONE)
    [twin] = (old.path / "twin/snapshots/other").iterdir()
    twin.unlink()
    old("abort")
    old("check")


@pytest.mark.parametrize("release", ["0.7.0"])
def test_giving_it_up_makes_no_twin_of_a_rotten_entry(old, backup):
    old(*backup[:2], "--name", "other", *ONE)
    [twin] = (old.path / "twin/snapshots/other").iterdir()
    twin.unlink()
    (old.path / "snapshots/other" / twin.name).write_bytes(b"rotten")
    old("abort")
    assert not twin.exists()
