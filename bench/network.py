"""The main job over its floor, across a network: a full run under churn, a quiet night, and a night under churn.

The site has the proportions of 24 real machines (journal/a-benchmark-with-a-network.md). Its capacities follow the
number of files, so the floors stay the same, while delays stay real: 2 to 3 ms to a server, 30 to 40 ms to the store
and 12 ms to the ledger. A floor comes from the workload alone, and is the larger of two times. One is the metadata
servers'. The other is the store's, for the new contents and rows, and in a night for one pass over the catalog.

All lies in memory, which takes about 400 bytes for a tiny file. It needs root."""

import contextlib
import ctypes
import json
import math
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator, Sequence

import floor
from dated_site import DatedSite, children_cpu_seconds
from harness import BIN, Bench, Figures, Sheaf, Simfs, run, simfs, summary_in, wait_until
from relays import FullStore, inside, slow_link, two_networks

from servers import Etcd, Minio

MDS = 8
LATENCY_US = 150
LEDGER_MILLISECONDS = 12
CORES = 8  # Sheaf takes its default width from its cores
# The real site's files, and what it did in a second.
FILES, OPERATIONS, CHANGES = 200e6, 3.41e6, 2500
STORE_REQUESTS, STORE_READ, STORE_WRITTEN = OPERATIONS / 2300, 1.4e9, 0.97e9
FULL_HASTE = 4  # the full run has this many times the capacities, to end sooner


def seed() -> tuple[str, int]:
    return "--seed", random.getrandbits(31)


class NetworkSite:
    def __init__(self, site: DatedSite, store: FullStore, files: int, churn: tuple[str, ...]) -> None:
        self.site, self.store, self.files, self.churn = site, store, files, churn
        self.stored_for_a_file = floor.CONTENT_BYTES_FOR_A_FILE + 2 * floor.CATALOG_BYTES_FOR_A_FILE
        self.catalog = files * floor.CATALOG_BYTES_FOR_A_FILE
        self.unjudged: list[tuple[str, ...]] = []

    def slow_to(self, wanted: float) -> float:
        """Returns the operations a second of all metadata servers. Slots are whole; the latency makes up the rest."""
        slots = math.ceil(wanted * LATENCY_US / MDS / 1e6)
        latency = round(slots * MDS * 1e6 / wanted)
        simfs("set", self.site.source, "--slots", slots, "--latency-us", latency)
        return slots * MDS * 1e6 / latency

    def mark(self) -> str:
        return simfs("mark", self.site.source).stdout.strip()

    def backup(self, mode: str, operations: float, files_stored: int, *options: object, live: bool) -> Figures:
        site, is_full = self.site, mode == "full"
        share = self.slow_to(OPERATIONS * self.files / FILES * (FULL_HASTE if is_full else 1)) / OPERATIONS
        least = max(operations / OPERATIONS, files_stored * self.stored_for_a_file / STORE_WRITTEN +
                    (0 if is_full else self.catalog / STORE_READ)) / share
        began = self.mark()
        churn = live and site.source.start_churn("--seconds", 3600, *seed(), *self.churn, "--rate", CHANGES * share)
        before = self.store.limit(STORE_REQUESTS * share, STORE_READ * share, STORE_WRITTEN * share)
        cpu = children_cpu_seconds()
        measured = site.backup(*options, mode=mode, judge=False, memory=True)
        traffic, cpu = self.store.limit().since(before), children_cpu_seconds() - cpu
        if churn:
            churn.process.terminate()
            churn.wait()
        simfs("set", site.source, "--slots", 32, "--latency-us", LATENCY_US)
        self.unjudged.append((measured.summary["snapshot"], "--from", began, "--to", self.mark()))
        summary_in(site.repo.started[-1].out.read_bytes())
        assert not measured.summary.get("missed_changes"), measured.summary
        assert options or measured.metadata_operations > 0.85 * operations, "it has not looked at its share of the tree"
        return {"s": measured.seconds, "floors": measured.seconds / least, "cpu_s": cpu,
                "catalogs": traffic.bytes_down / self.catalog, "reads": traffic.reads, "writes": traffic.writes,
                "MiB": max(measured.memory.values(), default=0)}

    def full(self) -> Figures:
        return self.backup("full", floor.full_operations(self.files), self.files, live=True)

    def night(self, changes: int, *options: object, live: bool) -> Figures:
        """The large directory has also been renamed."""
        simfs("churn", self.site.source, "--rename-big")
        self.site.pass_day(changes, *self.churn, *seed())
        return self.backup("log", floor.night_operations(self.files, changes), changes, *options, live=live)

    def users_p99(self, tenths: int) -> Figures:
        """Beside the servers, and as far from them as Sheaf is. Those who are timed take a hundredth. Other processes
        make the load, since a client with much outstanding holds its requests back, and would time itself."""
        source = self.site.source

        def p99(load: float, place: Sequence[object]) -> float:
            output = run(*place, BIN / "simfs", "load", source, "--load", load, "--seconds", 20).out
            return float(json.loads(output)["p99"])

        users = [(0.005, ()), (0.005, source.prefix)] + [(0.1 - 0.01 / tenths, source.prefix)] * tenths
        with ThreadPoolExecutor(len(users)) as threads:
            return dict(zip(("far", "near"), threads.map(lambda each: p99(*each), users)))


