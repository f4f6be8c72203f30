#!/usr/bin/env python3
"""Records what Sheaf's commands say while machines fail, as JSON lines for check.py.

Every line gets `at`, the time at which it was read. Once started, the recorder is not affected by
a change of the clock; if the clock is wrong already, --clock-ahead says by how much.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any

Line = dict[str, Any]
POLL_SECONDS = 0.2
QUERY_SECONDS = 20
KILLS_PER_PHASE = 2  # some phases come twice, and some without end


class Recorder:
    def __init__(self, clock_ahead: float) -> None:
        self.origin = time.time() - time.monotonic() - clock_ahead
        self.lock = threading.Lock()

    def now(self) -> float:
        return round(self.origin + time.monotonic(), 3)

    def write(self, line: Line) -> None:
        with self.lock:
            print(json.dumps({"at": self.now(), **line}), flush=True)


def parse(text: str) -> Line:
    return dict(json.loads(text)) if text.startswith("{") else {"type": "text", "text": text.rstrip()}


def query(*command: str) -> list[Line] | None:
    """The command's lines, or None if it gave no answer."""
    try:
        done = subprocess.run(["sheaf", *command, "--json"], capture_output=True, text=True, timeout=QUERY_SECONDS)
    except subprocess.TimeoutExpired:
        return None
    return [parse(text) for text in done.stdout.splitlines()] if done.returncode == 0 else None


def ask_status(scratch: list[str]) -> Line | None:
    """The status line, with the owner of each shard."""
    if not (lines := query("status", *scratch)):
        return None
    shards = {line["shard"]: line["job"] for line in lines if line["type"] == "shard"}
    return {**next(line for line in lines if line["type"] == "status"), "shards": shards}


def children(pid: int, role: str) -> dict[int, str]:
    """The jobs or walkers that a process has started, each with its job's name."""
    listed = subprocess.run(["ps", "-o", "pid=,args=", "--ppid", str(pid)], capture_output=True, text=True)
    rows = [row.split() for row in listed.stdout.splitlines()]
    return {int(row[0]): row[3] for row in rows if row[2:3] == [role]}


def walkers(pid: int) -> list[int]:
    return [walker for job in children(pid, "job") for walker in children(job, "walker")]


def strike(recorder: Recorder, pid: int, how: signal.Signals, fault: str, **more: str) -> None:
    try:
        os.kill(pid, how)
    except ProcessLookupError:
        return
    recorder.write({"type": "fault", "fault": fault, **more})


def signal_all(pids: list[int], how: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, how)


def kill_walkers(recorder: Recorder, pid: int, _: list[str]) -> None:
    draw = random.Random(os.uname().nodename + str(pid))
    while True:
        time.sleep(draw.uniform(1, 7))
        if found := walkers(pid):
            strike(recorder, draw.choice(found), signal.SIGKILL, "kill-walker")


def stop_walker(recorder: Recorder, pid: int, _: list[str]) -> None:
    time.sleep(6)
    before = walkers(pid)
    strike(recorder, before[0], signal.SIGSTOP, "stop-walker")
    while Path(f"/proc/{before[0]}").exists() or len(walkers(pid)) < len(before):
        time.sleep(POLL_SECONDS)
    recorder.write({"type": "replaced"})


def scratch_of(command: list[str]) -> list[str]:
    return command[command.index("--scratch"):][:2] if "--scratch" in command else []


def statuses(command: list[str]) -> Iterator[Line]:
    while True:
        if status := ask_status(scratch_of(command)):
            yield status
        time.sleep(POLL_SECONDS)


def kill_lead(recorder: Recorder, pid: int, command: list[str]) -> None:
    """Kills this machine's job if it leads when a phase is seen to begin."""
    seen: Counter[str] = Counter()
    for phase, lines in groupby((line for line in statuses(command) if line.get("lead")), itemgetter("phase")):
        seen[phase] += 1
        lead = next(lines)["lead"]
        for job, name in children(pid, "job").items():
            if name == lead and seen[phase] <= KILLS_PER_PHASE:
                strike(recorder, job, signal.SIGKILL, "kill-lead", phase=phase, job=name)


def oversleep(recorder: Recorder, pid: int, command: list[str]) -> None:
    """Pauses this machine's part, in the midst of its files, until the run has ended. The walkers wake first."""
    for status in statuses(command):
        jobs, late = children(pid, "job"), walkers(pid)
        if status.get("saved") and set(jobs.values()) & set(status["shards"].values()):
            break
    signal_all([*late, *jobs, pid], signal.SIGSTOP)
    for name in jobs.values():
        recorder.write({"type": "fault", "fault": "lose-machine", "job": name})
    next(line for line in statuses(command) if not line["run"])
    signal_all(late, signal.SIGCONT)
    time.sleep(1)
    signal_all([*jobs, pid], signal.SIGCONT)


def lose_mount(recorder: Recorder, pid: int, command: list[str]) -> None:
    """Once the run has saved LOSE_MOUNT_AT files and this machine has work, its FUSE mount at MOUNT dies and goes."""
    for status in statuses(command):
        working = set(children(pid, "job").values()) & set(status["shards"].values())
        if working and status.get("saved", 0) >= int(os.environ["LOSE_MOUNT_AT"]):
            break
    strike(recorder, int(os.environ["MOUNT_PID"]), signal.SIGKILL, "lose-mount", saved=str(status["saved"]))
    time.sleep(5)
    subprocess.run(["umount", "--lazy", os.environ["MOUNT"]], check=True)


FAULTS = {"kill-walkers": kill_walkers, "stop-walker": stop_walker, "kill-lead": kill_lead, "oversleep": oversleep,
          "lose-mount": lose_mount}


def run(recorder: Recorder, options: argparse.Namespace) -> None:
    recorder.write({"type": "start", "command": options.command[0]})
    with subprocess.Popen(
        ["sheaf", *options.command, "--json"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        for fault in options.fault:
            threading.Thread(target=FAULTS[fault], args=(recorder, process.pid, options.command), daemon=True).start()
        for text in process.stdout or []:
            recorder.write(parse(text))
    recorder.write({"type": "exit", "command": options.command[0], "code": process.returncode})


def watch(recorder: Recorder, options: argparse.Namespace) -> None:
    """Asks for the snapshots and then the status, until a run has been seen to open and close."""
    scratch = ["--scratch", options.scratch] if options.scratch else []
    opened = False
    while True:
        snapshots = None if scratch else query("snapshots")
        asked = recorder.now()
        if status := ask_status(scratch):
            listed = None if snapshots is None else [line["id"] for line in snapshots if line["type"] == "snapshot"]
            recorder.write({**status, "asked": asked, "snapshots": listed})
            if opened and not status["run"]:
                break
            opened = opened or bool(status["run"])
        time.sleep(POLL_SECONDS)
    if not scratch:
        for line in query("snapshots") or []:
            recorder.write(line)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clock-ahead", type=float, default=0, metavar="SECONDS")
    actions = parser.add_subparsers(required=True)
    runner = actions.add_parser("run", help="run one sheaf command")
    runner.add_argument("--fault", action="append", choices=FAULTS, default=[], help="strike its own processes")
    runner.add_argument("command", nargs=argparse.REMAINDER)
    runner.set_defaults(action=run)
    watcher = actions.add_parser("watch", help="poll status and snapshots through one run")
    watcher.add_argument("--scratch", help="of a restore, to watch that")
    watcher.set_defaults(action=watch)
    options = parser.parse_args()
    options.action(Recorder(options.clock_ahead), options)


if __name__ == "__main__":
    main()
