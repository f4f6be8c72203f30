"""Writes to S3 whose answers are lost, late or odd."""

import collections
import random
import re
import threading

import pytest

from event_clock import hurried
from stores import test_s3_servers
from programs import wait_until
from stores.test_s3_servers import SMALL, through
from trees import write

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved


def versions(proxy):
    """How many versions of each object that is not empty the requests can have made."""
    made = collections.defaultdict(set)
    for number, (method, path, headers) in enumerate(proxy.requests):
        key, _, query = path.partition("?")
        if method == "PUT" and not query and headers["content-length"] != "0":
            made[key].add(number)
        if method == "POST" and query.startswith("uploadId="):
            made[key].add(query)
    return {key: len(ways) for key, ways in made.items()}


def once_for_each(pattern, fault):
    seen = set()

    def spoil(method, path):
        # A part that has had no answer goes to a new upload.
        request = method + " " + path.partition("&uploadId=")[0]
        first = re.search(pattern, request) and request not in seen
        seen.add(request)
        return fault if first else None
    return spoil


def test_no_key_is_written_twice_when_answers_are_lost(saved, proxy, tmp_path):
    write(tmp_path / "tree" / "other", bytes(range(255)) * 4096)
    proxy.requests.clear()
    proxy.spoil_path = once_for_each(r"^(PUT|POST) /sheaf/(packs|manifests|pack-[a-z]+)/(?!.*uploads=)", "lose")
    saved.backup(tmp_path / "tree", *SMALL)
    (tmp_path / "tree" / "file").unlink()
    write(tmp_path / "tree" / "third", b"3")
    saved.backup(tmp_path / "tree", *SMALL)
    saved("forget", "--keep-last", 1, "--prune")
    assert any("/packs/" in key for key in versions(proxy)) and set(versions(proxy).values()) == {1}
    saved("check", "--read-data")


@pytest.mark.parametrize("folder", ["runs", "resume", "history"])
@pytest.mark.parametrize("fault", ["lose", (503, "SlowDownWrite"), (403, "AccessDenied")])
def test_a_single_put_is_never_repeated(saved, proxy, tmp_path, folder, fault):
    spoilt = []

    def spoil(method, path):
        if method == "PUT" and f"/{folder}/" in path and "?" not in path:
            spoilt.append(path)
            return fault
    proxy.rewrite = lambda status, headers: (status, {**headers, "server": "MinIO"})
    proxy.spoil_path = spoil
    proxy.requests.clear()
    write(tmp_path / "tree" / "new", b"new")
    assert "trying again" not in saved("backup", tmp_path / "tree", *SMALL).stderr
    written = [path.partition("?")[0] for method, path, _ in proxy.requests if method in ("PUT", "POST")]
    assert spoilt and all(written.count(key) == 1 for key in spoilt)
    assert saved("dump", "latest", "new").out == b"new"


def test_a_command_writes_again_what_the_store_has_refused_and_dropped(saved, proxy):
    refused = []

    def spoil(method, path):
        if path in refused:
            return 404, "NoSuchUpload"
        if refused or method != "POST" or "/findings/" not in path or "uploadId=" not in path:
            return None
        refused.append(path)
        return 403, "AccessDenied"
    proxy.spoil_path = spoil
    assert "cannot note" not in saved("check").stderr
    assert refused


def test_a_command_waits_for_a_store_that_holds_its_write(saved, proxy, hurried_clock):
    holding = threading.Event()

    def hold(path):
        # Until the client has given the request up as blocked, and sent it again.
        if "/findings/" in path and not holding.is_set():
            holding.set()
            hurried_clock.sleep(20)
    proxy.before_write = hold
    assert "cannot note" not in saved("check").stderr
    assert holding.is_set()


@pytest.mark.parametrize("fault", [(499, "ClientDisconnected"), (200, "SlowDownWrite"), "page"])
def test_passing_answers_to_posts_are_tried_again(saved, proxy, tmp_path, fault):
    saved.backup(tmp_path / "tree", *SMALL)
    proxy.spoil_path = once_for_each(r"^POST .*(\?delete|/snapshots/)", fault)
    saved("forget", "--keep-last", 1)
    assert len(saved.json("snapshots")) == 1


def test_keys_that_the_store_no_longer_knows_leave_a_resumable_run(saved, proxy, tmp_path):
    proxy.spoil = lambda _, method: (403, "InvalidAccessKeyId") if method == "PUT" else None
    assert "Renew the credentials" in saved("backup", tmp_path / "tree", *SMALL, code=4).stderr


@hurried
def test_a_store_that_takes_only_small_writes_is_full(saved, proxy, tmp_path):
    write(tmp_path / "tree" / "large", random.Random(0).randbytes(1 << 20))
    proxy.spoil_path = lambda method, path: (503, "SlowDownWrite") if method == "PUT" and "/packs/" in path else None
    assert "most likely full" in saved("backup", tmp_path / "tree", *SMALL, code=4).stderr


def test_all_parts_of_an_upload_but_the_last_have_one_size(saved, proxy, tmp_path):
    for number in range(40):
        write(tmp_path / "tree" / f"large-{number}", random.Random(number).randbytes(1500000 + 30000 * number))
    saved.backup(tmp_path / "tree", "--jobs", 1, "--walkers", 1, "--checkpoint-interval", 600)
    sizes = collections.defaultdict(dict)
    for method, path, headers in proxy.requests:
        if part := re.fullmatch(r".*partNumber=(\d+)&uploadId=(.*)", path):
            sizes[part[2]][int(part[1])] = int(headers["content-length"])
    assert max(map(len, sizes.values())) > 2
    for parts in sizes.values():
        assert all(size == parts[1] for number, size in parts.items() if number < len(parts))
        assert parts[len(parts)] <= parts[1]
    saved("check", "--read-data")


def test_another_address_needs_no_right_to_delete(saved, proxy, tmp_path):
    proxy.spoil_path = lambda _, path: (403, "AccessDenied") if "?delete" in path else None
    saved.backup(tmp_path / "tree", *SMALL, "-r", through(proxy).replace("127.0.0.1", "localhost"))


def test_a_small_restore_keeps_its_snapshot_from_being_forgotten(saved, proxy, tmp_path):
    first = saved.json("snapshots")[0]["id"]
    saved.backup(tmp_path / "tree", *SMALL)
    proxy.held.append("/packs/")
    restore = saved.start("restore", first, tmp_path / "out")
    wait_until(lambda: proxy.ever_held or not restore.running(), "a read of contents")
    assert "held" in saved("forget", first, code=None).stderr
    proxy.held.clear()
    restore.wait()
    saved("forget", first)
