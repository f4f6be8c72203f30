"""New work that leaves an overwriting restore few signs."""

import itertools
import os
import shutil
import signal

import pytest

from kernel import needs_strace
from mounts import Bound, Local, SimfsMount, needs_root
from programs import run, simfs, wait_until
from restore.scenes import ONE, Remote, interrupt, killed_at, remarks, start_until
from restore.test_restore_among_moves import GO_ON, OVER, SAVED, swap, tree
from trees import write

PATHS = ("ann/thesis/draft", "bob/notes", "cy/key", "cy/moved", "cy/untouched", "dee/notes")


def aged(top):
    for path in (top, *top.rglob("*")):
        os.utime(path, (1.5e9, 1.5e9))
    return top


def age_damage_on_simfs(path):
    """A restore that waits for a clock's answer takes the writes of as long before it for new."""
    source = run("findmnt", "--noheadings", "--output", "SOURCE", "--target", path).stdout.split()[-1]
    if source.startswith("simfs://"):
        simfs("set", source, "--clock-skew", 120)


def kept(result):
    assert {kind for kind, _ in remarks(result)} <= {"kept"}
    return [path for _, path in remarks(result)]


@pytest.fixture
def home(repo, tmp_path):
    repo.backup(aged(tree(tmp_path / "home", SAVED, *PATHS, "cy/was missing")), *ONE)
    (tmp_path / "home/cy/was missing").unlink()
    return aged(tree(tmp_path / "home", b"damaged", *PATHS))


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_a_write_through_another_link_is_kept_though_its_mtime_is_put_back(repo, tmp_path, names):
    for name in names:
        write(tmp_path / "source" / name / "file", b"" if name == "a" else os.urandom(100_000))
    repo.backup(tmp_path / "source", *ONE)
    out = tmp_path / "out"
    for name in names:
        (out / name).mkdir(parents=True)
        write(out / "a/file", b"damaged") if name == "a" else os.link(out / "a/file", out / name / "file")
    command = ("restore", "latest", out, *OVER, "--in-order", write(tmp_path / "order", b"a\n"), *ONE)
    restore = repo.start(*command, "--max-rate", 1)
    wait_until(lambda: repo.json("receipts"), "the first receipt")
    interrupt(restore)
    file = out / "b/file"
    before = file.stat()
    os.utime(write(file, b"my work"), ns=(0, before.st_mtime_ns))
    repo(*command, "--max-rate", 0, code=None)
    assert file.read_bytes() == b"my work"


def test_another_cache_knows_a_restore_that_was_stopped_just_before_its_verdict(repo, tmp_path):
    file = write(tmp_path / "home/file", b"saved")
    repo.backup(file.parent, *ONE)
    command = ("restore", "latest", file.parent, *OVER)
    repo.start(*command, prefix=("sh", "-c", '"$@" >/dev/full', "-")).wait(code=None)
    file.write_bytes(b"my work")
    repo(*command, env={"XDG_CACHE_HOME": str(tmp_path / "other cache")}, code=None)
    assert file.read_bytes() == b"my work"
    assert "being restored" not in repo("hold").stdout
    repo(*command, env={"XDG_CACHE_HOME": str(tmp_path / "other cache")})


