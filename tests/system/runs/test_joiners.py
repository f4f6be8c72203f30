"""Machines that join or resume a run, and differ from the one that began it. Each is a set of namespaces."""

import os
import signal
from datetime import datetime, timedelta, timezone

import pytest

from conftest import require
from mounts import Bound, Local, needs_root
from odd_sources import Quirky
from programs import run, wait_until

ONE = ("--jobs", 1, "--walkers", 1, "--listen", "127.0.0.1")


def fill(directory, count, text="ours"):
    directory.mkdir(parents=True, exist_ok=True)
    for number in range(count):
        (directory / str(number)).write_text(text)


def machine(script):
    return ["unshare", "--mount", "--uts", "sh", "-ec", f'{script}; exec "$@"', "sh"]


def stop_early(repo, *command, place=()):
    """Leaves a run open that has done next to nothing, and has no cap."""
    first = repo.start(*command, *place, *ONE, "--max-ops", 1)
    first.wait_for("progress", lambda line: line["phase"] not in ("", "open"))
    first.process.send_signal(signal.SIGINT)
    first.wait(code=4)
    repo("limit", *place, "--max-ops", 0)


def assert_turned_away(command, reason):
    def printed():
        return command.err.read_text() + command.out.read_text()
    wait_until(lambda: not command.running() or reason in printed(), "the reason")
    assert reason in printed()
    command.kill()


@needs_root
@pytest.mark.parametrize("command", ["join", "backup"])
def test_a_machine_that_lacks_a_crossed_mount_takes_no_work(repo, owned, tmp_path, command):
    tree = tmp_path / "tree"
    projects = owned(Local, "tmpfs", tree / "a/b/c/d/projects").path
    fill(projects, 50)
    backup = ("backup", tree, "--cross-mounts")
    stop_early(repo, *backup)
    other = repo.start(*(backup if command == "backup" else ["join"]), *ONE, prefix=machine(f"umount {projects}"))
    assert_turned_away(other, f"{projects} was a mount point")
    assert repo.json("snapshots") == []
    summary = repo(*backup, *ONE, "--json").summary
    assert (summary["verdict"], summary["files"]) == ("complete", 50)


@needs_root
def test_a_mount_that_is_gone_for_good_costs_one_night(repo, owned, tmp_path):
    tree = tmp_path / "tree"
    fill(tree / "a/b/c", 50)
    gone = owned(Local, "tmpfs", tree / "gone")
    stop_early(repo, "backup", tree, "--cross-mounts")
    gone.stop()
    assert "was a mount point" in repo("backup", tree, "--cross-mounts", *ONE, code=1).stderr
    assert repo.backup(tree, "--cross-mounts", *ONE, code=None)["files"] == 50


@needs_root
def test_a_machine_whose_own_mount_covers_files_takes_no_work(repo, tmp_path):
    tree = tmp_path / "tree"
    fill(tree / "a/b/c/d/home", 50)
    stop_early(repo, "backup", tree)
    other = repo.start("join", *ONE, prefix=machine(f"mount -t tmpfs none {tree}/a/b/c/d/home"))
    assert_turned_away(other, "home is a mount point here")
    assert repo.backup(tree, *ONE)["files"] == 50


@needs_root
def test_a_machine_with_another_servers_export_of_that_name_takes_no_work(repo, tmp_path):
    tree, point = tmp_path / "tree", tmp_path / "tree/a/b/c/d"
    point.mkdir(parents=True)

    def served_by(server):
        # No daemon answers, but the mount table names a server, and the mount is another user's, so none is asked.
        options = "fd=7,rootmode=40000,user_id=999,group_id=999"
        return machine(f"exec 7<>/dev/fuse; mount -i -t fuse -o {options} {server}:/export {point}")
    first = repo.start("backup", tree, "--cross-mounts", *ONE, "--max-ops", 1, prefix=served_by("one"))
    first.wait_for("progress", lambda line: line["phase"] == "walk")
    first.kill()
    repo("limit", "--max-ops", 0)
    assert_turned_away(repo.start("join", *ONE, prefix=served_by("two")), "is not the filesystem that the run began on")
    assert repo.start("join", *ONE, prefix=served_by("one")).wait(code=None).lines("left")[0]["finished"]


