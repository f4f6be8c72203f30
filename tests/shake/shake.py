#!/usr/bin/python3
"""Runs tests many times while their processes lag at random, and prints each failure with its rate.

  shake -n 100 tests/system/runs/test_running.py::test_paused_job_is_replaced
  shake -n 20 --since main                    the system tests that are new or have changed
  shake -n 1                                  all system tests
  shake build/bin/posix_test -k Writers       C++ tests, one case at a time

Run it as root, from the project's root, after a build. Other arguments go to pytest. It exits with 1 if a test failed.

It does in every run what a busy machine does seldom. A sound test only takes longer.
- Each process of a test, the test's own and its servers too, has calm spells and lagging ones. While it lags, all of
  its threads or half of them run for a few milliseconds at a time, and stand still in between.
- So does the disk below the workers' filesystems, which is shake's own.
- In its first run and every fourth, a test wakes three seconds late from wait_for and wait_until.
"""

import argparse
import ctypes
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from slow_disk import slow_disk

CLONE_NEWNS = 0x20000
HERE = Path(__file__).resolve().parent


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter,
                                     allow_abbrev=False)
    parser.add_argument("-n", type=int, default=20, help="runs of each test (20)")
    parser.add_argument("-j", type=int, default=2 * len(os.sched_getaffinity(0)), help="runs at once (2 for each core)")
    parser.add_argument("--since", metavar="COMMIT", help="only the tests that differ from that commit's")
    parser.add_argument("--longest-pause", type=float, default=1, metavar="SECONDS", help="(1)")
    options, for_pytest = parser.parse_known_args()
    if os.geteuid() != 0 or not Path("tests/system").exists():
        sys.exit("shake: run it as root, from the project's root")
    if options.since and subprocess.run(["git", "rev-list", "--quiet", "-1", options.since, "--"]).returncode != 0:
        return 2
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0 or subprocess.run(["mount", "--make-rprivate", "/"]).returncode != 0:
        sys.exit("shake: cannot have mounts of its own")
    with tempfile.TemporaryDirectory() as folder, slow_disk(Path(folder, "disk")) as disk:
        # With process ids of their own, the lags reach no other program, and nothing outlives the run.
        apart = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", '"$@"; exit', "-"]
        pytest = [sys.executable, "-m", "pytest", "-p", "shake_plugin", "-p", "no:cacheprovider", f"-n{options.j}",
                  "--dist=loadgroup", "--tb=short", "--no-summary", f"--basetemp={disk}/t", f"--repeats={options.n}",
                  f"--longest-pause={options.longest_pause}", f"--shake-folder={folder}",
                  *([f"--since={options.since}"] if options.since else [])]
        env = {**os.environ, "PYTHONPATH": f"{HERE}:{HERE.parent / 'system'}", "PYTHONDONTWRITEBYTECODE": "1"}
        return subprocess.run([*apart, *pytest, *for_pytest], env=env).returncode


if __name__ == "__main__":
    sys.exit(main())
