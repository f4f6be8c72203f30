"""Small files on a mount: Sheaf beside the bare program (bare.cpp), which is the roofline, and beside tar and restic.

Figures are seconds, and microseconds of CPU a file. Stores lie in memory, so that only the source is measured. With
--against, another build of Sheaf takes turns too. Each full backup is restored, and compared with the source.
SHEAF_TOOLS="sheaf bare" runs only those.
"""

import contextlib
import ctypes
import functools
import os
import resource
import tempfile
import time
from pathlib import Path
from typing import Callable, ContextManager, Iterator

from harness import MOST_SECONDS, Bench, Figures, run, simfs, timed
from peers import CORES, Ours, Restic, Restics, Tar, Tool, fresh_ext4, mounted_image
from programs import BIN

PR_SET_CHILD_SUBREAPER = 36
YOUNG_SECONDS = 11  # for so long Sheaf reads a local file twice
Maker = Callable[[Path, Path], Tool]  # from its folder and the source


class Bare(Tool):
    def __init__(self, folder: Path, source: Path, full: str, rescan: str) -> None:
        super().__init__(folder, source, CORES, 0)
        self.full, self.rescan = full.split(), rescan.split()

    def backup(self) -> None:
        if (self.store / "directories").exists():
            self.call(BIN / "bare", "rescan", ".", *self.rescan)
        else:
            self.call(BIN / "bare", "full", ".", self.store, *self.full)

    def restore(self, target: Path) -> None:
        self.call(BIN / "bare", "restore", target, self.store)


def digest(root: Path) -> tuple[int, ...]:
    """The count of files comes first."""
    return tuple(map(int, run(BIN / "bare", "digest", root, "threads=256", timeout=MOST_SECONDS).out.split()))


def cpu_of_children() -> float:
    """Waits for them, also for walkers that have outlived their command. No server may be among them."""
    with contextlib.suppress(ChildProcessError):
        while os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG):
            pass
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def tools(bench: Bench, peers: dict[str, Maker], *options: str) -> dict[str, Maker]:
    def build(programs: Path) -> Maker:
        return lambda folder, source: Ours(folder, source, CORES, 0, programs, options)

    every = {"sheaf": build(BIN), **({"other": build(bench.against)} if bench.against else {}), **peers}
    return {name: every[name] for name in os.environ.get("SHEAF_TOOLS", "").split() or every if name in every}