@needs_root
def test_a_joiner_that_loses_a_crossed_mount_reports_no_more(repo, owned, tmp_path):
    tree = tmp_path / "tree"
    projects = owned(Local, "tmpfs", tree.joinpath(*["down"] * 60)).path
    fill(projects, 50)
    for level in projects.relative_to(tree).parents:
        fill(tree / level, 1)
    stop_early(repo, "backup", tree, "--cross-mounts")
    repo("limit", "--max-ops", 3)
    other = repo.start("join", *ONE, prefix=machine("true"))
    began = repo.json("status")[0]["saved"]
    wait_until(lambda: repo.json("status")[0]["saved"] > began, "the joiner's work")
    run("nsenter", "--mount", "--target", other.process.pid, "umount", "--lazy", projects)
    repo("limit", "--max-ops", 0)
    assert_turned_away(other, f"{projects} was a mount point")
    assert repo.backup(tree, "--cross-mounts", *ONE)["files"] == 110


@needs_root
def test_mounts_that_are_excluded_or_new_at_home_stop_nobody(repo, owned, tmp_path):
    tree = tmp_path / "tree"
    fill(tree / "a/b/c/d", 50)
    (tree / "new").mkdir()
    scratch = owned(Local, "tmpfs", tree / "scratch/node").path
    backup = ("backup", tree, "--cross-mounts", "--exclude", "/scratch")
    stop_early(repo, *backup)
    repo.start("join", *ONE, prefix=machine(f"umount {scratch}")).wait()
    stop_early(repo, *backup, "--full")
    owned(Local, "tmpfs", tree / "new")
    assert repo(*backup, *ONE, "--json").summary["files"] == 50


@needs_root
@pytest.mark.parametrize("command", ["join", "backup"])
def test_a_machine_with_a_clone_of_the_disk_takes_no_work(repo, owned, tmp_path, command):
    disk = owned(Local, "ext4")
    fill(disk.path / "a/b/c", 30, "as installed")
    disk.stop()
    run("cp", "--sparse=always", disk.image, tmp_path / "clone")
    disk.mount()
    fill(disk.path / "a/b/c", 31)
    stop_early(repo, "backup", disk.path)
    clone = machine(f"umount {disk.path}; mount {tmp_path / 'clone'} {disk.path}; hostname clone")
    other = repo.start(command, *([disk.path] if command == "backup" else []), *ONE, prefix=clone)
    assert_turned_away(other, "is not the filesystem that the run began on")
    assert repo.backup(disk.path, *ONE)["files"] == 31


@needs_root
@pytest.mark.parametrize("command", ["join", "backup"])
@pytest.mark.parametrize("lacks", ["-sys_admin", "-dac_override,-dac_read_search"])
def test_a_process_with_fewer_rights_takes_no_work(repo, owned, command, lacks):
    tree = owned(Local, "tmpfs").path
    fill(tree / "a/b/c", 20)
    for path in (tree / "a/b/c").iterdir():
        os.setxattr(path, "trusted.note", b"kept")
        os.chown(path, 1234, 1234)
        path.chmod(0o600)
    backup = ("backup", tree, "--cross-mounts")
    stop_early(repo, *backup)
    weaker = ["setpriv", "--bounding-set", lacks, "--inh-caps", lacks]
    other = repo.start(*(backup if command == "backup" else ["join"]), *ONE, prefix=weaker)
    assert "other capabilities" in other.wait(code=1).stderr
    assert repo(*backup, *ONE, "--json").summary["verdict"] == "complete"


@needs_root
@pytest.mark.parametrize("crossed", [False, True])
@pytest.mark.parametrize("quirks, reason", [
    ([], "more xattrs"), (["xattrs", "nobody"], "the owner 65534"), (["xattrs", "squash"], "denies this user")])
def test_a_machine_whose_mount_shows_less_takes_no_work(repo, owned, tmp_path, crossed, quirks, reason):
    rich, poor = owned(Quirky, "xattrs"), owned(Quirky, *quirks)
    poor.stop()
    poor.shown = rich.shown
    poor.mount()
    fill(rich.shown / "a/b/c", 20)
    (rich.shown / "a/b").chmod(0o700)
    point = tmp_path / "tree/projects"
    point.mkdir(parents=True)
    run("mount", "--bind", rich.path, point)
    try:
        stop_early(repo, "backup", *((point.parent, "--cross-mounts") if crossed else (point,)))
        assert_turned_away(repo.start("join", *ONE, prefix=machine(f"mount --bind {poor.path} {point}")), reason)
    finally:
        run("umount", "--lazy", point)


