"""Rates and CPU costs of backups and restores, into memory unless a store is named.

With --against, another build takes turns with this one on the same source, and each figure comes with its ratio to
that build's. Sheaf's CPU is that of all its processes, without simfs's. Each snapshot is restored and compared."""

import ctypes
import multiprocessing
import os
import resource
import subprocess
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Callable, ContextManager, Iterator

from harness import MOST_SECONDS, Bench, Figures, run, simfs, summary_in
from programs import BIN, PASSWORD, Line, environment
from servers import Minio

MEMORY = Path("/dev/shm")
PR_SET_CHILD_SUBREAPER = 36


def run_and_count(command: list[str], env: dict[str, str]) -> tuple[Line, float, float]:
    """The summary, seconds and CPU seconds. It runs in a process of its own, which adopts the command's orphans."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    started = time.monotonic()
    out = subprocess.run(command, env=env, stdout=subprocess.PIPE, timeout=MOST_SECONDS, check=True).stdout
    seconds = time.monotonic() - started
    with suppress(ChildProcessError):
        while True:
            os.wait()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return summary_in(out) if "--json" in command else {}, seconds, usage.ru_utime + usage.ru_stime


class Build:
    """One build's `sheaf`, with a new repository."""

    def __init__(self, programs: Path, folder: Path, store: Minio | None) -> None:
        self.sheaf = programs / "sheaf"
        location = store.location(folder.name) if store else str(folder / "repo")
        self.env = {"SHEAF_REPOSITORY": location, "SHEAF_PASSWORD": PASSWORD, "XDG_CACHE_HOME": str(folder / "cache"),
                    **(store.env if store else {})}
        run(self.sheaf, "init", *(["--ledger", folder / "ledger"] if store else []), env=self.env)

    def measure(self, verb: str, *arguments: object) -> tuple[Line, float, float]:
        command = [str(word) for word in (self.sheaf, verb, *arguments, "--json", "--quiet")]
        with multiprocessing.Pool(1) as process:
            return process.apply(run_and_count, (command, environment(self.env)))


def touch_memory(gigabytes: float) -> None:
    """Pages that a virtual machine has left alone for a while cost more, whoever takes them first."""
    with tempfile.TemporaryFile(dir=MEMORY) as file:
        os.posix_fallocate(file.fileno(), 0, int(gigabytes * 1e9) + 1)


@contextmanager
def in_memory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="sheaf-bench-", dir=MEMORY) as folder:
        yield Path(folder)


def compare_on_disk(source: object, target: object) -> None:
    run("diff", "-rq", "--no-dereference", source, target, timeout=MOST_SECONDS)


def in_turn(bench: Bench, source: object, target: Callable[[], ContextManager[object]],
            compare: Callable[[object, object], object], place: Callable[[], ContextManager[Path]] = in_memory,
            store: Minio | None = None) -> Figures:
    def one(programs: Path) -> Figures:
        with place() as folder:
            build = Build(programs, folder, store)
            touch_memory(24 * bench.scale)
            summary, seconds, cpu = build.measure("backup", source)
            assert summary["verdict"] == "complete", summary
            gigabytes = summary["bytes"] / 1e9
            figures = {"GB/s": gigabytes / seconds, "files/s": summary["files"] / seconds, "cpu/GB": cpu / gigabytes,
                       "stored": summary["bytes_stored"] / summary["bytes"]}
            if not bench.judged:
                return figures
            with target() as restored:
                _, seconds, cpu = build.measure("restore", "latest", restored)
                compare(source, restored)
            return figures | {"restore_GB/s": gigabytes / seconds, "restore_cpu/GB": cpu / gigabytes}

    theirs = one(bench.against) if bench.against else {}
    ours = one(BIN)
    return ours | {f"{name}:ratio": ours[name] / value for name, value in theirs.items()}


def from_simfs(bench: Bench, sizes: str, files: int, *options: object, mds: int = 16) -> Figures:
    with bench.cluster("--files", bench.scaled(files), "--sizes", sizes, "--seed", 3, *options, mds=mds) as source:
        return in_turn(bench, source, lambda: bench.cluster("--preset", "empty", mds=mds),
                       lambda first, second: simfs("diff", first, second, timeout=MOST_SECONDS))


def rate_real(bench: Bench) -> Figures:
    """16,000 files of `real` sizes."""
    return from_simfs(bench, "real", 16000)


def rate_random(bench: Bench) -> Figures:
    """The same, of random bytes."""
    return from_simfs(bench, "real", 16000, "--contents", "random")


def rate_floats(bench: Bench) -> Figures:
    """The same, of floats."""
    return from_simfs(bench, "real", 16000, "--contents", "floats")


def rate_small(bench: Bench) -> Figures:
    """1.5 million files of `small` sizes."""
    return from_simfs(bench, "small", 1_500_000)


def rate_huge(bench: Bench) -> Figures:
    """One file of 24 GiB."""
    return from_simfs(bench, "tiny", 1, "--huge-file", bench.scaled(24 << 30))


def rate_tiny(bench: Bench) -> Figures:
    """20 million tiny files on 32 metadata servers."""
    return from_simfs(bench, "tiny", 20_000_000, mds=32)


def rate_software(bench: Bench) -> Figures:
    """Copies of this machine's headers, libraries and programs, from a mounted path."""
    with in_memory() as source:
        for copy in range(bench.scaled(2)):
            (source / str(copy)).mkdir()
            run("cp", "-r", "/usr/include", "/usr/bin", "/usr/lib", source / str(copy))
        return in_turn(bench, source, in_memory, compare_on_disk)


BENCHMARKS = (rate_real, rate_random, rate_floats, rate_small, rate_huge, rate_tiny, rate_software)
