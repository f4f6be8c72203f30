"""A restore replaces only what was in its place when it began, wherever it is resumed and however that is spelled."""

import os
import shutil
import signal

import pytest

from kernel import needs_strace
from mounts import AS_NOBODY, NOBODY, Bound, Local, Overlay, SimfsMount, needs_root
from programs import Sheaf, run, simfs
from restore.scenes import ONE, interrupt, killed_at, lift_caps, remarks, start_until
from trees import write

OVER = ("--overwrite", "if-changed")
GO_ON = (*ONE, "--max-rate", 0, "--json")
SAVED = b"saved" * 20_000


def tree(top, text, *paths):
    for path in paths or ("ann/thesis/draft", "bob/notes"):
        write(top / path, text)
    return top


def swap(one, other):
    one.rename(aside := one.with_name("aside"))
    other.rename(one)
    aside.rename(other)


@pytest.fixture
def home(repo, tmp_path):
    repo.backup(tree(tmp_path / "site/home", SAVED), *ONE)
    return tree(tmp_path / "site/home", b"damaged")


@pytest.mark.parametrize("moved", ["ann", "ann/thesis"])
def test_a_target_that_is_put_aside_is_left_alone(repo, home, moved):
    command = ("restore", "latest:ann/thesis", home / "ann/thesis", *OVER)
    restore = start_until(repo, "files", *command)
    (home / moved).rename(home / "aside")
    repo("limit", "--max-rate", 0, code=None)
    assert "not the directory that this restore began in" in restore.wait(code=4).stderr
    repo(*command, *GO_ON)
    assert next((home / "aside").rglob("draft")).read_bytes() == b"damaged"
    assert (home / "ann/thesis/draft").read_bytes() == SAVED


@needs_root
@pytest.mark.parametrize("kind", ["simfs", "long path"])
def test_a_directory_that_is_moved_out_of_the_selection_is_left_alone(repo, owned, simfs_up, tmp_path, kind):
    top = target = tmp_path / "out"
    if kind == "simfs":
        target = simfs_up("--preset", "empty", "--mds", 1, "--oss", 1, "--clock-skew", 0)
        top = owned(SimfsMount, target).path
    below = "/".join(["d" * 200] * 3 + ["file"])
    repo.backup(tree(tmp_path / "source", SAVED, f"project/results/{below}"), *ONE)
    tree(top, b"newer", f"project/results/{below}")
    restore = start_until(repo, "files", "restore", "latest", target, "--path", "project", *OVER)
    (top / "project/results").rename(top / "kept")
    lift_caps(repo)
    restore.wait(code=None)
    assert (top / "kept" / below).read_bytes() == b"newer" and (top / "project/results" / below).read_bytes() == SAVED


@needs_root
@pytest.mark.parametrize("moved", ["ann", "ann/thesis"])
@pytest.mark.parametrize("stop", ["none", "lost scratch"])
def test_a_directory_that_is_moved_into_place_is_kept_where_ids_do_not_last(repo, home, owned, tmp_path, moved, stop):
    top = owned(Overlay, owned(Local, "tmpfs").path).path
    out, scratch = tree(top / "out", b"damaged"), ("--scratch", tmp_path / "scratch")
    tree(top / "mine", b"only copy")
    command = ("restore", "latest", out, *OVER, *scratch)
    restore = start_until(repo, "files", *command)
    if stop == "lost scratch":
        restore.kill()
        shutil.rmtree(scratch[1])
    swap(out / moved, top / "mine" / moved)
    if stop == "none":
        lift_caps(repo, *scratch)
    result = restore.wait(code=3) if stop == "none" else repo(*command, *GO_ON, code=3)
    assert (out / "ann/thesis/draft").read_bytes() == b"only copy" and (out / "bob/notes").read_bytes() == SAVED
    assert remarks(result) == [("kept", "ann/thesis/draft")] and not list(out.rglob(".sheaf-*"))


