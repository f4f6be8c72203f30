#!/usr/bin/python3
"""Measures how well caps are held: the least and the most that `simfs stats` shows over any 10 s of a backup."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

from harness import Bench, Site

WINDOW_SECONDS = 10
HELD_SECONDS = 25
CHANGE_SECONDS = 2  # left out after each change, and after the start
TOLERANCE = 0.1
MIB = 2**20
# The option, the files' sizes, and the caps in turn.
CASES = {
    "ops": ("--max-ops", "tiny", (2000, 500, 10000)),
    "small": ("--max-rate", "small", (50 * MIB, 5 * MIB, 200 * MIB)),
    "real": ("--max-rate", "real", (100 * MIB, 10 * MIB, 300 * MIB)),
}
Sample = tuple[float, list[int]]


def sample(site: Site, option: str) -> Sample:
    servers = site.servers(site.source)
    if option == "--max-ops":
        return servers[0]["uptime_seconds"], [server["operations"] for server in servers if server["kind"] == "mds"]
    return servers[0]["uptime_seconds"], [sum(server["bytes_read"] for server in servers)]


def window_rates(samples: list[Sample]) -> list[tuple[float, float]]:
    """For each window, its start and the busiest server's rate."""
    rates = []
    for began, before in samples:
        for ended, after in [later for later in samples if later[0] >= began + WINDOW_SECONDS][:1]:
            rates.append((began - samples[0][0], max(b - a for a, b in zip(before, after)) / (ended - began)))
    return rates


def measure(bench: Bench, name: str, options: argparse.Namespace) -> bool:
    option, sizes, caps = CASES[name]
    held = True
    with bench.site(20_000_000, sizes=sizes) as site:
        for cap in caps:
            first = cap == caps[0]
            if first:
                width = ("--jobs", options.jobs, "--walkers", options.walkers)
                site.repo.start("backup", site.source, option, cap, *width)
            else:
                site.repo("limit", option, cap)
            samples, until = [], time.monotonic() + HELD_SECONDS
            while time.monotonic() < until:
                samples.append(sample(site, option))
                time.sleep(0.2)
            rates = window_rates(samples)
            least = min(rate for start, rate in rates if start >= CHANGE_SECONDS) / cap
            most = max(rate for start, rate in rates if start >= CHANGE_SECONDS or first) / cap
            print(f"{name}: {option} {cap}: from {least:.1%} to {most:.1%}", flush=True)
            held &= least >= 1 - TOLERANCE and most <= 1 + TOLERANCE
    return held


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=CASES, action="append", help="by default all")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--walkers", type=int, default=8)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on a disk with 10 GB free")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="sheaf-caps-", dir=options.dir) as folder:
        held = [measure(Bench(Path(folder), 1), name, options) for name in options.case or CASES]
    return int(not all(held))


if __name__ == "__main__":
    sys.exit(main())
