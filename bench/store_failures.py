"""What a late, frozen or absent store or ledger costs the backup of failures.py."""

import contextlib
import signal
import time
from typing import Callable

from failures import FAULT_SECONDS, SITE, Scene, restart, seconds_with
from harness import Bench, Figures

from gates import WRITES
from programs import Background

WATCHDOG = SITE.parents[1] / "packaging/examples/minio_watchdog.sh"


def late(gates: slice, share: float, seconds: float, methods: tuple[str, ...] = ()) -> Callable[[Scene], None]:
    def fault(scene: Scene) -> None:
        with contextlib.ExitStack() as rules:
            for gate in scene.gates[gates]:
                rules.enter_context(gate.delaying(share, seconds, methods))
            time.sleep(FAULT_SECONDS)
    return fault


def freeze_for_good(scene: Scene) -> None:
    """Each member has its watchdog, and nothing else ends the fault."""
    urls = [f"http://{address}" for address in scene.addresses]
    for own, member in zip(urls, scene.members):
        kill = f"kill -KILL {' '.join(map(str, member.background.pids()))}"
        watchdog = Background([*scene.client, WATCHDOG, own, *(url for url in urls if url != own)],
                              scene.folder / f"watchdog-{urls.index(own)}", {"KILL_COMMAND": kill})
        scene.started.callback(watchdog.kill)
    scene.members[-1].background.signal_all(signal.SIGSTOP)
    scene.lead.wait()
    assert [bool(member.background.pids()) for member in scene.members] == [True, True, True, False]


BEHIND_GATES = {
    "tail": late(slice(None), 0.01, 5),
    "endpoint_slow": late(slice(1), 1, 0.5),
    "endpoint_holds_writes": late(slice(1), 1, FAULT_SECONDS, WRITES),
}
AT_START: dict[str, Callable[[Scene], None]] = {
    "store_at_start": lambda scene: restart(*scene.members),
    "etcd_at_start": lambda scene: restart(*scene.etcd.members),
}


def seconds_from_start(bench: Bench, fault: Callable[[Scene], None]) -> float:
    with contextlib.ExitStack() as started:
        scene = Scene(bench, started, at_start=fault)
        scene.lead.wait()
        seconds = time.monotonic() - scene.began
        if bench.judged:
            scene.simfs("judge", scene.source)
    return seconds


def store_failures(bench: Bench) -> Figures:
    """The seconds that each fault adds to the same run without it. It needs root."""
    calm = seconds_with(bench, lambda scene: None, gated=True)
    figures = {name: seconds_with(bench, fault, gated=True) - calm for name, fault in BEHIND_GATES.items()}
    figures["frozen_with_watchdog"] = seconds_with(bench, freeze_for_good) - seconds_with(bench, lambda scene: None)
    calm = seconds_from_start(bench, lambda scene: None)
    return figures | {name: seconds_from_start(bench, fault) - calm for name, fault in AT_START.items()}


BENCHMARKS = (store_failures,)