def test_a_hand_over_hides_no_move_and_a_busy_directory_is_still_mended(repo, tmp_path):
    paths = ("ann/notes", "bob/notes", "cy/notes")
    repo.backup(home := tree(tmp_path / "home", SAVED, *paths), *ONE)
    tree(home, b"damaged", *paths)
    work = write(tmp_path / "work/notes", b"only copy").parent
    order = write(tmp_path / "order", b"ann\nbob\n")
    restore = start_until(repo, "files", "restore", "latest", home, *OVER, "--in-order", order)
    swap(home / "bob", work)
    write(home / "cy/new")
    lift_caps(repo)
    assert remarks(restore.wait(code=3)) == [("kept", "bob/notes")]
    assert [(home / path).read_bytes() for path in paths] == [SAVED, b"only copy", SAVED]


def stop_small(repo, *command):
    directory = command[2] if command[2].name == "thesis" else command[2] / "ann/thesis"
    repo.start(*command, prefix=(*killed_at("renameat,renameat2"), "-P", directory)).wait(code=-signal.SIGKILL)


@pytest.mark.parametrize("trace", ["scratch", "hold", pytest.param("small", marks=needs_strace)])
def test_another_machine_knows_that_the_target_has_come_later(repo, home, tmp_path, trace):
    mine = write(home / "ann/mine/draft", b"only copy").parent
    scratch = ("--scratch", tmp_path / "scratch") if trace == "scratch" else ()
    command = ("restore", "latest:ann/thesis", home / "ann/thesis", *OVER, *scratch)
    stop_small(repo, *command) if trace == "small" else interrupt(start_until(repo, "files", *command))
    swap(home / "ann/thesis", mine)
    elsewhere = {"XDG_CACHE_HOME": str(tmp_path / "other cache")}
    assert remarks(repo(*command, "--json", env=elsewhere, code=3)) == [("kept", "ann/thesis/draft")]
    assert (home / "ann/thesis/draft").read_bytes() == b"only copy" and "being restored" not in repo("hold").stdout
    repo(*command, env=elsewhere)


@pytest.mark.parametrize("first, second", [
    ("project", "path"), ("project", "whole"), ("project", "top"), ("top", "path"), ("whole", "file"),
    pytest.param("small", "whole", marks=needs_strace)])
def test_restores_share_a_beginning_where_their_places_overlap(repo, tmp_path, first, second):
    paths = ("ann/thesis/draft", "ann/thesis/figure", "bob/notes")
    repo.backup(home := tree(tmp_path / "home", SAVED, *paths), *ONE)
    tree(home, b"damaged", *paths)
    forms = {"project": ("latest", home, "--project", "ann"), "path": ("latest", home, "--path", "ann"),
             "whole": ("latest", home, "--exclude", "*.tmp"), "top": ("latest:ann/thesis", home / "ann/thesis"),
             "file": ("latest:ann/thesis/draft", home / paths[0])}
    if first == "small":
        stop_small(repo, "restore", *forms["path"], "--overwrite", "always")
    else:
        interrupt(start_until(repo, "files", "restore", *forms[first], "--overwrite", "always"))
    tree(home, b"new work", paths[0], paths[2])
    assert remarks(repo("restore", *forms[second], *OVER, "--json", code=3)) == [("kept", paths[0])]
    assert [(home / path).read_bytes() for path in paths] == [
        b"new work", b"damaged" if second == "file" else SAVED, SAVED if second == "whole" else b"new work"]


@pytest.mark.parametrize("moved", ["home/ann", "home"])
def test_a_second_restore_knows_that_its_target_has_come_into_the_first_ones(repo, home, tmp_path, moved):
    tree(tmp_path / "mine/home", b"only copy")
    interrupt(start_until(repo, "files", "restore", "latest", home, *OVER))
    swap(home.parent / moved, tmp_path / "mine" / moved)
    repo("restore", "latest:ann/thesis", home / "ann/thesis", *OVER, code=3)
    assert (home / "ann/thesis/draft").read_bytes() == b"only copy"


@needs_root
@pytest.mark.parametrize("whole_first", [True, False])
def test_a_second_mount_of_the_target_shares_its_beginning(repo, home, owned, tmp_path, whole_first):
    (tmp_path / "alias").mkdir()
    forms = [("latest:ann", owned(Bound, home, tmp_path / "alias").path / "ann"), ("latest", home)]
    interrupt(start_until(repo, "files", "restore", *forms[whole_first], *OVER))
    draft = write(home / "ann/thesis/draft", b"new work")
    repo("restore", *forms[not whole_first], *OVER, code=3)
    assert draft.read_bytes() == b"new work"


