"""The `stages` of a summary, held against what a proxy sees of the store's requests."""

import os
import re
import signal
from collections import Counter
from urllib.parse import unquote

import pytest

from event_clock import hurried, on_clock
from faulty_proxy import FaultyProxy
from programs import Sheaf, simfs
from trees import write

FIELDS = ["name", "seconds", "reads", "read_bytes", "writes", "written_bytes", "listings", "removals"]
# What the command itself asks, after its run and to estimate the end, and the listing that cleans up.
MOST_UNCOUNTED = {"reads": 14, "listings": 20}


def total(summary):
    return {field: sum(stage[field] for stage in summary["stages"]) for field in FIELDS[1:]}


def seen(requests, denied=()):
    """In the summary's units: an object is written once, however many requests its upload takes.

    Likewise a read that is denied includes the one listing of its key that confirms that."""
    sums, unconfirmed = Counter(), Counter(denied)
    for method, path, headers in requests:
        if "list-type=2" in path:
            key = "/sheaf/" + re.search(r"prefix=([^&]*)", unquote(path))[1]
            sums["listings"] += unconfirmed[key] <= 0
            unconfirmed[key] -= 1
        elif method in ("GET", "HEAD"):
            sums["reads"] += 1
            if span := re.fullmatch(r"bytes=(\d+)-(\d+)", headers.get("range", "")):
                sums["read_bytes"] += int(span[2]) + 1 - int(span[1])
        elif method == "PUT":
            sums["written_bytes"] += int(headers["content-length"])
            sums["writes"] += "uploadId=" not in path
        elif method == "POST":
            sums["writes"] += "uploadId=" in path
    return sums


@pytest.fixture
def proxied(owned, minio, tmp_path):
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    return repo, proxy


# With several jobs a busy machine may cause a speculative copy or a new lead, whose requests need not be counted.
@on_clock
@pytest.mark.parametrize("jobs, least_share", [(1, 1), (3, 0.9)])
def test_the_stages_of_a_backup_sum_to_what_the_store_was_asked(proxied, simfs_up, jobs, least_share):
    repo, proxy = proxied
    source = simfs_up("--files", 20_000, "--sizes", "tiny")
    for seed, row in enumerate(("walk/tree", "catch-up/objects")):
        simfs("churn", source, "--files", 500, "--seed", seed)
        proxy.requests.clear()
        proxy.denied.clear()
        summary = repo.backup(source, "--jobs", jobs, "--walkers", 2)
        counted = total(summary)
        asked = seen((request for request in proxy.requests if "/history/" not in request[1]), proxy.denied)
        for field in ("reads", "writes", "written_bytes", "listings"):
            assert (asked[field] - MOST_UNCOUNTED.get(field, 0)) * least_share <= counted[field] <= asked[field], field
        # The proxy knows the size only of what is read by range.
        assert counted["read_bytes"] >= asked["read_bytes"] * least_share > 0
        assert counted["removals"] > 0 and 0 < counted["seconds"] < summary["seconds"]

        stages = {stage["name"]: stage for stage in summary["stages"]}
        assert len(stages) == len(summary["stages"])
        assert stages[row]["written_bytes"] > summary["bytes_read"] / 4
        twins = seen(request for request in proxy.requests if "/twin/segments/" in request[1])["written_bytes"]
        audit = stages["seal/audit"]
        # A first backup's audit writes the twins of its catalog.
        is_first = row == "walk/tree"
        # A night's audit writes only its plan and checkpoints.
        assert audit["written_bytes"] < (twins + audit["read_bytes"] / 10 if is_first else 32 << 10)
        assert stages["seal/audit" if is_first else "concluding"]["written_bytes"] > twins * least_share > 0


def test_a_resumed_run_keeps_what_its_checkpoints_had_counted(repo, simfs_up):
    source = simfs_up("--mds", 2, "--files", 20_000, "--sizes", "tiny")
    width = ("--jobs", 1, "--walkers", 2, "--checkpoint-interval", 0.2)
    first = repo.start("backup", source, *width, "--max-ops", 2000)
    first.wait_for("checkpoint", lambda line: line["saved"] > 2000)
    first.process.send_signal(signal.SIGINT)
    stopped = first.wait(code=4).summary
    assert stopped["stages"] == []
    resumed = repo.backup(source, *width, "--max-ops", 0)
    assert total(resumed)["written_bytes"] > resumed["bytes_stored"] + stopped["bytes_stored"] / 2
    assert max(resumed["stages"], key=lambda stage: stage["written_bytes"])["name"] == "walk/tree"


