"""The example that kills a frozen member of MinIO. bench/store_failures.py runs it beside real members."""

import threading
from pathlib import Path

import pytest

from faulty_proxy import FaultyProxy, ScriptedServer
from programs import Background, wait_until
from servers import free_port

WATCHDOG = Path(__file__).parents[3] / "packaging/examples/minio_watchdog.sh"


@pytest.fixture
def member(owned):
    """Makes one, which is frozen while its `thawed` is clear."""
    events = []

    def make(frozen=False):
        events.append(thawed := threading.Event())
        if not frozen:
            thawed.set()
        server = owned(ScriptedServer, lambda *_: (thawed.wait(), (200, ""))[1])
        server.thawed = thawed
        return server

    yield make
    for event in events:
        event.set()


@pytest.fixture
def watch(tmp_path):
    started = []

    def start(*addresses):
        killed = tmp_path / f"killed-{len(started)}"
        urls = [f"http://{address}" for address in addresses]
        started.append(Background([WATCHDOG, *urls], tmp_path / f"log-{len(started)}",
                                  {"FROZEN_SECONDS": "2", "KILL_COMMAND": f"touch {killed}"}))
        return started[-1], killed

    yield start
    for watchdog in started:
        watchdog.kill()


def test_a_member_is_killed_only_once_it_is_frozen(member, watch, minio):
    own = member()
    _, killed = watch(own.address, member().address, minio.address)
    wait_until(lambda: len(own.paths) >= 2, "a second question")
    assert not killed.exists()
    own.thawed.clear()
    wait_until(killed.exists, "the kill")


@pytest.mark.parametrize("trouble", ["frozen", "dead", "starting"])
def test_no_member_is_killed_while_another_is_away(owned, member, watch, trouble):
    well = member()
    if trouble == "starting":
        other = owned(FaultyProxy, well.address, lambda *_: None)
        other.rewrite = lambda status, headers: (status, {"X-Minio-Server-Status": "offline"})
    addresses = [member(frozen=True).address, well.address,
                 other.address if trouble == "starting" else
                 member(frozen=True).address if trouble == "frozen" else f"127.0.0.1:{free_port()}"]
    watchdogs = [watch(*addresses), *[watch(*reversed(addresses)) for _ in range(trouble == "frozen")]]
    for watchdog, killed in watchdogs:
        wait_until(lambda: "but stays" in watchdog.err.read_text() or killed.exists(), "a verdict")
        assert not killed.exists()
