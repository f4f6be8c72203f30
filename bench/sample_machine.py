#!/usr/bin/python3
"""Records what this machine does, for bench/time_table.py, until it is ended.

    bench/sample_machine.py DIR          its cores, network, disks and programs, into DIR/machine.jsonl
    bench/sample_machine.py DIR SOURCE   how busy the servers of that simfs are, into DIR/source.jsonl
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable

Sample = dict[str, Any]
PROGRAMS = ("sheaf", "simfs", "minio", "etcd")
TICK = os.sysconf("SC_CLK_TCK")


def role_of(pid: str) -> str:
    """Such as "sheaf walker". It is empty for other programs."""
    with open(f"/proc/{pid}/cmdline", "rb") as file:
        words = file.read().decode(errors="replace").split("\0")
    program = os.path.basename(words[0])
    return f"{program} {words[1]}" if program in PROGRAMS else ""


class Machine:
    """Each sample has the amounts since the one before."""

    def __init__(self) -> None:
        self.totals: dict[tuple[str, str], float] = {}
        self.sample()

    def sample(self) -> Sample:
        totals: dict[tuple[str, str], float] = {}
        user, nice, system, idle, disk, irq, softirq, stolen = (
            int(ticks) / TICK for ticks in Path("/proc/stat").read_text().split()[1:9])
        cores = {"busy": user + nice + system + irq + softirq, "idle": idle, "disk": disk, "stolen": stolen}
        totals |= {("", name): seconds for name, seconds in cores.items()}
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
            device, counts = line.split(":")[0].strip(), line.split(":")[1].split()
            if device != "lo":
                totals |= {("", f"{device} {name}"): int(counts[i]) for name, i in
                           (("bytes in", 0), ("packets in", 1), ("bytes out", 8), ("packets out", 9))}
        peaks: Counter[str] = Counter()
        for pid in filter(str.isdigit, os.listdir("/proc")):
            # A process may end at any time.
            with contextlib.suppress(OSError, IndexError):
                if role := role_of(pid):
                    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                    totals[pid, f"{role} user"], totals[pid, f"{role} system"] = (int(n) / TICK for n in fields[11:13])
                    peak = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])
                    peaks[role] = max(peaks[role], peak >> 10)
        gains: dict[str, float] = {}
        for key, total in totals.items():
            if gain := round(total - self.totals.get(key, 0), 2):
                gains[key[1]] = round(gains.get(key[1], 0) + gain, 2)
        self.totals = totals
        return {"gains": gains, "peak_MiB": peaks}


def sample_source(url: str) -> Sample:
    stats = json.loads(subprocess.run(["simfs", "stats", url, "--json"], stdout=subprocess.PIPE).stdout or "{}")
    servers = [server for server in stats.get("servers", []) if server["kind"] == "mds" and server["up"]]
    return {"busy_seconds": {server["name"]: round(server["busy_seconds"], 2) for server in servers},
            "capacity": sum(server["slots"] * 1e6 / server["latency_us"] for server in servers)}


def record(path: Path, sample: Callable[[], Sample], interval: float) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a", buffering=1) as out:
        while True:
            time.sleep(interval)
            out.write(json.dumps(sample() | {"time": round(time.time(), 3)}, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    match sys.argv[1:]:
        case [folder]:
            record(Path(folder, "machine.jsonl"), Machine().sample, 0.5)
        case [folder, source]:
            record(Path(folder, "source.jsonl"), lambda: sample_source(source), 1)
        case _:
            sys.exit(__doc__)
