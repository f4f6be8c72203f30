"""What one slow server costs a backup."""

import contextlib
import time
from typing import Iterator

from harness import Bench, Figures, Site, simfs

MANY = ("--jobs", 8, "--walkers", 8)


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


BENCHMARKS = (slow_server, slow_data)
