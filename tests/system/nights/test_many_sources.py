"""One configuration file with many sources."""

import os
import signal

import pytest

from event_clock import hurried, on_clock
from programs import wait_until
from trees import write

ONE_CORE = ("taskset", "-c", min(os.sched_getaffinity(0)))


@pytest.fixture
def site(repo, tmp_path):
    for name in ("home", "lab"):
        for file in ("a.tmp", "b.log", "c"):
            write(tmp_path / name / file, b"x")
    (tmp_path / "site.toml").write_text(f"""
        [backup]
        exclude = ["*.tmp"]
        jobs = 1
        walkers = 2
        [forget]
        keep-last = 2
        [[source]]
        name = "home"
        path = "{tmp_path}/home"
        exclude = ["*.log"]
        keep-last = 1
        [[source]]
        name = "lab"
        path = "{tmp_path}/lab"
    """)
    repo.env["SHEAF_CONFIG"] = str(tmp_path / "site.toml")
    return repo


def sources(repo):
    return sorted(line["source"] for line in repo.json("snapshots"))


def test_each_source_has_its_own_excludes_and_retention(site):
    for _ in range(3):
        assert sorted(line["source"] for line in site("backup", "--json").lines("summary")) == ["home", "lab"]
    assert site("ls", "latest", "--source", "home").stdout.split() == ["c"]
    assert site("ls", "latest", "--source", "lab").stdout.split() == ["b.log", "c"]
    assert site("forget", "--prune").stdout.count("Freed") == 1
    assert sources(site) == ["home", "lab", "lab"]


def test_one_source_is_chosen_by_its_name_or_its_path(site, tmp_path):
    site("backup", "home")
    site("backup", f"{tmp_path}/home/", "--exclude", "c")
    assert sources(site) == ["home", "home"] and site.paths() == []


def test_each_summary_is_printed_whole_under_its_name(site):
    blocks = site("backup").stdout.split("== ")[1:]
    assert sorted(block.split()[0] for block in blocks) == ["home", "lab"]
    assert all(block.count("complete") == 1 for block in blocks)


def test_a_source_that_fails_holds_up_no_other(site, tmp_path):
    (tmp_path / "home").rename(tmp_path / "away")
    assert "home: cannot back up" in site("backup", code=1).stderr
    assert sources(site) == ["lab"]


def test_the_time_to_stop_is_for_all_sources_together(site):
    assert "lab was not reached" in site("backup", "--stop-at", "0s", "--max-ops", 1, code=4).stderr
    assert sources(site) == []


def test_a_machine_that_joins_goes_on_to_the_next_source(site, tmp_path):
    for number in range(200):
        write(tmp_path / ("home", "lab")[number % 2] / str(number), b"x")
    helper = site.start("join", "--wait", "--walkers", 1, "--jobs", 1)
    backup = site.start("backup", "--max-ops", 1)
    left = {"backup-home", "backup-lab"}
    while left:
        name = helper.wait_for("joined", lambda line: line["name"] in left)["name"]
        site("limit", name, "--max-ops", 0)
        left.remove(name)
    backup.wait()
    helper.wait()


@pytest.mark.parametrize("text, cause", [
    ("[[source]]\nname = 'a'\n", "site.toml:1: a [[source]] needs a name and a path"),
    ("[[source]]\nname = 'a'\npath = '/a'\nkeep-dayly = 1\n", "site.toml:4: 'keep-dayly' is not an option"),
    ("[[source]]\nname = 'a'\npath = '/a'\n" * 2, "two sources are named a"),
    ("[backup]\nname = 'b'\n[[source]]\nname = 'a'\npath = '/a'\n", "cannot stand beside"),
    ("[source]\nname = 'a'\n", "[[source]]"),
    ("[backup]\nstop-at = 06:00\n", 'as in stop-at = "06:00"'),
])
def test_a_mistake_is_named(sheaf, tmp_path, text, cause):
    (tmp_path / "site.toml").write_text(text)
    assert cause in sheaf("-c", tmp_path / "site.toml", "status", code=2).stderr


