#!/usr/bin/env python3
"""Prints a digest of every night that backup_test and catchup_test make, under the name of its test.

A change that is meant to keep behaviour must leave the output as it is:

    tests/night_digests.py > /tmp/before; (edit and build); tests/night_digests.py | diff /tmp/before -

A line has the night's mode and verdict, and hashes of its counters, its manifest, and each table by its number.
SHEAF_SEEDS sets how many seeds each seeded test takes. The exit code is 1 if a test fails.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAMS = ("catchup_test", "backup_test")
SHARDS = 32
STARTED = "[ RUN      ] "


def run_shard(program: Path, shard: int) -> subprocess.CompletedProcess[str]:
    settings = {"SHEAF_DIGESTS": "1", "GTEST_TOTAL_SHARDS": str(SHARDS), "GTEST_SHARD_INDEX": str(shard)}
    return subprocess.run([program], env=os.environ | settings, stdout=subprocess.PIPE, text=True, errors="replace")


def nights_in(output: str) -> list[tuple[str, str]]:
    nights, test = [], ""
    for line in output.splitlines():
        if line.startswith(STARTED):
            test = line.removeprefix(STARTED)
        elif line.startswith("night "):
            nights.append((test, line))
    return nights


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin",
                        help="the folder of the test programs")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="processes at once")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        started = [pool.submit(run_shard, arguments.bin / name, shard) for name in PROGRAMS for shard in range(SHARDS)]
    shards = [each.result() for each in started]
    # Some tests run their seeds on several threads, so the order of lines means nothing.
    for test, line in sorted(night for shard in shards for night in nights_in(shard.stdout)):
        print(test, line)
    failed = [shard for shard in shards if shard.returncode != 0]
    for shard in failed:
        print(*(line for line in shard.stdout.splitlines() if not line.startswith("night ")), sep="\n", file=sys.stderr)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
