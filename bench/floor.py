"""The main job over the hardware's floor: a full run under churn, and then a default night, both judged.

This is the site of docs/scale.md, scaled down. The servers are slowed until each floor lasts a fixed time, so that one
machine's cores are not the limit, while latencies stay real: 20 ms to the store and 1 ms to the ledger. The floors come
from the workload and the capacities alone, with the operations spread evenly over the servers."""

import contextlib
import math
import os
import random
from pathlib import Path
from typing import Iterator

from dated_site import DELAY_MILLISECONDS, DatedSite, children_cpu_seconds
from harness import Bench, Figures, Sheaf, Simfs, simfs, summary_in
from slow_link import SlowLink, slow_link

from servers import Etcd, Minio

MDS = 8
LATENCY_US = 150
FULL_FLOOR_SECONDS = 75
NIGHT_FLOOR_SECONDS = 40
# The site has 6.8 million operations and 5,000 changes a second, and 1.7 GB/s from the store. The store here is twice
# as wide for its source, since what each walker reads for itself weighs more in a small catalog.
CHANGES_FOR_AN_OPERATION = 5000 / 6.8e6
STORE_BYTES_FOR_AN_OPERATION = 500
# The unit "catalog" is fixed, so that a larger format gains nothing.
CATALOG_BYTES_FOR_A_FILE = 55
CONTENT_BYTES_FOR_A_FILE = {"tiny": 75, "small": 7000}
DIRECTORIES_FOR_A_FILE = 0.0967


def full_operations(files: int) -> float:
    """Two for each file (open, close) and directory (status, listing), and 0.02 for xattrs."""
    return 2.02 * files * (1 + DIRECTORIES_FOR_A_FILE)


def night_operations(files: int, changes: int) -> float:
    """The rolling rescan takes a sixth of the tree, at one for a file and two for a directory. A changed file is opened
    and closed, and the three in ten that change a name are looked up."""
    return files * (1.02 + 2.02 * DIRECTORIES_FOR_A_FILE) / 6 + 2.3 * changes


