"""A run goes on, and says why it walks, whatever becomes of its change log."""

import os
import signal
import time

import pytest

from kernel import needs_fanotify
from mounts import Local, needs_root
from programs import run, simfs
from simfs_tools import judge, mounted

FEW = ("--jobs", 1, "--walkers", 2)
SHAPE = ("--files", 6000, "--sizes", "tiny", "--mds", 2, "--oss", 1)


def start_slowly(repo, source, operations):
    backup = repo.start("backup", source, *FEW, "--max-ops", operations, "--checkpoint-interval", 0.2, "--json")
    backup.wait_for("checkpoint", lambda line: line["phase"] == "walk" and line["saved"] > 0)
    return backup


@pytest.mark.parametrize("accident, proof", [(("--drop-readers",), "log"), (("--change-log", "off"), "relisting")])
def test_a_first_run_that_loses_its_log_says_so_and_counts_each_file_once(repo, simfs_up, accident, proof):
    filesystem = simfs_up(*SHAPE)
    backup = start_slowly(repo, filesystem, 500)
    backup.process.send_signal(signal.SIGINT)
    backup.wait(code=4)
    simfs("set", filesystem, *accident)
    assert any(line.startswith("sheaf_log_gap") and line.endswith(" 1") for line in repo("metrics").stdout.splitlines())
    lines = repo.json("backup", filesystem, *FEW, "--max-ops", 0)
    assert lines[-1]["proof"] == proof and "gap" in lines[-1]["rescan_reason"]
    assert 0 < max(line.get("saved", 0) for line in lines) <= lines[-1]["files"]
    judge(repo, filesystem)


@needs_root
def test_a_handle_that_is_older_than_the_registration_is_watched(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--files", 200, "--sizes", "tiny", "--mds", 2, "--oss", 1)
    with mounted(filesystem, tmp_path / "mount") as mount:
        path = next(path for path in mount.rglob("*")
                    if path.is_file() and not path.is_symlink() and path.stat().st_ctime < time.time() - 5 * 86400)
        with path.open("r+b", buffering=0) as held:
            repo.backup(filesystem, *FEW, "--rescan-every", 0)
            held.write(b"written through an old handle")
            assert repo.backup(filesystem, *FEW, "--rescan-every", 0)["mode"] == "log"
            assert repo("dump", "latest", path.relative_to(mount)).stdout.startswith("written through")


@needs_root
@pytest.mark.parametrize("overflow", [False, True])
def test_no_job_waits_for_the_command_that_records_fanotify(repo, owned, overflow):
    mount = owned(Local, "tmpfs").path
    for name, count in (("tree", 600), ("neighbour", 0)):
        (mount / name).mkdir()
        for number in range(count):
            (mount / name / str(number)).touch()
    # The files of one directory are saved together, so a checkpoint with any of them would come too late.
    backup = repo.start("backup", mount / "tree", *FEW, "--max-ops", 10)
    backup.wait_for("progress", lambda line: line["phase"] == "walk")
    backup.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, backup.process.pid, os.WSTOPPED | os.WNOWAIT)
    try:
        if overflow:
            with open("/proc/sys/fs/fanotify/max_queued_events") as limit:
                for number in range(int(limit.read()) + 1):
                    os.mkdir(mount / "neighbour" / str(number))
            backup.process.send_signal(signal.SIGCONT)
        repo("limit", "--max-ops", 0)
        if not overflow:
            repo("join", "--walkers", 1)
    finally:
        backup.process.send_signal(signal.SIGCONT)
    summary = backup.wait().summary
    assert (summary["files"], summary["proof"]) == (600, "log") and "gap" in summary["rescan_reason"]


@needs_root
@needs_fanotify
def test_a_command_without_a_deadline_completes_a_night_that_lost_its_log_in_the_catch_up(repo, owned):
    tree = owned(Local, "tmpfs").path
    files = [tree / str(number) for number in range(600)]
    for path in files:
        path.touch()
    night = repo.start("backup", tree, *FEW, "--max-ops", 10, "--stop-at", "1h")
    night.wait_for("progress", lambda line: line["phase"] == "walk")
    for path in files:
        path.write_bytes(b"x")
    repo("limit", "--max-ops", 150)
    night.wait_for("progress", lambda line: line["phase"] == "refreshing")
    night.process.send_signal(signal.SIGINT)
    night.wait(code=4)
    summary = repo.backup(tree, *FEW, "--max-ops", 0)
    assert (summary["verdict"], summary["bytes"]) == ("complete", len(files))


def test_a_snapshot_has_one_time_and_totals_that_do_not_wrap(repo, owned):
    tree = owned(Local, "tmpfs").path if os.geteuid() == 0 else pytest.skip("needs root, for tmpfs")
    (tree / "small").write_bytes(b"x" * 1000)
    run("truncate", "-s", 2**63 - 1, tree / "one", tree / "two")
    assert repo.backup(tree, *FEW, "--time", "2020-03-04 12:00:00", env={"TZ": "UTC"})["bytes"] == 2**63 - 1
    assert repo.json("du", "latest")[0]["bytes"] == 2**63 - 1
    for name in ("one", "two"):
        (tree / name).unlink()
    assert repo.backup(tree, *FEW)["bytes"] == 1000
    dated, second = repo.json("snapshots")
    assert dated["time"].startswith("2020-03-04T12:00:00") and second["started"] < second["time"] < second["finished"]
    assert repo.json("versions", "small")[0]["from"][:19] == dated["time"][:19]