@pytest.mark.parametrize("saved", ["home", "lab"])
def test_the_prune_follows_though_a_source_has_no_snapshot(site, saved):
    for _ in range(3):
        site("backup", saved)
    assert site("forget", "--prune", code=1).stdout.count("Freed") == 1


def test_an_exclude_file_that_is_a_pipe_serves_every_source(site):
    site("backup", "--exclude-file", "/dev/stdin", input=b"c\n")
    assert site("ls", "latest", "--source", "lab").stdout.split() == ["b.log"]


def stop_home_at(tmp_path, time):
    file = tmp_path / "site.toml"
    file.write_text(file.read_text().replace('name = "home"', f'name = "home"\nstop-at = "{time}"'))


def add_sources(tmp_path, count, settings=""):
    """They come first in the file."""
    file = tmp_path / "site.toml"
    tables = "".join(f'[[source]]\nname = "s{i}"\npath = "{tmp_path}/home"\n{settings}\n' for i in range(count))
    file.write_text(file.read_text().replace("[[source]]", tables + "[[source]]", 1))


@hurried
def test_sources_that_hang_cost_the_others_no_night(site, tmp_path):
    """They are more than are at work at once on one core."""
    add_sources(tmp_path, 9, 'changes-command = "exec sleep 600"\nstop-at = "40s"')
    night = site.start("backup", prefix=ONE_CORE)
    for name in ("home", "lab"):
        assert night.wait_for("summary", lambda line: line["source"] == name)["verdict"] == "complete"
    night.process.send_signal(signal.SIGINT)
    assert len(night.wait(4).lines("summary")) == 11


@on_clock
def test_few_are_at_work_at_once_and_the_earliest_to_stop_go_first(site, tmp_path):
    add_sources(tmp_path, 12, f'changes-command = "touch {tmp_path}/begun-$$; exec sleep 600"')
    stop_home_at(tmp_path, "1h")
    night = site.start("backup", prefix=ONE_CORE)
    night.wait_for("summary", lambda line: line["source"] == "home")
    wait_until(lambda: len(list(tmp_path.glob("begun-*"))) == 8, "eight sources at work")
    night.process.send_signal(signal.SIGINT)
    assert night.wait(4).stderr.count("was not reached") == 5


def test_a_source_takes_up_the_cores_that_the_others_leave(site, tmp_path):
    file = tmp_path / "site.toml"
    file.write_text(file.read_text().replace("jobs = 1", "").replace("walkers = 2", "")
                    .replace('name = "home"', 'name = "home"\nmax-rate = "1"'))
    write(tmp_path / "home/large", b"x" * 10000)
    cores = sorted(os.sched_getaffinity(0))[:2]
    night = site.start("backup", prefix=("taskset", "-c", ",".join(map(str, cores))))
    assert night.wait_for("progress", lambda line: line["source"] == "home" and line["walkers"] > 0)["walkers"] == 1
    night.wait_for("progress", lambda line: line["source"] == "home" and line["walkers"] == len(cores))


def test_the_time_of_one_source_ends_no_other(site, tmp_path):
    stop_home_at(tmp_path, "0s")
    file = tmp_path / "site.toml"
    file.write_text(file.read_text().replace('name = "home"', 'name = "home"\nmax-ops = 1'))
    assert "lab was not reached" not in site("backup", code=4).stderr
    assert "lab" in sources(site)


def test_an_interrupt_also_ends_the_sources_that_have_more_time(site, tmp_path):
    stop_home_at(tmp_path, "1h")
    for number in range(600):
        write(tmp_path / ("home", "lab")[number % 2] / str(number), b"x")
    backup = site.start("backup", "--max-ops", 1)
    for name in ("home", "lab"):
        backup.wait_for("progress", lambda line: line["source"] == name)
    # As a terminal does.
    os.killpg(backup.process.pid, signal.SIGINT)
    assert [line["verdict"] for line in backup.wait(4).lines("summary")] == ["incomplete"] * 2
