"""Nights that save nothing, and what the morning says of them."""

import json
import os
import signal

import pytest

from event_clock import hurried
from mounts import needs_root
from programs import run, wait_until
from trees import write

SMALL = ["--jobs", 1, "--walkers", 1]


@pytest.fixture
def home(tmp_path):
    return write(tmp_path / "home/ann/file", b"x").parents[1]


def back_up_at(repo, offset, *arguments):
    repo.start("backup", *arguments, *SMALL, prefix=["faketime", "-f", offset]).wait()


def test_a_snapshot_from_the_future_is_late(repo, home):
    back_up_at(repo, "+300d", home)
    assert [line["state"] for line in repo.json("projects", code=3) if line.get("path") == "ann"] == ["late"]
    assert "in the FUTURE" in repo("status").stdout
    assert "LATE" in repo("report", "latest", "--output", "-").stdout


def test_the_only_source_of_a_configuration_is_missed_in_a_shared_repository(repo, home, tmp_path):
    repo.backup(home, *SMALL)
    config = write(tmp_path / "site.toml", f"[backup]\nsource = '{tmp_path}/data'\n".encode())
    repo("backup", "-c", config, code=1)
    assert "NO snapshot" in repo("projects", "-c", config, code=3).stdout
    assert "A backup FAILED" in repo("status", "-c", config).stdout
    write(tmp_path / "data/file", b"x")
    repo("backup", "-c", config, "--name", "typed", *SMALL)
    repo("projects", "-c", config)


def test_a_report_of_latest_shows_how_the_source_stands_now(repo, home, tmp_path):
    made = repo.backup(home, *SMALL)["snapshot"]
    good = repo("report", made, "--output", "-").stdout
    assert 'class="alarm"' not in repo("report", "latest", "--output", "-").stdout
    home.rename(tmp_path / "away")
    repo("backup", home, code=1)
    repo.prefix = ["faketime", "-f", "+14d"]
    page = repo("report", "latest", "--output", "-").stdout
    assert "A backup FAILED" in page and "LATE" in page and '<tr class="late">' in page
    assert repo("report", made, "--output", "-").stdout == good


@hurried
def test_a_night_that_ends_before_its_run_begins_leaves_word(repo, home):
    repo.backup(home, *SMALL)
    repo("backup", home, "--make-view", "sleep 1000", "--stop-at", "0s", code=4)
    assert "before the run began" in repo("status", "--json").lines("source")[0]["failure"]


def test_a_source_whose_process_dies_leaves_word(repo, home, tmp_path):
    other = write(tmp_path / "work/file", b"x").parent
    config = write(tmp_path / "site.toml", f"""[[source]]
        name = 'home'
        path = '{home}'
        [[source]]
        name = 'work'
        path = '{other}'
        make-view = 'touch {tmp_path}/making; sleep 1000'""".encode())
    night = repo.start("backup", "-c", config, *SMALL)
    wait_until((tmp_path / "making").exists, "the view's command")
    [own] = [line.split()[0] for line in run("ps", "--ppid", night.process.pid, "-o", "pid=,args=").stdout.splitlines()
             if line.endswith("source work")]
    os.kill(int(own), signal.SIGKILL)
    night.wait(4)
    failures = [line["failure"] for line in repo("status", "-c", config, "--json").lines("source")]
    assert failures == [None, "its process ended without a verdict"]


@pytest.fixture
def hung(tmp_path):
    """A mount whose server never answers."""
    (tmp_path / "hung").mkdir()
    with open("/dev/fuse", "r+b", buffering=0) as device:
        run("mount", "-i", "-t", "fuse", "-o", f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0", "hung",
            tmp_path / "hung", pass_fds=[device.fileno()])
        yield tmp_path / "hung"
    run("umount", "--lazy", tmp_path / "hung")


@hurried
@needs_root
def test_commands_end_if_a_repository_or_a_ledger_hangs(sheaf, hung, home, tmp_path):
    sheaf("init", "--ledger", tmp_path / "ledger")
    sheaf.backup(home, "--name", "home", *SMALL)
    table = "[[source]]\nname = '{}'\npath = '{}'\nrepo = '{}'\n"
    text = table.format("hung", tmp_path / "other", hung / "repo") + table.format("home", home, sheaf.path)
    config = write(tmp_path / "site.toml", text.encode())
    projects = sheaf.start("projects", "-c", config, env={"SHEAF_REPOSITORY": None})
    metrics = sheaf.start("-r", hung / "repo", "metrics", "--output", tmp_path / "sheaf.prom")
    status = sheaf.start("status", "--ledger", hung / "ledger")
    results = [command.wait(code=None, seconds=150) for command in (projects, metrics, status)]
    assert all(result.code != 0 and "has not answered" in result.stdout + result.stderr for result in results)
    assert results[0].summary["source"] == "home"
    assert (tmp_path / "sheaf.prom").read_text().endswith("} 0\n")


def test_another_directory_gets_nothing_that_describes_the_configured_source(repo, home, tmp_path):
    other = write(tmp_path / "srv/home/fstab", b"wanted").parent
    write(other / ".ssh/key", b"secret")
    config = write(tmp_path / "site.toml", f"""[backup]
        source = '{home}'
        name = 'home'
        exclude = ['/fstab', '.ssh']
        make-view = 'exit 1'
        release-view = 'true'
        jobs = 1""".encode())
    assert repo.backup("home", "-c", config, cwd=other.parent)["source"] != "home"
    assert repo.paths() == [b"fstab"]
    for spelling in ([], [home], [f"{home}/"], [other, "--name", "home"]):
        assert "make-view" in json.dumps(repo.json("backup", *spelling, "-c", config, code=1))


def test_several_sources_cannot_share_one_list_of_changes(repo, home, tmp_path):
    tables = "".join(f"[[source]]\nname = '{name}'\npath = '{tmp_path / name}'\n" for name in ("home", "work"))
    config = write(tmp_path / "site.toml", f"[backup]\nchanges = '/dev/null'\n{tables}".encode())
    assert "one source's list" in repo("backup", "-c", config, code=2).stderr
