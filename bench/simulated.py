"""The benchmarks on simfs. Each snapshot is checked by the judge, outside the timing."""

import os
import signal
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness import Bench, Figures, Sheaf, peak_memory, process_cpu_seconds, simfs, timed, wait_until
from servers import Etcd, Minio

MILLION = 1_000_000
EVEN = 6 * MILLION  # the tree that the shapes are compared with


def full(bench: Bench) -> Figures:
    """20 million tiny files; then the same tree's nights. Each builds on the last, so the judge sees them all."""
    with bench.site(20 * MILLION) as site:
        first = site.backup()
        entries = first.summary["files"] + first.summary["directories"]
        catalog = sum(path.stat().st_size for path in (site.repo.path / "segments").rglob("*") if path.is_file())
        quiet = site.backup(mode="log", judge=False)
        rescan = site.backup("--rescan", mode="rescan", judge=False)
        simfs("churn", site.source, "--files", bench.scaled(200_000))
        night = site.backup(mode="log")
        site.backup(mode="log", judge=False)
        simfs("churn", site.source, "--chgrp", bench.scaled(MILLION))
        chgrp = site.backup(mode="log")
    return {"files/s": first.rate, "s": first.seconds, "cpu": first.cpu_share, "catalog_B": catalog / entries,
            "quiet_s": quiet.seconds, "quiet_B": quiet.summary["bytes_stored"], "rescan_s": rescan.seconds,
            "night_s": night.seconds, "chgrp_s": chgrp.seconds, "chgrp_read_B": chgrp.summary["bytes_read"],
            **first.phases()}


def first(bench: Bench) -> Figures:
    """The first run of `full` alone."""
    run = bench.full(20 * MILLION)
    return {"files/s": run.rate, "s": run.seconds, "floor_s": run.floor, "cpu": run.cpu_share, **run.phases()}


def tenth(bench: Bench) -> Figures:
    """The night of `full`, in a namespace a tenth as large."""
    with bench.site(2 * MILLION) as site:
        site.backup(judge=False)
        simfs("churn", site.source, "--files", bench.scaled(200_000))
        return {"night_s": site.backup(mode="log").seconds}


def four(bench: Bench) -> Figures:
    """20 million tiny files on 4 metadata servers."""
    run = bench.full(20 * MILLION, mds=4)
    return {"s": run.seconds, "/floor": run.seconds / run.floor, "ops": run.metadata_operations / run.summary["files"]}


def contents(bench: Bench, sizes: str, files: int, *options: object) -> Figures:
    """The floor counts the repository's disk too, which is timed afterwards on as many bytes."""
    with bench.site(files, *options, sizes=sizes) as site:
        run = site.backup()
        site.check_contents()
    stored = run.summary["bytes_stored"]
    disk = bench.disk_rate(stored)
    return {"s": run.seconds, "GB/s": run.summary["bytes_read"] / run.seconds / 1e9, "cpu": run.cpu_share,
            "disk_GB/s": disk / 1e9, "/floor": run.seconds / max(run.floor, stored / disk)}


