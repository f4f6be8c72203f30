"""Large files from a mounted path: Sheaf beside the bare program (bare_large.cpp), which is the roofline, and restic.

Figures are GB/s of the whole command, and CPU seconds a GB. With --against, another build of Sheaf takes turns too.
Each restore is compared with the source. SHEAF_TOOLS="sheaf bare" runs only those.
"""

import contextlib
import functools
import multiprocessing
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

from harness import MOST_SECONDS, Bench, Figures, run
from programs import BIN, PASSWORD, environment
from rates import in_memory, run_and_count, touch_memory
from servers import Minio, Server, free_port

CORES = len(os.sched_getaffinity(0))
CHUNK = 4 << 20
YOUNG_SECONDS = 10.5  # Sheaf reads younger files twice.


class Tool:
    """`store` is a path, or the address of a bucket and a prefix."""

    def __init__(self, folder: Path, store: str, env: dict[str, str]) -> None:
        self.folder, self.store = folder, store
        self.env = {"XDG_CACHE_HOME": str(folder / "cache"), "SHEAF_PASSWORD": PASSWORD, "RESTIC_PASSWORD": PASSWORD,
                    **env}

    def init(self) -> None:
        pass

    def backup(self, source: Path) -> list[object]:
        return [BIN / "bare_large", "backup", source, self.store]

    def restore(self, source: Path, target: Path) -> list[object]:
        return [BIN / "bare_large", "restore", self.store, target]

    def measure(self, name: str, command: list[object], size: int) -> Figures:
        with multiprocessing.Pool(1) as process:
            _, seconds, cpu = process.apply(run_and_count, (list(map(str, command)), environment(self.env)))
        return {f"{name}_GB/s": size / seconds / 1e9, f"{name}_cpu": cpu / size * 1e9}


class SheafTool(Tool):
    def __init__(self, program: list[object], folder: Path, store: str, env: dict[str, str]) -> None:
        super().__init__(folder, store, env)
        self.sheaf = [*program, "--quiet", "--json", "-r", store]

    def init(self) -> None:
        run(*self.sheaf, "init", *(["--ledger", self.folder / "ledger"] if "://" in self.store else []), env=self.env)

    def backup(self, source: Path) -> list[object]:
        return [*self.sheaf, "backup", source]

    def restore(self, source: Path, target: Path) -> list[object]:
        return [*self.sheaf, "restore", "latest", target]


class ColdSheaf(SheafTool):
    """With a cold repository whose bundles stay online."""

    def init(self) -> None:
        super().init()
        run(*self.sheaf, "set", "cold", "on", env=self.env)


class Restic(Tool):
    def restic(self) -> list[object]:
        return ["restic", "-q", "-r", self.store, "-o", f"local.connections={CORES}", "-o", f"s3.connections={CORES}"]

    def init(self) -> None:
        run(*self.restic(), "init", env=self.env)

    def backup(self, source: Path) -> list[object]:
        return [*self.restic(), "backup", "--read-concurrency", CORES, "--pack-size", 64, "--no-scan",
                "--no-extra-verify", source]

    def restore(self, source: Path, target: Path) -> list[object]:
        return ["sh", "-c", '"$@" && sync -f "$0"', target, *self.restic(), "restore", f"latest:{source}", "-t", target]


def tools(bench: Bench, *peers: str) -> dict[str, Callable[[Path, str, dict[str, str]], Tool]]:
    known: dict[str, Callable[[Path, str, dict[str, str]], Tool]] = {
        "old": functools.partial(SheafTool, [(bench.against or BIN) / "sheaf"]),
        "sheaf": functools.partial(SheafTool, [BIN / "sheaf"]),
        "cold": functools.partial(ColdSheaf, [BIN / "sheaf"]),
        "rhel8": functools.partial(SheafTool, [BIN / "as_rhel8", BIN / "sheaf"]),
        "bare": Tool, "restic": Restic}
    usual = [*(["old"] if bench.against else []), "sheaf", *peers]
    chosen = os.environ.get("SHEAF_TOOLS", " ".join(usual)).split()
    return {name: known[name] for name in chosen if name in (*usual, "rhel8", "cold")}


def make_file(path: Path, size: int, halves: bool) -> None:
    chance = random.Random(path.name)
    with path.open("wb") as file:
        for _ in range(size // CHUNK):
            noise = chance.randbytes(CHUNK)
            if halves:
                noise = b"".join(noise[at:at + 256] + b"measured" * 32 for at in range(0, CHUNK, 512))
            file.write(noise)
        file.flush()
        os.fsync(file.fileno())


def source_of(bench: Bench, files: int, size: int, halves: bool = False) -> Path:
    """It is made once."""
    source = bench.folder / f"large-{files}-{size}-{halves}"
    if not source.exists():
        source.mkdir()
        with multiprocessing.Pool() as pool:
            pool.starmap(make_file, [(source / str(number), size, halves) for number in range(files)])
        time.sleep(YOUNG_SECONDS)
    return source


def files_in(folder: Path) -> list[Path]:
    return [path for path in folder.rglob("*") if path.is_file()]


def set_cached(folder: Path, cached: bool) -> None:
    def one(path: Path) -> None:
        with path.open("rb", 0) as file:
            while cached and file.read(CHUNK):
                pass
            if not cached:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    os.sync()
    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(one, files_in(folder)))


