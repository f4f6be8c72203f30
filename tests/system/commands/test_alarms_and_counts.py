"""Alarms ring when they should, and counts and sentences come from the record."""

import os
import shutil

import pytest

from checkpoint_gate import HeldRun
from commands.test_alerts import expect  # noqa: F401 (a fixture)
from event_clock import hurried
from kernel import needs_strace
from mounts import Local, SimfsMount, needs_root
from programs import simfs
from runs.test_joiners import ONE, fill
from runs.test_resuming_later import on_day
from trees import MIB, write


@pytest.fixture
def homes(tmp_path):
    for user in ("ann", "bob"):
        fill(tmp_path / "home" / user, 2)
    return tmp_path / "home"


def vanished(repo):
    return [line["path"] for line in repo("projects", "--json", code=None).lines("vanished")]


def test_a_home_that_vanished_before_a_stopped_night_is_named_once_that_is_finished(repo, homes):
    # A lost log would make the run walk again, and so date it anew.
    repo.prefix = without_log = ["setpriv", "--bounding-set=-sys_admin"] if os.geteuid() == 0 else []
    repo.backup(homes, *ONE)
    shutil.rmtree(homes / "bob")
    HeldRun(repo, "backup", homes, *ONE, phase="walk", committed=False).kill()
    repo.prefix = without_log + on_day(3)
    repo.backup(homes, *ONE)
    assert vanished(repo) == ["bob"]


@needs_root
def test_a_home_that_a_new_filesystem_lacks_is_named(repo, owned):
    disk = owned(Local, "tmpfs")
    for user in ("ann", "bob"):
        fill(disk.path / user, 2)
    repo.backup(disk.path, *ONE)
    disk.stop()
    disk.mount()
    fill(disk.path / "ann", 2)
    repo.backup(disk.path, *ONE, "--accept-new-filesystem")
    assert vanished(repo) == ["bob"]


@needs_root
def test_a_group_that_is_never_saved_fires_an_alert(repo, owned, homes, expect):  # noqa: F811
    fill(owned(Local, "tmpfs", homes / "group").path / "project", 1)
    repo.backup(homes, *ONE, "--projects", "/*/*")
    repo("check")
    repo("projects", code=3)
    expect(repo("metrics").stdout, "SheafProjectIncomplete")


def test_only_configured_sources_can_be_late(repo, homes, tmp_path, expect):  # noqa: F811
    config = write(tmp_path / "site.toml", f"[[source]]\nname = 'home'\npath = '{homes}'\n".encode())
    repo.backup(homes / "ann", *ONE, "--time", "5d")
    repo("backup", "-c", config, *ONE)
    repo("check")
    assert repo("projects", "-c", config, "--quiet").stdout == ""
    expect(repo("metrics", "-c", config).stdout)
    repo("projects", code=3)


@needs_root
def test_the_drill_compares_the_files_of_a_crossed_mount(repo, owned):
    outer = owned(Local, "ext4")
    inner = owned(Local, "ext4", outer.path / "inner")
    fill(inner.path, 3)
    # Young files are not compared.
    repo.prefix = on_day(1)
    repo.backup(outer.path, *ONE, "--cross-mounts")
    assert repo("verify", "latest", "--sample", "100%", "--json").summary["pieces_compared"] == 3


def test_the_morning_check_leads_to_a_damaged_file(repo, homes):
    write(homes / "ann/thesis", os.urandom(MIB))
    repo.backup(homes, *ONE)
    pack = max((path for path in (repo.path / "packs").rglob("*") if path.is_file()), key=os.path.getsize)
    pack.chmod(0o600)
    with pack.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(64), MIB // 2)
    repo("verify", "latest", "--sample", "100%", code=1)
    assert "`sheaf check` names them" in repo("projects", code=3).stdout
    assert "thesis" in repo("check", code=None).stdout


@needs_root
def test_explain_knows_a_file_that_was_skipped_and_then_deleted(repo, simfs_up, owned):
    source = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)
    file = write(owned(SimfsMount, source).path / "run.db", b"text")
    simfs("set", source, "--fail-file", "/run.db")
    skipped = repo.backup(source, *ONE, code=3)["snapshot"]
    file.unlink()
    repo.backup(source, *ONE)
    told = repo("explain", "run.db", code=None).stdout
    assert skipped in told and "mistyped" not in told


@hurried
def test_a_dead_metadata_server_is_not_told_as_lack_of_time(repo, simfs_up):
    source = simfs_up("--files", 100, "--sizes", "tiny", "--mds", 2, "--oss", 1)
    repo.backup(source, *ONE)
    simfs("down", source.folder, "mds1")
    repo.backup(source, *ONE, "--stop-at", "10m", code=4)
    assert "a metadata server which is down" in repo("skipped", "latest", code=None).stdout


@hurried
def test_the_least_number_of_nights_left_is_not_too_many(repo, homes):
    fill(homes / "cyd", 60)
    write(homes / "archive", b"y" * 64 * MIB)
    night = ("backup", homes, *ONE, "--stop-at", "10s", "--max-rate", "1M")
    repo(*night, code=4)
    (pending,) = repo("status", "--json").lines("pending")
    # That night's rate of bytes does not show whether it was the limit.
    assert (pending["entries"], pending["nights_left"]) == (1, 1)


@needs_strace
def test_init_says_that_it_needs_hard_links_between_directories(sheaf):
    sheaf.prefix = ["strace", "-f", "-o", "/dev/null", "-e", "inject=linkat:error=EPERM"]
    assert "a hard link from another directory" in sheaf("init", code=1).stderr


def test_a_joiner_that_wakes_after_the_next_backup_makes_nothing_up(repo, simfs_up):
    source = simfs_up("--files", 300, "--sizes", "tiny", "--mds", 1, "--oss", 1)
    HeldRun(repo, "backup", source, *ONE, phase="walk", committed=False).kill()
    joiner = HeldRun(repo, "join", *ONE)
    true = repo.backup(source, *ONE)
    repo.backup(source, *ONE)
    told = joiner.finish().summary
    for fact in ("snapshot", "ids", "versions", "changes", "projects"):
        assert told[fact] == true[fact]
    for fact in ("oldest_look", "lost", "missed_changes"):
        assert told[fact] in (true[fact], None)
