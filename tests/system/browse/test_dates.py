"""What a date means."""

import time

import pytest

from programs import wait_until
from trees import write


def test_a_date_takes_the_latest_contents_up_to_its_end_whatever_the_zone_and_the_order_of_import(repo, tmp_path):
    for day in ("2020-03-02T12:00Z", "2020-03-03T12:00Z", "2019-03-03T12:00Z"):
        repo.backup(write(tmp_path / "tree/file", day.encode()).parent, "--time", day)
    for date in ("2020-03-03", "2020-03-03Z", "2020-03-03+00:00", "2020-03-03T12:00Z", "2020-03-02-13:00"):
        assert repo("dump", date, "file", env={"TZ": "UTC"}).out == b"2020-03-03T12:00Z", date
    assert repo("dump", "2020-03-03+13:00", "file").out == b"2020-03-02T12:00Z"


@pytest.mark.parametrize("date", ["24-12-31", "01-06-26"])
def test_a_year_has_four_digits(repo, tmp_path, date):
    tree = write(tmp_path / "tree/file").parent
    repo.backup(tree)
    repo("find", "latest", "--newer", date, code=2)
    repo("backup", tree, "--time", date, code=2)


def test_a_backdated_run_takes_as_long_as_it_takes(repo, tmp_path):
    repo.backup(write(tmp_path / "tree/file").parent, "--time", "1y")
    metrics = {line["name"]: line["value"] for line in repo.json("metrics")}
    assert metrics["sheaf_last_snapshot_duration_seconds"] < 86400 < metrics["sheaf_last_complete_snapshot_age_seconds"]


@pytest.mark.parametrize("options", [[], ["--cross-mounts"]])
def test_a_time_picks_no_snapshot_whose_run_went_on_after_it(repo, tmp_path, options):
    """With --cross-mounts there is no log, so the snapshot has the time of its run's start."""
    files = [write(tmp_path / "tree" / str(number), b"sound") for number in range(100)]
    repo.backup(tmp_path / "tree", *options)
    stopped = repo.start("backup", tmp_path / "tree", *options, "--full", "--max-ops", 1)
    stopped.wait_for("progress")
    stopped.kill()
    moment = int(time.time()) + 1
    wait_until(lambda: time.time() >= moment + 1, "the next second")
    for file in files:
        write(file, b"ruined")
    repo.backup(tmp_path / "tree", *options, "--full", "--max-ops", 0)
    dumped = repo("dump", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment)), "99")
    assert dumped.out == b"sound" and (not options or "is passed over" in dumped.stderr)


def pass_midnight():
    """Returns a day, and the environment of a zone in which it has ended just now."""
    midnight = int(time.time()) + 1
    wait_until(lambda: time.time() >= midnight, "the next second")
    return time.strftime("%F", time.gmtime(midnight - 86400)), {"TZ": time.strftime("ZZZ+%T", time.gmtime(midnight))}


@pytest.mark.parametrize("has_earlier", [False, True])
@pytest.mark.parametrize("resumed", [False, True])
def test_a_run_past_midnight_stands_for_its_day_only_if_unbroken_and_alone(repo, tmp_path, resumed, has_earlier):
    files = [write(tmp_path / "tree" / str(number), b"sound") for number in range(300)]
    backup = (tmp_path / "tree", "--cross-mounts", "--full", "--jobs", 1, "--walkers", 1)
    repo.backup(*backup, *([] if has_earlier else ["--time", "3d"]))
    night = repo.start("backup", *backup, "--max-ops", 1)
    night.wait_for("progress", lambda line: line["phase"] == "walk")
    if resumed:
        night.kill()
    day, zone = pass_midnight()
    for file in files:
        write(file, b"ruined")
    if resumed:
        repo.backup(*backup, "--max-ops", 0)
    else:
        repo("limit", "--max-ops", 0)
        night.wait()
    earlier, late = (snapshot["id"] for snapshot in repo.json("snapshots"))
    restored = repo("restore", day, tmp_path / "out", "--json", env=zone)
    assert restored.summary["snapshot"] == (earlier if resumed or has_earlier else late)
    assert f"snapshot {late}" in restored.stderr and "may have later contents" in restored.stderr
