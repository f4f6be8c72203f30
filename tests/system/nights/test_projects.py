"""Which projects are safe, and as of when, through the commands."""

import contextlib
import os
import shutil

import pytest

from event_clock import hurried
from lockstep import Lockstep
from programs import BIN, wait_until
from trees import write

SMALL = ("--jobs", 1, "--walkers", 2)
# It gives up the log, and opening by id, as a plain user must.
AS_ANY_USER = "--cross-mounts"


def rows(repo, *options, code=0):
    return {line["path"]: line for line in repo("projects", "--all", "--json", *options, code=code).lines("project")}


def names(top):
    return sorted(str(path.relative_to(top)) for path in top.rglob("*"))


@pytest.fixture
def site(tmp_path):
    for project in ("quiet", "busy", 'odd "<b>'):
        for number in range(6):
            write(tmp_path / "site/p" / project / f"d{number}" / "file", b"x" * 100)
    write(tmp_path / "site/readme", b"rest")
    return tmp_path / "site"


def back_up_while_busy(repo, site):
    """One project changes before each call that the backup makes on its filesystem."""
    def change(_):
        for directory in (site / "p/busy").iterdir():
            (directory / "job").mkdir()
            (directory / "job").rmdir()
        return 0

    with contextlib.closing(Lockstep(site.with_name("s"))) as lockstep:
        env = {"LD_PRELOAD": str(BIN / "lockstep.so"), "LOCKSTEP_SOCKET": str(lockstep.path),
               "LOCKSTEP_DEVICE": str(site.stat().st_dev)}
        backup = repo.start("backup", site, *SMALL, AS_ANY_USER, "--projects", "/p/*", "--max-ops", 100, env=env)
        lockstep.serve(backup.process, change, lambda: 1)
    return backup.wait(code=3).summary


def test_a_quiet_project_is_proved_and_restored_exactly_beside_a_busy_one(repo, site, tmp_path):
    first = repo.backup(site, *SMALL, AS_ANY_USER, "--projects", "/p/*")
    shutil.rmtree(site / "p/quiet/d0")
    summary = back_up_while_busy(repo, site)
    assert (summary["projects"]["proved"], summary["projects"]["saved"]) == (2, 1)
    found = rows(repo)
    assert (found["p/busy"]["state"], found["p/busy"]["last_proved_in"]) == ("saved", first["snapshot"])
    assert (found["p/quiet"]["state"], summary["lost"]) == ("proved", 1)
    assert "3 projects are saved, 2 with proof" in repo("status").stdout
    assert "The project p/quiet is saved and proved" in repo("explain", site / "p/quiet/d1").stdout

    assert "--with-lost" in repo("restore", "latest", tmp_path / "a", "--project", "quiet").stderr
    assert names(tmp_path / "a/p") == sorted(["quiet", *(f"quiet/{name}" for name in names(site / "p/quiet"))])
    repo("restore", "latest", tmp_path / "b", "--project", site / "p/quiet", "--with-lost")
    (night,) = (tmp_path / "b/~lost").iterdir()
    assert night.name.endswith(first["snapshot"]) and names(night / "p") == ["quiet", "quiet/d0", "quiet/d0/file"]
    repo("restore", "latest:/p/quiet/d1", tmp_path / "c")
    repo("restore", "latest", tmp_path / "by path", "--path", "p/quiet")
    assert "--with-lost" in repo("dump", "latest", "p/quiet", "--target", tmp_path / "archive").stderr
    assert "~lost" in repo("dump", "latest", "p/quiet/d0", code=1).stderr
    repo("dump", "latest", "p/quiet", "--with-lost", code=2)
    repo("restore", "latest", tmp_path / "d", "--project", "busy", code=3)
    proved = repo("restore", "last-proved", tmp_path / "e", "--project", "busy", "--json")
    assert proved.summary["snapshot"] == first["snapshot"]


def test_files_of_the_rest_that_are_newly_in_lost_are_listed(repo, site):
    repo.backup(site, *SMALL, AS_ANY_USER, "--projects", "/p/*")
    (site / "readme").unlink()
    back_up_while_busy(repo, site)
    assert rows(repo)[""]["waits_in_lost"]


def test_the_last_proof_of_a_deleted_project_is_found(repo, site, tmp_path):
    first = repo.backup(site, *SMALL, "--projects", "/p/*")
    had = names(site / "p/quiet")
    shutil.rmtree(site / "p/quiet")
    repo.backup(site, *SMALL, "--projects", "/p/*")
    write(tmp_path / "other/file", b"another source")
    repo.backup(tmp_path / "other", *SMALL)
    restored = repo("restore", "last-proved", tmp_path / "out", "--project", "quiet", "--json")
    assert restored.summary["snapshot"] == first["snapshot"] and names(tmp_path / "out/p/quiet") == had


