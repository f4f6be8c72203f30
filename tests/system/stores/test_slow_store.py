"""A store that is overloaded gets fewer requests, and never more. A key that it keeps blocked is walked around."""

import os
import threading

import pytest

from event_clock import hurried
from faulty_proxy import FaultyProxy
from programs import Sheaf
from stores.test_backends import contract
from trees import write

ENDPOINTS = 4
WINDOW = 32
BUDGET = 10  # and one more for each second
MANY_WRITES = "ListsAndRemovesMoreThanAPage*"  # 1,100, a hundred at a time


class Overload:
    """Stands before the server for some seconds from the first request, and records what arrives meanwhile."""

    def __init__(self, clock, seconds):
        self.clock, self.seconds = clock, seconds
        self.start = None
        self.lock = threading.Lock()
        self.waiting = 0
        self.arrivals = []  # the method, and how many were waiting with it

    def is_on(self, method):
        with self.lock:
            self.start = self.start or self.clock.now()
            on = self.clock.now() - self.start < self.seconds
            self.arrivals += [(method, self.waiting + 1)] * on
            return on

    def refuse(self, _, method):
        return (503, "SlowDown") if self.is_on(method) else None

    def slow_down(self, _, method):
        """Each request takes the longer, the more there are."""
        if self.is_on(method):
            with self.lock:
                self.waiting += 1
                delay = 0.2 * self.waiting
            self.clock.sleep(delay)
            with self.lock:
                self.waiting -= 1


@pytest.fixture
def through(owned, minio):
    def make(spoil):
        proxies = [owned(FaultyProxy, minio.address, spoil) for _ in range(ENDPOINTS)]
        return f"s3:http://{','.join(proxy.address for proxy in proxies)}/sheaf", proxies
    return make


def test_refusals_are_repeated_only_within_the_budget(minio, through, clock):
    overload = Overload(clock, 3)
    contract("store", through(overload.refuse)[0], minio.env, MANY_WRITES)
    assert 0 < len(overload.arrivals) <= WINDOW + BUDGET + overload.seconds + 1


def test_a_store_that_slows_down_under_load_gets_fewer_requests_at_once(minio, through, clock):
    overload = Overload(clock, 15)
    location, proxies = through(overload.slow_down)
    contract("store", location, minio.env, MANY_WRITES)
    writes = [path for proxy in proxies for method, path, _ in proxy.requests if method == "PUT"]
    probes = [method for method, _ in overload.arrivals if method == "GET"]
    prompt_answers = len(overload.arrivals) - len(probes)  # at most
    assert len(writes) - len(set(writes)) + len(probes) <= BUDGET + overload.seconds + prompt_answers / 5
    waiting = [count for _, count in overload.arrivals]
    assert max(waiting) > WINDOW * 3 / 4 and waiting[-1] < WINDOW * 3 / 4


@hurried
@pytest.mark.parametrize("size, skipped", [(1 << 10, 0), (1 << 10, 1), (24 << 20, None)],
                         ids=["a stage's object", "a checkpoint", "contents"])
def test_a_key_that_stays_locked_does_not_hold_a_run_up(owned, minio, tmp_path, size, skipped):
    """As MinIO does with each key that a lost member was writing."""
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf", minio.env)
    repo.init(tmp_path / "ledger")
    contents = os.urandom(size)
    write(tmp_path / "tree" / "file", contents)
    seen = []

    def lock_one(path):
        key = path.partition("?")[0]
        if proxy.held or ("/packs/" if skipped is None else "/runs/") not in key:
            return
        seen.append(key)
        if len(seen) > 2 * (skipped or 0):  # a stage begins with two objects
            proxy.held = [key]

    proxy.before_write = lock_one
    assert repo.backup(tmp_path / "tree", "--jobs", 1, "--walkers", 1)["verdict"] == "complete"
    assert proxy.ever_held and repo("dump", "latest", "file").out == contents
