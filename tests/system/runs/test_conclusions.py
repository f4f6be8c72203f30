"""What follows a run follows it whoever ends it, and that command tells the verdict."""

import os
import signal

import pytest

from event_clock import hurried
from faulty_proxy import FaultyProxy
from programs import BIN, Sheaf, wait_until
from runs.test_joiners import ONE, fill, stop_early
from trees import write

ELSEWHERE = {"LD_PRELOAD": str(BIN / "other_machine.so")}


@pytest.fixture
def tree(repo, tmp_path):
    (tmp_path / "tree").mkdir()
    for number in range(40):
        (tmp_path / "tree" / str(number)).write_bytes(os.urandom(100000))
    repo.backup(tmp_path / "tree")
    return tmp_path / "tree"


@pytest.fixture
def place(tmp_path):
    return "--scratch", tmp_path / "scratch"


def test_join_ends_a_restores_hold_and_tells_its_remarks(repo, tree, place, tmp_path):
    fill(tmp_path / "out", 3, "another file")
    stop_early(repo, "restore", "latest", tmp_path / "out", place=place)
    assert repo.json("hold") != []
    assert repo("join", *place, *ONE, "--json", code=3).summary["kept"] == 3
    assert repo.json("hold") == []


def damage_a_pack(repo):
    pack = max(repo.path.glob("packs/*/*"), key=lambda path: path.stat().st_size)
    pack.chmod(0o600)
    with pack.open("r+b") as file:
        file.seek(500000)
        file.write(bytes(4096))


def test_join_notes_and_tells_the_damage_that_a_check_has_found(repo, tree, place, tmp_path):
    damage_a_pack(repo)
    repo("check", "--read-data", *place, *ONE, "--stop-at", "0s", code=4)
    assert repo("join", *place, *ONE, "--json", code=1).summary["verdict"] == "damaged"
    repo.backup(tree)
    repo("restore", "latest", tmp_path / "out")


def test_join_records_and_tells_a_drill_that_has_failed(repo, tree, place):
    damage_a_pack(repo)
    repo("verify", "latest", *place, *ONE, "--stop-at", "0s", code=4)
    failures = repo("join", *place, *ONE, "--json", code=1).summary["failures"]
    assert failures > 0
    [metric] = [line for line in repo("metrics").stdout.splitlines() if "drill_failures{" in line]
    assert metric.endswith(f" {failures}")


@hurried
@pytest.mark.parametrize("command, code", [("check", 1), ("verify", 1), ("restore", 3)])
def test_join_beside_a_command_has_its_verdict(owned, minio, place, tmp_path, command, code):
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    repo.backup(write(tmp_path / "tree/file", os.urandom(50000)).parent, *ONE)
    arguments = {"check": ["--read-data"], "verify": ["latest"], "restore": ["latest", tmp_path / "out"]}[command]
    proxy.held.append(".bundle")
    driver = repo.start(command, *arguments, *place, *ONE)
    wait_until(lambda: proxy.ever_held, "its reading")
    helper = repo.start("join", *place, *ONE, env=ELSEWHERE)
    driver.wait_for("progress", lambda line: line["jobs"] == 2)
    proxy.spoil_path = lambda _, path: (404, "NoSuchKey") if path.split("?")[0].endswith(".bundle") else None
    proxy.held.clear()
    assert helper.wait(code=code).summary["verdict"] == driver.wait(code=code).summary["verdict"]
    assert not (place[1] / "readers").exists()


@pytest.mark.parametrize("machine", [{}, ELSEWHERE], ids=["here", "elsewhere"])
def test_two_equal_restores_tell_the_same_remarks(repo, place, tmp_path, machine):
    fill(tmp_path / "tree", 6000)
    repo.backup(tmp_path / "tree")
    fill(tmp_path / "out", 6000, "another file")
    restore = ("restore", "latest", tmp_path / "out", *place, *ONE, "--max-ops", 20)
    first = repo.start(*restore)
    first.wait_for("progress")
    second = repo.start(*restore, env=machine)
    first.wait_for("progress", lambda line: line["jobs"] == 2)
    second.process.send_signal(signal.SIGSTOP)
    repo("limit", *place, "--max-ops", 0)
    told = first.wait(code=3).summary["kept"]
    second.process.send_signal(signal.SIGCONT)
    assert second.wait(code=3).summary["kept"] == told == 6000
    assert list(place[1].glob("segments/*/*")) == []


@pytest.mark.parametrize("machine", [{}, ELSEWHERE], ids=["here", "elsewhere"])
def test_a_killed_restore_keeps_its_tables_for_a_day_at_most(repo, tree, place, tmp_path, machine):
    restore = ("restore", "latest", tmp_path / "out", *place, *ONE, "--max-ops")
    killed = repo.start(*restore, 1, env=machine)
    killed.wait_for("progress")
    killed.kill()
    repo("abort", *place)
    waiting = list(place[1].glob("readers/*.ended"))
    assert len(waiting) == (1 if machine else 0)
    for mark in waiting:
        os.utime(mark, (0, mark.stat().st_mtime - 25 * 3600))
        repo("check", *place, *ONE)
    assert not (place[1] / "readers").exists()


def test_a_copy_that_is_given_up_holds_nothing(repo, tree, tmp_path):
    repo.new_copy(tmp_path / "copy", *ONE, "--stop-at", "0s", code=4)
    assert repo.json("hold") != []
    repo("-r", tmp_path / "copy", "abort")
    assert repo.json("hold") == []


def test_a_copy_that_join_ends_has_its_holds(repo, tree, tmp_path):
    held, copy = repo.json("snapshots")[0]["id"], ("-r", tmp_path / "copy")
    repo("hold", held, "--reason", "lawsuit")
    evidence = (tree / "0").read_bytes()
    (tree / "0").unlink()
    later = [repo.backup(tree, *ONE)["snapshot"] for _ in range(2)]
    repo.new_copy(copy[1], *ONE, "--stop-at", "0s", code=4)
    assert repo(*copy, "snapshots", "--json").lines("snapshot") == []
    repo(*copy, "join", *ONE)
    repo(*copy, "forget", "--keep-last", 1)
    assert [line["id"] for line in repo(*copy, "snapshots", "--json").lines("snapshot")] == [held, later[-1]]
    assert repo(*copy, "dump", held, "0").out == evidence


def test_join_tells_of_a_vaults_alarm(repo, tree, tmp_path):
    repo.new_copy(tmp_path / "vault", "--vault", *ONE)
    for path in tree.iterdir():
        path.write_bytes(os.urandom(100000))
    repo.backup(tree, *ONE)
    repo("copy", "--to", tmp_path / "vault", *ONE, "--stop-at", "0s", code=4)
    assert repo("-r", tmp_path / "vault", "join", *ONE, "--json", code=3).summary["alarms"] == 1


def test_join_tells_that_a_hold_keeps_what_was_to_be_erased(repo, tree):
    repo("hold", "latest")
    repo.backup(tree, *ONE)
    repo("erase", "--source", tree, "--path", "0", "--reason", "asked", *ONE, "--stop-at", "0s", code=4)
    assert repo("join", *ONE, "--json", code=3).summary["verdict"] == "partial"