def percent_cached(*folders: Path) -> float:
    paths = [path for folder in folders for path in files_in(folder)]
    numbers = list(map(int, run("fincore", "--bytes", "--noheadings", "--output", "RES,SIZE", *paths).out.split()))
    return 100 * sum(numbers[::2]) / sum(numbers[1::2])


def compare(source: Path, target: Path) -> None:
    assert sorted(os.listdir(source)) == sorted(os.listdir(target))
    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(lambda path: run("cmp", path, target / path.name, timeout=MOST_SECONDS), files_in(source)))


def size_of(source: Path) -> int:
    return sum(path.stat().st_size for path in files_in(source))


def disk_to_disk(bench: Bench, source: Path) -> Figures:
    figures: Figures = {}
    for name, make in tools(bench, "bare").items():
        with bench.scratch() as folder:
            store, target = folder / "store", folder / "target"
            tool = make(folder, str(store), {})
            tool.init()
            set_cached(source, False)
            figures |= tool.measure(f"{name}_backup", tool.backup(source), size_of(source))
            cached = percent_cached(source)
            if bundles := files_in(store / "large"):
                figures[f"{name}_bundles"] = len(bundles)
            set_cached(store, False)
            figures |= tool.measure(f"{name}_restore", tool.restore(source, target), size_of(source))
            figures[f"{name}_%cached"] = max(cached, percent_cached(store, target))
            if bench.judged:
                compare(source, target)
    return figures


def large_disk(bench: Bench) -> Figures:
    """32 random files of 256 MiB, out of the page cache, to the same disk and back."""
    return disk_to_disk(bench, source_of(bench, bench.scaled(32), 256 << 20))


def large_halves(bench: Bench) -> Figures:
    """The same, of contents that compress 2:1."""
    return disk_to_disk(bench, source_of(bench, bench.scaled(32), 256 << 20, halves=True))


def large_one(bench: Bench) -> Figures:
    """The same, of one random file of 4 GiB."""
    return disk_to_disk(bench, source_of(bench, 1, bench.scaled(1024) * CHUNK))


def large_many(bench: Bench) -> Figures:
    """The same, of 500 random files of 12 MiB."""
    return disk_to_disk(bench, source_of(bench, bench.scaled(500), 12 << 20))


@contextlib.contextmanager
def sink(bench: Bench, *manner: int) -> Iterator[str]:
    with bench.scratch() as folder:
        port = free_port()
        server = Server(folder, [BIN / "sink", port, *manner], {}, ())
        try:
            server.wait_for_answer(f"http://127.0.0.1:{port}/sheaf?versioning=")
            yield f"s3:http://127.0.0.1:{port}/sheaf"
        finally:
            server.stop()


def to_sink(bench: Bench, *manner: int) -> Figures:
    source = source_of(bench, bench.scaled(32), 256 << 20)
    figures: Figures = {}
    for name, make in tools(bench).items():
        with sink(bench, *manner) as store, in_memory() as folder:
            tool = make(folder, store, {"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"})
            tool.init()
            set_cached(source, True)
            touch_memory(12)
            figures |= tool.measure(name, tool.backup(source), size_of(source))
    return figures


def large_far(bench: Bench) -> Figures:
    """Those 32 files, cached, to an S3 sink with 90 MB/s a connection and 20 ms. It cannot restore."""
    return to_sink(bench, 90, 20)


def large_near(bench: Bench) -> Figures:
    """The same to a sink without limits."""
    return to_sink(bench)


def large_minio(bench: Bench) -> Figures:
    """The same to MinIO in memory, and back into memory."""
    source = source_of(bench, bench.scaled(32), 256 << 20)
    figures: Figures = {}
    for name, make in tools(bench, "restic").items():
        with in_memory() as folder, contextlib.ExitStack() as stack:
            minio = Minio(folder / "minio")
            stack.callback(minio.stop)
            tool = make(folder, minio.location(), minio.env)
            tool.init()
            set_cached(source, True)
            touch_memory(24 * bench.scale)
            figures |= tool.measure(f"{name}_backup", tool.backup(source), size_of(source))
            figures |= tool.measure(f"{name}_restore", tool.restore(source, folder / "target"), size_of(source))
            if bench.judged:
                compare(source, folder / "target")
    return figures


BENCHMARKS = (large_disk, large_halves, large_one, large_many, large_far, large_near, large_minio)