@needs_root
@pytest.mark.parametrize("reason", ["did not answer as the run began", "does not answer here"])
def test_a_mount_that_is_silent_is_not_taken_for_equal(repo, owned, tmp_path, reason):
    rich, poor = owned(Quirky), owned(Quirky, "nobody")
    poor.stop()
    poor.shown = rich.shown
    poor.mount()
    (rich.shown / "project").mkdir()
    point = tmp_path.joinpath("tree", *["down"] * 60)
    point.mkdir(parents=True)
    owned(Bound, rich.path, point)
    script = f"mount --bind {poor.path} {point}"
    if reason.endswith("here"):
        script += f"; kill -STOP {poor.daemon.process.pid}"
    else:
        rich.daemon.signal_all(signal.SIGSTOP)
    try:
        stop_early(repo, "backup", tmp_path / "tree", "--cross-mounts")
        rich.daemon.signal_all(signal.SIGCONT)
        assert_turned_away(repo.start("join", *ONE, prefix=machine(script)), reason)
    finally:
        for mock in (rich, poor):
            mock.daemon.signal_all(signal.SIGCONT)


@needs_root
@pytest.mark.parametrize("differs", ["below", "at the root"])
def test_a_machine_with_other_mounts_restores_nothing(repo, owned, tmp_path, differs):
    fill(tmp_path / "tree/a/b/projects", 200)
    repo.backup(tmp_path / "tree")
    target = owned(Local, "ext4").path
    if differs == "below":
        projects = owned(Local, "tmpfs", target / "a/b/projects").path
        projects.chmod(0o755)
        script = f"umount {projects}"
    else:
        script = f"mount --bind {owned(Local, 'ext4').path} {target}"
    restore, place = ("restore", "latest", target), ("--scratch", tmp_path / "scratch")
    stop_early(repo, *restore, place=place)
    assert_turned_away(repo.start("join", *place, *ONE, prefix=machine(script)), "is it mounted here?")
    repo(*restore, *place, *ONE)
    assert len(os.listdir(target / "a/b/projects")) == 200