def compare(makers: dict[str, Maker], mounted: Callable[[], ContextManager[Path]]) -> Figures:
    """`mounted` gives the source before each timed run."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    with mounted() as source:
        expected = digest(source)
    figures = {}
    for name, make in makers.items():
        with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
            with mounted() as source:
                tool = make(Path(memory), source)
            for work in ("full", "rescan"):
                with mounted():
                    cpu = cpu_of_children()
                    figures[f"{name}_{work}_s"] = timed(tool.backup)
                    time.sleep(0.2)
                    figures[f"{name}_{work}_us"] = (cpu_of_children() - cpu) * 1e6 / expected[0]
            with mounted():
                (target := Path(memory, "target")).mkdir()
                tool.restore(target)
            assert digest(target) == expected, f"{name} did not restore the source"
    return figures


def image_of(bench: Bench, sizes: str, files: int) -> Path:
    image = bench.folder / f"{sizes}-{files}.image"
    if not image.exists():
        with fresh_ext4(bench, sizes, files, 5000 if sizes == "tiny" else 22_000) as root:
            if sizes == "usr":
                for number in range(files // 100_000 + 1):
                    (root / str(number)).mkdir()
                    run("cp", "-a", "/usr/share", "/usr/include", root / str(number), timeout=MOST_SECONDS)
            else:
                run(BIN / "bare", "make", root, files, sizes, timeout=MOST_SECONDS)
        time.sleep(YOUNG_SECONDS)
    return image


def on_ext4(bench: Bench, sizes: str, files: int, cold: bool) -> Figures:
    image = image_of(bench, sizes, bench.scaled(files))
    bare = (f"sort=1 ahead=32 threads={2 * CORES}", f"sort=1 threads={4 * CORES}") if cold else ("", "")
    makers = tools(bench, {"bare": lambda folder, source: Bare(folder, source, *bare),
                           "tar": functools.partial(Tar, width=CORES, depth=4 if sizes == "usr" else 2),
                           "restic": functools.partial(Restic, width=CORES, depth=0)})
    with bench.scratch() as point:
        if cold:
            return compare(makers, lambda: mounted_image(bench, image, point))
        with mounted_image(bench, image, point) as source:
            return compare(makers, lambda: contextlib.nullcontext(source))


def cold_tiny(bench: Bench) -> Figures:
    """A million files of up to 1 KiB on ext4, mounted anew for each run. It needs root."""
    return on_ext4(bench, "tiny", 1_000_000, cold=True)


def warm_tiny(bench: Bench) -> Figures:
    """The same, with all of them in memory."""
    return on_ext4(bench, "tiny", 1_000_000, cold=False)


def cold_usr(bench: Bench) -> Figures:
    """Three copies of /usr/share and /usr/include on ext4, mounted anew for each run. It needs root."""
    return on_ext4(bench, "usr", 299_999, cold=True)


def warm_usr(bench: Bench) -> Figures:
    """The same, with all of them in memory."""
    return on_ext4(bench, "usr", 299_999, cold=False)


def to_ext4(bench: Bench, sizes: str, files: int) -> Figures:
    makers = tools(bench, {"bare": lambda folder, source: Bare(folder, source, "", ""),
                           "tar": functools.partial(Tar, width=CORES, depth=4 if sizes == "usr" else 2),
                           "restic": functools.partial(Restic, width=CORES, depth=0)})
    figures = {}
    with mounted_image(bench, image_of(bench, sizes, files)) as source:
        expected = digest(source)
        # The first to write to a sparse image would pay for its blocks.
        image = bench.folder / "target.image"
        mebibytes = 2048 + expected[0] * (8000 if sizes == "tiny" else 25_000) // 2**20
        if not image.exists() or image.stat().st_size != mebibytes * 2**20:
            run("dd", "if=/dev/zero", f"of={image}", "bs=1M", f"count={mebibytes}", "oflag=direct")
        for name, make in makers.items():
            with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
                tool = make(Path(memory), source)
                tool.backup()
                run("mkfs.ext4", "-qF", "-N", 2 * expected[0] + 100_000, "-E", "nodiscard,lazy_itable_init=0", image)
                with mounted_image(bench, image) as target:
                    figures[f"{name}_s"] = timed(lambda: tool.restore(target))
                    figures[f"{name}_s"] += timed(lambda: run("sync", "--file-system", target))
                    assert digest(target) == expected, f"{name} did not restore the source"
    return figures


def restore_tiny(bench: Bench) -> Figures:
    """Restores 250,000 files of up to 1 KiB to a new ext4, with the final sync. It needs root."""
    return to_ext4(bench, "tiny", bench.scaled(250_000))


def restore_usr(bench: Bench) -> Figures:
    """The same for three copies of /usr/share and /usr/include."""
    return to_ext4(bench, "usr", bench.scaled(299_999))


@contextlib.contextmanager
def simfs_mount(bench: Bench, *options: object) -> Iterator[Path]:
    with bench.cluster("--files", bench.scaled(50_000), "--sizes", "tiny", *options, mds=4) as cluster:
        with bench.scratch() as point:
            simfs("mount", cluster, point)
            try:
                yield point
            finally:
                run("umount", "--lazy", point)


def through_mount(bench: Bench, threads: int, *options: object) -> Figures:
    bare = f"remote=1 threads={threads}"
    makers = tools(bench, {"bare": lambda folder, source: Bare(folder, source, bare, bare),
                           "tar": functools.partial(Tar, width=256, depth=3),
                           "restic": functools.partial(Restics, width=64, depth=3)}, "--rescan")
    with simfs_mount(bench, *options) as source:
        return compare(makers, lambda: contextlib.nullcontext(source))


def near(bench: Bench) -> Figures:
    """50,000 tiny files through the simfs mount, at 150 microseconds a request. It needs root."""
    return through_mount(bench, 8 * CORES)


def distant(bench: Bench) -> Figures:
    """The same at 3 ms a request, on servers that are never the limit."""
    return through_mount(bench, min(112 * CORES, 1024), "--latency-us", 3000, "--oss-latency-us", 3000, "--slots", 4096,
                         "--oss-slots", 4096)


BENCHMARKS = (cold_tiny, warm_tiny, cold_usr, warm_usr, restore_tiny, restore_usr, near, distant)