@contextlib.contextmanager
def network_of(pid: int) -> Iterator[None]:
    """This process, and those that it starts meanwhile, are in the network of that one."""
    def enter(namespace: int) -> None:
        assert ctypes.CDLL(None).setns(namespace, 0) == 0

    with open("/proc/self/ns/net") as own, open(f"/proc/{pid}/ns/net") as other:
        enter(other.fileno())
        try:
            yield
        finally:
            enter(own.fileno())


@contextlib.contextmanager
def network_site(bench: Bench, files: int, churn: tuple[str, ...] = ()) -> Iterator[NetworkSite]:
    """simfs and its users are in one network, and Sheaf, the store and the ledger in another. Each snapshot is judged
    at the end."""
    files = bench.scaled(files)
    cores = ("taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORES])))
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(Bench(Path("/dev/shm"), bench.scale).scratch())
        near, far = two_networks(stack, bench.folder, "far_servers")
        stack.enter_context(network_of(far))
        source = Simfs(folder / "simfs", "--host", "10.9.9.1", "--files", files, "--sizes", "tiny", *seed(),
                       "--mds", MDS, "--oss", MDS // 2, "--big-directory", files // 20, "--big-stripes", MDS // 2,
                       prefix=inside(near))
        stack.callback(source.stop)
        minio = Minio(folder / "minio")
        stack.callback(minio.stop)
        etcd = Etcd(folder / "etcd")
        stack.callback(etcd.stop)
        store = FullStore(stack, bench.folder, minio.address)
        ledger = stack.enter_context(slow_link(bench.folder, etcd.addresses[0], LEDGER_MILLISECONDS))
        repo = Sheaf(folder, f"s3:http://{store.address}/sheaf/repo", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"}, cores)
        stack.callback(repo.stop)
        repo("init", "--ledger", f"etcd://{ledger}")
        site = NetworkSite(DatedSite(source, repo, bench.judged, minio), store, files, churn)
        yield site
        repo.env["SHEAF_REPOSITORY"] = minio.location()
        for snapshot in site.unjudged:
            site.site.judge(*snapshot)


def main_job(bench: Bench, files: int, churn: tuple[str, ...] = ()) -> Figures:
    with network_site(bench, files, churn) as site:
        changes = site.files // 100
        runs = {"full": site.full(), "quiet": site.night(changes, live=False), "churn": site.night(changes, live=True)}
    return {f"{name}_{key}": value for name, figures in runs.items() for key, value in figures.items()}


def network(bench: Bench) -> Figures:
    """12.5 million tiny files: a full run, and two nights that change 1%, over their floors. It needs root."""
    return main_job(bench, 12_500_000)


def network_zipf(bench: Bench) -> Figures:
    """The same, with changes that follow Zipf's law."""
    return main_job(bench, 12_500_000, churn=("--zipf",))


def network_users(bench: Bench) -> Figures:
    """On that site, the p99 of users who take a tenth or half of the servers: beside a walk, over that without."""
    with network_site(bench, 12_500_000) as site:
        site.slow_to(OPERATIONS * site.files / FILES)

        def timed_users() -> Figures:
            return {f"{place}_{name}": p99 for name, tenths in (("tenth", 1), ("half", 5))
                    for place, p99 in site.users_p99(tenths).items()}

        alone = timed_users()
        backup = site.site.repo.start("backup", site.site.source)
        wait_until(lambda: len(backup.lines("checkpoint")) > 3, "the walk")
        beside = timed_users()
        assert backup.running()
    return {name: beside[name] / alone[name] for name in alone} | {f"{name}_alone_us": alone[name] for name in alone}


def few_changes(bench: Bench) -> Figures:
    """Of 32 million files, by the log alone and without churn: a night that changes 0.1%, and one that changes none."""
    with network_site(bench, 32_000_000) as site:
        site.site.backup(judge=False)
        runs = {name: site.night(changes, "--rescan-every", 0, live=False)
                for name, changes in (("few", site.files // 1000), ("none", 0))}
    return {f"{name}_{key}": figures[key] for name, figures in runs.items() for key in ("s", "catalogs", "reads")}


BENCHMARKS = (network, network_zipf, network_users, few_changes)
