"""Prometheus metrics, and the report in a real browser."""

import os
import re
import shutil
import signal
import socket
import urllib.parse
import urllib.request
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from event_clock import on_clock
from programs import BIN, Sheaf, run, simfs
from runs.test_running import pause_with_a_shard

HOSTILE = [
    b"<img src=x onerror=document.title='hit'>", b"<script>document.title='hit'<", b"a&amp;b", b"\xff\x1b[31m\nx",
]


def values(text, name):
    return [float(value) for value in re.findall(rf"^sheaf_{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)]


def test_metrics_show_snapshots_log_lag_and_the_open_run(repo, simfs_up, tmp_path):
    source = simfs_up("--mds", 3, "--oss", 1, "--files", 20000, "--sizes", "tiny")
    repo.backup(source, "--walkers", 2, "--jobs", 1)
    repo("metrics", "--output", tmp_path / "sheaf.prom")
    text = (tmp_path / "sheaf.prom").read_text()
    assert values(text, "last_snapshot_files") == [20000]
    assert 0 <= values(text, "last_complete_snapshot_age_seconds")[0] < 600
    assert values(text, "log_lag_records") == [0, 0, 0]
    assert values(text, "last_snapshot_skipped_bytes") == values(text, "run_open") == [0]

    url = repo.start("metrics", "--listen", "127.0.0.1:0").wait_for("listening")["url"]

    def scrape():
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read().decode()

    simfs("churn", source, "--chgrp", 500)
    assert sum(values(scrape(), "log_lag_records")) == 500
    backup = repo.start("backup", source, "--full", "--max-ops", 500, "--walkers", 2, "--jobs", 1)
    saved = backup.wait_for("checkpoint", lambda line: line["saved"] > 0)["saved"]
    text = scrape()
    assert values(text, "run_open") == [1] and values(text, "run_saved_files")[0] >= saved


def test_a_label_stays_text(owned, tmp_path):
    repo = owned(Sheaf, tmp_path / 'a"b{c}')
    repo("init")
    repo("metrics", "--output", tmp_path / "page")
    assert rb'a\\\"b{c}"} 1' in (tmp_path / "page").read_bytes()
    run("promtool", "check", "metrics", input=(tmp_path / "page").read_bytes())


def test_served_metrics_outlast_odd_clients(repo):
    url = urllib.parse.urlsplit(repo.start("metrics", "--listen", "127.0.0.1:0").wait_for("listening")["url"])

    def connect(request):
        client = socket.create_connection((url.hostname, url.port), timeout=60)
        client.sendall(request)
        return client

    def ask(request):
        with connect(request) as client:
            head, _, body = client.makefile("rb").read().partition(b"\r\n\r\n")
        return int(head.split()[1]), body

    with connect(b"GET /metr") as slow:
        connect(b"GET /metrics HTTP/1.1\r\n\r\n").close()
        assert ask(b"x" * 16384) == (400, b"")
        assert ask(b"GET / HTTP/1.1\r\n\r\n")[0] == 404
        assert ask(b"HEAD /metrics HTTP/1.1\r\n\r\n") == (200, b"")
        status, page = ask(b"GET /metrics?x=1 HTTP/1.0\n\n")
        slow.sendall(b"ics HTTP/1.1\r\n\r\n")
        assert slow.recv(12) == b"HTTP/1.1 200"
    assert status == 200 and values(page.decode(), "up") == [1, 1]


def test_unreachable_source_shows_in_up_and_hides_nothing_else(repo, simfs_up):
    source = simfs_up("--mds", 1, "--oss", 1, "--files", 100)
    repo.backup(source)
    source.stop()
    text = repo("metrics").stdout
    assert sorted(values(text, "up")) == [0, 1, 1] and values(text, "snapshots") == [1]


def test_alert_rules_use_only_metrics_that_exist():
    root = Path(__file__).resolve().parents[3]
    used = set(re.findall(r"sheaf_(\w+)", (root / "packaging/examples/alerts.yml").read_text()))
    assert used and used <= set(re.findall(r'set\(\s*"(\w+)"', (root / "src/monitor/metrics.cpp").read_text()))


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "no-proxy-server", f"user-data-dir={tmp_path}/profile",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", *["no-sandbox"] * (os.geteuid() == 0)):
        options.add_argument(f"--{flag}")
    service = Service(shutil.which("chromedriver"), env={**os.environ, "LD_PRELOAD": ""})
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver


def cells(browser, selector):
    return [cell.get_attribute("textContent") for cell in browser.find_elements(By.CSS_SELECTOR, selector)]


def test_hostile_names_stay_text_in_the_report(repo, browser, tmp_path):
    tree = os.fsencode(tmp_path / "<b>tree")
    for name in HOSTILE:
        os.makedirs(os.path.join(tree, name))
    mount = os.path.join(tree, HOSTILE[0])
    # A mount point is listed as skipped.
    namespaces = "-m" if os.geteuid() == 0 else "-rm"
    run("unshare", namespaces, "sh", "-c", 'mount -t tmpfs none "$1" && exec "$2" backup "$3"', "sh", mount,
        BIN / "sheaf", tree, env=repo.env)
    repo("report", "latest", "--output", tmp_path / "report.html")
    browser.get((tmp_path / "report.html").as_uri())
    assert browser.title.startswith("Sheaf snapshot ")
    assert cells(browser, "img, script, b") == []
    shown = {*(name.decode() for name in HOSTILE[:3]), r'"\xff\x1b[31m\nx"', "."}
    assert set(cells(browser, "#directories td:first-child")) == shown
    assert cells(browser, "#skipped td:first-child") == [HOSTILE[0].decode()]
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0


@on_clock
def test_report_shows_throughput_steals_and_takeovers(repo, simfs_up, request, tmp_path):
    source = simfs_up("--mds", 2, "--oss", 1, "--files", 60000, "--sizes", "tiny")
    backup = repo.start("backup", source, "--jobs", 3, "--walkers", 1, "--max-ops", 3000, "--checkpoint-interval", 0.2)
    backup.wait_for("progress", lambda line: line["busy_walkers"] == 3 and line["saved"] > 0)
    job = backup.pids("job")[2]
    tells_of_its_loss = pause_with_a_shard(repo, backup, job)
    os.kill(job, signal.SIGKILL)
    backup.wait_for("takeover", tells_of_its_loss)
    repo("limit", "--max-ops", 0)
    backup.wait()
    repo("report", "latest", "--output", tmp_path / "report.html")
    browser = request.getfixturevalue("browser")  # only now, since its threads would hold the clock back
    browser.get((tmp_path / "report.html").as_uri())
    assert "60,000" in cells(browser, "dd")
    assert cells(browser, "rect.stolen") and cells(browser, "rect.taken-over")
    assert all(area.size["height"] > 50 for area in browser.find_elements(By.CSS_SELECTOR, "path.area"))
    assert len(cells(browser, "path.area")) == 2