@needs_root
def test_a_second_mount_of_the_source_is_its_place_too(repo, home, owned, tmp_path):
    os.link(home / "bob/notes", home / "ann/link")
    repo.backup(home, *ONE)
    write(home / "bob/notes", b"?")
    (tmp_path / "alias").mkdir()
    result = repo("restore", "latest:bob", owned(Bound, home, tmp_path / "alias").path / "bob", *OVER, "--json", code=3)
    assert remarks(result) == [("inexact", "bob/notes")]


@needs_root
@needs_strace
def test_a_small_restore_that_can_place_no_hold_shares_its_beginning(repo, owned, open_folder):
    repo.backup(home := tree(open_folder / "home", SAVED), *ONE)
    run("chown", "-R", f"{NOBODY}:{NOBODY}", tree(home, b"damaged").parent)
    run("chmod", "-R", "go=rX", shutil.copytree(repo.path, open_folder / "repo"))
    reader = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    stop_small(reader, "restore", "latest", home, "--overwrite", "always")
    draft = write(home / "ann/thesis/draft", b"new work")
    reader("restore", "latest", home, *OVER, code=3)
    assert draft.read_bytes() == b"new work"


def test_a_wider_restore_knows_what_has_come_above_the_first_ones_path(repo, home):
    mine = write(home / "mine/thesis/draft", b"only copy").parents[1]
    interrupt(start_until(repo, "files", "restore", "latest", home, "--path", "ann/thesis", *OVER))
    swap(home / "ann", mine)
    assert remarks(repo("restore", "latest", home, *OVER, "--json", code=3)) == [("kept", "ann/thesis/draft")]


@needs_root
@pytest.mark.parametrize("resumed", [False, True])
def test_it_also_knows_that_where_ids_do_not_last(repo, home, owned, resumed):
    top = owned(Overlay, owned(Local, "tmpfs").path).path
    out, mine = tree(top / "out", b"damaged"), tree(top / "mine", b"only copy")
    interrupt(start_until(repo, "files", "restore", "latest", out, *OVER))
    swap(out, mine)
    if resumed:
        (out / "ann/thesis/draft").unlink()
        interrupt(start_until(repo, "files", "restore", "latest", out, *OVER))
    repo("restore", "latest", out, "--path", "bob", *OVER, code=3)
    assert (out / "bob/notes").read_bytes() == b"only copy"


@needs_root
@pytest.mark.parametrize("behind, through", [("oss", "url"), ("oss", "mount"), ("mds1", "url"), ("all", "above")])
def test_new_work_is_kept_on_a_server_whose_clock_is_behind(repo, owned, simfs_up, tmp_path, behind, through):
    cluster = simfs_up("--preset", "empty", "--mds", 2, "--oss", 2, "--clock-skew", 0)
    servers = {"oss": ["oss0", "oss1"], "mds1": ["mds1"], "all": []}[behind]

    def set_clocks(ahead):
        simfs("set", cluster, "--clock-skew", ahead)
        simfs("set", cluster, *(f"--server={server}" for server in servers), "--clock-skew", ahead - 600)
    # A restore that waits for a clock's answer takes the writes of as long before it for new, so the damage is older.
    set_clocks(-120)
    mount = owned(lambda _: SimfsMount(tmp_path / "out/home", cluster)).path
    paths = [f"user{number}/thesis" for number in range(12)]
    # The cap holds the restore at the one that is missing, even if it keeps all others as too young.
    repo.backup(tree(tmp_path / "source/home", SAVED, *paths, "user0/missing").parent, *ONE)
    tree(mount, b"damaged", *paths)
    set_clocks(0)
    where = {"url": ("latest:home", cluster), "mount": ("latest:home", mount), "above": ("latest", mount.parent)}
    command = ("restore", *where[through], *OVER, "--no-layouts")
    interrupt(start_until(repo, "files", *command))
    for path in paths[2:]:
        (mount / path).chmod(0o600) if behind == "mds1" else write(mount / path, b"new work")
    repo(*command, *GO_ON, code=3)
    assert not [path for path in paths[2:] if (mount / path).read_bytes() == SAVED]
    assert all((mount / path).read_bytes() == SAVED for path in paths[:2])
