"""A late request goes again if that is harmless, and a late endpoint rests. A store that is only slow is spared."""

import collections
import itertools
import os
import re
import threading

import pytest

from event_clock import hurried
from faulty_proxy import FaultyProxy
from programs import Sheaf, wait_until
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2]
CONTENTS = os.urandom(1 << 16)


@pytest.fixture
def site(owned, minio, tmp_path):
    """Makes a repository behind so many endpoints, which call themselves `server`."""
    def make(endpoints=1, server="MinIO"):
        proxies = [owned(FaultyProxy, minio.address, lambda *_: None) for _ in range(endpoints)]
        for proxy in proxies:
            proxy.rewrite = lambda status, headers: (status, {**headers, "server": server})
        location = f"s3:http://{','.join(proxy.address for proxy in proxies)}/sheaf"
        repo = owned(Sheaf, location, {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
        repo.init(tmp_path / "ledger")
        write(tmp_path / "tree/file", CONTENTS)
        return repo, proxies
    return make


def requests_of(proxies):
    return [f"{method} {path}" for proxy in proxies for method, path, _ in proxy.requests]


@pytest.mark.parametrize("pattern, is_sent_again", [
    (r"GET .*/segments/", True), (r"POST .*/packs/.*uploads=", True), (r"PUT .*/manifests/.*partNumber", False),
    (r"PUT .*/runs/[^?]*$", False)], ids=["a read", "the start of an upload", "a part", "a plan"])
def test_a_night_leaves_a_late_request_behind(site, tmp_path, clock, pattern, is_sent_again):
    """It lands after the night has ended, and changes nothing."""
    new = CONTENTS[::-1]
    repo, [proxy] = site()
    for number in range(200):  # too many rows for the manifest, so the night must read a segment
        write(tmp_path / f"tree/{number}", b"")
    repo.backup(tmp_path / "tree", *SMALL)
    write(tmp_path / "tree/new", new)
    held, ended, start = [], threading.Event(), len(proxy.requests)
    left_after = []

    def hold_first(method, path):
        if held and not left_after and re.match(pattern, f"{method} {path}") and (path == held[0][1]) == is_sent_again:
            left_after.append(clock.now() - held[0][2])
        if not held and re.match(pattern, f"{method} {path}"):
            held.append((method, path, clock.now()))
            ended.wait()

    proxy.spoil_path = hold_first
    try:
        summary = repo.backup(tmp_path / "tree", *SMALL)
    finally:
        ended.set()
    # Older rules end such a wait too, but only after 15 s.
    assert summary["verdict"] == "complete" and summary["seconds"] < 15 and left_after
    assert (requests_of([proxy])[start:].count(" ".join(held[0][:2])) > 1) == is_sent_again
    repo("check", "--read-data")
    assert repo("dump", "latest", "new").out == new


@hurried
@pytest.mark.parametrize("server", ["MinIO", "AmazonS3"])
def test_what_could_bring_back_or_replace_an_object_goes_only_once(site, tmp_path, hurried_clock, server):
    repo, [proxy] = site(server=server)
    proxy.requests.clear()
    risky = r"PUT [^?]*$|POST .*uploadId=|PUT .*partNumber"  # a part that comes late deletes the one that is there
    folders = set()

    def delay_some(method, path):
        folder = method, re.sub(r"[0-9a-f]{8}.*", "", path)
        if re.match(risky, f"{method} {path}") and folder not in folders:
            folders.add(folder)
            hurried_clock.sleep(2.8)

    proxy.spoil_path = delay_some
    repo.backup(tmp_path / "tree", *SMALL)
    completions = [request if "partNumber" in request else request.partition("?")[0]
                   for request in requests_of([proxy]) if re.match(risky, request)]
    assert len(folders) > 5 and max(collections.Counter(completions).values()) == 1


@hurried
@pytest.mark.parametrize("first, last", [(0, 60), (100, 160)], ids=["from the start", "all of a sudden"])
def test_a_store_that_is_slow_for_everybody_gets_few_more_requests(site, tmp_path, hurried_clock, first, last):
    repo, proxies = site(endpoints=4)
    numbers, extra = itertools.count(), []

    def slow_down(*_):
        if first <= (number := next(numbers)) < last:
            hurried_clock.sleep(0.9)
        if number == last:
            probes = sum("probe-" in request or "/health/" in request for request in requests_of(proxies))
            extra.append(probes + sum(proxy.left for proxy in proxies))

    for proxy in proxies:
        proxy.requests.clear()
        proxy.spoil, proxy.left = slow_down, 0
    repo.backup(tmp_path / "tree", "--jobs", 2, "--walkers", 4)
    print(extra)
    assert extra[0] <= (last - extra[0]) / 10


def test_an_endpoint_that_is_late_rests_for_all_walkers(site, tmp_path, clock):
    """It answers its probes. The command meets it first, and no walker has to learn the same."""
    repo, proxies = site(endpoints=4)
    for number in range(16):
        write(tmp_path / f"tree/{number}/file", os.urandom(1 << 20))
    repo.backup(tmp_path / "tree", *SMALL)
    for proxy in proxies:
        proxy.requests.clear()
    proxies[0].spoil_path = lambda _, path: None if "probe-" in path else clock.sleep(2)
    repo("restore", "latest", tmp_path / "out", "--jobs", 2, "--walkers", 8)
    counts = [sum("probe-" not in request for request in requests_of([proxy])) for proxy in proxies]
    print(counts)
    assert counts[0] < sum(counts) / 10


@hurried
def test_writes_that_all_stand_still_are_not_given_up(site, tmp_path):
    """As when a member of MinIO has a slow link. Small writes get through meanwhile."""
    repo, [proxy] = site()
    contents = os.urandom(6 << 20)
    write(tmp_path / "tree/file", contents)
    proxy.held += [".bundle?partNumber"]
    witnesses, bundles = set(), set()

    def note(path):
        for keys, word in ((witnesses, "probe-"), (bundles, "/packs/")):
            keys.update([path.partition("?")[0]] * (word in path))
        proxy.held += [path] * ("probe-" in path)

    proxy.before_write = note
    backup = repo.start("backup", tmp_path / "tree", *SMALL)
    wait_until(lambda: len(bundles) > 1 or len(witnesses) > 1, "a second witness")
    proxy.held.pop(0)
    assert backup.wait().summary["verdict"] == "complete" and len(bundles) == 1
    assert repo("dump", "latest", "file").out == contents
