"""A run spares the filesystem's other users, unless it is greedy or its deadline is near."""

import pytest

from event_clock import hurried
from mounts import SimfsMount
from programs import simfs, wait_until
from sources.test_requests import operations

# Each request has a server to itself for 10 ms, which is long beside a crowded machine's own delays.
SLOW = ("--mds", 1, "--oss", 1, "--sizes", "tiny", "--slots", 4, "--latency-us", 10_000)
WALKERS = ("--jobs", 1, "--walkers", 2)


def users_wait_us(cluster):
    return simfs("load", cluster, "--load", 0.1, "--seconds", 1).summary["p50"]


@pytest.mark.parametrize("mounted", [False, True])
def test_users_hardly_wait_until_the_run_is_made_greedy(repo, simfs_up, owned, mounted):
    cluster = simfs_up(*SLOW, "--files", 1_000_000)
    source = owned(SimfsMount, cluster).path if mounted else cluster
    backup = repo.start("backup", source, *WALKERS, "--checkpoint-interval", 0.2)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 100)
    wait_until(lambda: users_wait_us(cluster) < 20_000, "the window to settle")
    repo("limit", "--greedy")
    wait_until(lambda: users_wait_us(cluster) > 50_000, "a queue")


@pytest.mark.parametrize("command", ["verify", "diff", "small restore"])
def test_other_commands_spare_users_too(repo, simfs_up, command):
    quick = ("--mds", 1, "--oss", 1, "--sizes", "tiny", "--slots", 2)
    cluster = simfs_up(*quick, "--files", 1700 if command == "small restore" else 15_000)
    repo.backup(cluster, *WALKERS)
    if command == "small restore":
        cluster = simfs_up(*quick, "--preset", "empty")
    # So the command has work for a minute.
    simfs("set", cluster, "--latency-us", 20_000 if command == "small restore" else 10_000)
    before = operations(cluster)
    running = repo.start(*{"verify": ("verify", "latest", "--sample", "100%", "--jobs", 1, "--walkers", 8),
                           "diff": ("diff", "latest", cluster, "--read-data"),
                           "small restore": ("restore", "latest", cluster)}[command])
    wait_until(lambda: operations(cluster) > before + 600, "its work")
    # A flood has pauses between its stages.
    wait_until(lambda: all(users_wait_us(cluster) < 300_000 for _ in range(3)), "a short queue")
    assert running.running()


def test_a_dry_run_of_a_restore_keeps_to_its_cap_and_its_deadline(repo, simfs_up):
    cluster = simfs_up("--files", 500, "--sizes", "tiny")
    repo.backup(cluster, *WALKERS)
    dry_run = ("restore", "latest", cluster, "--overwrite", "if-changed", "--dry-run")
    before = operations(cluster)
    assert "the dry run is incomplete" in repo(*dry_run, "--max-ops", 1, "--stop-at", "1s", code=4).stderr
    assert operations(cluster) < before + 100
    repo(*dry_run)
    assert operations(cluster) > before + 500


@hurried
def test_the_summary_says_that_a_run_has_pushed_harder_for_its_deadline(repo, simfs_up):
    cluster = simfs_up(*SLOW, "--files", 1_000_000)
    assert "pushed harder" in repo("backup", cluster, *WALKERS, "--stop-at", "10s", code=4).stdout


def test_a_run_with_time_to_spare_does_not_push(repo, simfs_up):
    assert repo.backup(simfs_up(*SLOW, "--files", 100), *WALKERS, "--stop-at", "1h")["haste"] == 0
