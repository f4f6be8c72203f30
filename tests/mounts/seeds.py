#!/usr/bin/python3
"""Backs up real filesystems under seeded churn and faults, and judges each snapshot (oracle.py).

The users act between Sheaf's own system calls, so a seed with one walker nearly always repeats itself.
With --churn they go by the clock instead, on a larger tree, with no faults and nothing preloaded.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import multiprocessing
import os
import shlex
import shutil
import sys
import tempfile
import traceback
from pathlib import Path
from typing import NamedTuple

from oracle import Fault
from trial import ACCOUNTS, FAULTS, Failure, Folders, Plan, Trial, draw_plan
from users import HARSH, ORDINARY
from volumes import KINDS, keep_mounts_private, volume

BIN = Path(os.environ.get("SHEAF_BIN", Path(__file__).resolve().parents[2] / "build" / "bin"))


class Outcome(NamedTuple):
    seed: int
    plan: Plan
    faults: list[Fault]
    tally: collections.Counter[str]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=100, help="how many")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seed", type=int, help="only this one")
    parser.add_argument("--repeat", type=int, default=1, help="run each seed so often")
    parser.add_argument("--processes", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--filesystem", help=f"one of {', '.join(KINDS)}, or the path of any directory")
    parser.add_argument("--users-at", type=Path, help="the same directory through another mount, where users work")
    parser.add_argument("--account", choices=ACCOUNTS)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, help="these, or none, in place of the seed's")
    parser.add_argument("--without", nargs="+", default=[], choices=HARSH, help="leave these programs out")
    parser.add_argument("--cold", action="store_true", help="no file is cached, and three are large")
    parser.add_argument("--churn", choices=["ordinary", "harsh"])
    parser.add_argument("--rate", type=float, default=200, help="with --churn: changes a second")
    parser.add_argument("--files", type=int, default=3000, help="with --churn")
    parser.add_argument("--max-ops", type=int, default=2000, help="with --churn: the cap that makes passes long")
    parser.add_argument("--patience", type=float, default=300, help="seconds after which a run counts as hung")
    parser.add_argument("--ignore", nargs="+", default=[], metavar="KIND", help="do not show these kinds of failure")
    parser.add_argument("--traces", type=Path, help="write the calls, changes and snapshots of failed seeds here")
    parser.add_argument("--sheaf", type=Path, default=BIN / "sheaf", help="the program to test")
    return parser.parse_args()


def plan_for(seed: int, options: argparse.Namespace) -> Plan:
    plan = draw_plan(seed)
    if options.churn:
        plan = Plan(plan.filesystem, plan.account, options.files // 10, options.files, large=1, nights=2, walkers=2,
                    max_ops=options.max_ops, mix=ORDINARY if options.churn == "ordinary" else HARSH,
                    steps_per_second=options.rate)
    mix = {name: weight for name, weight in plan.mix.items() if name not in options.without}
    filesystem, account = options.filesystem or plan.filesystem, options.account or plan.account
    if filesystem == "simfs":  # its mount is for one account, and has no log
        account = "root"
    return dataclasses.replace(
        plan, filesystem=filesystem, account=account,
        faults=plan.faults if options.faults is None else tuple(options.faults), mix=mix or {"create": 1},
        patience_seconds=options.patience, cold=options.cold, large=3 if options.cold else plan.large)


def run_seed(options: argparse.Namespace, programs: Path, seed: int) -> Outcome:
    plan, faults = plan_for(seed, options), []
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="sheaf-", dir="/dev/shm")))
        scratch.chmod(0o755)
        folder = stack.enter_context(volume(str(options.users_at or plan.filesystem), scratch, programs))
        seen = Path(plan.filesystem, folder.name) if options.users_at else folder
        trial = Trial(seed, plan, Folders(programs, folder, seen / "source", scratch))
        try:
            trial.run()
        except Failure as failure:
            faults = failure.faults
        except Exception:
            faults = [Fault("exception", traceback.format_exc())]
    if faults and options.traces:
        options.traces.mkdir(parents=True, exist_ok=True)
        lines = [str(plan), *trial.tree.trace, *(f"FAULT {kind}: {text}" for kind, text in faults), ""]
        (options.traces / f"{seed}.txt").write_text("\n".join(lines))
    return Outcome(seed, plan, faults, trial.tally)


def replay_command(seed: int, options: argparse.Namespace) -> str:
    words = [sys.argv[0], *sys.argv[1:], "--seed", str(seed), "--repeat", "5"]
    return shlex.join(words if options.traces else [*words, "--traces", "traces"])


def main() -> int:
    options = parse()
    os.umask(0o022)
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    seeds = [options.seed] if options.seed is not None else range(options.first, options.first + options.seeds)
    failed: dict[str, list[int]] = collections.defaultdict(list)
    tally: collections.Counter[str] = collections.Counter()
    # Copies, so that a plain user can run them, and a new build does not change them halfway.
    with tempfile.TemporaryDirectory(prefix="sheaf-programs-") as programs:
        os.chmod(programs, 0o755)
        for program in (options.sheaf, options.sheaf.with_name("simfs"), BIN / "lockstep.so"):
            shutil.copy(program, programs)
        context = multiprocessing.get_context("fork")
        with concurrent.futures.ProcessPoolExecutor(options.processes, context, keep_mounts_private) as pool:
            work = functools.partial(run_seed, options, Path(programs))
            for seed, plan, faults, counts in pool.map(work, [seed for seed in seeds for _ in range(options.repeat)]):
                tally += counts + collections.Counter({"seeds": 1, "seeds failed": bool(faults)})
                for kind, text in dict(reversed(faults)).items():
                    failed[kind].append(seed)
                    if kind not in options.ignore:
                        print(f"seed {seed} ({plan.filesystem}, {plan.account}, {plan.jobs * plan.walkers} walkers, "
                              f"faults {list(plan.faults)}): {kind}: {text}", flush=True)
    print(", ".join(f"{name}: {count}" for name, count in sorted(tally.items())))
    for kind, examples in sorted(failed.items()):
        print(f"FAILED: {kind} in {len(examples)} seeds: {' '.join(map(str, examples[:12]))}")
    if failed:
        print("To replay one:", replay_command(min(examples[0] for examples in failed.values()), options))
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
