"""SHEAF_TRACE, as bench/traces.py reads it."""

import math
import runpy
from pathlib import Path

import pytest

TRACES = runpy.run_path(str(Path(__file__).parents[3] / "bench/traces.py"))


def shards_before_the_last_sample(path):
    """Once one job has told of the run's end the others are killed, and write no further sample."""
    events = [line.get("event") for line in TRACES["lines_of"](path)]
    return events[:len(events) - events[::-1].index(None)].count("shard ends") if events else 0


@pytest.mark.parametrize("jobs", [1, 2])
def test_a_trace_has_the_stages_their_shards_and_the_requests(repo, simfs_up, tmp_path, jobs):
    folder = tmp_path / "trace"
    folder.mkdir()
    source = simfs_up("--files", 3000, "--sizes", "tiny")
    summary = repo.backup(source, "--jobs", jobs, "--walkers", 1, env={"SHEAF_TRACE": str(folder)})

    machine = TRACES["Machine"](folder)
    stages = {stage["name"] for stage in summary["stages"]} - {"planning", "concluding"}
    assert "walk/tree" in stages and {span.name for span in machine.stages} == stages
    assert {shard.stamp for shard in machine.shards} == {span.stamp for span in machine.stages}
    counts = TRACES["total_of"](machine.latencies, [(0, math.inf)])
    sampled = sum(map(shards_before_the_last_sample, folder.glob("job-*")))
    assert round(sum(count for (name, _), count in counts.items() if name == "shard")) == sampled > 0
    assert jobs > 1 or sampled == len(machine.shards)
    assert {"store_read", "store_write"} <= {name for name, _ in counts}


def test_a_trace_that_cannot_be_written_is_an_error(repo, simfs_up, tmp_path):
    failed = repo("backup", simfs_up("--files", 10), env={"SHEAF_TRACE": str(tmp_path / "absent")}, code=1)
    assert "SHEAF_TRACE" in failed.stderr