@needs_root
@pytest.mark.parametrize("then", ["same", "lost scratch", "other paths", "in order"])
@pytest.mark.parametrize("kind", ["clock set back", "no ctime"])
def test_new_work_is_kept_though_no_stamp_shows_it(repo, home, owned, simfs_up, tmp_path, kind, then):
    if kind == "no ctime":
        top = target = owned(Remote, home).path
    else:
        target = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1, "--clock-skew", 0)
        top = tree(owned(SimfsMount, target).path, b"damaged", *PATHS)
    mine = tree(top / "mine", b"only copy", "dee/notes", "moved", "new")
    aged(top)
    order = ("--in-order", write(tmp_path / "order", b"ann\n")) if then == "in order" else ()
    command = ("restore", "latest", target, *OVER, "--no-layouts", "--scratch", tmp_path / "scratch", *order)
    interrupt(start_until(repo, "files", *command))
    if kind != "no ctime":
        simfs("set", target, "--clock-skew", -600)
    os.utime(write(top / "bob/notes", b"new work"), (1e9, 1e9))
    (top / "cy/key").chmod(0o600)
    (mine / "moved").rename(top / "cy/moved")
    (mine / "new").rename(top / "cy/was missing")
    swap(top / "dee", mine / "dee")
    theirs = {path: (top / path).read_bytes()
              for path in ("bob/notes", "cy/key", "cy/moved", "cy/was missing", "dee/notes")}
    if then == "lost scratch":
        shutil.rmtree(tmp_path / "scratch")
    paths = [f"--path={name}" for name in ("ann", "bob", "cy", "dee") if then == "other paths"]
    result = repo(*command, *paths, *GO_ON, code=None)
    assert {path: (top / path).read_bytes() for path in theirs} == theirs and result.code == 3
    assert kept(result) == list(theirs)
    assert (top / "cy/untouched").read_bytes() == (top / PATHS[0]).read_bytes() == SAVED


@needs_root
def test_a_large_tree_is_mended_around_one_hidden_change(repo, owned, tmp_path):
    """Its census has several pages, and takes a stage for a level and several tasks for a directory."""
    paths = [*(f"wide/{number}" for number in range(1100)), *(f"many/{number}/f" for number in range(260))]
    repo.backup(home := aged(tree(tmp_path / "home", b"saved" * 200, *paths)), *ONE)
    aged(tree(home, b"damaged", *paths[::20]))
    command = ("restore", "latest", owned(Remote, home).path, *OVER)
    interrupt(start_until(repo, "files", *command))
    os.utime(write(home / paths[1000], b"new work"), (1e9, 1e9))
    assert kept(repo(*command, *GO_ON, code=3)) == [paths[1000]]


@needs_root
@needs_strace
def test_what_is_moved_into_place_before_the_first_look_is_kept_where_there_is_no_ctime(repo, home, owned, tmp_path):
    mine, mount = aged(tree(tmp_path / "mine", b"only copy", "bob/notes")), owned(Remote, home).path
    repo.start("restore", "latest", mount, *OVER, prefix=(*killed_at("fsync"), "-P", mount)).wait(code=None)
    swap(home / "bob", mine / "bob")
    repo("restore", "latest", mount, *OVER, code=None)
    assert (home / "bob/notes").read_bytes() == b"only copy"
    repo("restore", "latest", mount, *OVER)


@needs_strace
@pytest.mark.parametrize("where", ["local", pytest.param("server", marks=needs_root),
                                   pytest.param("simfs", marks=needs_root)])
def test_a_write_just_before_the_rename_is_kept(repo, home, owned, simfs_up, tmp_path, where):
    if where == "simfs":
        home = tree(owned(SimfsMount, simfs_up("--preset", "empty", "--mds", 1, "--oss", 1)).path, b"damaged")
    log, top = tmp_path / "trace", owned(Remote, home).path if where == "server" else home
    hold_rename = ("strace", "-f", "-o", log, "-P", top / "ann/thesis", "-e", "trace=renameat,renameat2",
                   "-e", "inject=renameat,renameat2:delay_enter=600s:when=1")
    restore = repo.start("restore", "latest", top, *OVER, prefix=hold_rename)
    wait_until(lambda: log.exists() and "draft" in log.read_text(), "the rename")
    draft = write(home / PATHS[0], b"new work")
    restore.process.kill()
    wait_until(lambda: not restore.pids(), "the restore, which its tracer has let go")
    assert draft.read_bytes() == b"new work" and restore.lines("summary")[0]["kept"] == 1


