"""Both sides of sparing the filesystem's users: their p99 beside a run over that without, and its share of the rest."""

import contextlib
import json
import os
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Iterator

from harness import BIN, Bench, Figures, Simfs, run
from relays import Prefix, inside, two_networks


@dataclass(frozen=True)
class Scene:
    """Two metadata servers and 64 walkers. The users arrive all at once, 6 s into the run."""

    slots: int = 9
    latency_us: int = 1500
    load: float = 0.5  # the users' share of the servers' capacity
    mounted: bool = False
    runs: int = 1
    far: bool = False  # the run is 3 to 6 ms from the servers, with stalls
    options: tuple[object, ...] = ()


def third_of_cores(theirs: bool) -> Prefix:
    """As at a site, the servers and their users have cores of their own."""
    cores = sorted(os.sched_getaffinity(0))
    cut = len(cores) // 3
    return ("taskset", "-c", ",".join(map(str, (cores[:cut] if theirs else cores[cut:]) or cores)))


@contextlib.contextmanager
def mounted(cluster: Simfs, point: Path, prefix: Prefix = ()) -> Iterator[Path]:
    point.mkdir()
    run(*prefix, BIN / "simfs", "mount", "--threads", 2, cluster, point)
    try:
        yield point
    finally:
        run("fusermount3", "-uz", point)


def play(bench: Bench, scene: Scene) -> Figures:
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(bench.scratch())
        near, far = map(inside, two_networks(stack, folder, "uneven_link")) if scene.far else ((), ())
        near, far = (*near, *third_of_cores(True)), (*far, *third_of_cores(False))
        cluster = Simfs(folder / "simfs", "--files", 20_000_000, "--sizes", "tiny", "--mds", 2, "--oss", 2, "--slots",
                        scene.slots, "--latency-us", scene.latency_us, *(("--host", "10.9.9.1") if scene.far else ()),
                        prefix=near)
        stack.callback(cluster.stop)
        source = stack.enter_context(mounted(cluster, folder / "mount", far)) if scene.mounted else cluster

        def load(seconds: float) -> Figures:
            output = run(*near, BIN / "simfs", "load", cluster, "--load", scene.load, "--seconds", seconds).out
            figures: Figures = json.loads(output)
            return figures

        repositories = [stack.enter_context(bench.repository()) for _ in range(scene.runs)]
        alone = min(load(1.5)["p99"] for _ in range(3))
        backups = [each.start("backup", source, "--jobs", 8 // scene.runs, "--walkers", 8, *scene.options, prefix=far)
                   for each in repositories]
        time.sleep(6)
        beside = load(7)
        assert all(backup.running() for backup in backups)
    return {"p99": beside["p99"] / alone, "share": beside["others"] / (1 - beside["users"])}


def play_all(bench: Bench, **scenes: Scene) -> Figures:
    return {f"{name}_{key}": value for name, scene in scenes.items() for key, value in play(bench, scene).items()}


HALF, WIDE, FAST = Scene(), Scene(64, 6000), Scene(32, 150, 0.01)


def users(bench: Bench) -> Figures:
    """Beside a run on simfs://: users who take half or 3% of slow servers, half of wide ones, 1% of fast ones."""
    return play_all(bench, half=HALF, lone=Scene(load=0.03), wide=WIDE, fast=FAST,
                    capped=Scene(load=0.25, options=("--max-ops", 2500)))


def users_of_a_mount(bench: Bench) -> Figures:
    """The same beside a run through the simfs mount, and beside three such runs."""
    half = Scene(mounted=True)
    return play_all(bench, half=half, lone=replace(half, load=0.03), wide=replace(WIDE, mounted=True),
                    three=replace(half, runs=3))


def users_far_away(bench: Bench) -> Figures:
    """Users who take a quarter, beside a run that reaches the servers over an uneven network. It needs root."""
    return play_all(bench, url=Scene(load=0.25, far=True), mount=Scene(load=0.25, far=True, mounted=True))


def users_by_pace(bench: Bench) -> Figures:
    """With --greedy, on simfs:// and on the mount; and with --no-greedy on fast servers."""
    greedy = Scene(options=("--greedy",))
    return play_all(bench, greedy=greedy, greedy_mount=replace(greedy, mounted=True),
                    gentle_fast=replace(FAST, options=("--no-greedy",)))


def over_greedy(bench: Bench, files: int, *servers: object, through_mount: bool = False) -> float:
    def seconds(*options: object) -> float:
        with bench.site(files, *servers, mds=4) as site, contextlib.ExitStack() as stack:
            if not through_mount:
                return site.backup(*options).seconds
            point = stack.enter_context(mounted(site.source, stack.enter_context(bench.scratch()) / "mount"))
            seconds = site.measure(site.source, "backup", point, *options).seconds
            site.repo("diff", "latest", point)
        return seconds
    return seconds("--greedy") / seconds()


def no_users(bench: Bench) -> Figures:
    """The default's speed over that of --greedy with no users: on slow servers, on fast ones, and on their mount."""
    return {"slow": over_greedy(bench, 200_000, "--slots", 9, "--latency-us", 1500),
            "fast": over_greedy(bench, 2_500_000), "mount": over_greedy(bench, 100_000, through_mount=True)}


BENCHMARKS = (users, users_of_a_mount, users_far_away, users_by_pace, no_users)
