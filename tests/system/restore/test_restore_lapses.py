"""How long an unfinished restore keeps its snapshot: as long as it holds it."""

import os
import shutil
import signal

import pytest

from kernel import needs_strace
from mounts import Local, needs_root
from programs import run
from restore.scenes import ONE, interrupt, killed_at, start_until
from restore.test_restore_among_moves import OVER, SAVED, tree
from trees import MIB, write

needs_faketime = pytest.mark.skipif(not shutil.which("faketime"), reason="needs faketime")
WEEKS_LATER = ["env", "NO_FAKE_STAT=1", "faketime", "--exclude-monotonic", "-f", "+21d"]


def stop_under_faketime(repo, *command):
    """That passes no signal on to its child."""
    restore = start_until(repo, "files", *command)
    os.kill(int(run("pgrep", "--parent", restore.process.pid).stdout), signal.SIGINT)
    restore.wait(code=4)


@needs_root
@needs_faketime
@pytest.mark.parametrize("options", [(), OVER, ("--max-rate", "1G")], ids=["small", "overwriting", "large"])
def test_a_restore_that_a_quota_has_stopped_holds_its_snapshot(repo, owned, tmp_path, options):
    file, out = write(tmp_path / "source/file", b"x" * 3 * MIB), owned(Local, "btrfs").path
    snapshot = repo.backup(file.parent, *ONE)["snapshot"]
    run("btrfs", "quota", "enable", out)
    run("btrfs", "quota", "rescan", "-w", out)
    run("btrfs", "qgroup", "limit", "2M", out)
    command = ("restore", "latest", out, *options, *ONE)
    assert "quota" in repo(*command, code=4).stderr
    assert snapshot in repo("hold").stdout
    assert [line["target"] for line in repo("status", "--json").lines("unfinished_restore")] == [str(out)]
    assert f"restore of snapshot {snapshot} to {out}" in repo("status").stdout
    repo.backup(write(file, b"later").parent, *ONE)
    run("btrfs", "qgroup", "limit", "none", out)
    repo.prefix = WEEKS_LATER
    repo(*command)
    assert (out / "file").stat().st_size == 3 * MIB and snapshot not in repo("hold").stdout
    assert "restore" not in repo("status").stdout.replace(str(tmp_path), "")


@needs_strace
@needs_faketime
@pytest.mark.parametrize("options", [(), OVER], ids=["plain", "overwriting"])
@pytest.mark.parametrize("forgotten", [False, True])
def test_weeks_after_a_small_restore_was_stopped_no_guess_is_complete(repo, tmp_path, options, forgotten):
    file, out = write(tmp_path / "source/ann/thesis", b"old"), tree(tmp_path / "out", b"other", "bob/notes")
    snapshot = repo.backup(tmp_path / "source", *ONE)["snapshot"]
    command = ("restore", "latest", out, "--path", "ann", *options)
    repo.start(*command, prefix=killed_at("pwrite64,pwritev")).wait(code=-9)
    assert list(out.glob(".sheaf-*/*-record-*"))
    repo.backup(write(file, b"new").parents[1], *ONE)
    repo.prefix = WEEKS_LATER
    if forgotten:
        repo("forget", snapshot, "--force")
    assert snapshot in repo(*command, code=3).stderr
    assert (out / "ann/thesis").read_bytes() == (b"new" if forgotten else b"old")
    shutil.rmtree(out / "ann")
    repo(*command)
    assert (out / "ann/thesis").read_bytes() == b"new"