def test_the_report_has_the_stages_of_the_summary(repo, simfs_up):
    summary = repo.backup(simfs_up("--files", 30_000, "--sizes", "tiny"), "--jobs", 1, "--walkers", 4,
                          "--checkpoint-interval", 0.1, "--max-ops", 20_000)
    assert "walk/flatten (merge)" in [stage["name"] for stage in summary["stages"]]
    table = re.search('<table id="stages">.*?</table>', repo("report", "latest", "-o", "-").stdout, re.S)[0]
    rows = [re.findall("<td>(.*?)</td>", row) for row in table.splitlines()[1:-1]]
    assert [(row[0], row[2], row[4]) for row in rows] == [
        (stage["name"], f"{stage['reads']:,}", f"{stage['writes']:,}")
        for stage in (*summary["stages"], {"name": "Total", **total(summary)})]


@pytest.mark.parametrize("width", [(), ("--jobs", 1, "--walkers", 2)], ids=["by default", "with jobs"])
def test_every_kind_of_run_tells_its_stages(repo, tmp_path, width):
    size = 1 << 20
    write(tmp_path / "tree" / "file", os.urandom(size))
    repo.backup(tmp_path / "tree", "--jobs", 1, "--walkers", 1)
    repo("-r", tmp_path / "copy", "init")
    for command, least_read, writes_contents in [
            (("restore", "latest", tmp_path / "out"), size, False), (("check", "--read-data"), size, False),
            (("prune",), 1, False), (("copy", "--to", tmp_path / "copy"), size, True),
            (("verify", "latest", "--sample", "100%"), size, False)]:
        summary = repo(*command, *width, "--json").summary
        names = [stage["name"] for stage in summary["stages"]]
        assert (names[0], names[-1]) == ("planning", "concluding") and len(names) > 2
        assert all(list(stage) == FIELDS for stage in summary["stages"])
        assert total(summary)["read_bytes"] >= least_read, command
        assert (total(summary)["written_bytes"] >= size) == writes_contents, command


def test_a_command_that_names_its_source_lists_no_other(proxied, tmp_path):
    repo, proxy = proxied
    tree = write(tmp_path / "tree/file", b"text").parent
    for name in ("a", "b"):
        repo.backup(tree, "--name", name, "--jobs", 1, "--walkers", 1)
    proxy.requests.clear()
    repo("dump", "latest:file", "--source", "a")
    repo("restore", "latest", tmp_path / "one", "--source", "a", "--path", "file")
    repo("restore", "latest", tmp_path / "held", "--source", "a", "--jobs", 1, "--walkers", 1)
    listed = {re.search(r"prefix=([^&]*)", unquote(path))[1] for _, path, _ in proxy.requests if "list-type=2" in path}
    # A key that the store has denied is listed by itself.
    listed = {prefix[:prefix.rfind("/") + 1] for prefix in listed}
    assert {folder for folder in listed if "snapshots/" in folder} == {"snapshots/a/", "twin/snapshots/a/"}
    assert not repo.json("hold")


@hurried
def test_a_stage_keeps_the_seconds_of_its_earlier_leads(repo, simfs_up):
    source, width = simfs_up("--files", 200, "--sizes", "tiny"), ("--jobs", 1, "--walkers", 1)
    first = repo.start("backup", source, *width, "--max-ops", 1)
    began = first.wait_for("progress", lambda line: line["phase"] == "walk")["seconds"]
    first.wait_for("progress", lambda line: line["seconds"] > began + 8)
    first.process.send_signal(signal.SIGINT)
    first.wait(code=4)
    stages = {stage["name"]: stage["seconds"] for stage in repo.backup(source, *width, "--max-ops", 0)["stages"]}
    assert stages["walk/tree"] > 5
