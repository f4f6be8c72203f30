"""What a restored file costs on a parallel filesystem. Each restore must equal its source. The mounts need root.

Operations are those of all servers, for each file. With --against, another build of Sheaf takes turns too.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator

from harness import BIN, MOST_SECONDS, Bench, Figures, Sheaf, Simfs, Site, run, simfs, summary_in, timed, wait_until
from peers import fresh_ext4
from programs import Background


def distant_by(microseconds: int) -> tuple[object, ...]:
    return "--latency-us", microseconds, "--oss-latency-us", microseconds, "--slots", 512


def for_each_build(bench: Bench, measure: Callable[[Path], Figures]) -> Figures:
    builds = {"": BIN, **({"other_": bench.against} if bench.against else {})}
    return {prefix + name: value for prefix, build in builds.items() for name, value in measure(build).items()}


def sheaf(build: Path, repo: Sheaf, *arguments: object) -> float:
    """The seconds that it took."""
    return timed(lambda: summary_in(run(build / "sheaf", *arguments, "--json", env=repo.env, timeout=MOST_SECONDS).out))


@contextlib.contextmanager
def saved(bench: Bench, files: int, *shape: object) -> Iterator[Site]:
    with bench.site(files, *shape, mds=4, oss=4) as site:
        site.backup(judge=False)
        yield site


@contextlib.contextmanager
def empty(bench: Bench, *servers: object) -> Iterator[Simfs]:
    with bench.cluster("--preset", "empty", *servers, mds=4, oss=4) as cluster:
        yield cluster


@contextlib.contextmanager
def mounted(bench: Bench, cluster: Simfs) -> Iterator[Path]:
    with bench.scratch() as point:
        simfs("mount", "--threads", 2, cluster, point)
        try:
            yield point
        finally:
            run("umount", "--lazy", point)


def operations(site: Site, cluster: Simfs) -> int:
    return sum(server["operations"] for server in site.servers(cluster))


def restore_to_simfs(bench: Bench, site: Site, files: int, through_mount: bool, *servers: object) -> Figures:
    def measure(build: Path) -> Figures:
        with empty(bench, *servers) as target:
            with mounted(bench, target) if through_mount else contextlib.nullcontext(target) as place:
                seconds = sheaf(build, site.repo, "restore", "latest", place)
            each = operations(site, target) / bench.scaled(files)
            simfs("diff", site.source, target, timeout=MOST_SECONDS)
        return {"seconds": seconds, "operations": each}

    return for_each_build(bench, measure)


def plain_calls(bench: Bench, site: Site) -> float:
    """The operations of plain calls that put an owned file with a layout there, sync it, and look at it again."""
    directories, names = 30, [str(number) for number in range(10)]
    with empty(bench) as target, mounted(bench, target) as point:
        for folder in (point / str(number) for number in range(directories)):
            folder.mkdir()
            os.chown(folder, 5, 5)
            os.utime(folder, (5, 5))
            parent = os.open(folder, os.O_PATH)
            for name in names:
                os.mknod(name, 0o100644, dir_fd=parent)
                located = os.open(name, os.O_PATH, dir_fd=parent)
                os.setxattr(f"/proc/self/fd/{located}", "user.simfs.layout", b"extent=eof:1048576:1::1")
                file = os.open(f"/proc/self/fd/{located}", os.O_WRONLY)
                os.write(file, b"bytes")
                os.fchown(file, 5, 5)
                os.utime(file, (5, 5))
                os.fsync(file)
                os.close(file)
                os.close(located)
            os.close(parent)
        time.sleep(1.1)  # the mount's locks lapse
        for folder in (point / str(number) for number in range(directories)):
            parent = os.open(folder, os.O_PATH)
            for name in names:
                os.lstat(name, dir_fd=parent)
            os.close(parent)
        return operations(site, target) / (directories * len(names))


def restore_url(bench: Bench) -> Figures:
    """400,000 tiny files to simfs://, with 4 and 4 servers."""
    with saved(bench, 400_000) as site:
        return restore_to_simfs(bench, site, 400_000, False)


