"""What a backup with --no-greedy costs the filesystem's other users, and what sparing them costs the backup."""

import json
import time

from harness import Bench, Figures, Site, simfs

SLOW_SERVERS = ("--slots", 9, "--latency-us", 1500)


def load(site: Site, share: float, seconds: float) -> Figures:
    figures: Figures = json.loads(simfs("load", site.source, "--load", share, "--seconds", seconds).out)
    return figures


def beside_users(bench: Bench, share: float, servers: tuple[object, ...], *options: object) -> Figures:
    """The users' p99 over the least without a backup, and the backup's share of what they leave."""
    with bench.site(20_000_000, *servers, mds=2) as site:
        alone = min(load(site, share, 2)["p99"] for _ in range(3))
        backup = site.repo.start("backup", site.source, "--no-greedy", *options)
        time.sleep(4)
        beside = load(site, share, 10)
        assert backup.running()
    return {"p99": beside["p99"] / alone, "share": beside["others"] / (1 - beside["users"])}


def users(bench: Bench) -> Figures:
    """Users at a half and a quarter of 2 slow servers, beside 64 walkers; under a cap; and on the default servers."""
    walkers = ("--jobs", 8, "--walkers", 8)
    scenes = {"half": beside_users(bench, 0.5, SLOW_SERVERS, *walkers),
              "quarter": beside_users(bench, 0.25, SLOW_SERVERS, *walkers),
              "capped": beside_users(bench, 0.25, SLOW_SERVERS, *walkers, "--max-ops", 2500),
              "default": beside_users(bench, 0.25, (), *walkers)}
    return {f"{scene}_{name}": value for scene, figures in scenes.items() for name, value in figures.items()}


def over_greedy(bench: Bench, files: int, mds: int, *servers: object) -> float:
    def seconds(*options: object) -> float:
        with bench.site(files, *servers, mds=mds) as site:
            return site.backup(*options).seconds
    return seconds("--no-greedy") / seconds("--greedy")


def gentle(bench: Bench) -> Figures:
    """The time with --no-greedy over that without, with no users: where the servers are the limit, and the cores."""
    return {"servers": over_greedy(bench, 200_000, 4, *SLOW_SERVERS), "cores": over_greedy(bench, 6_000_000, 32)}


def slow_server(bench: Bench) -> Figures:
    """One of 4 metadata servers at a tenth of its speed for 5 s: the time over the floor, and requests a file."""
    with bench.site(200_000, *SLOW_SERVERS, mds=4) as site:
        started = time.monotonic()
        backup = site.repo.start("backup", site.source, "--no-greedy")
        for pause, latency in ((3, 15000), (5, 1500)):
            time.sleep(pause)
            simfs("set", site.source, "--server", "mds1", "--latency-us", latency)
        summary = backup.wait().summary
        seconds = time.monotonic() - started
        operations = [server["operations"] for server in site.servers(site.source) if server["kind"] == "mds"]
        site.judge()
    floor = max(max(operations) * 1.5e-3 / 9, operations[1] * 1.5e-3 / 9 + 0.9 * 5)
    return {"/floor": seconds / floor, "ops": sum(operations) / summary["files"]}


BENCHMARKS = (users, gentle, slow_server)
