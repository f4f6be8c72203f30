#!/usr/bin/python3
"""Measures the expected end: how far it was from the true one, as a share of the run, from a third of the way on."""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests" / "system"))
from programs import Sheaf, Simfs, simfs  # noqa: E402


def measure(name: str, sheaf: Sheaf, *arguments: object) -> None:
    result = sheaf(*arguments, "--json", code=None, timeout=3600)
    whole = result.summary["seconds"]
    late = [line for line in result.lines("progress") if line["seconds"] >= whole / 3]
    errors = [(line["seconds"] + line["seconds_left"] - whole) / whole for line in late if line["seconds_left"]]
    spread = f"from {min(errors):+.0%} to {max(errors):+.0%}" if errors else "none"
    print(f"{name}: {whole:.0f} s; {len(errors)} of {len(late)} lines had an end; error {spread}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=2_000_000)
    parser.add_argument("--sizes", default="tiny")
    parser.add_argument("--skew", type=int, default=50)
    parser.add_argument("--rate", type=int, default=1000, help="changes a second")
    parser.add_argument("--max-ops", type=int, default=0, help="a cap keeps the pace steady on a busy machine")
    options = parser.parse_args()
    width = ("--jobs", 1, "--walkers", 2, "--max-ops", options.max_ops)
    with tempfile.TemporaryDirectory(prefix="sheaf-") as name:
        folder = Path(name)
        source = Simfs(folder / "source", "--files", options.files, "--sizes", options.sizes, "--skew", options.skew)
        target = Simfs(folder / "target", "--files", 0)
        try:
            sheaf = Sheaf(folder / "sheaf", folder / "repo")
            sheaf("init")
            churn = source.start_churn("--seconds", 1e6, "--rate", options.rate)
            measure("first run", sheaf, "backup", source, *width)
            measure("full run", sheaf, "backup", source, "--full", *width)
            churn.kill()
            for night in (1, 2):
                simfs("churn", source, "--files", options.files // 20, "--seed", night)
                measure(f"night {night}", sheaf, "backup", source, *width)
            measure("restore", sheaf, "restore", "latest", target, *width)
        finally:
            source.stop()
            target.stop()


if __name__ == "__main__":
    main()