def restore_mount(bench: Bench) -> Figures:
    """6,000 through its mount, beside the operations of plain calls."""
    with saved(bench, 6000) as site:
        return {**restore_to_simfs(bench, site, 6000, True), "plain_operations": plain_calls(bench, site)}


def restore_distant(bench: Bench) -> Figures:
    """The same at 3 ms a request."""
    with saved(bench, 6000) as site:
        return restore_to_simfs(bench, site, 6000, True, *distant_by(3000))


@contextlib.contextmanager
def machine(name: str, cluster: Simfs, point: Path) -> Iterator[list[object]]:
    """The start of a command that runs under that host name, with a mount of its own at `point`."""
    script = 'hostname "$1" && shift && exec "$@"'
    words = ["unshare", "--mount", "--uts", "sh", "-c", script, "-", name, BIN / "simfs", "mount", "-f", "--threads", 2,
             cluster, point]
    with subprocess.Popen(list(map(str, words))) as daemon:
        try:
            wait_until(lambda: str(point) in Path(f"/proc/{daemon.pid}/mounts").read_text(), "the mount")
            yield ["nsenter", "--target", daemon.pid, "--mount", "--uts"]
        finally:
            daemon.terminate()


def fill_from(bench: Bench, site: Site, build: Path, machines: int) -> float:
    with contextlib.ExitStack() as stack:
        target, point = stack.enter_context(empty(bench, *distant_by(1000))), stack.enter_context(bench.scratch())
        first, *others = (stack.enter_context(machine(f"node{number}", target, point)) for number in range(machines))
        folder = stack.enter_context(bench.scratch())
        shared = ("--scratch", folder / "scratch", "--jobs", 1, "--walkers", 4)
        for number, other in enumerate(others):
            command = [*other, build / "sheaf", "join", "--wait", *shared]
            stack.callback(Background(command, folder / f"helper{number}", site.repo.env).kill)
        seconds = timed(lambda: summary_in(run(*first, build / "sheaf", "restore", "latest", point, *shared, "--json",
                                               env=site.repo.env, timeout=MOST_SECONDS).out))
        simfs("diff", site.source, target, timeout=MOST_SECONDS)
    return seconds


def restore_one_directory(bench: Bench) -> Figures:
    """One directory of 100,000 files at 1 ms a request, from one machine and from four. Each has its own mount."""
    files = bench.scaled(100_000)

    def measure(build: Path) -> Figures:
        one, four = (files / fill_from(bench, site, build, machines) for machines in (1, 4))
        return {"one_files_per_s": one, "four_files_per_s": four, "ratio": four / one}

    with saved(bench, 100_000, "--big-directory", files) as site:
        return for_each_build(bench, measure)


def repair(bench: Bench) -> Figures:
    """100,000 files of up to 1 KiB on ext4, of which --overwrite if-changed has to mend one in 100."""
    files = bench.scaled(100_000)
    paths = [f"{number // 2000}/{number // 20}/{number}" for number in range(files)]

    def measure(build: Path) -> Figures:
        with fresh_ext4(bench, "repaired", files, 7000) as root:
            sheaf(build, repo, "restore", "latest", root / "to")
            for path in paths[1::100]:
                os.truncate(root / "to" / path, 0)
            seconds = sheaf(build, repo, "restore", "latest", root / "to", "--overwrite", "if-changed")
            run("diff", "-r", tree, root / "to", timeout=MOST_SECONDS)
        return {"seconds": seconds}

    with bench.scratch() as tree, bench.repository() as repo:
        for number, path in enumerate(paths):
            (tree / path).parent.mkdir(parents=True, exist_ok=True)
            (tree / path).write_bytes(os.urandom(number % 1024))
        repo("backup", tree, timeout=MOST_SECONDS)
        return for_each_build(bench, measure)


BENCHMARKS = (restore_url, restore_mount, restore_distant, restore_one_directory, repair)
