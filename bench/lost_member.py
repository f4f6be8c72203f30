#!/usr/bin/python3
"""Silently cuts one of six MinIO members off during a backup, and times the stall. It needs root, and minio on PATH.

All runs on this machine, in network namespaces. Beside the backup, curl starts a write of a pack's size to a surviving
member twice a second. The first of those to succeed shows how long MinIO itself stood still.
MINIO_CONN_USER_TIMEOUT=10m gives MinIO's default in place of the setting of site.sh.

With --locks no backup runs. curl writes through the member as it is lost, and then repeats the unanswered writes
through another, beside writes under new keys.
"""

import argparse
import concurrent.futures
import contextlib
import json
import re
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

BENCH = Path(__file__).resolve().parent
sys.path.insert(0, str(BENCH.parent / "tests" / "system"))
from cluster import Hosts  # noqa: E402
from programs import Background, Sheaf, Simfs, run, wait_until  # noqa: E402
from servers import Minio  # noqa: E402

MEMBERS = 6
MOST_SECONDS = 150
WRITES_IN_FLIGHT = 64
# Checkpoints that were already durable in the store still reach the ledger just after the cut.
SETTLING_SECONDS = 1


class Site:
    def __init__(self, folder: Path, started: contextlib.ExitStack) -> None:
        self.hosts = hosts = Hosts(folder.name, MEMBERS)
        started.callback(hosts.destroy)
        hosts.create()
        self.addresses = [hosts.address(host) for host in hosts.jobs]
        self.payload = folder / "payload"
        self.payload.write_bytes(bytes(4 << 20))
        self.client = hosts.prefix("source")
        env = {"MINIO_HOSTS": " ".join(self.addresses), "HOME": str(folder)}
        for host in hosts.jobs:
            # Each member sees a drive of its own at the one path.
            start = 'mount -t tmpfs drive "$2" && "$0" minio "$1" "$2"'
            (folder / "drive").mkdir(exist_ok=True)
            command = [*hosts.prefix(host), "sh", "-c", start, BENCH / "site.sh", hosts.address(host), folder / "drive"]
            self.last_member = Background(command, folder / host, env)
            started.callback(self.last_member.kill)
        run(*self.client, BENCH / "site.sh", "bucket", env=env)
        for address in self.addresses:
            wait_until(lambda: self.write(address), f"a write to {address}")
        self.source = Simfs(folder / "simfs", "--files", 50_000_000, "--sizes", "tiny", prefix=self.client)
        started.callback(self.source.stop)
        endpoints = ",".join(f"{address}:9000" for address in self.addresses)
        keys = {"AWS_ACCESS_KEY_ID": Minio.USER, "AWS_SECRET_ACCESS_KEY": Minio.SECRET}
        self.sheaf = Sheaf(folder / "sheaf", f"s3:http://{endpoints}/sheaf/repo", keys, self.client)
        started.callback(self.sheaf.stop)
        self.sheaf("init", "--ledger", folder / "ledger")

    def lose_member(self) -> float:
        """At one instant, as when a machine is destroyed: a partition alone takes its links one by one."""
        self.last_member.signal_all(signal.SIGSTOP)
        lost = time.monotonic()
        self.hosts.partition(self.hosts.jobs[-1:], ["source", *self.hosts.jobs[:-1]])
        return lost

    def curl(self, body: str) -> list[object]:
        return [*self.client, "curl", "-fs", "-m", MOST_SECONDS, "-X", "PUT", "--data-binary", body,
                "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{Minio.USER}:{Minio.SECRET}",
                "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]

    def write(self, address: str, key: str = "") -> float | None:
        """When it was acknowledged, if it was."""
        url = f"http://{address}:9000/sheaf/{key or f'beside/{time.monotonic_ns()}'}"
        return time.monotonic() if run(*self.curl(f"@{self.payload}"), url, code=None).code == 0 else None


def measure_locks(site: Site, folder: Path) -> dict[str, Any]:
    """Seconds from the cut until each write was acknowledged."""
    writer = Background([*site.curl("x"), "--parallel", "--parallel-immediate", "--parallel-max", WRITES_IN_FLIGHT,
                         "-w", "%{stderr}%{url} %{http_code}\n",
                         f"http://{site.addresses[-1]}:9000/sheaf/lost/[1-1000000]"], folder / "writer")
    time.sleep(3)
    cut = site.lose_member()
    time.sleep(SETTLING_SECONDS)
    answered = {int(number) for number in re.findall(r"/lost/(\d+) 200", writer.err.read_text())}
    writer.kill()
    unanswered = sorted(set(range(1, len(answered) + WRITES_IN_FLIGHT + 1)) - answered)

    def write_until_done(key: str) -> float:
        while not (end := site.write(site.addresses[0], key)):
            time.sleep(0.1)
        return round(end - cut, 1)

    with concurrent.futures.ThreadPoolExecutor(2 * WRITES_IN_FLIGHT) as pool:
        same = pool.map(write_until_done, [f"lost/{number}" for number in unanswered])
        new = pool.map(write_until_done, [f"new/{number}" for number in unanswered])
        return {"answered": len(answered), "same_keys": sorted(same), "new_keys": sorted(new)}


def measure(site: Site, warm_seconds: float) -> dict[str, Any]:
    backup = site.sheaf.start("backup", site.source, "--jobs", 2, "--walkers", 1, "--max-ops", 20000)
    backup.wait_for("checkpoint", lambda line: bool(line["seconds"] > warm_seconds and line["saved"] > 0))
    cut = site.lose_member()
    figures: dict[str, Any] = {}
    saved = 0
    with concurrent.futures.ThreadPoolExecutor(2 * MOST_SECONDS) as pool:
        writes: list[concurrent.futures.Future[float | None]] = []
        while (seconds := time.monotonic() - cut) < MOST_SECONDS and not {"minio", "sheaf"} <= figures.keys():
            if len(writes) < 2 * seconds:
                writes.append(pool.submit(site.write, site.addresses[len(writes) % (MEMBERS - 1)]))
            if ends := [end for write in writes if write.done() and (end := write.result())]:
                figures["minio"] = round(min(ends) - cut, 1)
            latest = max(line["saved"] for line in backup.lines("checkpoint"))
            if seconds < SETTLING_SECONDS:
                saved = latest
            elif latest > saved:
                figures.setdefault("sheaf", round(seconds, 1))
            if backup.lines("warning"):
                figures.setdefault("warned", round(seconds, 1))
            time.sleep(0.1)
        # A stall that comes back would show here.
        time.sleep(20)
        site.hosts.heal()
    times = [line["seconds"] for line in backup.lines("checkpoint")]
    gaps = sorted((round(later - earlier, 1) for earlier, later in zip(times, times[1:])), reverse=True)
    return {**figures, "longest_gaps": gaps[:3], "takeovers": len(backup.lines("takeover")),
            "warnings": backup.err.read_text().splitlines()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--warm", type=float, default=20, help="seconds of backup before the cut")
    parser.add_argument("--locks", action="store_true", help="time writes to the keys that the member was writing")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="sheaf-") as name, contextlib.ExitStack() as started:
        site = Site(Path(name), started)
        print(json.dumps(measure_locks(site, Path(name)) if arguments.locks else measure(site, arguments.warm)))


if __name__ == "__main__":
    main()