def small(bench: Bench) -> Figures:
    """1.5 million files of `small` sizes."""
    return contents(bench, "small", 3 * MILLION // 2)


def real(bench: Bench) -> Figures:
    """16,000 files of `real` sizes."""
    return contents(bench, "real", 16000)


def huge(bench: Bench) -> Figures:
    """One file of 24 GiB."""
    return contents(bench, "tiny", 1, "--huge-file", bench.scaled(24 << 30))


def shapes(bench: Bench) -> Figures:
    """Uneven trees, 2 ms of latency and churn, against an even tree of as many entries."""
    even = bench.full(EVEN)
    entries = EVEN * 11 // 10
    skewed = bench.full(EVEN // 3, "--skew", 90)
    figures = {
        "even_s": even.seconds,
        "single/even": bench.full(entries // 2, "--directory-files", 1, "--big-directory", 0).seconds / even.seconds,
        "half/even": bench.full(EVEN, "--big-directory", bench.scaled(EVEN // 2), "--big-stripes", 16).seconds
        / even.seconds,
        "skew/floor": skewed.seconds / skewed.floor,
        "2ms_rate": bench.full(EVEN, "--latency-us", 2000, "--slots", 427).rate / even.rate,
    }
    return figures | {"churn/even": churned(bench, EVEN) / even.seconds}


def churned(bench: Bench, files: int) -> float:
    with bench.site(files) as site:
        changes = site.source.start_churn("--seconds", 3600, "--rate", 5000)
        time.sleep(1)
        seconds = site.backup(judge=False).seconds
        changes.kill()
        site.judge()
    return seconds


def churn(bench: Bench) -> Figures:
    """The run of `first` under 5,000 changes a second."""
    return {"s": churned(bench, 20 * MILLION)}


def cores(bench: Bench) -> Figures:
    """What the cores are worth: compression alone on half of them, and on all, over that on one."""
    text = os.urandom(2 << 20).hex().encode()

    def compress(_: int) -> None:
        for _ in range(bench.scaled(20)):
            zlib.compress(text, 1)

    def rate(threads: int) -> float:
        with ThreadPoolExecutor(threads) as pool:
            return threads / timed(lambda: list(pool.map(compress, range(threads))))

    one, count = rate(1), len(os.sched_getaffinity(0))
    return {f"{threads}/1": rate(threads) / one for threads in (max(1, count // 2), count)}


def jobs(bench: Bench) -> Figures:
    """1 and 16 jobs of one walker, with enough metadata servers; and 16 backups that share only the source."""
    figures: Figures = {}
    for count in (1, 16):
        with bench.site(count * MILLION, mds=32) as site:
            run = site.backup("--jobs", count, "--walkers", 1)
        found = {"files/s": run.rate, "cpu": run.cpu_share, **run.phases()}
        figures |= {f"{count}_{what}": value for what, value in found.items()}
    with bench.cluster("--files", bench.scaled(MILLION), "--sizes", "tiny", mds=32) as source, ExitStack() as stack:
        repos = [stack.enter_context(bench.repository()) for _ in range(16)]
        started = time.monotonic()
        backups = [repo.start("backup", source, "--jobs", 1, "--walkers", 1) for repo in repos]
        apart = sum(backup.wait().summary["files"] for backup in backups) / (time.monotonic() - started)
    return figures | {"16/1": figures["16_files/s"] / figures["1_files/s"], "apart/1": apart / figures["1_files/s"]}


def vary(bench: Bench, variants: dict[str, tuple[object, ...]]) -> Figures:
    figures: Figures = {}
    for name, options in variants.items():
        with bench.site(EVEN) as site:
            run = site.backup(*options)
        found = {"s": run.seconds, "cpu": run.cpu_share, "MB": run.summary["bytes_stored"] / 1e6, **run.phases()}
        figures |= {f"{name}_{what}": value for what, value in found.items()}
    return figures


def interval(bench: Bench) -> Figures:
    """What the checkpoint interval costs."""
    return vary(bench, {str(seconds): ("--checkpoint-interval", seconds) for seconds in (0.5, 2, 8)})


def division(bench: Bench) -> Figures:
    """32 walkers as one job, and as two. The default on 32 cores is four."""
    return vary(bench, {f"{count}x": ("--jobs", count, "--walkers", 32 // count) for count in (1, 2)})


def crowd(bench: Bench) -> Figures:
    """Up to 1,000 jobs on this machine, to load the lead and the ledger. It needs about 40 GiB."""
    figures = {}
    for count in (32, 250, 1000):
        with bench.site(4 * MILLION, mds=8) as site:
            figures[f"{count}_s"] = site.backup("--jobs", bench.scaled(count), "--walkers", 1).seconds
    return figures


def tasks_of_machine() -> int:
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])


def load(bench: Bench, count: int, intervals: tuple[float, ...]) -> Figures:
    """Busy jobs that do little but commit, at each of those intervals. No run is finished."""
    figures: Figures = {}
    most_tasks = int(Path("/proc/sys/kernel/pid_max").read_text()) * 3 // 4

    def watch(seconds: float) -> None:
        for _ in range(round(seconds * 10)):
            time.sleep(0.1)
            figures["tasks"] = max(figures.get("tasks", 0), tasks_of_machine())
            assert figures["tasks"] < most_tasks, f"the machine is running out of process ids: {figures}"

    for seconds in intervals:
        with bench.site(1000 * MILLION, mds=8) as site:
            backup = site.repo.start("backup", site.source, "--jobs", count, "--walkers", 1,
                                     "--checkpoint-interval", seconds)

            def all_busy() -> bool:
                watch(0.5)
                return any(line["busy_walkers"] >= count for line in backup.lines("progress"))

            try:
                wait_until(all_busy, "every job to have a shard")
            except TimeoutError as error:
                error.add_note(f"{Counter(line['type'] for line in backup.lines())} {backup.lines('progress')[-1:]}")
                raise
            # Walkers that wait for the source leave the cores to the commits.
            simfs("set", site.source, "--latency-us", 3_000_000, "--slots", 1_000_000)
            watch(4)
            pids = backup.pids("job")
            cpu, began = [process_cpu_seconds(pid) for pid in pids], backup.lines("checkpoint")[-1]["seconds"]
            window = timed(lambda: watch(4))
            busiest = max(process_cpu_seconds(pid) - before for pid, before in zip(pids, cpu))
            times = [line["seconds"] - began for line in backup.lines("checkpoint") if line["seconds"] > began]
            figures |= {f"{seconds}_commits/s": len(times) / max(times, default=1),
                        f"{seconds}_lead_cpu": busiest / window, f"{seconds}_takeovers": len(backup.lines("takeover"))}
    return figures


def commits(bench: Bench) -> Figures:
    """100 jobs that commit ever more often, until the lead or the ledger cannot follow."""
    return load(bench, bench.scaled(100), (0.2, 0.05, 0.01))


def thousand(bench: Bench) -> Figures:
    """The same with 1,000 jobs, at the default interval."""
    return load(bench, bench.scaled(1000), (2,))


def restore(bench: Bench) -> Figures:
    """Tiny files into an empty simfs."""
    with bench.site(4 * MILLION) as site, bench.cluster("--preset", "empty") as target:
        backup = site.backup(judge=False)
        run = site.measure(target, "restore", "latest", target)
        simfs("diff", site.source, target)
    return {"files/s": backup.summary["files"] / run.seconds, "/backup_rate": backup.seconds / run.seconds,
            "/floor": run.seconds / run.floor}


def large(bench: Bench) -> Figures:
    """100 million files: memory, and one path from a repository that is not in the page cache."""
    with bench.site(100 * MILLION) as site, bench.scratch() as target:
        run = site.backup(memory=True)
        directory, file = "", ""
        while not file:
            entries = site.repo.json("ls", "latest", *[directory] * bool(directory))
            below = [entry["path"] for entry in entries if entry["kind"] == "directory" and entry["path"] != "big"]
            if below:
                directory = below[-1]
            else:
                file = next(entry["path"] for entry in entries if entry["kind"] == "file")
        site.evict()
        listing = timed(lambda: site.repo("ls", "latest", directory, "-l"))
        site.evict()
        one = timed(lambda: site.repo("restore", "latest", target, "--path", file, "--no-layouts"))
        assert (target / file).is_file()
    return {"files/s": run.rate, "walker_MiB": run.memory["walker"], "job_MiB": run.memory["job"], "ls_s": listing,
            "one_file_s": one}


def memory(bench: Bench) -> Figures:
    """The largest walker and daemon: plain, with long names, with large xattrs, and with a store that stalls."""
    figures: Figures = {}
    for name, files, options in (("plain", MILLION, ()), ("names", 3 * MILLION, ("--name-bytes", 255)),
                                 ("xattrs", 100_000, ("--xattr-bytes", 60 << 10))):
        with bench.site(files, *options) as site:
            figures |= {f"{name}_{role}": mib for role, mib in site.backup(memory=True).memory.items()}
    return figures | {f"stalled_{role}": mib for role, mib in stalled_store(bench).items()}


def stalled_store(bench: Bench) -> Figures:
    peaks: Figures = {}
    with bench.scratch() as folder, bench.cluster("--files", bench.scaled(500_000), "--sizes", "small") as source:
        minio, etcd = Minio(folder / "minio"), Etcd(folder / "etcd")
        repo = Sheaf(folder, minio.location(), minio.env)
        try:
            repo("init", "--ledger", etcd.location)
            backup = repo.start("backup", source)
            backup.wait_for("checkpoint")
            minio.background.signal_all(signal.SIGSTOP)
            time.sleep(10)
            minio.background.signal_all(signal.SIGCONT)
            while backup.running():
                peak_memory(backup, peaks)
                time.sleep(0.2)
            backup.wait()
            simfs("judge", source, env=repo.env)
        finally:
            repo.stop()
            minio.stop()
            etcd.stop()
    return peaks


BENCHMARKS = (full, first, tenth, four, small, real, huge, shapes, churn, jobs, cores, restore, memory, large, interval,
              division, crowd, commits, thousand)
