"""What the benchmarks share: a checked run of Sheaf with default settings, and what it cost."""

import contextlib
import json
import mmap
import os
import re
import select
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterator

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))
from programs import BIN, Background, Line, Sheaf, Simfs, run, simfs, wait_until  # noqa: E402

__all__ = ["BIN", "Bench", "Figures", "Measured", "Sheaf", "Simfs", "Site", "peak_memory", "process_cpu_seconds",
           "run", "simfs", "summary_in", "timed", "wait_until"]

Figures = dict[str, float]
MOST_SECONDS = float(os.environ.get("SHEAF_BENCH_SECONDS", 1800))  # for any one command


def timed(action: Callable[[], object]) -> float:
    started = time.monotonic()
    action()
    return time.monotonic() - started


def summary_in(output: bytes) -> Line:
    """With SHEAF_BENCH_STAGES set, it also prints the milliseconds of the longer stages."""
    summary: Line = json.loads(output.splitlines()[-1])
    if "SHEAF_BENCH_STAGES" in os.environ and "stages" in summary:
        print(*(f"{stage['name']}={stage['seconds'] * 1000:.0f}" for stage in summary["stages"]
                if stage["seconds"] > max(0.02, summary["seconds"] / 100)), flush=True)
    return summary


def busy_cpu_seconds() -> float:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def process_cpu_seconds(pid: int) -> float:
    """Of its main thread, which runs all of its fibers."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def peak_memory(command: Background, peaks: Figures) -> None:
    """Raises `peaks` to the most MiB that any of its jobs, and any of its walkers, has held."""
    for role in ("job", "walker"):
        for pid in command.pids(role):
            with contextlib.suppress(OSError):
                for kib in re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
                    peaks[role] = max(peaks.get(role, 0), int(kib) / 1024)


@dataclass
class Measured:
    summary: Line
    seconds: float  # from the command's start to its end
    cpu_share: float  # of the whole machine, simfs included
    floor: float  # the busiest server's work over its capacity
    metadata_operations: int
    memory: Figures
    checkpoints: list[Line]

    def phases(self) -> Figures:
        """How the seconds of a full run divide."""
        saved = max(line["saved"] for line in self.checkpoints)
        walked = min(line["seconds"] for line in self.checkpoints if line["saved"] == saved)
        merged = max(line["seconds"] for line in self.checkpoints if line["phase"] != "seal")
        return {"walk_s": walked, "merge_s": merged - walked, "rest_s": self.seconds - merged}

    @property
    def rate(self) -> float:
        return float(self.summary["files"] / self.seconds)


class Site:
    """A simfs cluster, and a repository for it."""

    def __init__(self, source: Simfs, repo: Sheaf, judged: bool) -> None:
        self.source, self.repo, self.judged = source, repo, judged

    def servers(self, cluster: Simfs) -> list[Line]:
        lines = simfs("stats", cluster, "--json").out.splitlines()
        return [server for line in map(json.loads, lines) for server in line.get("servers", [line]) if "kind" in server]

    def measure(self, cluster: Simfs, *arguments: object, memory: bool = False) -> Measured:
        before, cpu, started = self.servers(cluster), busy_cpu_seconds(), time.monotonic()
        command = self.repo.start(*arguments)
        peaks: Figures = {}
        with open(os.pidfd_open(command.process.pid)) as process:
            while not select.select([process], [], [], 0.25)[0]:
                assert time.monotonic() - started < MOST_SECONDS, f"no end after {command.lines()[-2:]}"
                if memory:
                    peak_memory(command, peaks)
        seconds, cpu = time.monotonic() - started, busy_cpu_seconds() - cpu
        pairs = list(zip(before, self.servers(cluster)))
        return Measured(command.wait().summary, seconds, cpu / seconds / len(os.sched_getaffinity(0)),
                        max(new["busy_seconds"] - old["busy_seconds"] for old, new in pairs),
                        sum(new["operations"] - old["operations"] for old, new in pairs if new["kind"] == "mds"), peaks,
                        command.lines("checkpoint"))

    def backup(self, *options: object, mode: str = "full", memory: bool = False, judge: bool = True) -> Measured:
        measured = self.measure(self.source, "backup", self.source, *options, memory=memory)
        assert (measured.summary["verdict"], measured.summary["mode"]) == ("complete", mode), measured.summary
        if judge:
            self.judge()
        return measured

    def judge(self, *options: object) -> None:
        if self.judged:
            simfs("judge", self.source, *options, env=self.repo.env, timeout=MOST_SECONDS)

    def evict(self) -> None:
        """Takes the repository out of the page cache."""
        for path in filter(Path.is_file, self.repo.path.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def check_contents(self) -> None:
        if self.judged:
            self.repo("check", "--read-data", timeout=MOST_SECONDS)


class Bench:
    def __init__(self, folder: Path, scale: float, judged: bool = True, against: Path | None = None) -> None:
        self.folder, self.scale, self.judged, self.against = folder, scale, judged, against

    def scaled(self, count: int) -> int:
        return max(1, int(count * self.scale))

    @contextlib.contextmanager
    def scratch(self) -> Iterator[Path]:
        folder = Path(tempfile.mkdtemp(dir=self.folder))
        try:
            yield folder
        finally:
            shutil.rmtree(folder, ignore_errors=True)

    @contextlib.contextmanager
    def cluster(self, *options: object, mds: int = 16, oss: int = 8) -> Iterator[Simfs]:
        with self.scratch() as folder:
            cluster = Simfs(folder / "simfs", "--mds", mds, "--oss", oss, *options)
            try:
                yield cluster
            finally:
                cluster.stop()

    @contextlib.contextmanager
    def repository(self) -> Iterator[Sheaf]:
        with self.scratch() as folder:
            repo = Sheaf(folder, folder / "repo")
            repo("init")
            os.sync()
            try:
                yield repo
            finally:
                repo.stop()

    @contextlib.contextmanager
    def site(self, files: int, *options: object, sizes: str = "tiny", mds: int = 16, oss: int = 8) -> Iterator[Site]:
        with self.cluster("--files", self.scaled(files), "--sizes", sizes, *options, mds=mds, oss=oss) as source:
            with self.repository() as repo:
                yield Site(source, repo, self.judged)

    def full(self, files: int, *options: object, sizes: str = "tiny", mds: int = 16) -> Measured:
        with self.site(files, *options, sizes=sizes, mds=mds) as site:
            return site.backup()

    def disk_rate(self, size: int = 4 << 30) -> float:
        """The bytes a second at which the repository's disk takes about `size` random bytes, in its best manner:
        eight long files, written directly from huge pages and synced once."""
        writers, block = 8, 4 << 20
        blocks = max(1, size // writers // block)
        with self.scratch() as folder, mmap.mmap(-1, block, mmap.MAP_PRIVATE) as noise:
            noise.madvise(mmap.MADV_HUGEPAGE)
            noise.write(os.urandom(block))

            def write(number: int) -> None:
                with open(os.open(folder / str(number), os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", 0) as file:
                    for _ in range(blocks):
                        assert file.write(noise) == block
                    os.fsync(file)

            os.sync()
            with ThreadPoolExecutor(writers) as pool:
                return writers * blocks * block / timed(lambda: list(pool.map(write, range(writers))))
