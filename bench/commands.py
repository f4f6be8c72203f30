#!/usr/bin/python3
"""Times each command of finding and upkeep on a repository of a full backup and a night of 1%, and prints a table."""

import argparse
import os
import shlex
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness import Bench, Site, run, simfs
from programs import BIN, environment, wait_until, words


def measure(site: Site, *arguments: object) -> str:
    """Seconds from start to end, seconds of CPU, and MiB. The output is thrown away."""
    started, log = time.monotonic(), site.repo.folder / "errors"
    with log.open("wb") as errors:
        process = subprocess.Popen(words([BIN / "sheaf", *arguments]), env=environment(site.repo.env),
                                   stdout=subprocess.DEVNULL, stderr=errors)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, (arguments, log.read_bytes()[-1000:])
    if arguments[0] in ("check", "prune"):  # Their walkers are not counted.
        return f"{time.monotonic() - started:.1f} | |"
    return f"{time.monotonic() - started:.1f} | {usage.ru_utime + usage.ru_stime:.1f} | {usage.ru_maxrss // 1024}"


def measure_mount(site: Site, path: str) -> str:
    folder = site.repo.folder / "mount"
    folder.mkdir()
    started = time.monotonic()
    mount = site.repo.start("mount", folder)
    try:
        wait_until(folder.is_mount, "the mount")
        run("ls", "-l", (folder / "latest" / path).parent)
        run("cat", folder / "latest" / path)
        return f"{time.monotonic() - started:.1f} | |"
    finally:
        mount.process.send_signal(signal.SIGTERM)
        mount.process.wait()


def measure_all(site: Site, files: int) -> dict[str, str]:
    first = site.repo.backup(site.source, timeout=None)["snapshot"]
    simfs("churn", site.source, "--files", files // 100, "--seed", 1)
    site.repo.backup(site.source)
    found = site.repo("find", "latest", "-0", "--type", "f", "--name", "*7.json", "--min-size", 200).stdout
    file = max(found.split("\0"), key=lambda path: (path.count("/"), path))
    names = {"FIRST": first, "FILE": file, "DIRECTORY": os.path.dirname(file), "OUT": str(site.repo.folder / "out")}
    commands = (
        "snapshots", "key list", "metrics", "skipped latest", "versions FILE", "dump latest FILE",
        "restore latest OUT --path FILE --no-layouts", "ls latest DIRECTORY -l", "ls latest big -l",
        "find latest --name '*7.json'", "find latest -l", "du latest", "du latest --by owner",
        "report latest --output -", "diff FIRST latest",
        "ls latest -R -0", "ls latest -lR", "ls latest --by-id", "dump latest", "check", "check --read-data",
        "forget --keep-last 1", "prune", "prune --max-unused 0")
    rows = {"`mount`, then `ls -l` and `cat` in it": measure_mount(site, file)}
    for command in commands:
        rows[f"`{command}`"] = measure(site, *(names.get(word, word) for word in shlex.split(command)))
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, nargs="+", default=[10_000, 20_000_000])
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on a disk with 5 GB free")
    options = parser.parse_args()
    columns = []
    with tempfile.TemporaryDirectory(prefix="sheaf-commands-", dir=options.dir) as folder:
        for files in options.files:
            with Bench(Path(folder), 1).site(files) as site:
                columns.append(measure_all(site, files))
    print("| Command |", *(f"{files:,} files: s | CPU s | MiB |" for files in options.files))
    for command in columns[0]:
        print(f"| {command} |", *(f"{column[command]} |" for column in columns))


if __name__ == "__main__":
    main()
