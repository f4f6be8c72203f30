"""A site whose nights are all `partial` though nothing fails, and a `complete` that must rest on all of its packs."""

import configparser
import os
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from event_clock import hurried
from mounts import Local, needs_root
from programs import wait_until
from sample_tree import make_many
from trees import make_stub, write

JOBS = ("--jobs", 1, "--walkers", 2)
# A smaller file is stored again each night while it is young.
KEPT = b"kept" * 1000
KEEP_MOVING = """
import os, sys, time
os.makedirs(sys.argv[1] + "/busy/a")
os.chdir(sys.argv[1] + "/busy")
print(flush=True)
while True:
    os.rename("a", "b")
    os.rename("b", "a")
    time.sleep(0.0005)
"""
UNITS = Path(__file__).resolve().parents[3] / "packaging/systemd"


@pytest.fixture
def tree(owned):
    return write(owned(Local, "ext4").path / "tree" / "file", b"on disk").parent


@needs_root
def test_a_file_on_tape_makes_the_night_partial_unless_it_is_excluded(repo, tree):
    make_stub(tree / "stub")
    summary = repo.backup(tree, *JOBS, code=3)
    assert (summary["verdict"], summary["out_of_reach"], summary["errors"]) == ("partial", 1, 0)
    assert "--recall" in repo("backup", tree, *JOBS, code=3).stdout.splitlines()[-1]
    assert [(line["reason"], line["error"]) for line in repo.json("skipped", "latest")] == [("offline", True)]
    assert repo.backup(tree, *JOBS, "--exclude", "/stub")["verdict"] == "complete"


@needs_root
def test_retention_counts_such_nights_and_lets_the_last_complete_one_expire(repo, tree):
    complete = [repo.backup(tree, *JOBS)["snapshot"] for _ in range(2)]
    make_stub(tree / "stub")
    partial = [repo.backup(tree, *JOBS, code=3)["snapshot"] for _ in range(3)]
    repo("forget", "--keep-last", 4)
    assert [line["id"] for line in repo.json("snapshots")] == complete[1:] + partial
    assert "--force" in repo("forget", complete[1], code=1).stderr
    repo("forget", "--keep-last", 2)
    assert [line["id"] for line in repo.json("snapshots")] == partial[1:]


@needs_root
@pytest.mark.parametrize("unit", ["sheaf-backup@.service", "sheaf-rescan@.service"])
def test_the_units_fail_unless_the_snapshot_is_complete(repo, tree, tmp_path, unit):
    text = configparser.ConfigParser(interpolation=None)
    text.read(UNITS / unit)
    config = write(tmp_path / "site.toml", f"[[source]]\nname = 'home'\npath = '{tree}'\n".encode())
    command = [*shlex.split(text["Service"]["ExecStart"])[1:], "-c", config, *JOBS]
    make_stub(tree / "stub")
    repo(*command, code=5)
    assert "SuccessExitStatus" not in text["Service"]
    os.chown(write(tree / "closed", b"x", 0o600), 5001, 5001)
    repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    repo(*command, code=3)


@pytest.mark.parametrize("lost", [["packs"], ["pack-tables", "twin/pack-tables"]])
def test_a_night_stores_again_what_lay_in_a_lost_bundle(repo, tmp_path, lost):
    files = (write(tmp_path / "tree" / name, KEPT) for name in "abc")
    nights = [repo.backup(file.parent, *JOBS)["snapshot"] for file in files]
    for folder in lost:
        shutil.rmtree(repo.path / folder / nights[0])
    assert "lost" in repo.backup(tmp_path / "tree", *JOBS)["rescan_reason"]
    assert repo("dump", "latest", "a").out == KEPT


@hurried
def test_on_s3_a_night_tells_a_pruned_bundle_from_a_lost_one(s3_repo, tmp_path):
    tree = write(tmp_path / "tree/kept", KEPT).parent
    write(tree / "dropped", os.urandom(30_000))
    s3_repo.backup(tree, "--jobs", 1, "--walkers", 1)
    (tree / "dropped").unlink()
    s3_repo.backup(tree, *JOBS)
    s3_repo("forget", "--keep-last", 1, "--force", "--prune")
    assert s3_repo.backup(tree, *JOBS).get("rescan_reason", "").count("lost") == 0
    shutil.rmtree(next(tmp_path.glob("minio-*/data/sheaf/repo/packs/ffffffff*")))
    assert "lost" in s3_repo.backup(tree, *JOBS)["rescan_reason"]
    assert s3_repo("dump", "latest", "kept").out == KEPT


@hurried
def test_on_s3_a_night_finds_its_bundles_among_those_of_many_sources(s3_repo, tmp_path):
    files = (write(tmp_path / "tree" / name, KEPT) for name in "abc")
    nights = [s3_repo.backup(file.parent, *JOBS)["snapshot"] for file in files]
    packs = next(tmp_path.glob("minio-*/data/sheaf/repo/packs"))
    for _ in range(300):
        shutil.copytree(packs / nights[0], packs / os.urandom(8).hex())
    assert "seal/older uses" not in [stage["name"] for stage in s3_repo.backup(tmp_path / "tree", *JOBS)["stages"]]
    shutil.rmtree(packs / max(nights))
    assert "lost" in s3_repo.backup(tmp_path / "tree", *JOBS)["rescan_reason"]


def test_a_bucket_that_was_emptied_under_the_run_gets_no_snapshot(s3_repo, tmp_path):
    make_many(tmp_path / "tree", 2, 20)
    backup = s3_repo.start("backup", tmp_path / "tree", *JOBS, "--max-ops", 1)
    backup.wait_for("progress")
    bucket = next(tmp_path.glob("minio-*/data/sheaf/repo"))
    backup.signal_all(signal.SIGSTOP)
    s3_repo("limit", "--max-ops", 0)
    for name in ("config", "keys", "twin/config", "twin/keys"):
        shutil.rmtree(bucket / name)
    backup.signal_all(signal.SIGCONT)
    wait_until(lambda: not backup.running() or "no longer holds" in backup.err.read_text(), "the seal")
    assert not (bucket / "snapshots").exists()


def test_an_unproved_night_says_so_wherever_a_directory_is_asked_for(repo, tmp_path):
    source = write(tmp_path / "tree/still/file", b"x").parents[1]
    churn = subprocess.Popen([sys.executable, "-c", KEEP_MOVING, source], stdout=subprocess.PIPE)
    try:
        churn.stdout.readline()

        def unproved_night():
            # Without the log, as for a plain user. As a project, `still` would have a proof of its own.
            summary = repo.backup(source, *JOBS, "--cross-mounts", "--projects", "/none", code=None)
            return summary["unproved"] and summary
        assert wait_until(unproved_night, "an unproved night", 300)["errors"] == 0
    finally:
        churn.kill()
        churn.wait()
    for number, choice in enumerate((["latest"], ["latest:still"], ["latest", "--path", "still"])):
        remarks = repo("restore", *choice, tmp_path / f"out{number}", "--json", code=3).lines("remark")
        assert sum("unproved" in line["cause"] for line in remarks) == 1
    repo("restore", "latest", tmp_path / "one", "--path", "still/file")
    assert "unproved" in repo("dump", "latest", "still", code=3).stderr
    assert repo.json("explain", "still/absent")[0]["reason"] == "unproved"
    assert "sheaf_last_error_free_snapshot_timestamp_seconds{" in repo("metrics").stdout
    repo("report", "latest", "--output", tmp_path / "report.html")
    assert "not proved by" in (tmp_path / "report.html").read_text()
