"""What a run asks of S3 however little it has to do."""

import fcntl
import re
import struct
import termios
import time
from collections import Counter
from urllib.parse import unquote

from faulty_proxy import Handler
from programs import simfs
from simfs_tools import judge
from stores import test_s3_servers
from stores.test_s3_servers import SMALL

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved


def test_a_night_asks_once(saved, proxy, simfs_up):
    source = simfs_up("--files", 100, "--sizes", "tiny")
    saved.backup(source, *SMALL)
    proxy.rewrite = lambda status, headers: (status, {**headers, "server": "MinIO"})
    proxy.requests.clear()
    saved.backup(source, *SMALL)
    asked = Counter()
    for method, path, _ in proxy.requests:
        listed = re.search(r"list-type=2.*prefix=(\w+)/", unquote(path))
        asked[f"LIST {listed[1]}" if listed else f"{method} {(path.split('?')[0].split('/') + [''])[2]}"] += 1
    # A run that lasts, as on a busy machine, lists them once for its forecast, and again for a resume point.
    assert asked["LIST snapshots"] <= 8 and asked["GET manifests"] <= 7 and asked["POST runs"] == 0, asked


def test_a_small_working_segment_takes_one_request_and_a_doubt_only_costs_its_work(saved, proxy, simfs_up):
    source = simfs_up("--files", 3000, "--sizes", "tiny")
    saved.backup(source, *SMALL)
    simfs("churn", source, "--files", 1000)
    refused = []

    def refuse_one(method, path):
        if method == "PUT" and path.endswith(".work") and not refused:
            refused.append(path)
            return 503, "SlowDown"
    proxy.rewrite = lambda status, headers: (status, {**headers, "server": "MinIO"})
    proxy.requests.clear()
    saved.backup(source, *SMALL)
    writes = [path for method, path, _ in proxy.requests if method in ("PUT", "POST") and "/segments/" in path]
    assert any(path.endswith(".work") for path in writes)
    assert all((".work" in path) != ("upload" in path) for path in writes), writes
    assert not [path for method, path, _ in proxy.requests if method == "GET" and ".work" in path]

    simfs("churn", source, "--files", 1000, "--seed", 2)
    proxy.spoil_path = refuse_one
    proxy.requests.clear()
    assert saved.backup(source, *SMALL)["verdict"] == "complete"
    assert [path.split("?")[0] for method, path, _ in proxy.requests if method != "GET"].count(*refused) == 1
    judge(saved, source)


def test_the_head_of_an_answer_is_acknowledged_at_once(saved, monkeypatch):
    """Ceph's gateway sends the body only then. Linux would wait 40 ms."""
    waits = []
    end_headers = Handler.end_headers

    def end_headers_and_wait(self):
        end_headers(self)
        began = time.monotonic()
        while struct.unpack("i", fcntl.ioctl(self.connection, termios.TIOCOUTQ, b"1234"))[0]:
            time.sleep(0.001)
        if self.command == "GET":
            waits.append(time.monotonic() - began)
    monkeypatch.setattr(Handler, "end_headers", end_headers_and_wait)
    saved("check", *SMALL)
    assert len(waits) > 30 and sum(wait > 0.035 for wait in waits) < len(waits) / 4


def test_a_short_walk_has_few_steals(saved, simfs_up):
    jobs = 24
    lines = saved.json("backup", simfs_up("--files", 400_000, "--sizes", "tiny"), "--jobs", jobs, "--walkers", 1)
    seconds = sum(stage["seconds"] for stage in lines[-1]["stages"] if stage["name"] == "walk/tree")
    steals = sum(line["type"] == "steal" and line["phase"] == "walk" for line in lines)
    # Requests that are out when the last steal is spent may still be served, and a job in trouble may always give.
    assert steals > 0
    assert any(line["type"] == "warning" for line in lines) or steals <= 16 + jobs / 2 + jobs * seconds / 4 + jobs
