"""A backup that starts by day does not take the day."""

import re
import signal
from datetime import datetime, timezone
from pathlib import Path

import pytest

from programs import run, time_of_day, wait_until
from trees import write

ONE = ("--jobs", 1, "--walkers", 1)
PACKAGING = Path(__file__).parents[3] / "packaging"


def in_hours(hours):
    return datetime.fromtimestamp(time_of_day() + hours * 3600, timezone.utc).strftime("%H:%M:%S")


@pytest.fixture
def source(tmp_path):
    return write(tmp_path / "source/file", b"data").parent


def start_waiting(repo, source, *options, env=None):
    backup = repo.start("backup", source, *ONE, *options, env=env)
    wait_until(lambda: "this backup waits until" in backup.err.read_text(), "its warning")
    return backup


def test_outside_its_night_a_backup_waits_for_the_start(repo, source, clock):
    starts = time_of_day() + 72
    backup = start_waiting(repo, source, "--start-at", in_hours(0.02), "--stop-at", in_hours(-0.1))
    assert repo.json("snapshots") == []
    clock.skip(70)
    backup.wait(0)
    assert datetime.fromisoformat(repo.json("snapshots")[0]["started"]).timestamp() >= starts - 1


@pytest.mark.parametrize("start, stop", [(-1, 7), (-23, 0.5), (1, None), (1, "1h")])
def test_in_its_night_or_with_no_end_to_that_it_starts_at_once(repo, source, start, stop):
    stop_at = () if stop is None else ("--stop-at", stop if isinstance(stop, str) else in_hours(stop))
    assert repo("backup", source, *ONE, "--start-at", in_hours(start), *stop_at).stderr == ""


def test_the_unit_has_a_start_which_any_other_overrules(repo, source):
    name = re.search("(SHEAF_\\w+)=18:00", (PACKAGING / "systemd/sheaf-backup@.service").read_text())[1]
    env, late = {name: in_hours(12)}, ("--stop-at", in_hours(-0.1))
    backup = start_waiting(repo, source, *late, env=env)
    backup.process.send_signal(signal.SIGINT)
    backup.wait(4)
    assert repo("backup", source, *ONE, *late, "--start-at", "now", env=env).stderr == ""
    assert "may run until" in repo("backup", source, *ONE, *late).stderr
    assert "takes HH:MM" in repo("backup", source, "--start-at", "25:00", code=2).stderr


@pytest.mark.parametrize("has_limit", [True, False])
def test_under_slurm_the_deadline_is_just_before_the_end_of_the_job(tmp_path, has_limit):
    end = '$(($(date +%s) + 3600))' if has_limit else "NONE"
    write(tmp_path / "squeue", f'#!/bin/sh\n[ "$SLURM_TIME_FORMAT" = %s ] && echo {end}\n'.encode(), 0o755)
    write(tmp_path / "sheaf", b'#!/bin/sh\necho "$@"\n', 0o755)
    env = {"PATH": f"{tmp_path}:/usr/bin:/bin", "SLURM_JOB_NUM_NODES": "1", "SLURM_JOB_ID": "7"}
    seconds = re.findall(r"--stop-at (\d+)s", run("bash", PACKAGING / "examples/backup.slurm", env=env).stdout)
    assert [3000 < int(each) <= 3420 for each in seconds] == [True] * has_limit
