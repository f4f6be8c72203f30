"""Endpoints before an S3 server in a network namespace, which can be made late. It needs root."""

import contextlib
import ctypes
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

from faulty_proxy import FaultyProxy, Headers

CLONE_NEWNET = 0x40000000
WRITES = ("PUT", "POST")


class Gate(FaultyProxy):
    """It passes MinIO's name on, so that Sheaf risks its single PUTs."""

    def __init__(self, upstream: str) -> None:
        super().__init__(Path(), upstream, self.delay, upstream.rpartition(":")[0])
        self.rewrite = self.name_server
        self.share, self.seconds = 0.0, 0.0
        self.methods: tuple[str, ...] = ()

    def __exit__(self, *_: object) -> None:
        self.stop()

    def handle_error(self, *_: object) -> None:
        """A late request may outlast its namespace."""

    @staticmethod
    def name_server(status: int, headers: Headers) -> tuple[int, Headers]:
        return status, {**headers, "server": "MinIO"}

    def delay(self, _: int, method: str) -> None:
        self.requests.clear()
        if method in (self.methods or (method,)) and random.random() < self.share:
            time.sleep(self.seconds)

    @contextlib.contextmanager
    def delaying(self, share: float, seconds: float, methods: tuple[str, ...] = ()) -> Iterator[None]:
        """That share of the requests lands so much later, whether or not its sender still waits."""
        self.share, self.seconds, self.methods = share, seconds, methods
        yield
        self.share = 0


def open_gate(namespace: str, upstream: str) -> Gate:
    """Its threads stay in the namespace of the one that has started them."""
    def inside() -> Gate:
        with open(f"/run/netns/{namespace}") as handle:
            assert ctypes.CDLL(None).setns(handle.fileno(), CLONE_NEWNET) == 0
        return Gate(upstream)

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(inside).result()
