"""simfs's own tools, for the tests of them and of the main job."""

import contextlib
import json
from pathlib import Path
from typing import Any, Iterator

from mounts import SimfsMount
from programs import Background, Line, Sheaf, Simfs, simfs, wait_until

LAYOUT = "user.simfs.layout"


@contextlib.contextmanager
def mounted(filesystem: Simfs, directory: Path) -> Iterator[Path]:
    mount = SimfsMount(directory, filesystem)
    try:
        yield mount.path
    finally:
        mount.stop()


@contextlib.contextmanager
def churning(filesystem: Simfs, *options: object) -> Iterator[Background]:
    """Churn that has begun when the block does, and is killed at its end, with files still open."""
    before = requests(filesystem, "rename")
    churn = filesystem.start_churn("--seconds", 3600, *options)
    wait_until(lambda: requests(filesystem, "rename") > before, "the churn to begin")
    yield churn
    assert churn.running(), churn.err.read_text()
    churn.kill()


def servers(url: object, kind: str = "mds") -> list[Line]:
    return [server for server in json.loads(simfs("stats", url, "--json").out)["servers"] if server["kind"] == kind]


def requests(url: object, operation: str) -> int:
    """How many of them the metadata servers have answered."""
    return sum(server["requests"].get(operation, 0) for server in servers(url))


def judge(repo: Sheaf, url: object, *arguments: object, **options: Any) -> Line:
    """Returns the summary. Unless another `code` is given, any finding fails the test."""
    return simfs("judge", url, *arguments, env=repo.env, **options).summary


def findings(summary: Line) -> set[str]:
    return set(summary["findings"])
