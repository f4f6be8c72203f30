"""Each way in which backups can stop, through `sheaf metrics` and the shipped rules, as Prometheus evaluates them."""

import json
import shutil
import time
import urllib.request
from pathlib import Path

import pytest

from mounts import Local, SimfsMount, needs_root, unmount
from programs import Sheaf, run, time_of_day, wait_until
from trees import make_stub, write

RULES = Path(__file__).resolve().parents[3] / "packaging/examples/alerts.yml"
STEP_SECONDS, STEPS = 240, 9 * 360


@pytest.fixture
def expect(tmp_path):
    """expect(metrics, ALERT...) requires just those to fire after nine days in which all stays as the text has it.

    Times keep their ages, but for those that are the same in an `earlier` text: they grow old."""
    if shutil.which("promtool") is None:
        pytest.skip("promtool is not on PATH: it is in Debian's prometheus")

    def check(text, *alerts, earlier="", vanished=()):
        series = [{"series": name, "values": f"1+0x{STEPS // 2}"} for name in vanished]
        now = time_of_day()
        for line in text.splitlines():
            name, _, value = line.rpartition(" ")
            if name.startswith("sheaf_"):
                start, step = float(value), 0
                if "_timestamp_seconds" in name:
                    start, step = start - now, 0 if line in earlier.splitlines() else STEP_SECONDS
                series.append({"series": name, "values": f"{start:.0f}+{step}x{STEPS}"})
        query = {"expr": 'group by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "9d",
                 "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1} for alert in alerts]}
        test = {"interval": f"{STEP_SECONDS}s", "input_series": series, "promql_expr_test": [query]}
        file = {"rule_files": [str(RULES)], "evaluation_interval": "1h", "tests": [test]}
        run("promtool", "test", "rules", write(tmp_path / "rules-test.yml", json.dumps(file).encode()))
    return check


def start_site(sheaf, tmp_path, *options):
    sheaf("init", *options)
    sheaf.backup(write(tmp_path / "home/file", b"x").parent, "--name", "home")
    sheaf("check")


def test_a_healthy_site_on_etcd_fires_nothing_and_a_stopped_etcd_does(sheaf, etcd, expect, tmp_path):
    start_site(sheaf, tmp_path, "--ledger", etcd.location)
    expect(sheaf("metrics").stdout)
    etcd.stop()
    expect(sheaf("metrics").stdout, "SheafCannotRead")


@pytest.mark.parametrize("lost", ["repo", "ledger"])
def test_an_emptied_store_or_ledger_fires_served_and_in_a_file(sheaf, expect, tmp_path, lost):
    start_site(sheaf, tmp_path, "--ledger", tmp_path / "ledger")
    url = sheaf.start("metrics", "--listen", "127.0.0.1:0").wait_for("listening")["url"]
    file = tmp_path / "sheaf.prom"
    sheaf("metrics", "--output", file)
    expect(file.read_text())
    shutil.rmtree(tmp_path / lost)
    (tmp_path / lost).mkdir()
    expect(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read().decode(), "SheafCannotRead")
    sheaf("metrics", "--output", file, code=1 if lost == "repo" else 0)
    expect(file.read_text(), "SheafCannotRead")


def test_a_configured_source_that_was_never_saved_fires(sheaf, expect, tmp_path):
    start_site(sheaf, tmp_path)
    config = write(tmp_path / "site.toml", b"[[source]]\nname = 'lab'\npath = '/not/mounted'\n")
    expect(sheaf("metrics", "-c", config).stdout, "SheafNoCompleteSnapshot")


def test_a_configured_source_that_is_saved_under_a_typed_name_is_not_missed(repo, tmp_path):
    home = write(tmp_path / "home/file", b"x").parent
    config = write(tmp_path / "site.toml", f"[backup]\nsource = '{home}'\n".encode())
    repo("backup", "-c", config, "--name", "typed")
    counts = [line for line in repo("metrics", "-c", config).stdout.splitlines() if line.startswith("sheaf_snapshots{")]
    assert counts == ['sheaf_snapshots{source="typed"} 1']


def test_old_contents_and_a_check_that_never_ran_fire(repo, expect, tmp_path):
    repo.backup(write(tmp_path / "home/file", b"x").parent, "--time", "2d")
    expect(repo("metrics").stdout, "SheafNoCompleteSnapshot", "SheafNeverChecked")


@needs_root
@pytest.mark.parametrize("tonight", ["live", "the same view", "gone"])
def test_a_view_that_is_not_renewed_and_a_source_that_has_gone_fire(repo, owned, expect, tonight):
    disk = owned(Local, "btrfs").path
    run("btrfs", "subvolume", "create", disk / "home")
    write(disk / "home/file", b"x")
    run("btrfs", "subvolume", "snapshot", "-r", disk / "home", disk / "view")
    source = disk / ("view" if tonight == "the same view" else "home")

    def night(code=0):
        repo("backup", source, "--name", "home", code=code)
        repo("check")
        return repo("metrics").stdout
    earlier, then = night(), time.time()
    wait_until(lambda: time.time() > then + 1, "the next second")
    if tonight == "gone":
        source.rename(disk / "away")
    later = night(code=int(tonight == "gone"))
    alerts = {"live": [], "the same view": ["SheafNoCompleteSnapshot"], "gone": ["SheafNoCompleteSnapshot"]}
    expect(later, *alerts[tonight], earlier=earlier)


@needs_root
def test_an_unmounted_source_is_down_and_its_log_has_no_gap(repo, owned, simfs_up, expect):
    mount = owned(SimfsMount, simfs_up("--mds", 1, "--oss", 1, "--files", 20, "--sizes", "tiny"))
    repo.backup(mount.path)
    repo("check")
    expect(repo("metrics").stdout)
    unmount(mount.path)
    expect(repo("metrics").stdout, "SheafCannotRead")


@needs_root
def test_a_site_with_files_on_tape_is_not_taken_for_one_that_has_stopped(repo, owned, expect):
    tree = owned(Local, "ext4").path / "tree"
    write(tree / "on-disk", b"x" * 1_000_000)
    make_stub(tree / "on-tape")
    repo("check")
    repo.backup(tree, "--time", "2d", code=3)
    expect(repo("metrics").stdout, "SheafNoCompleteSnapshot", "SheafOutOfReach")
    repo.backup(tree, code=3)
    expect(repo("metrics").stdout, "SheafOutOfReach")


def test_a_rolling_rescan_that_is_late_fires_until_a_night_has_time_for_it(repo, simfs_up, expect, clock):
    source = simfs_up("--mds", 1, "--oss", 1, "--files", 10000, "--sizes", "tiny")
    repo.backup(source)
    repo("check")
    clock.skip(2)  # twice the period
    repo("backup", source, "--rescan-every", "1s", "--max-ops", 20, "--stop-at", "8s", code=None)
    assert len(repo.json("snapshots")) == 2
    assert "rolling rescan" in repo("skipped", "latest", code=None).stdout
    metrics = [line for line in repo("metrics").stdout.splitlines() if not line.startswith("sheaf_log_")]
    expect("\n".join(metrics), "SheafRollingRescanLate")
    repo.backup(source, "--rescan-every", "1s", "--max-ops", 0)
    expect(repo("metrics").stdout)


def test_the_files_of_an_origin_and_its_copy_share_no_series(sheaf, tmp_path):
    start_site(sheaf, tmp_path)
    sheaf.new_copy(tmp_path / "copy")
    series = []
    for place in ("repo", "copy"):
        sheaf("-r", tmp_path / place, "metrics", "--output", tmp_path / "sheaf.prom")
        lines = (tmp_path / "sheaf.prom").read_text().splitlines()
        series.append({line.rpartition(" ")[0] for line in lines if line.startswith("sheaf_")})
    assert all(series) and not series[0] & series[1]


@needs_root
def test_a_tree_that_a_mount_has_come_to_hide_fires(repo, owned, expect, tmp_path):
    for name in ("readme", "projects/a/data", "projects/b"):
        write(tmp_path / "home" / name, b"x" * 100_000)
    repo.backup(tmp_path / "home")
    owned(Local, "tmpfs", tmp_path / "home/projects")
    repo.backup(tmp_path / "home", code=3)
    repo("check")
    assert 200_000 <= repo.json("snapshots")[-1]["skipped_bytes"] < 300_000
    expect(repo("metrics").stdout, "SheafMuchSkipped", "SheafOutOfReach")


def test_a_vault_fires_for_its_alarm_and_when_it_is_behind_but_not_for_a_source_out_of_reach(repo, expect, tmp_path):
    def pull(data, code):
        repo.backup(write(tmp_path / "home/file", data).parent)
        repo("copy", "--to", tmp_path / "vault", "--vault", code=code)
        repo("-r", tmp_path / "vault", "check")
        (tmp_path / "home").rename(tmp_path / "away")
        metrics = repo("-r", tmp_path / "vault", "metrics").stdout
        (tmp_path / "away").rename(tmp_path / "home")
        return metrics
    repo("-r", tmp_path / "vault", "init")
    quiet = pull(b"plain", 0)
    expect(quiet)
    expect(quiet, "SheafCopyBehind", earlier="\n".join(line for line in quiet.splitlines() if "arrival" in line))
    expect(pull(b"scrambled", 3), "SheafVaultAlarm")


@pytest.mark.parametrize("age, left, alerts", [
    (6, 3, []), (8, 20, ["SheafInventoryOld"]), (4, 1, ["SheafLocksRunOut"])])
def test_an_old_inventory_fires_and_so_do_locks_that_run_out(expect, age, left, alerts):
    expect(f"sheaf_up 1\nsheaf_last_inventory_timestamp_seconds {time.time() - age * 86400}\n"
           f"sheaf_last_inventory_expiry_timestamp_seconds {time.time() + left * 86400}", *alerts)


def test_one_of_two_repositories_fires_when_its_metrics_vanish(expect):
    staying = 'sheaf_up{instance="a",part="ledger"} 1'
    expect(staying)
    expect(staying, "SheafCannotRead", vanished=['sheaf_up{instance="b",part="store"}'])


def test_the_exporter_starts_without_its_repository(repo, expect, tmp_path):
    repo.path.rename(tmp_path / "away")
    url = repo.start("metrics", "--listen", "127.0.0.1:0").wait_for("listening")["url"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    expect(opener.open(url).read().decode(), "SheafCannotRead")
    (tmp_path / "away").rename(repo.path)
    expect(opener.open(url).read().decode(), "SheafNoSnapshotAtAll", "SheafNeverChecked")


def test_a_vault_that_was_never_locked_fires(owned, minio, expect, tmp_path):
    run("curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{minio.USER}:{minio.SECRET}", "-X", "PUT",
        "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "x-amz-bucket-object-lock-enabled: true",
        f"{minio.url}/locked")
    for bucket, alerts in (("sheaf", []), ("locked", ["SheafInventoryOld", "SheafLocksRunOut"])):
        vault = owned(Sheaf, f"s3:{minio.url}/{bucket}", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
        vault.init(tmp_path / bucket)
        vault("set", "vault", "on")
        expect(vault("metrics").stdout, "SheafNoSnapshotAtAll", "SheafNeverChecked", *alerts)


@pytest.mark.parametrize("name, days, alert", [
    ("last_error_free_snapshot", 300, "SheafTimeInTheFuture"), ("last_drill", -16, "SheafNoRecentDrill")])
def test_a_time_in_the_future_and_an_old_drill_fire(expect, name, days, alert):
    expect(f'sheaf_up 1\nsheaf_{name}_timestamp_seconds{{source="home"}} {time.time() + days * 86400}', alert)


def test_views_that_cannot_be_released_fire_and_all_go_in_the_end(repo, expect, tmp_path):
    home, views, denial = write(tmp_path / "home/file", b"x").parent, tmp_path / "views", write(tmp_path / "no", b"")
    views.mkdir()
    options = ["--make-view", f"cp -a {home} {views}/$SHEAF_VIEW_NAME && echo {views}/$SHEAF_VIEW_NAME",
               "--release-view", f'test ! -e {denial} && rm -r "$SHEAF_VIEW"', "--jobs", 1, "--walkers", 1]
    for _ in range(4):
        repo.backup(home, *options, "--accept-new-filesystem")
    repo("check")
    assert repo("status").stdout.count("is NOT released") == 4
    expect(repo("metrics").stdout, "SheafViewsPileUp")
    denial.unlink()
    repo.backup(home, *options, "--accept-new-filesystem")
    assert list(views.iterdir()) == []
    expect(repo("metrics").stdout)


def test_one_backup_by_hand_does_not_ring_in_the_copy(repo, tmp_path, expect):
    write(tmp_path / "home/ann/file", b"x")
    config = write(tmp_path / "site.toml", f"[[source]]\nname = 'home'\npath = '{tmp_path}/home'\n".encode())
    copy = tmp_path / "copy"
    repo("init", "-r", copy)
    repo.backup(tmp_path / "home/ann")
    repo("backup", "-c", config)
    repo("copy", "--to", copy)
    repo("check", "-r", copy)
    text = repo("metrics", "-c", config, "-r", copy).stdout
    # The nightly source keeps arriving, and the other does not.
    expect(text, earlier="\n".join(line for line in text.splitlines() if 'source="ann-' in line))
