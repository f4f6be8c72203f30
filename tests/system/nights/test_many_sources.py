"""One configuration file with many sources."""

import signal

import pytest

from programs import wait_until
from trees import write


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
        assert [line["source"] for line in site("backup", "--json").lines("summary")] == ["home", "lab"]
    assert site("ls", "latest", "--source", "home").stdout.split() == ["c"]
    assert site("ls", "latest", "--source", "lab").stdout.split() == ["b.log", "c"]
    assert site("forget", "--prune").stdout.count("Freed") == 1
    assert sources(site) == ["home", "lab", "lab"]


def test_one_source_is_chosen_by_its_name_or_its_path(site, tmp_path):
    site("backup", "home")
    site("backup", f"{tmp_path}/home/", "--exclude", "c")
    assert sources(site) == ["home", "home"] and site.paths() == []


def test_a_new_source_comes_after_those_that_need_only_a_night(site):
    site("backup", "lab")
    assert [line["source"] for line in site("backup", "--json").lines("summary")] == ["lab", "home"]


def test_a_source_that_fails_holds_up_no_other(site, tmp_path):
    (tmp_path / "home").rename(tmp_path / "away")
    assert "cannot back up" in site("backup", code=1).stderr
    assert sources(site) == ["lab"]


def test_the_time_to_stop_is_for_all_sources_together(site):
    assert "lab was not reached" in site("backup", "--stop-at", "0s", "--max-ops", 1, code=4).stderr
    assert sources(site) == []


def test_a_machine_that_joins_goes_on_to_the_next_source(site, tmp_path):
    for number in range(200):
        write(tmp_path / ("home", "lab")[number % 2] / str(number), b"x")
    helper = site.start("join", "--wait", "--walkers", 1, "--jobs", 1)
    backup = site.start("backup", "--max-ops", 1)
    for name in ("backup-home", "backup-lab"):
        helper.wait_for("joined", lambda line: line["name"] == name)
        site("limit", name, "--max-ops", 0)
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


@pytest.mark.parametrize("others", [[], ['stop-at = "2h"']])
def test_a_new_source_that_must_stop_earlier_goes_first(site, tmp_path, others):
    file = tmp_path / "site.toml"
    file.write_text(file.read_text().replace("[backup]", "\n".join(["[backup]", *others])))
    stop_home_at(tmp_path, "1h")
    site("backup", "lab")
    assert [line["source"] for line in site("backup", "--json").lines("summary")] == ["home", "lab"]


@pytest.mark.parametrize("killed, saved", [(False, []), (True, []), (True, ["home"])])
def test_a_source_that_took_the_whole_night_with_nothing_pending_goes_last(site, tmp_path, killed, saved):
    def order():
        return [line["source"] for line in site("backup", "--json").lines("summary")]
    site("backup", *saved)
    hangs = ("--changes-command", f"touch {tmp_path}/begun; exec sleep 60")
    night = site.start("backup", *hangs, "--stop-at", "1h" if killed else "5s")
    wait_until((tmp_path / "begun").exists, "the command that lists changes")
    if killed:
        night.kill()
    else:
        night.wait(code=4)
    assert order() == ["lab", "home"]
    assert order() == ["home", "lab"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a list that hangs looks like a slow one")
def test_a_list_that_hangs_costs_the_next_source_no_night(site, tmp_path):
    file = tmp_path / "site.toml"
    file.write_text(file.read_text().replace('name = "home"', 'name = "home"\nchanges-command = "exec sleep 600"'))
    site("backup", "--stop-at", "3s", code=None)
    assert "lab" in sources(site)


def test_the_time_of_one_source_ends_no_other(site, tmp_path):
    stop_home_at(tmp_path, "0s")
    file = tmp_path / "site.toml"
    file.write_text(file.read_text().replace('name = "home"', 'name = "home"\nmax-ops = 1'))
    assert "not reached" not in site("backup", code=4).stderr
    assert "lab" in sources(site)


def test_an_interrupt_also_ends_the_sources_that_have_more_time(site, tmp_path):
    stop_home_at(tmp_path, "1h")
    for number in range(300):
        write(tmp_path / "home" / str(number), b"x")
    backup = site.start("backup", "--max-ops", 1)
    backup.wait_for("progress")
    backup.process.send_signal(signal.SIGINT)
    assert "lab was not reached" in backup.wait(4).stderr
