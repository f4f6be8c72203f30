"""Sheaf beside other tools, tuned as their experts would. Figures are files a second, with the final sync.

Every tool's result is restored, and compared with the source by the names and bytes of its regular files.
SHEAF_TOOLS="sheaf tar tar:128:3" runs only those; the numbers are another width and depth.
"""

import contextlib
import hashlib
import math
import multiprocessing
import os
import random
import stat
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, ContextManager, Iterator, Sequence

from harness import MOST_SECONDS, Bench, Figures, run, simfs, summary_in, timed
from programs import BIN

CORES = len(os.sched_getaffinity(0))
TOP_DIRECTORIES = 64
ROOM_FOR_A_FILE = 22_000


def make_part(root: Path, files: int, part: int) -> None:
    """A fifth of the files are in one directory. Sizes have a median of 4 KiB, and contents compress 2:1."""
    chance = random.Random(part)
    for i in range(files // TOP_DIRECTORIES):
        directory = root / "big" if i % 24 < 5 else root / f"top{part}" / f"set{i // 480}" / f"run{i // 24}"
        directory.mkdir(parents=True, exist_ok=True)
        size = min(1 << 20, int(chance.lognormvariate(math.log(4096), 1.7)))
        contents = b"".join(chance.randbytes(128) + b"measured" * 16 for _ in range(size // 256 + 1))
        (directory / f"file-{part}-{i}").write_bytes(contents[:size])


@contextlib.contextmanager
def mounted_image(bench: Bench, image: Path, point: Path | None = None) -> Iterator[Path]:
    with contextlib.nullcontext(point) if point else bench.scratch() as root:
        device = run("losetup", "--find", "--show", "--direct-io=on", image).stdout.strip()
        try:
            run("mount", device, root)
        finally:
            run("losetup", "--detach", device)  # takes effect once it is unmounted
        try:
            (root / "files").mkdir(exist_ok=True)
            yield root / "files"
        finally:
            run("umount", root, timeout=MOST_SECONDS)


def fresh_ext4(bench: Bench, name: str, files: int, room: int = ROOM_FOR_A_FILE) -> ContextManager[Path]:
    """An empty filesystem with room for that many files, on the same disk, in place of the last of that name.

    Deleting files one by one can take seven times as long as making them. The image is written out once, so that
    no tool pays for allocating it.
    """
    image = bench.folder / f"{name}-{files}.image"
    if not image.exists():
        blocks = (2**30 + files * room) // 2**26
        run("dd", "if=/dev/zero", f"of={image}", "bs=64M", f"count={blocks}", "oflag=direct", timeout=MOST_SECONDS)
    run("mkfs.ext4", "-qF", "-N", 2 * files + 10_000, "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=1", image)
    return mounted_image(bench, image)


def local_tree(bench: Bench) -> ContextManager[Path]:
    files = bench.scaled(480_000)
    image = bench.folder / f"source-{files}.image"
    if not image.exists():
        with fresh_ext4(bench, "source", files) as root, multiprocessing.Pool(CORES) as pool:
            pool.starmap(make_part, [(root, files, part) for part in range(TOP_DIRECTORIES)])
    return mounted_image(bench, image)


def entries(root: Path, depth: int = 2) -> list[str]:
    """What lies that many levels down, and the files above it: between them, everything."""
    deepest = "." + "/*" * depth
    found = run("find", "-mindepth", 1, "-maxdepth", depth, "(", "-path", deepest, "-o", "!", "-type", "d", ")",
                "-print0", cwd=root)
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


def evict_file(path: str) -> None:
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def evict(root: Path) -> None:
    """Takes the contents of synced files out of the page cache: nobody restores what they have just written."""
    with multiprocessing.Pool(CORES) as pool:
        pool.map(evict_file, run("find", root, "-type", "f", "-print0").stdout.split("\0")[:-1])


class Tool:
    """Keeps its backup of `source` in `folder`. A second backup() finds that nothing has changed.

    It does `width` things at once. Shards are dealt what lies `depth` levels down.
    """

    mirrors = False  # it stores a file for each file

    def __init__(self, folder: Path, source: Path, width: int, depth: int) -> None:
        self.folder, self.source, self.width, self.depth = folder, source, width, depth
        self.store = folder / "store"
        self.env = {"XDG_CACHE_HOME": str(folder / "cache"), "TMPDIR": str(folder), "RESTIC_PASSWORD": "x",
                    "SHEAF_PASSWORD": "x", "BORG_PASSPHRASE": "x", "BORG_BASE_DIR": str(folder),
                    "RCLONE_CONFIG": "/dev/null"}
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
        found = sorted(entries(self.source, self.depth))
        for shard in range(self.width):
            Path(f"{self.store}/{shard}.list").write_bytes(os.fsencode("\0".join([*found[shard::self.width], ""])))

    def make_shared_directories(self, target: Path) -> None:
        """Shards that make the same directory at once trip over each other."""
        for directory in {os.path.dirname(entry) for entry in entries(self.source, self.depth)}:
            (target / directory).mkdir(parents=True, exist_ok=True)

    def prepare(self) -> None:
        """What is not timed."""

    def backup(self) -> None:
        raise NotImplementedError

    def restore(self, target: Path) -> None:
        raise NotImplementedError


class Ours(Tool):
    def __init__(self, folder: Path, source: Path, width: int, depth: int, programs: Path = BIN,
                 later_options: Sequence[str] = ()) -> None:
        self.command = [programs / "sheaf", "--json", "--quiet", "--repo", folder / "store"]
        self.options: Sequence[str] = ()
        self.later_options = later_options
        super().__init__(folder, source, width, depth)

    def prepare(self) -> None:
        self.call(*self.command, "init")

    def backup(self) -> None:
        summary_in(run(*self.command, "backup", self.source, *self.options, env=self.env, timeout=MOST_SECONDS).out)
        self.options = self.later_options

    def restore(self, target: Path) -> None:
        # A local target takes no layouts, which makes a restore of the simfs mount partial.
        restore = run(*self.command, "restore", "latest", target, env=self.env, code=None, timeout=MOST_SECONDS)
        assert restore.code in (0, 3), restore.stderr
        summary_in(restore.out)


class Restic(Tool):
    def restic(self, *arguments: object) -> None:
        self.call("restic", "--repo", self.store, "-o", f"local.connections={self.width}", "--quiet", *arguments)

    def prepare(self) -> None:
        self.restic("init")

    def backup(self) -> None:
        self.restic("backup", "--read-concurrency", self.width, "--no-scan", "--pack-size=64", "--no-extra-verify", ".")

    def restore(self, target: Path) -> None:
        self.restic("restore", "latest", "--target", target)


class Restics(Restic):
    """One restic walks with one thread, which is slow on a server. Here each shard has a restic of its own."""

    def prepare(self) -> None:
        self.in_shards('restic --repo "$0" --quiet init')

    def backup(self) -> None:
        self.deal_shards()
        self.in_shards('restic --repo "$0" --quiet backup --read-concurrency 8 --no-scan --no-extra-verify '
                       '--group-by host --files-from-raw "$0.list"')

    def restore(self, target: Path) -> None:
        self.in_shards('restic --repo "$0" --quiet restore latest --target .', target)


class Tar(Tool):
    """With no catalog and no encryption."""

    def backup(self) -> None:
        self.deal_shards()
        self.in_shards('out=$0.full; [ ! -e "$out" ] || out=$0.later; '
                       'tar --create --use-compress-program="zstd -1" --warning=no-file-ignored '
                       '--listed-incremental="$0.times" --no-check-device --null --files-from="$0.list" --file="$out"')

    def restore(self, target: Path) -> None:
        self.make_shared_directories(target)
        self.in_shards('tar --extract --zstd --file="$0.full"', target)


class Borg(Tool):
    def prepare(self) -> None:
        self.in_shards('borg init --encryption=repokey "$0"')

    def backup(self) -> None:
        self.deal_shards()
        # It fails if an argument is not UTF-8.
        self.in_shards('find -files0-from "$0.list" -print0 | borg create --compression=zstd,1 --noflags --noacls '
                       '--noxattrs --paths-from-stdin --paths-delimiter="\\0" "$0::{now:%s.%f}"')

    def restore(self, target: Path) -> None:
        self.make_shared_directories(target)
        self.in_shards('borg extract "$0::$(borg list --short --last 1 "$0")"', target)


class Fpsync(Tool):
    mirrors = True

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


@dataclass
class Tuning:
    kind: type[Tool]
    width: int = CORES
    depth: int = 2

    @property
    def name(self) -> str:
        return "sheaf" if self.kind is Ours else self.kind.__name__.lower()


def measure(bench: Bench, source: Path, expected: tuple[int, int], tuning: Tuning) -> Figures:
    files = expected[0]
    with fresh_ext4(bench, "mirror", files) if tuning.kind.mirrors else bench.scratch() as folder:
        tool = tuning.kind(folder, source, tuning.width, tuning.depth)
        figures = {"full": files / with_sync(tool.backup)}
        if not tool.mirrors:
            figures["mib"] = int(run("du", "-sb", tool.store).stdout.split()[0]) / 2**20
        figures["same"] = files / with_sync(tool.backup)
        evict(folder)
        with fresh_ext4(bench, "target", files) as target:
            figures["restore"] = files / with_sync(tool.restore, target)
            assert digest(target) == expected, f"{tuning.name} did not restore the source"
    print(tuning.name, *(f"{name}={value:.0f}" for name, value in figures.items()), file=sys.stderr, flush=True)
    return figures


def chosen(usual: list[Tuning]) -> dict[str, Tuning]:
    by_name = {tuning.name: tuning for tuning in usual}
    tunings = {}
    for wish in os.environ.get("SHEAF_TOOLS", "").split():
        name, *numbers = wish.split(":")
        tunings[wish] = Tuning(by_name[name].kind, *map(int, numbers)) if numbers else by_name[name]
    return tunings or by_name


def compare(bench: Bench, source: Path, usual: list[Tuning]) -> Figures:
    tunings, expected = chosen(usual), digest(source)
    return {f"{label}_{name}": value for label, tuning in tunings.items()
            for name, value in measure(bench, source, expected, tuning).items()}


def local(bench: Bench) -> Figures:
    """480,000 files on ext4, warm: Sheaf, restic, tar, borg, fpsync and rclone. It needs root."""
    with local_tree(bench) as source:
        figures = compare(bench, source, [Tuning(kind) for kind in (Ours, Restic, Tar, Borg, Fpsync, Rclone)])
    return {**figures, "disk_mib_s": bench.disk_rate() / 2**20}


def mounted(bench: Bench) -> Figures:
    """100,000 files through the simfs mount: the same tools. It needs root."""
    tunings = [Tuning(Ours), Tuning(Tar, 256, 3), Tuning(Rclone, 64), Tuning(Restics, 64, 3), Tuning(Borg, 64, 3),
               Tuning(Fpsync, 128)]
    with bench.cluster("--files", bench.scaled(100_000), "--sizes", "small", mds=4) as cluster:
        with bench.scratch() as mount:
            simfs("mount", cluster, mount)
            try:
                figures = compare(bench, mount, tunings)
            finally:
                run("fusermount3", "-uz", mount)
    return {name: value for name, value in figures.items() if name.endswith(("_full", "_same"))}


BENCHMARKS = (local, mounted)