@needs_root
@pytest.mark.parametrize("whole_first", [True, False])
def test_a_bound_part_of_the_target_shares_its_beginning(repo, home, owned, tmp_path, whole_first):
    (volume := tmp_path / "volume").mkdir()
    owned(Bound, home / "ann", volume)
    assert_one_beginning(repo, home, volume / "thesis", tmp_path, whole_first)


@needs_root
@pytest.mark.parametrize("second", ["other saved path", "above the mount", "container", "moved there", "unrelated"])
def test_bind_mounts_are_seen_through(repo, owned, tmp_path, second):
    home = tree(tmp_path / "home", SAVED, "ann/thesis/draft", "bob/thesis/draft", "bob/thesis/old", "ann/thesis/old")
    repo.backup(home, *ONE)
    tree(home, b"damaged", "ann/thesis/draft", "ann/thesis/old")
    mine = tree(tmp_path / "mine/ann", b"new work", "thesis/draft")
    (volume := tmp_path / "volumes/bob").mkdir(parents=True)
    owned(Bound, mine if second == "unrelated" else home / "ann", volume)
    interrupt(start_until(repo, "files", "restore", "latest", home, *OVER))
    if second == "moved there":
        swap(home / "ann/thesis", mine / "thesis")
    else:
        write(volume / "thesis/draft", b"new work")
    words = {"other saved path": ("latest:bob", volume), "above the mount": ("latest", volume.parent)}
    if second == "container":
        repo.prefix = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs none {home} && exec "$@"', "sh"]
    repo("restore", *words.get(second, ("latest:ann/thesis", volume / "thesis")), *OVER, code=None)
    assert (volume / "thesis/draft").read_bytes() == (SAVED if second == "unrelated" else b"new work")
    assert (volume / "thesis/old").read_bytes() == SAVED


@needs_root
@pytest.mark.parametrize("whole_first", [True, False])
@pytest.mark.parametrize("mounted", [".", "ann"])
def test_machines_with_other_mount_points_share_a_beginning(repo, home, owned, tmp_path, mounted, whole_first):
    part = owned(Remote, home / mounted).path / os.path.relpath("ann/thesis", mounted)
    assert_one_beginning(repo, home, part, tmp_path, whole_first)


def assert_one_beginning(repo, home, part, tmp_path, whole_first):
    forms = [("latest:ann/thesis", part), ("latest", home)]
    interrupt(start_until(repo, "files", "restore", *forms[whole_first], *OVER))
    draft = write(home / PATHS[0], b"new work")
    elsewhere = {"XDG_CACHE_HOME": str(tmp_path / "other cache")}
    result = repo("restore", *forms[not whole_first], *OVER, "--json", env=elsewhere, code=None)
    assert draft.read_bytes() == b"new work" and kept(result) == [PATHS[0]]


@pytest.mark.parametrize("rule", ["if-changed", "always"])
def test_a_link_that_the_restore_makes_is_no_new_work(repo, tmp_path, rule):
    home = tree(tree(tmp_path / "home", b"old", "v1/f"), b"new", "v2/f")
    for number in "12":
        shutil.copytree(home / f"v{number}", home / f"env{number}", copy_function=os.link)
    repo.backup(home, *ONE)
    (home / "env1/f").rename(home / "env2/f")
    repo("restore", "latest", home, "--overwrite", rule)
    assert all((home / f"env{number}/f").samefile(home / f"v{number}/f") for number in "12")


def test_a_dead_data_server_stops_no_restore_that_does_not_need_it(repo, simfs_up, tmp_path):
    (tmp_path / "home/ann").mkdir(parents=True)
    repo.backup(aged(tmp_path / "home"), *ONE)
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 3)
    command = ("restore", "latest", f"{cluster}/home", "--no-layouts", "--any-servers")
    repo(*command)
    simfs("down", cluster.folder, "oss0", "oss2")
    repo(*command, *OVER)


