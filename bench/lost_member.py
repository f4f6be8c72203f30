#!/usr/bin/python3
"""Silently cuts one of six MinIO members off during a backup, and times the stall. It needs root, and minio on PATH.

All runs on this machine, in network namespaces. Beside the backup, curl starts a write of a pack's size to a surviving
member twice a second. The first of those to succeed shows how long MinIO itself stood still.
MINIO_CONN_USER_TIMEOUT=10m gives MinIO's default in place of the setting of site.sh.
"""

import argparse
import concurrent.futures
import contextlib
import json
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
            started.callback(Background(command, folder / host, env).kill)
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

    def write(self, address: str) -> float | None:
        """When it was acknowledged, if it was."""
        done = run(*self.client, "curl", "-fs", "-m", MOST_SECONDS, "-X", "PUT",
                   "--data-binary", f"@{self.payload}", "--aws-sigv4", "aws:amz:us-east-1:s3",
                   "--user", f"{Minio.USER}:{Minio.SECRET}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                   f"http://{address}:9000/sheaf/beside/{time.monotonic_ns()}", code=None)
        return time.monotonic() if done.code == 0 else None


def measure(site: Site, warm_seconds: float) -> dict[str, Any]:
    backup = site.sheaf.start("backup", site.source, "--jobs", 2, "--walkers", 1, "--max-ops", 20000)
    backup.wait_for("checkpoint", lambda line: bool(line["seconds"] > warm_seconds and line["saved"] > 0))
    site.hosts.partition(site.hosts.jobs[-1:], ["source", *site.hosts.jobs[:-1]])
    cut = time.monotonic()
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
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="sheaf-") as name, contextlib.ExitStack() as started:
        print(json.dumps(measure(Site(Path(name), started), arguments.warm)))


if __name__ == "__main__":
    main()
