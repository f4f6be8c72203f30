"""An S3 store whose listings lack objects that it holds, as MinIO's can after a restart."""

import time
from pathlib import Path

import pytest

from faulty_proxy import FaultyProxy
from programs import Sheaf
from servers import Minio
from trees import write

LAG_SECONDS = 2


@pytest.fixture
def site(owned, minio, tmp_path):
    """A repository of three nights behind a proxy, and their ids."""
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf", {**minio.env, "SHEAF_S3_LISTING_LAG": str(LAG_SECONDS)})
    repo.init(tmp_path / "ledger")
    ids = []
    for night in range(3):
        write(tmp_path / "tree" / "file", b"night %d" % night)
        ids.append(repo.backup(tmp_path / "tree", "--jobs", 1, "--walkers", 1)["snapshot"])
    return repo, proxy, ids


def hide_for_a_while(proxy, *parts):
    """The time is looked at with each request, since a timer could be late."""
    def catch_up(method, path):
        if time.monotonic() > until:
            proxy.hidden.clear()
            proxy.spoil_path = lambda *_: None

    until = time.monotonic() + LAG_SECONDS * 0.75
    proxy.spoil_path = catch_up
    proxy.hidden = list(parts)


def test_the_ledger_and_the_other_endpoints_make_up_for_a_short_listing(site, minio, tmp_path):
    repo, proxy, ids = site
    proxy.hidden = [f"-{id}-" for id in ids[1:]]
    assert repo("dump", "latest", "file").out == b"night 2"
    assert "nothing was deleted" in repo("prune", code=1).stderr
    proxy.hidden = [f"-{ids[2]}-"]
    assert [line["id"] for line in repo.json("snapshots")] == ids
    assert "only the ledger knows it" in repo("check", code=1).stdout

    proxy.hidden = ["snapshots/", "keys/", "ledgers/"]
    both = ["-r", f"s3:http://{proxy.address},{minio.address}/sheaf", "--ledger", tmp_path / "none"]
    for _ in range(3):
        listed = repo("snapshots", *both, "--json")
        assert [line["id"] for line in listed.lines()] == ids
        assert ["without the ledger" in line for line in listed.stderr.splitlines()] == [True]
    assert repo("dump", ids[1], "file", *both).out == b"night 1"


def test_one_endpoint_is_not_believed_that_it_has_removed_something(
        site: tuple[Sheaf, FaultyProxy, list[str]], minio: Minio, tmp_path: Path) -> None:
    repo, proxy, ids = site
    proxy.spoil_path = lambda _, path: "removed" if "?delete=" in path else None
    both = ["-r", f"s3:http://{proxy.address},{minio.address}/sheaf"]
    proxy.requests.clear()
    repo("forget", "--keep-last", 1, "--force", *both)
    repo("prune", "--jobs", 1, "--walkers", 1, *both)
    assert any("?delete=" in path for _, path, _ in proxy.requests)
    stored = [str(path) for path in tmp_path.glob("**/data/sheaf/**/xl.meta") if ".forgotten" not in str(path)]
    assert {id for id in ids for path in stored if id in path} == {ids[2]}
    assert not [path for path in stored if "pack-tables" in path]


@pytest.mark.parametrize("is_emptied", [False, True], ids=["away", "emptied"])
def test_without_the_ledger_latest_is_not_the_night_before(site, tmp_path, request, is_emptied):
    repo, proxy, ids = site
    ledger = request.getfixturevalue("etcd").location if is_emptied else tmp_path / "none"
    proxy.hidden = [f"-{ids[2]}-"]
    listed_from = time.monotonic() + LAG_SECONDS

    def list_late(method, path):
        if time.monotonic() >= listed_from:
            proxy.hidden = []
    proxy.spoil_path = list_late
    assert repo("dump", "latest", "file", "--ledger", ledger).out == b"night 2"


def test_what_the_ledger_cannot_vouch_for_waits_for_the_listing(site, tmp_path):
    repo, proxy, ids = site
    hide_for_a_while(proxy, f"-{ids[2]}-")
    repo("rebuild-ledger", "--ledger", tmp_path / "new")
    repo("forget", "--keep-last", 3)  # It refuses a stale ledger.

    same = write(tmp_path / "same", repo.env["SHEAF_PASSWORD"].encode())
    second = repo.json("key", "add", "--new-password-file", same)[0]["id"]
    hide_for_a_while(proxy, second)
    repo("key", "passwd", "--new-password-file", write(tmp_path / "other", b"another"))
    assert "wrong password" in repo("snapshots", code=1).stderr
    assert "whole seconds" in repo("snapshots", env={"SHEAF_S3_LISTING_LAG": "30s"}, code=2).stderr
