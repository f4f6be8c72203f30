"""What a helpdesk is told must be true of all kept snapshots, and of the path that it meant."""

import os
import re
import shutil
from pathlib import Path

import pytest

from mounts import Local, needs_root
from trees import rewrite_keeping_times, write

SMALL = ["--jobs", 1, "--walkers", 1]


@pytest.fixture
def home(tmp_path):
    return write(tmp_path / "home/ann/thesis", b"sound").parents[1]


def test_a_path_that_only_an_extract_has_is_not_denied(repo, home, tmp_path):
    write(home / "bob/file", b"x")
    repo.env["SHEAF_CONFIG"] = str(write(tmp_path / "site.toml", f"""[[source]]
        name = 'home'
        path = '{home}'
        keep-daily = 2
        [[source.class]]
        name = 'long'
        projects = ['/*']
        keep-monthly = 1200""".encode()))
    repo("backup", "--time", "2020-01-31 22:00:00", *SMALL)
    (home / "ann/thesis").rename(home / "ann/final")
    for day in (1, 2):
        repo("backup", "--time", f"2020-02-0{day} 22:00:00", *SMALL)
    repo("forget")
    [answer] = repo.json("explain", home / "ann/thesis")
    assert (answer["state"], answer["last_source"]) == ("deleted", "home.long")
    assert repo("dump", answer["last_snapshot"], "ann/thesis").out == b"sound"
    assert [line["source"] for line in repo.json("versions", home / "ann/thesis")] == ["home.long"]
    for words in (["--all", home / "ann/thesis"], ["--deleted", home], ["--deleted"]):
        found = [(line["path"], line["snapshot"]) for line in repo.json("find", *words)]
        assert found == [("ann/thesis", answer["last_snapshot"])]
    assert repo.json("versions", home / "ann/thesis", "--source", "home.long")[0]["change"] == "added"


def test_the_day_that_versions_shows_gives_that_version(repo, home):
    repo.env["TZ"] = "CST6"
    repo.backup(home, "--time", "2020-01-07 22:00:00", *SMALL)
    write(home / "ann/thesis", b"ruined")
    repo.backup(home, "--time", "2020-01-08 22:00:00", *SMALL)
    day = re.search(r"2020-01-\d\d", repo("versions", home / "ann/thesis").stdout)[0]
    assert repo("dump", day, "ann/thesis").out == b"sound"
    for command in (["explain", home / "ann"], ["report", "latest", "--output", "-"], ["verify", "latest"],
                    ["find", "--all"]):
        assert not re.search(r"\d:\d\dZ", repo(*command).stdout)


def test_a_directory_of_this_machine_is_not_taken_for_its_namesake_in_a_source(repo, home, tmp_path):
    write(tmp_path / "lustre" / home.relative_to("/") / "ann/data", b"other")
    repo.backup(tmp_path / "lustre", *SMALL)
    assert repo.json("explain", home / "ann")[0]["state"] == "outside"
    assert f"it is {tmp_path}/lustre{home}/ann/data" in repo("explain", home / "ann/data").stdout


def test_a_folder_that_is_only_a_link_is_not_called_saved(repo, home, tmp_path):
    (home / "ann/results").symlink_to(write(tmp_path / "bulk/table", b"x").parent)
    repo.backup(home, *SMALL)
    assert repo.json("explain", f"{home}/ann/results/")[0]["state"] == "behind_link"
    assert f"only as a link to {tmp_path}/bulk" in repo("explain", home / "ann/results").stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_two_snapshots_are_compared_exactly(repo, home):
    empty = write(home / "empty", b"")
    first = repo.backup(home, *SMALL)["snapshot"]
    os.setxattr(home / "ann/thesis", "security.NTACL", b"rights")
    os.utime(empty, (1, 1))
    repo.backup(home, *SMALL)
    shown = repo("diff", first, "latest").stdout
    assert "A ann/thesis" in shown and "M empty" in shown
    assert [line["change"] for line in repo.json("versions", home / "ann/thesis")] == ["added", "attributes"]


@pytest.mark.parametrize("is_emptied, condition", [(True, []), (True, ["--type", "f"]), (False, ["--name", "the*"])])
def test_the_files_of_a_directory_that_went_to_the_trash_are_found(repo, home, is_emptied, condition):
    write(home / "bob/file", b"x")
    repo.backup(home, *SMALL)
    (home / "ann").rename(home / "bob/trash")
    repo.backup(home, *SMALL)
    if is_emptied:
        shutil.rmtree(home / "bob/trash")
        repo.backup(home, *SMALL)
    for how in ("--all", "--deleted"):
        assert "ann/thesis" in repo("find", how, home / "ann", *condition).stdout


def test_a_project_is_found_in_a_snapshot_that_has_no_rows(sheaf, tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "fixtures/release-0.4.0/repository", sheaf.path)
    first = next(line["id"] for line in sheaf.json("snapshots") if line["verdict"] == "complete")
    project, _, inner = next(path for path in sheaf.paths(first) if b"/" in path).partition(b"/")
    sheaf("restore", first, tmp_path / "out", "--project", project, "--no-layouts", code=0 if os.geteuid() == 0 else 3)
    assert (tmp_path / "out" / os.fsdecode(project) / os.fsdecode(inner)).exists()
    assert "no project" in sheaf("restore", first, tmp_path / "other", "--project", "never", code=1).stderr


def test_a_damaged_version_hides_no_other_answer(repo, home):
    first = repo.backup(home, *SMALL)["snapshot"]
    for pack in repo.path.glob("packs/*/*"):
        pack.unlink()
    write(home / "new", b"x")
    rewrite_keeping_times(home / "ann/thesis")
    repo.backup(home, "--full", *SMALL)
    shown = repo("diff", first, "latest", code=3).stdout
    assert "? ann/thesis" in shown and "+ new" in shown
    versions = repo("versions", home / "ann/thesis", "--json", code=3).lines("version")
    assert [line["change"] for line in versions] == ["added", "unreadable"]


@needs_root
def test_a_report_names_no_change_log_where_the_source_keeps_none(repo, owned):
    source = write(owned(Local, "tmpfs").path / "file").parent
    assert repo.backup(source, "--jobs", 1, "--walkers", 2)["proof"] == "log"
    assert "proved by the changes that the kernel reported" in repo("report", "latest", "--output", "-").stdout