def test_a_vanished_project_is_told_everywhere_until_it_is_back_or_erased(repo, site, tmp_path):
    options = (*SMALL, "--projects", "/p/*")

    def vanished(*age):
        lines = repo("projects", "--json", *age, code=None).lines("vanished")
        return {line["path"]: (line["last_in"], line["files"]) for line in lines}
    for name in ("renamed", "merged", "replaced", "secret"):
        write(site / "p" / name / "file", name.encode())
    summary = repo.backup(site, *options, "--time", "3h")
    first, source = summary["snapshot"], summary["source"]
    (site / "p/renamed").rename(site / "p/new name")
    (site / "p/merged").rename(site / "p/busy/merged")
    for name in ("quiet", "replaced", "secret"):
        (site / "p" / name).rename(tmp_path / name)
    (site / "p/replaced").mkdir()
    assert "2 VANISHED: see `sheaf projects`" in repo("backup", site, *options, "--time", "2h").stdout
    assert repo.backup(site, *options)["projects"]["vanished"] == 0
    assert vanished() == {"p/quiet": (first, 6), "p/secret": (first, 1)} and not vanished("--max-age", "0s")
    assert "p/quiet has VANISHED" in repo("projects", "--quiet").stdout
    assert "2 VANISHED" in repo("status").stdout and "2 VANISHED" in repo("report", "latest", "-o", "-").stdout
    assert f'sheaf_projects_vanished{{source="{source}"}} 2' in repo("metrics").stdout

    repo("erase", "--source", source, "--path", "/p/secret", "--reason", "asked", *SMALL)
    assert list(vanished()) == ["p/quiet"]
    (tmp_path / "quiet").rename(site / "p/quiet")
    repo.backup(site, *options)
    assert repo("projects", "--quiet").stdout == ""


def test_a_vanished_project_is_counted_after_its_last_snapshot_is_forgotten(repo, site):
    repo.backup(site, *SMALL, "--projects", "/p/*")
    shutil.rmtree(site / "p/quiet")
    repo.backup(site, *SMALL, "--projects", "/p/*")
    repo("forget", "--keep-last", 1, "--force")
    assert "1 VANISHED before" in repo("projects", "--quiet").stdout


@hurried
def test_an_unfinished_project_with_files_in_lost_is_listed_and_restored_with_them(repo, site, tmp_path):
    options = (*SMALL, AS_ANY_USER, "--projects", "/p/*")
    repo.backup(site, *options)
    shutil.rmtree(site / "p/busy/d0")
    for project in ("busy", "quiet"):
        write(site / "p" / project / "large", os.urandom(20 << 20))

    def night_sees_the_loss():
        night = repo("backup", site, *options, "--stop-at", "5s", "--max-rate", "64K", "--json", code=4)
        return any(summary.get("lost") for summary in night.lines("summary"))
    wait_until(night_sees_the_loss, "a night that lists the project")
    listed = {line.split()[0]: line for line in repo("projects", "--quiet").stdout.splitlines()}
    assert listed["p/busy"].endswith("pending, files in ~lost") and "p/quiet" not in listed

    assert rows(repo)["p/busy"]["state"] == "saved"
    restore = ("restore", "latest", tmp_path / "out", "--project", "busy")
    assert "p/busy/d0/file" in repo(*restore, "--dry-run").stdout
    told = repo(*restore, code=3).stderr
    assert f"{tmp_path}/out/~lost" in told and "--with-lost" not in told
    assert sorted(path.parent.name for path in (tmp_path / "out").rglob("file")) == [f"d{n}" for n in range(6)]
    assert "--with-lost" in repo("restore", "latest", tmp_path / "bare", "--path", "p/busy", code=3).stderr
    assert not (tmp_path / "bare/~lost").exists()


def test_a_late_project_is_told_everywhere_and_its_name_stays_text(repo, site, tmp_path):
    repo.backup(site, *SMALL, "--projects", "/p/*", "--time", "3d")
    for said in (repo("projects", code=3), repo("status")):
        assert "4 projects are late" in said.stdout
    assert "Project" not in repo("projects", "--max-age", "4d").stdout
    metrics = repo("metrics").stdout
    assert 'state="late"} 4' in metrics and metrics.count("sheaf_project_saved_timestamp_seconds{") == 4
    page = repo("report", "latest", "-o", "-").stdout
    assert "p/odd" in page and "<b>" not in page


def test_sizes_by_project_are_those_by_directory(repo, site):
    repo.backup(site, *SMALL, "--projects", "/p/*")
    (site / "p/quiet/d0").rename(site / "p/busy/moved")
    repo.backup(site, *SMALL, "--projects", "/p/*")
    by_directory = [line for line in repo.json("du", "latest", "p") if line["path"] != "p"]
    assert repo.json("du", "latest", "p", "--by", "project") == by_directory
    assert rows(repo)[""]["files"] == 1 and rows(repo)["p/busy"]["files"] == 7


def test_mistaken_names_and_patterns_are_refused(repo, site, tmp_path):
    repo("projects", code=1)
    for pattern, advice in (("quiet", "root"), ("/p/**", "root"), (f"{site}/p/*", "write /p/*")):
        assert advice in repo("backup", site, "--projects", pattern, code=2).stderr
    write(site / "q/quiet/file", b"x")
    repo.backup(site, *SMALL, "--projects", "/*/*")
    assert "give its path" in repo("restore", "latest", tmp_path / "out", "--project", "quiet", code=2).stderr
    assert "no project" in repo("restore", "latest", tmp_path / "out", "--project", "p", code=1).stderr
    assert "needs --project" in repo("restore", "last-proved", tmp_path / "out", code=2).stderr
    assert not (tmp_path / "out").exists()