def halves_of_cores() -> tuple[tuple[str, ...], ...]:
    """Commands under which Sheaf, and all else, have cores of their own, where there are enough."""
    cores = sorted(os.sched_getaffinity(0))
    halves = (cores[:len(cores) // 2], cores[len(cores) // 2:]) if len(cores) >= 16 else (cores, cores)
    return tuple(("taskset", "-c", ",".join(map(str, half))) for half in halves)


class SlowedSite:
    def __init__(self, site: DatedSite, link: SlowLink, files: int, sizes: str, churn: tuple[str, ...]) -> None:
        self.site, self.link, self.files, self.churn = site, link, files, churn
        self.stored_for_a_file = CONTENT_BYTES_FOR_A_FILE[sizes] + 2 * CATALOG_BYTES_FOR_A_FILE
        self.unjudged: list[tuple[str, ...]] = []

    def slow_to(self, wanted: float) -> float:
        """Returns the operations a second of all metadata servers. Slots are whole; the latency makes up the rest."""
        slots = math.ceil(wanted * LATENCY_US / MDS / 1e6)
        latency = round(slots * MDS * 1e6 / wanted)
        simfs("set", self.site.source, "--slots", slots, "--latency-us", latency)
        return slots * MDS * 1e6 / latency

    def mark(self) -> str:
        return simfs("mark", self.site.source).stdout.strip()

    def backup(self, mode: str, operations: float, files_stored: int, seconds: float, *options: object,
               live: bool = True) -> Figures:
        site, stored = self.site, files_stored * self.stored_for_a_file
        capacity = self.slow_to(operations / seconds)
        rate = max(capacity * STORE_BYTES_FOR_AN_OPERATION, 2 * stored / seconds)
        began = self.mark()
        churn = site.source.start_churn("--seconds", 3600, "--seed", random.getrandbits(31), *self.churn, "--rate",
                                        capacity * CHANGES_FOR_AN_OPERATION) if live else None
        before, cpu = self.link.limit(rate), children_cpu_seconds()
        measured = site.backup(*options, mode=mode, judge=False, memory=True)
        traffic, cpu = self.link.limit(0).since(before), children_cpu_seconds() - cpu
        if churn:
            churn.process.terminate()
            churn.wait()
        simfs("set", site.source, "--slots", 32, "--latency-us", LATENCY_US)
        self.unjudged.append((measured.summary["snapshot"], "--from", began, "--to", self.mark()))
        summary_in(site.repo.started[-1].out.read_bytes())
        assert not measured.summary.get("missed_changes"), measured.summary
        assert options or measured.metadata_operations > 0.85 * operations, "it has not looked at its share of the tree"
        catalog = self.files * CATALOG_BYTES_FOR_A_FILE
        return {"s": measured.seconds, "floors": measured.seconds / max(operations / capacity, stored / rate),
                "catalogs": traffic.bytes_down / catalog, "reads": traffic.reads, "writes": traffic.writes,
                "cpu_s": cpu, "MiB": max(measured.memory.values(), default=0)}

    def full(self) -> Figures:
        return self.backup("full", full_operations(self.files), self.files, FULL_FLOOR_SECONDS)

    def night(self, changes: int, *options: object, live: bool = True) -> Figures:
        """The servers are as slow as for a night that changes 1%."""
        self.site.pass_day(changes, *self.churn, "--seed", random.getrandbits(31))
        usual = self.files // 100
        return self.backup("log", night_operations(self.files, usual), usual, NIGHT_FLOOR_SECONDS, *options, live=live)


@contextlib.contextmanager
def slowed_site(bench: Bench, files: int, sizes: str = "tiny", churn: tuple[str, ...] = ()) -> Iterator[SlowedSite]:
    """All lies in memory, which takes about 350 bytes for a tiny file. Each snapshot is judged at the end."""
    sheafs, others = halves_of_cores()
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(Bench(Path("/dev/shm"), bench.scale).scratch())
        source = Simfs(folder / "simfs", "--files", bench.scaled(files), "--sizes", sizes, "--mds", MDS, "--oss", 4,
                       "--big-stripes", MDS, "--seed", random.getrandbits(31), prefix=others)
        stack.callback(source.stop)
        store = Minio(folder / "minio", prefix=others)
        stack.callback(store.stop)
        ledger = Etcd(folder / "etcd", prefixes=[others])
        stack.callback(ledger.stop)
        link = stack.enter_context(slow_link(bench.folder, store.address, DELAY_MILLISECONDS, others))
        ledger_link = stack.enter_context(slow_link(bench.folder, ledger.addresses[0], 1, others))
        repo = Sheaf(folder, f"s3:http://{link.address}/sheaf/repo", {**store.env, "SHEAF_S3_LISTING_LAG": "0"}, sheafs)
        stack.callback(repo.stop)
        repo("init", "--ledger", f"etcd://{ledger_link.address}")
        site = SlowedSite(DatedSite(source, repo, bench.judged, store), link, bench.scaled(files), sizes, churn)
        yield site
        repo.env["SHEAF_REPOSITORY"] = store.location()
        for snapshot in site.unjudged:
            site.site.judge(*snapshot)


def full_and_night(bench: Bench, files: int, sizes: str = "tiny", churn: tuple[str, ...] = ()) -> Figures:
    with slowed_site(bench, files, sizes, churn) as site:
        runs = {"full": site.full(), "night": site.night(site.files // 100)}
    return {f"{run}_{name}": value for run, figures in runs.items() for name, value in figures.items()}


def floor(bench: Bench) -> Figures:
    """16 million tiny files under churn: a full run, and a night that changes 1%, over the hardware's floors."""
    return full_and_night(bench, 16_000_000)


def floor_small(bench: Bench) -> Figures:
    """The same with 2 million small files."""
    return full_and_night(bench, 2_000_000, "small")


def floor_many(bench: Bench) -> Figures:
    """The same with 64 million tiny files."""
    return full_and_night(bench, 64_000_000)


def floor_zipf(bench: Bench) -> Figures:
    """The same with 16 million, whose changes follow Zipf's law."""
    return full_and_night(bench, 16_000_000, churn=("--zipf",))


def few_changes(bench: Bench) -> Figures:
    """Of 32 million files, by the log alone and without churn: a night that changes 0.1%, and one that changes none."""
    with slowed_site(bench, 32_000_000) as site:
        site.site.backup(judge=False)
        runs = {name: site.night(changes, "--rescan-every", 0, live=False)
                for name, changes in (("few", site.files // 1000), ("none", 0))}
    return {f"{run}_{name}": figures[name] for run, figures in runs.items() for name in ("s", "catalogs", "reads")}


BENCHMARKS = (floor, floor_small, floor_many, floor_zipf, few_changes)
