#!/usr/bin/python3
"""Runs the benchmarks of docs/performance.md, with default settings, and checks every result."""

import argparse
import statistics
import sys
import tempfile
import time
import traceback
from pathlib import Path

import commands
import copies
import crowd
import extremes
import failures
import growth
import large
import latency
import mounted
import network
import peers
import rates
import restores
import segments
import simulated
import sparing
import spread
import store_failures
from harness import Bench, Figures

MODULES = (network, mounted, large, commands, crowd, simulated, rates, latency, spread, growth, segments, extremes,
           peers, copies, failures, store_failures, sparing, restores)
BENCHMARKS = {function.__name__: function for module in MODULES for function in module.BENCHMARKS}


def number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def describe(runs: list[Figures]) -> str:
    """Each figure's median, and its range if there were several runs."""
    parts = []
    for name in runs[0]:
        values = [figures[name] for figures in runs]
        spread = f"({number(min(values))}-{number(max(values))})" if len(runs) > 1 else ""
        parts.append(f"{name}={number(statistics.median(values))}{spread}")
    return " ".join(parts)


def main() -> int:
    listing = "\n".join(f"  {name:22}{function.__doc__}" for name, function in BENCHMARKS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=listing, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help="by default all")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the number of files")
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on a disk with 30 GB free")
    parser.add_argument("--no-judge", action="store_true", help="trust a backup's own verdict, to tune faster")
    parser.add_argument("--against", type=lambda path: Path(path).resolve(),
                        metavar="BIN", help="another build, to take turns with")
    options = parser.parse_args()
    if unknown := set(options.names) - set(BENCHMARKS):
        parser.error(f"no such benchmark: {', '.join(sorted(unknown))}")

    failed = False
    with tempfile.TemporaryDirectory(prefix="sheaf-bench-", dir=options.dir) as folder:
        bench = Bench(Path(folder), options.scale, not options.no_judge, options.against)
        for name in options.names or BENCHMARKS:
            try:
                started = time.monotonic()
                figures = describe([BENCHMARKS[name](bench) for _ in range(options.repeat)])
                print(f"{name} ({time.monotonic() - started:.0f} s): {figures}", flush=True)
            except Exception:
                traceback.print_exc(limit=-3)
                print(f"{name}: FAILED", flush=True)
                failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
