"""Sheaf beside other tools, tuned as their experts would. Figures are files a second, with the final sync.

Every tool's result is restored, and compared with the source by the names and bytes of its regular files.
"""

import hashlib
import math
import multiprocessing
import os
import random
import stat
from pathlib import Path
from typing import Callable

from harness import MOST_SECONDS, Bench, Figures, Sheaf, run, simfs, timed

CORES = len(os.sched_getaffinity(0))
TOP_DIRECTORIES = 64


def make_part(root: Path, files: int, part: int) -> None:
    """A fifth of the files are in one directory. Sizes have a median of 4 KiB, and contents compress 2:1."""
    chance = random.Random(part)
    for i in range(files // TOP_DIRECTORIES):
        directory = root / "big" if i % 24 < 5 else root / f"top{part}" / f"set{i // 480}" / f"run{i // 24}"
        directory.mkdir(parents=True, exist_ok=True)
        size = min(1 << 20, int(chance.lognormvariate(math.log(4096), 1.7)))
        contents = b"".join(chance.randbytes(128) + b"measured" * 16 for _ in range(size // 256 + 1))
        (directory / f"file-{part}-{i}").write_bytes(contents[:size])


def local_tree(bench: Bench) -> Path:
    root = bench.folder / "local-tree"
    if not root.exists():
        with multiprocessing.Pool(CORES) as pool:
            pool.starmap(make_part, [(root, bench.scaled(480_000), part) for part in range(TOP_DIRECTORIES)])
    return root


def entries(root: Path) -> list[str]:
    """What lies two levels down, and the files above it: between them, everything."""
    found = run("find", "-mindepth", 1, "-maxdepth", 2, "(", "-path", "./*/*", "-o", "!", "-type", "d", ")", "-print0",
                cwd=root)
    return found.stdout.split("\0")[:-1]


def digest_entry(root: Path, entry: str) -> tuple[int, int]:
    top = os.path.join(root, entry)
    below = [] if os.path.islink(top) else [os.path.join(at, name) for at, _, names in os.walk(top) for name in names]
    files = [path for path in [top, *below] if stat.S_ISREG(os.lstat(path).st_mode)]
    digests = (hashlib.sha256(os.fsencode(path[len(str(root)):]) + Path(path).read_bytes()) for path in files)
    return len(files), sum(int.from_bytes(digest.digest(), "big") for digest in digests)


def digest(root: Path) -> tuple[int, int]:
    """How many regular files there are, and a sum over their names and bytes. It also warms the cache."""
    with multiprocessing.Pool(2 * CORES) as pool:
        parts = pool.starmap(digest_entry, [(root, entry) for entry in entries(root)])
    return sum(count for count, _ in parts), sum(total for _, total in parts)


class Tool:
    """Keeps its backup of `source` in `folder`. A second backup() finds that nothing has changed."""

    def __init__(self, folder: Path, source: Path, width: int) -> None:
        self.folder, self.source, self.width = folder, source, width
        self.store = folder / "store"
        self.env = {"XDG_CACHE_HOME": str(folder / "cache"), "TMPDIR": str(folder), "RESTIC_PASSWORD": "x",
                    "BORG_PASSPHRASE": "x", "BORG_BASE_DIR": str(folder), "RCLONE_CONFIG": "/dev/null"}
        self.store.mkdir()
        self.prepare()

    def call(self, *command: object, cwd: Path | None = None) -> None:
        run(*command, env=self.env, cwd=cwd or self.source, timeout=MOST_SECONDS)

    def in_shards(self, script: str, cwd: Path | None = None) -> None:
        """Runs the script for all shards at once. $0 is where the shard's own files start."""
        shards = "".join(f"{self.store}/{shard}\0" for shard in range(self.width))
        run("xargs", "-0", "-n1", f"-P{self.width}", "sh", "-ec", script, input=os.fsencode(shards), env=self.env,
            cwd=cwd or self.source, timeout=MOST_SECONDS)

    def deal_shards(self) -> None:
        found = sorted(entries(self.source))
        for shard in range(self.width):
            Path(f"{self.store}/{shard}.list").write_bytes(os.fsencode("\0".join(found[shard::self.width])))

    def prepare(self) -> None:
        """What is not timed."""

    def backup(self) -> None:
        raise NotImplementedError

    def restore(self, target: Path) -> None:
        raise NotImplementedError


class Ours(Tool):
    def prepare(self) -> None:
        self.repo = Sheaf(self.folder, self.store)
        self.repo("init")

    def backup(self) -> None:
        self.repo("backup", self.source, timeout=MOST_SECONDS)

    def restore(self, target: Path) -> None:
        # A local target takes no layouts, which makes a restore of the simfs mount partial.
        assert self.repo("restore", "latest", target, code=None, timeout=MOST_SECONDS).code in (0, 3)


class Restic(Tool):
    def restic(self, *arguments: object) -> None:
        self.call("restic", "--repo", self.store, "-o", f"local.connections={self.width}", "--quiet", *arguments)

    def prepare(self) -> None:
        self.restic("init")

    def backup(self) -> None:
        self.restic("backup", "--read-concurrency", self.width, "--no-scan", "--pack-size=64", "--no-extra-verify", ".")

    def restore(self, target: Path) -> None:
        self.restic("restore", "latest", "--target", target)


class Tar(Tool):
    """With no catalog and no encryption."""

    def backup(self) -> None:
        self.deal_shards()
        self.in_shards('out=$0.full; [ ! -e "$out" ] || out=$0.later; '
                       'tar --create --use-compress-program="zstd -1" --warning=no-file-ignored '
                       '--listed-incremental="$0.times" --no-check-device --null --files-from="$0.list" --file="$out"')

    def restore(self, target: Path) -> None:
        # Shards that make the same directory at once trip over each other.
        for entry in filter(lambda entry: entry.is_dir(follow_symlinks=False), os.scandir(self.source)):
            (target / entry.name).mkdir()
        self.in_shards('tar --extract --zstd --file="$0.full"', target)


class Borg(Tool):
    def prepare(self) -> None:
        self.in_shards('borg init --encryption=repokey "$0"')

    def backup(self) -> None:
        self.deal_shards()
        self.in_shards('xargs -0 -s 2000000 -a "$0.list" borg create --compression=zstd,1 --noflags "$0::{now:%s.%f}"')

    def restore(self, target: Path) -> None:
        self.in_shards('borg extract "$0::$(borg list --short --last 1 "$0")"', target)


class Fpsync(Tool):
    def copy(self, source: Path, target: Path) -> None:
        self.call("fpsync", "-n", self.width, "-f", 500, "-t", self.folder / "queue", f"{source}/", f"{target}/")

    def backup(self) -> None:
        self.copy(self.source, self.store)

    def restore(self, target: Path) -> None:
        self.copy(self.store, target)


class Rclone(Fpsync):
    def copy(self, source: Path, target: Path) -> None:
        self.call("rclone", "copy", "--quiet", "--inplace", f"--transfers={2 * self.width}",
                  f"--checkers={2 * self.width}", source, target)


def with_sync(action: Callable[..., None], *arguments: Path) -> float:
    os.sync()
    return timed(lambda: action(*arguments)) + timed(os.sync)


def compare(bench: Bench, source: Path, tools: list[type[Tool]], width: int, restores: bool = True) -> Figures:
    expected = digest(source)
    figures: Figures = {}
    for kind in tools:
        name = "sheaf" if kind is Ours else kind.__name__.lower()
        with bench.scratch() as folder:
            tool, target = kind(folder, source, width), folder / "restored"
            target.mkdir()
            figures[f"{name}_full"] = expected[0] / with_sync(tool.backup)
            if kind in (Ours, Restic):
                figures[f"{name}_mib"] = int(run("du", "-sb", tool.store).stdout.split()[0]) / 2**20
            figures[f"{name}_same"] = expected[0] / with_sync(tool.backup)
            seconds = with_sync(tool.restore, target)
            if restores:
                figures[f"{name}_restore"] = expected[0] / seconds
            assert digest(target) == expected, f"{name} did not restore the source"
            doomed = [top / entry for top in (target, tool.store) for entry in os.listdir(top)]
            run("xargs", "-0", "-n1", f"-P{CORES}", "rm", "-rf", input=b"\0".join(map(os.fsencode, doomed)))
    return figures


def local(bench: Bench) -> Figures:
    """480,000 files on the local disk, warm: Sheaf, restic and sharded tar."""
    return compare(bench, local_tree(bench), [Ours, Restic, Tar], CORES)


def slower(bench: Bench) -> Figures:
    """The same files: sharded borg, rclone and fpsync."""
    return compare(bench, local_tree(bench), [Borg, Rclone, Fpsync], CORES)


def mounted(bench: Bench) -> Figures:
    """30,000 files through the simfs mount.

    restic would take many minutes, and borg fails on names that are not UTF-8.
    """
    with bench.cluster("--files", bench.scaled(30_000), "--sizes", "small", mds=4) as cluster, bench.scratch() as mount:
        simfs("mount", cluster, mount)
        try:
            return compare(bench, mount, [Ours, Rclone, Tar, Fpsync], 2 * CORES, restores=False)
        finally:
            run("fusermount3", "-uz", mount)


BENCHMARKS = (local, slower, mounted)
