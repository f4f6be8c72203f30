"""The checker of fault records passes a true record, and notices each kind of broken promise."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "faults" / "check.py"
COUNTS = {"verdict": "complete", "files": 9, "directories": 1, "skipped": 0}


def status(at, saved, job):
    return {
        "type": "status", "at": at, "asked": at, "run": "r", "verdict": "incomplete", "phase": "walk", "saved": saved,
        "lead": job, "shards": {"s": job}, "shards_open": 1, "snapshots": [],
    }


def true_record():
    return {
        "checkpoint": {"type": "checkpoint", "at": 1, "shard": "s", "saved": 5},
        "before": status(2, 5, "a-1"),
        "fault": {"type": "fault", "at": 3, "fault": "lose-machine", "job": "a-"},
        "takeover": {"type": "takeover", "at": 5, "shard": "t", "job": ""},
        "successor": {"type": "checkpoint", "at": 6, "shard": "t", "saved": 5},
        "after": status(7, 5, "b-1"),
        "summary": {"type": "summary", "at": 30, "snapshot": "r", **COUNTS},
        "exit": {"type": "exit", "at": 31, "command": "backup", "code": 0},
        "snapshot": {"type": "snapshot", "at": 32, "id": "r", **COUNTS},
    }


def check(record, directory):
    path = directory / "record.json"
    path.write_text("".join(json.dumps(line) + "\n" for line in record.values()))
    done = subprocess.run([sys.executable, CHECK, path], capture_output=True, text=True)
    return done.returncode, json.loads(done.stdout)


def test_a_true_record_passes(tmp_path):
    code, result = check(true_record(), tmp_path)
    assert (code, result["recoveries"]) == (0, [["lose-machine", 4]])


@pytest.mark.parametrize("shards, seconds", [({"s": "b-1"}, 1), ({"s": "b-1", "t": ""}, 11)])
def test_a_fault_is_blamed_only_for_shards_that_existed(tmp_path, shards, seconds):
    record = true_record()
    record["between"] = {**status(4, 5, "b-1"), "shards": shards}
    record["successor"]["at"] = 14
    assert check(record, tmp_path)[1]["recoveries"] == [["lose-machine", seconds]]


@pytest.mark.parametrize("owner, seconds", [("b-1", 4), ("a-1", None), ("", 11)])
def test_status_can_show_a_successor_whose_checkpoint_is_printed_late(tmp_path, owner, seconds):
    record = true_record()
    record["after"]["shards"]["t"] = owner
    record["successor"]["at"] = 14
    assert check(record, tmp_path)[1]["recoveries"] == [["lose-machine", seconds]]


@pytest.mark.parametrize("first, seconds", [("takeover", 2), ("successor", None)])
def test_a_checkpoint_in_the_instant_of_a_takeover_counts_only_if_it_follows(tmp_path, first, seconds):
    record = true_record()
    record["successor"]["at"] = record["takeover"]["at"]
    record["after"]["at"] = record["after"]["asked"] = 4
    record["after"]["shards"]["t"] = ""
    assert check({first: record[first], **record}, tmp_path)[1]["recoveries"] == [["lose-machine", seconds]]


def test_a_lead_that_is_lost_as_the_run_closes_needs_no_successor(tmp_path):
    record = true_record()
    record["after"].update(asked=2.9, at=3.1, run=None, lead=None, shards={})
    del record["takeover"]
    assert check(record, tmp_path)[0] == 0


@pytest.mark.parametrize("line, change, finding", [
    ("checkpoint", {"saved": 6}, "6 files were acknowledged"),
    ("after", {"run": "other"}, "started over"),
    ("after", {"verdict": "complete"}, "an open run is called complete"),
    ("after", {"snapshots": ["r"]}, "listed with work left"),
    ("summary", {"at": 5}, "after a command reported the end"),
    ("exit", {"code": 1}, "exit code 1"),
    ("exit", {"command": "join", "code": 4}, "exit code 4"),
    ("snapshot", {"files": 8}, "differ"),
    ("snapshot", {"verdict": "partial"}, "did not end complete"),
    ("after", {"at": 14, "asked": 14}, "no successor"),
    ("after", {"asked": 2.9}, "no successor"),
    ("successor", {"at": 14}, "no successor"),
    ("after", {"shards": {"s": ""}}, "no successor"),
])
def test_a_broken_promise_is_found(tmp_path, line, change, finding):
    record = true_record()
    record[line].update(change)
    code, result = check(record, tmp_path)
    assert code == 1 and finding in " ".join(result["findings"])