@pytest.mark.parametrize("shift", ["-365d", "+365d", "+2d"])
def test_a_joiners_clock_does_not_date_the_snapshot(repo, simfs_up, shift):
    require("faketime", "it is in Debian's faketime")
    source = simfs_up("--mds", 2, "--oss", 1, "--files", 500, "--sizes", "tiny")
    before = datetime.now(timezone.utc).replace(microsecond=0)
    stop_early(repo, "backup", source)
    only_the_date = {"DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    repo.start("join", *ONE, prefix=["faketime", "-f", shift], env=only_the_date).wait()
    [snapshot] = repo.json("snapshots")
    # Two days look like idle time, which `finished` must count: see the next test.
    for field in ("time",) if shift == "+2d" else ("time", "finished"):
        assert before <= datetime.fromisoformat(snapshot[field]) <= datetime.now(timezone.utc)


def test_a_run_that_join_finishes_later_is_not_dated_before_that(repo, simfs_up):
    require("faketime", "it is in Debian's faketime")
    stop_early(repo, "backup", simfs_up("--mds", 2, "--oss", 1, "--files", 500, "--sizes", "tiny"))
    tomorrow = datetime.now(timezone.utc) + timedelta(days=1)
    only_the_date = {"DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    repo.start("join", *ONE, prefix=["faketime", "-f", "+1d"], env=only_the_date).wait()
    assert datetime.fromisoformat(repo.json("snapshots")[0]["finished"]) >= tomorrow


def test_a_command_that_was_paused_reports_the_snapshot_that_others_made(repo, simfs_up):
    source = simfs_up("--mds", 2, "--oss", 1, "--files", 500, "--sizes", "tiny")
    paused = repo.start("backup", source, *ONE, "--max-ops", 1)
    paused.wait_for("progress", lambda line: line["phase"] == "walk")
    paused.signal_all(signal.SIGSTOP)
    its_own = repo.backup(source, *ONE, "--max-ops", 0)["snapshot"]
    repo.backup(source, *ONE)
    paused.signal_all(signal.SIGCONT)
    summary = paused.wait().summary
    assert (summary["snapshot"], summary["verdict"], summary["files"]) == (its_own, "complete", 500)


def test_a_command_that_wakes_after_its_run_does_not_blame_the_ledger(repo, tmp_path):
    require("faketime", "it is in Debian's faketime")
    fill(tmp_path / "tree", 300)
    backup = ("backup", tmp_path / "tree", *ONE)
    paused = repo.start(*backup, "--max-ops", 1)
    paused.wait_for("progress", lambda line: line["phase"] == "walk")
    paused.signal_all(signal.SIGSTOP)
    repo("abort")
    only_the_date = {"DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    repo.start(*backup, "--max-ops", 0, prefix=["faketime", "-f", "-1h"], env=only_the_date).wait()
    paused.signal_all(signal.SIGCONT)
    assert "the run has ended, and another has taken its place" in paused.wait(code=1).stderr


@needs_root
def test_a_machine_whose_crossed_mount_has_died_spoils_no_file(repo, owned, tmp_path):
    sound, dying = owned(Quirky), owned(Quirky)
    dying.stop()
    dying.shown = sound.shown
    dying.mount()
    for directory in range(20):
        fill(sound.shown / str(directory), 25)
    point = tmp_path / "tree/projects"
    point.mkdir(parents=True)
    run("mount", "--bind", sound.path, point)
    try:
        backup = ("backup", point.parent, "--cross-mounts")
        stop_early(repo, *backup)
        repo("limit", "--max-ops", 50)
        joiner = repo.start("join", *ONE, prefix=machine(f"mount --bind {dying.path} {point}"))
        wait_until(lambda: repo("status", "--json").lines("status")[0]["saved"] > 0, "its first file")
        dying.daemon.kill()
        repo("limit", "--max-ops", 0)
        assert_turned_away(joiner, "has failed here")
        assert repo(*backup, *ONE, "--json").summary["files"] == 500
    finally:
        run("umount", "--lazy", point)


@needs_root
def test_a_resume_tells_a_chown_that_moves_no_ctime_from_a_mount_that_maps_no_owner(repo, owned):
    mount = owned(Quirky, "old-pages")
    fill(mount.shown / "a", 3)
    stop_early(repo, "backup", mount.path)
    run("chown", "-R", "1043:1043", mount.shown)
    mount.stop()
    mount.quirks = ("old-pages", "nobody")
    mount.mount()
    assert "the owner 65534" in repo("backup", mount.path, *ONE, code=1).stderr
    mount.stop()
    mount.quirks = ("old-pages",)
    mount.mount()
    resumed = repo("backup", mount.path, *ONE)
    assert "resuming" in resumed.stderr and repo.json("snapshots")[-1]["files"] == 3


@needs_root
def test_a_mount_that_shows_several_owners_as_one_resumes_nothing(repo, owned):
    """With times that never move, a chown beneath the mount stands for another mapping."""
    mount = owned(Quirky, "old-pages")
    for user in (1042, 1043):
        fill(mount.shown / str(user), 1)
        run("chown", "-R", user, mount.shown / str(user))
    stop_early(repo, "backup", mount.path)
    run("chown", "-R", 0, mount.shown)
    assert "shows the owner" in repo("backup", mount.path, *ONE, code=1).stderr


@pytest.fixture
def saved_without_one_user(repo, owned, request):
    """A joiner whose mount knows all users but one has done a whole run. The sample has not told."""
    rich, poor = owned(Quirky), owned(Quirky, "no-1042")
    poor.stop()
    poor.shown = rich.shown
    poor.mount()
    fill(rich.shown / "0/a/b", 1)
    os.chown(rich.shown / "0/a/b/0", 1042, 0)
    for _ in range(getattr(request, "param", 0)):
        repo.backup(rich.path, *ONE)
    # Under this name the sample meets it, and the joiner does not.
    (rich.shown / "0/a").rename(rich.shown / "0/away")
    stop_early(repo, "backup", rich.path)
    (rich.shown / "0/away").rename(rich.shown / "0/a")
    repo.start("join", *ONE, prefix=machine(f"mount --bind {poor.path} {rich.path}")).wait()
    return rich.path


@needs_root
def test_a_machine_that_lacks_one_user_lists_a_new_file_as_lacking_its_owner(repo, saved_without_one_user):
    lines = [line for line in repo.json("skipped", "latest") if "reason" in line]
    assert [(line["path"], line["reason"]) for line in lines] == [("0/a/b/0", "lacks_attributes")]


@needs_root
@pytest.mark.parametrize("saved_without_one_user", [1], ids=["after-a-night"], indirect=True)
def test_a_machine_that_lacks_one_user_saves_no_wrong_owner(repo, saved_without_one_user):
    assert b"0/a/b/0" in repo("find", "latest", "--owner", 1042).out


@needs_root
def test_the_next_night_on_a_sound_machine_mends_a_wrong_owner(repo, saved_without_one_user):
    repo.backup(saved_without_one_user, *ONE)
    assert b"0/a/b/0" in repo("find", "latest", "--owner", 1042).out
