"""simfs's own tools, for the tests of them and of the main job."""

import contextlib
import json
from pathlib import Path
from typing import Any, Iterator

from mounts import SimfsMount
from programs import COMMAND_TIMEOUT_SECONDS, Background, Line, Result, Sheaf, Simfs, simfs, wait_until

LAYOUT = "user.simfs.layout"
# Without a log, a run waits for young stamps, half a minute at a time: between its passes, and several times in
# each of three tries at the projects. How often depends on which directories the churn happens to hit.
WAITS = {"relist/rest", "relist/pin", "relist/projects/pin"}
LONGEST_RESCAN_SECONDS = 780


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


def back_up_under_churn(repo: Sheaf, url: object, *arguments: object) -> Result:
    """The usual limit of a command holds for all but those waits."""
    result = repo("backup", url, *arguments, "--json", code=None, timeout=LONGEST_RESCAN_SECONDS)
    waited = sum(stage["seconds"] for stage in result.summary["stages"] if stage["name"] in WAITS)
    assert result.summary["seconds"] - waited < COMMAND_TIMEOUT_SECONDS
    return result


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
