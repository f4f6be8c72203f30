"""An open run outlives its ledger."""

import shutil
import signal
import threading

import pytest

from programs import wait_until
from simfs_tools import judge, requests
from stores import test_s3_servers
from trees import write

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved

QUICK = ("--jobs", 1, "--walkers", 1, "--checkpoint-interval", 0.05)


@pytest.mark.parametrize("comes_back", ["empty", "from before the run", "from its start"])
def test_a_run_goes_on_from_its_resume_point(sheaf, simfs_up, tmp_path, comes_back):
    filesystem = simfs_up("--files", 5000, "--sizes", "tiny", "--mds", 2, "--oss", 1)
    ledger, copy = tmp_path / "ledger", tmp_path / "copy"
    sheaf.init(ledger)
    shutil.copytree(ledger, copy)
    backup = sheaf.start("backup", filesystem, *QUICK, "--max-ops", 300)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 0)
    if comes_back == "from its start":
        backup.signal_all(signal.SIGSTOP)
        shutil.copytree(ledger, copy, dirs_exist_ok=True)
        backup.signal_all(signal.SIGCONT)
    saved = backup.wait_for("checkpoint", lambda line: line["saved"] > 300)["saved"]
    # By then nothing is left of the run's first checkpoints.
    points = set()
    wait_until(lambda: points.update(sheaf.path.glob("resume/*/[0-9]*")) or len(points) > 4, "five resume points")
    backup.kill()
    shutil.rmtree(ledger)
    if comes_back == "empty":
        assert "rebuild-ledger" in sheaf("backup", filesystem, code=None).stderr
        assert sheaf("rebuild-ledger", "--json").summary["runs_resumed"] == 1
    else:
        copy.rename(ledger)
    opens = requests(filesystem, "open")
    again = sheaf("backup", filesystem, *QUICK, "--max-ops", 0, "--json")
    assert comes_back == "empty" or "put back from a copy" in again.stderr
    assert requests(filesystem, "open") - opens <= 5000 - saved
    judge(sheaf, filesystem)
    assert not list(sheaf.path.glob("resume/*/*"))


def test_on_s3_the_deadline_outlives_a_ledger_that_is_lost_before_the_leads_first_point(saved, proxy, simfs_up,
                                                                                        tmp_path):
    points, killed = [], threading.Event()

    def hold_all_but_the_first_point(path):
        if "/resume/" in path:
            points.append(path.partition("?")[0])
            if points[-1] != points[0]:
                killed.wait()

    def deadlines():
        return {path.read_bytes() for path in tmp_path.glob("ledger/*/deadlines/*/[0-9]*")}
    proxy.before_write = hold_all_but_the_first_point
    backup = saved.start("backup", simfs_up("--files", 5000), *QUICK, "--stop-at", "8h", "--max-ops", 100)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 0)
    backup.kill()
    killed.set()
    given = deadlines()
    shutil.rmtree(tmp_path / "ledger")
    assert saved("rebuild-ledger", "--json").summary["runs_resumed"] == 1
    assert given and deadlines() == given


def test_prune_removes_the_points_that_a_run_could_only_make_void(repo):
    live, void = {"a/1", "b/4", "c/1"}, {"b/1", "b/1-void", "b/2", "b/3", "b/3-void"}
    for key in live | void:
        write(repo.path / "resume" / key, b"")
    repo("prune", "--dry-run")
    assert len(list(repo.path.glob("resume/*/*"))) == len(live | void)
    repo("prune")
    assert {f"{path.parent.name}/{path.name}" for path in repo.path.glob("resume/*/*")} == live
