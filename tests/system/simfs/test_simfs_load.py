"""What the benchmarks need of simfs: kinds of contents, and other users."""

import pytest

from event_clock import on_clock
from programs import simfs


@pytest.mark.parametrize("contents, least, most", [("half", 1.7, 2.1), ("floats", 0.99, 1.3), ("random", 0.99, 1.01)])
def test_contents_compress_as_they_should(contents, least, most, repo, simfs_up):
    filesystem = simfs_up("--files", 1, "--huge-file", "32M", "--contents", contents)
    summary = repo.backup(filesystem, "--jobs", 1, "--walkers", 1)
    assert least < summary["bytes_read"] / summary["bytes_stored"] < most


@on_clock
def test_users_take_their_share_and_wait_at_least_one_operation(simfs_up):
    filesystem = simfs_up("--files", 10, "--mds", 2, "--slots", 4, "--latency-us", 4000)
    summary = simfs("load", filesystem, "--load", 0.5, "--seconds", 1).summary
    assert 850 < summary["requests"] < 1150
    assert 4000 <= summary["p50"] <= summary["p99"]
    assert 0 < summary["users"] < 0.6 and summary["others"] == 0
