"""What a backup costs the filesystem's other users, and what sparing them costs the backup."""

import contextlib
import json
import time
from typing import Iterator

from harness import Bench, Figures, Site, run, simfs

SLOW_SERVERS = ("--slots", 9, "--latency-us", 1500)
MANY = ("--jobs", 8, "--walkers", 8)


def load(site: Site, share: float, seconds: float) -> Figures:
    figures: Figures = json.loads(simfs("load", site.source, "--load", share, "--seconds", seconds).out)
    return figures


def load_beside_backup(site: Site, share: float, *arguments: object) -> Figures:
    """The users' p99 over the least without a backup, what they get of what they ask, and its share of the rest."""
    alone = min(load(site, share, 2)["p99"] for _ in range(3))
    backup = site.repo.start("backup", *arguments)
    time.sleep(4)
    beside = load(site, share, 10)
    assert backup.running()
    return {"p99": beside["p99"] / alone, "get": beside["users"] / share,
            "share": beside["others"] / (1 - beside["users"])}


def beside_users(bench: Bench, share: float, servers: tuple[object, ...], *options: object) -> Figures:
    with bench.site(20_000_000, *servers, mds=2) as site:
        return load_beside_backup(site, share, site.source, *options)


def users(bench: Bench) -> Figures:
    """Users at a half and a quarter of 2 slow servers, beside 64 walkers; under a cap; and on the default servers."""
    walkers = ("--no-greedy", *MANY)
    scenes = {"half": beside_users(bench, 0.5, SLOW_SERVERS, *walkers),
              "quarter": beside_users(bench, 0.25, SLOW_SERVERS, *walkers),
              "capped": beside_users(bench, 0.25, SLOW_SERVERS, *walkers, "--max-ops", 2500),
              "default": beside_users(bench, 0.25, (), *walkers)}
    return {f"{scene}_{name}": value for scene, figures in scenes.items() for name, value in figures.items()}


def users_by_default(bench: Bench) -> Figures:
    """Users at a half of 2 slow servers, and of the default ones, beside 64 walkers without --no-greedy."""
    scenes = {"slow": beside_users(bench, 0.5, SLOW_SERVERS, *MANY), "fast": beside_users(bench, 0.5, (), *MANY)}
    return {f"{scene}_{name}": value for scene, figures in scenes.items() for name, value in figures.items()}


def users_of_a_mount(bench: Bench) -> Figures:
    """The same on the slow servers, with a backup through their mount."""
    with bench.site(20_000_000, *SLOW_SERVERS, mds=2) as site, bench.scratch() as folder:
        simfs("mount", site.source, folder)
        try:
            return load_beside_backup(site, 0.5, folder, *MANY)
        finally:
            run("fusermount3", "-uz", folder)


def over_greedy(bench: Bench, files: int, mds: int, *servers: object) -> float:
    def seconds(*options: object) -> float:
        with bench.site(files, *servers, mds=mds) as site:
            return site.backup(*options).seconds
    return seconds("--no-greedy") / seconds("--greedy")


def gentle(bench: Bench) -> Figures:
    """The time with --no-greedy over that without, with no users: where the servers are the limit, and the cores."""
    return {"servers": over_greedy(bench, 200_000, 4, *SLOW_SERVERS), "cores": over_greedy(bench, 6_000_000, 32)}


@contextlib.contextmanager
def slowed(site: Site, server: str, option: str, slow: int, usual: int) -> Iterator[None]:
    time.sleep(4)
    simfs("set", site.source, "--server", server, option, slow)
    yield
    simfs("set", site.source, "--server", server, option, usual)


def slow_server(bench: Bench) -> Figures:
    """One of 4 metadata servers at a tenth of its speed for 12 s, under 64 walkers: how busy it and the others are."""
    with bench.site(20_000_000, "--slots", 8, mds=4) as site:
        backup = site.repo.start("backup", site.source, *MANY)
        with slowed(site, "mds1", "--latency-us", 1500, 150):
            before, started = site.servers(site.source), time.monotonic()
            time.sleep(12)
            after, seconds = site.servers(site.source), time.monotonic() - started
        assert backup.running() and not backup.lines("warning")
    busy = [(new["busy_seconds"] - old["busy_seconds"]) / seconds for old, new in zip(before, after)]
    return {"slow": busy[1], "others": (busy[0] + busy[2] + busy[3]) / 3}


def slow_data(bench: Bench) -> Figures:
    """One of 8 data servers at a tenth of its speed for 15 s, as 64 walkers read one file: the time over the floor."""
    size, rate = 8_000_000_000, 100_000_000
    with bench.site(1, "--huge-file", size, "--oss-rate", rate, sizes="large", mds=1) as site:
        backup = site.repo.start("backup", site.source, *MANY)
        with slowed(site, "oss1", "--oss-rate", rate // 10, rate):
            time.sleep(15)
        seconds = backup.wait().summary["seconds"]
        read = sum(server["bytes_read"] for server in site.servers(site.source))
        site.judge()
    return {"/floor": seconds / (size / 8 / rate + 0.9 * 15), "read": read / size}


BENCHMARKS = (users, users_by_default, users_of_a_mount, gentle, slow_server, slow_data)
