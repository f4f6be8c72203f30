"""simfs as its users run it: real processes, sockets and signals."""

import json
import os
import signal

import pytest

from programs import BIN, Background, simfs, wait_until
from servers import free_port


def walk(url, *options, code=0):
    return json.loads(simfs("walk", url, "--json", *options, code=code).stdout)


def stats(url):
    return {server["name"]: server for server in json.loads(simfs("stats", url, "--json").stdout)["servers"]}


def test_a_walk_finds_every_file_and_pays_for_each(simfs_up):
    cluster = simfs_up("--files", 1500, "--mds", 3)
    result = walk(cluster)
    assert result["files"] == 1500
    assert result["microseconds_per_file"] >= 150
    servers = [server for server in stats(cluster).values() if server["kind"] == "mds"]
    assert sum(server["operations"] for server in servers) == result["operations"]
    assert sum(server["busy_seconds"] for server in servers) == pytest.approx(result["operations"] * 150e-6 / 32)


def test_a_billion_files_take_no_disk(simfs_up):
    cluster = simfs_up("--files", 1_200_000_000, "--sizes", "real")
    assert walk(f"{cluster}/big", "--limit", 500)["files"] == 500
    assert sum(path.stat().st_size for path in cluster.folder.rglob("*") if path.is_file()) < 100_000


@pytest.mark.parametrize("shape, directories", [
    (["--big-directory", 150], 16),
    (["--big-directory", 0, "--directory-files", 1, "--fanout", 100], 300),
    (["--name-bytes", 255, "--xattr-bytes", "60K", "--huge-file", "1T", "--sizes", "large"], 30),
])
def test_shapes(simfs_up, shape, directories):
    result = walk(simfs_up("--files", 300, *shape))
    assert (result["files"], result["directories"]) == (300, directories)


def test_skew_puts_most_entries_on_one_server(simfs_up):
    cluster = simfs_up("--files", 1000, "--skew", 90)
    operations = walk(cluster)["operations"]
    assert stats(cluster)["mds0"]["operations"] > 0.8 * operations


def test_changes_survive_killed_servers(simfs_up):
    cluster = simfs_up("--files", 500, "--sizes", "tiny")
    churn = cluster.start_churn("--seconds", 600, "--rate", 300)
    wait_until(lambda: stats(cluster)["mds1"]["journal_bytes"], "a change")
    simfs("restart", cluster.folder, "mds1", "oss0")
    wait_until(lambda: stats(cluster)["mds1"]["operations"] > 300, "further changes")
    churn.process.terminate()
    churn.wait()
    before = walk(cluster)
    assert stats(cluster)["mds1"]["journal_bytes"] > 0
    os.kill(int((cluster.folder / "mds2" / "pid").read_text()), signal.SIGKILL)
    simfs("down", cluster.folder)
    assert simfs("up", cluster.folder).stdout.splitlines()[-1] == cluster.url
    after = walk(cluster)
    assert (after["files"], after["directories"]) == (before["files"], before["directories"])


def test_switches_take_hold_on_a_running_cluster(simfs_up):
    cluster = simfs_up("--files", 200, "--big-directory", 100)
    simfs("set", cluster, "--fail-directory", "big", "--stripe", 2)
    assert walk(cluster, code=1)["errors"] == 1
    simfs("set", cluster, "--heal", "--cookies", "opaque", "--hash-bits", 8)
    assert walk(cluster)["files"] == 200
    simfs("set", cluster, "--server", "mds1", "--slots", 3)
    simfs("set", cluster, "--latency-us", 5000)
    simfs("restart", cluster.folder)
    assert walk(cluster, "--limit", 20)["microseconds_per_file"] >= 5000
    assert [stats(cluster)[name]["slots"] for name in ("mds0", "mds1")] == [32, 3]


def test_servers_started_one_by_one_make_a_cluster(tmp_path, request):
    first, second, data = (f"127.0.0.1:{free_port()}" for _ in range(3))
    common = ["--mds", f"{first},{second}", "--oss", data, "--files", 200]
    for kind, index in (("mds", 0), ("mds", 1), ("oss", 0)):
        state = tmp_path / f"{kind}{index}"
        request.addfinalizer(Background([BIN / "simfs", kind, state, "--index", index, *common], state).kill)
    assert walk(f"simfs://{second}")["files"] == 200
    assert list(stats(f"simfs://{first}")) == ["mds0", "mds1", "oss0"]
    assert "a server is running" in simfs("mds", tmp_path / "mds0", code=1).stderr


def test_mistakes_are_named(simfs_up, tmp_path):
    cluster = simfs_up("--files", 10)
    new = tmp_path / "new"
    for arguments, code, message in [
        (["up", cluster.folder, "--files", 11], 2, "made with other options"),
        (["up", cluster.folder, "--oss-slots", 1], 2, "made with other options"),
        (["up", new, "--files", 5, "--big-directory", 6], 2, "more files than there are"),
        (["up", new, "--mds", 0], 2, "--mds"),
        (["down", new], 1, "no simfs cluster"),
        (["restart", cluster.folder, "mds9"], 2, "no server 'mds9'"),
        (["oss", new], 2, "must list all servers"),
        (["walk", "/a/path"], 2, "simfs://host:port/path"),
        (["walk", f"{cluster}/none"], 1, "No such file"),
        (["set", cluster, "--fail-file", "."], 2, "is not a file"),
    ]:
        assert message in simfs(*arguments, code=code).stderr
    assert not new.exists()