@pytest.mark.skipif(not shutil.which("faketime"), reason="needs faketime")
def test_a_hold_that_has_lapsed_is_written_again(repo, home, tmp_path):
    command = ("restore", "latest", home, *OVER)
    for clock in (("env", "NO_FAKE_STAT=1", "faketime", "--exclude-monotonic", "-f", "-2d"), ()):
        repo.start(*command, prefix=(*clock, "sh", "-c", '"$@" >/dev/full', "-")).wait(code=None)
    draft = write(home / PATHS[0], b"new work")
    repo(*command, env={"XDG_CACHE_HOME": str(tmp_path / "other cache")}, code=None)
    assert draft.read_bytes() == b"new work"


@needs_root
def test_a_directory_with_new_work_keeps_its_mode_when_the_veil_is_lifted(repo, open_folder, tmp_path):
    write(tmp_path / "source/ann/thesis", SAVED).parent.chmod(0o700)
    repo.backup(tmp_path / "source", *ONE)
    command = ("restore", "latest", open_folder / "out")
    interrupt(start_until(repo, "files", *command))
    (theirs := write(open_folder / "out/ann/new work").parent).chmod(0o755)
    repo(*command, *GO_ON, code=None)
    assert theirs.stat().st_mode & 0o7777 == 0o755 and (theirs / "thesis").stat().st_mode & 0o77 == 0


@needs_root
def test_a_full_target_is_repaired_as_far_as_that_takes_no_room(repo, owned):
    disk = owned(Local, "tmpfs").path
    repo.backup(home := tree(disk / "home", SAVED), *ONE)
    run("mount", "-o", "remount,size=1m", disk)
    run("cp", "/dev/zero", disk / "ballast", "--sparse=never", code=1)
    (home / "ann").chmod(0o700)
    repo("restore", "latest", home, *OVER)
    (home / "bob/notes").chmod(0o600)
    assert "is full" in repo("restore", "latest", home, *OVER, code=4).stderr
    (disk / "ballast").unlink()
    repo("restore", "latest", home, *OVER)


@needs_strace
def test_a_kill_while_the_root_is_prepared_leaves_its_rights_to_be_repaired(repo, home):
    home.chmod(0o700)
    log = home.with_name("trace")
    hold = ("strace", "-f", "-o", log, "-P", home, "-e", "inject=utimensat:delay_exit=600s")
    restore = repo.start("restore", "latest", home, *OVER, prefix=hold)
    wait_until(lambda: list(home.glob(".sheaf-*/theirs")) and home.stat().st_mtime == 1.5e9, "the root's time")
    restore.kill()
    repo("restore", "latest", home, *OVER)


@needs_root
@needs_strace
def test_a_kill_while_the_root_is_taken_from_its_owner_leaves_its_rights_to_be_repaired(repo, home):
    os.chown(home, 5001, 5001)
    repo.start("restore", "latest", home, *OVER, prefix=(*killed_at("fchownat"), "-P", home)).wait(code=-9)
    repo("restore", "latest", home, *OVER)


@needs_strace
def test_a_kill_right_after_the_record_leaves_the_roots_rights_to_be_repaired(repo, home):
    """As in seed 1398 of the seeded users, the root gets a ctime just after the one that counts as the beginning."""
    home.chmod(0o700)
    log = write(repo.folder / "trace")
    hold = ("strace", "-f", "-o", log, "-e", "trace=mkdirat", "-e", "inject=mkdirat:signal=STOP")
    restore = repo.start("restore", "latest", home, *OVER, prefix=hold)
    stops = itertools.count(1)

    def go_on_until(pattern):
        while not list(home.glob(pattern)):
            restore.signal_all(signal.SIGCONT)
            await_stop()

    def await_stop():
        number = next(stops)
        wait_until(lambda: log.read_text().count("--- SIGSTOP ") >= number, "the next directory")
    await_stop()
    go_on_until(".sheaf-*")
    os.utime(home)
    go_on_until(".sheaf-*/*-record-*")
    restore.kill()
    repo("restore", "latest", home, *OVER)
    assert home.stat().st_mode & 0o777 == 0o755