@needs_faketime
@pytest.mark.parametrize("forgotten", [False, True])
@pytest.mark.parametrize("stops_again", [False, True])
def test_nor_is_one_after_a_large_restore_was_given_up_by_its_hold(repo, tmp_path, forgotten, stops_again):
    file, out = write(tmp_path / "source/file", SAVED), tmp_path / "out"
    snapshot = repo.backup(file.parent, *ONE)["snapshot"]
    command = ("restore", "latest", out, "--scratch", tmp_path / "scratch")
    interrupt(start_until(repo, "files", *command))
    repo("hold", "--release", snapshot)
    repo.backup(write(file, SAVED + b"later").parent, *ONE)
    repo.prefix = WEEKS_LATER
    if forgotten:
        repo("forget", snapshot, "--force")
    if stops_again:
        stop_under_faketime(repo, *command)
    assert "this " in repo(*command, "--max-rate", "1G", code=3).stderr
    assert (out / "file").read_bytes() == (SAVED + b"later" if forgotten else SAVED)


@needs_faketime
def test_an_abort_ends_the_doubt(repo, tmp_path):
    file, out = write(tmp_path / "source/file", SAVED), tmp_path / "out"
    snapshot = repo.backup(file.parent, *ONE)["snapshot"]
    command = ("restore", "latest", out, "--scratch", tmp_path / "scratch")
    interrupt(start_until(repo, "files", *command))
    repo("hold", "--release", snapshot)
    repo.backup(write(file, SAVED + b"later").parent, *ONE)
    repo.prefix = WEEKS_LATER
    stop_under_faketime(repo, *command)
    repo("abort", "--scratch", tmp_path / "scratch")
    stop_under_faketime(repo, *command)
    repo(*command, "--max-rate", "1G")
    assert (out / "file").read_bytes() == SAVED + b"later"


@needs_root
@needs_faketime
def test_each_stop_of_a_small_restore_holds_its_snapshot_for_a_day_and_keeps_its_doubt(repo, owned, tmp_path):
    file, out = write(tmp_path / "source/file", b"x" * 2 * MIB), owned(Local, "tmpfs").path
    repo.backup(file.parent, *ONE)
    run("mount", "-o", "remount,size=1m", out)
    repo("restore", "latest", out, code=4)
    repo.backup(write(file, b"later").parent, *ONE)
    repo.prefix = WEEKS_LATER
    assert repo.json("hold") == []
    repo("restore", "latest", out, code=4)
    repo("forget", "--keep-last", 1, "--prune")
    run("mount", "-o", "remount,size=8m", out)
    assert "with `--overwrite if-changed`" in repo("restore", "latest", out, code=3).stderr
    assert (out / "file").stat().st_size == 2 * MIB
    repo("restore", "latest", out, "--overwrite", "if-changed")
    assert (out / "file").read_bytes() == b"later"


@needs_root
@needs_faketime
@pytest.mark.parametrize("repository", ["writable", "read-only"])
def test_a_large_restore_keeps_its_snapshot_for_weeks_without_its_scratch(repo, tmp_path, repository):
    file, out = write(tmp_path / "source/file", SAVED), tmp_path / "out"
    repo.backup(file.parent, *ONE)
    command = ("restore", "latest", out, "--scratch", tmp_path / "scratch")
    if repository == "read-only":
        place = repo.env["SHEAF_REPOSITORY"]
        repo.prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind -o ro {place} {place} && exec "$@"', "sh"]
    interrupt(start_until(repo, "files", *command))
    shutil.rmtree(tmp_path / "scratch")
    repo.prefix = []
    assert ("being restored" in repo("hold").stdout) == (repository == "writable")
    repo.backup(write(file, b"later").parent, *ONE)
    repo.prefix = WEEKS_LATER
    repo(*command)
    assert (out / "file").read_bytes() == SAVED


@needs_root
def test_a_small_restore_that_has_filled_its_target_holds_its_snapshot(repo, owned, tmp_path):
    snapshot = repo.backup(write(tmp_path / "source/file", b"x" * 2 * MIB).parent, *ONE)["snapshot"]
    out = owned(Local, "tmpfs").path
    for size, code in (("1m", 4), ("8m", 0)):
        run("mount", "-o", f"remount,size={size}", out)
        repo("restore", "latest", out, code=code)
        assert (snapshot in repo("hold").stdout) == (code == 4)
