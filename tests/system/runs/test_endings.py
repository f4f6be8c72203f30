"""A backup is over once it is published, and all of its commands exit by its verdict."""

from event_clock import hurried
from faulty_proxy import FaultyProxy
from programs import Sheaf, simfs
from runs.test_joiners import ONE, fill


def test_join_exits_by_the_verdict_also_beside_the_command(repo, simfs_up):
    source = simfs_up("--files", 100, "--sizes", "tiny", "--mds", 1, "--oss", 1)
    repo.backup(source, *ONE, "--name", "whole")
    file = next(line["path"] for line in repo.json("ls", "latest", "-R") if line["kind"] == "file" and line["size"])
    simfs("set", source, "--fail-file", f"/{file}")
    backup = repo.start("backup", source, *ONE, "--name", "flawed", "--max-ops", 1)
    backup.wait_for("progress")
    helper = repo.start("join", *ONE)
    backup.wait_for("progress", lambda line: line["jobs"] == 2)
    repo("limit", "--max-ops", 0)
    assert backup.wait(code=3).summary["snapshot"] == helper.wait(code=3).summary["snapshot"]


@hurried
def test_removals_that_hang_do_not_hold_up_a_published_backup(owned, minio, tmp_path):
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    fill(tmp_path / "tree", 10)
    # Tidying begins with a listing of the run's segments.
    proxy.before_write = lambda path: proxy.held.extend(["prefix=segments", "delete"] * ("/snapshots/" in path))
    assert repo.backup(tmp_path / "tree", *ONE, timeout=90)["verdict"] == "complete"
    assert proxy.ever_held and repo.json("status")[0]["run"] is None
