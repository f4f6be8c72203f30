"""A snapshot is called frozen only if its view is provably one instant of the source, from its start to the seal."""

import os
import re
import signal

import pytest

from event_clock import hurried, on_clock
from kernel import needs_strace
from mounts import NOBODY, Bound, Local, needs_root, unmount
from odd_sources import BY_PATHS, FEW, Quirky, assert_restores_as, fill, held_at, listed, saved
from programs import BIN, run
from trees import MIB, settle, write

pytestmark = needs_root


@pytest.fixture
def home(owned):
    path = owned(Local, "btrfs").path / "home"
    run("btrfs", "subvolume", "create", path)
    fill(path / "a/b")
    return path


def snapshot(subvolume, path, *flags):
    run("btrfs", "subvolume", "snapshot", *flags, subvolume, path)
    return path


def made_by_command(home, flags="-r", before="true", after="true"):
    view = home.parent / "view"
    return ("--make-view", f"{before} && btrfs subvolume snapshot {flags} {home} {view} && {after} && echo {view}",
            "--release-view", f"btrfs subvolume delete {view}")


def mount_copy(disk, copy, view):
    unmount(view)
    run("sh", "-c", f"fsfreeze -f {disk.path}; cp --sparse=always {disk.image} {copy}; fsfreeze -u {disk.path}")
    run("mount", "-o", "ro,noload", copy, view)


def test_a_view_that_is_deleted_during_the_run_gives_no_snapshot(repo, home):
    view = snapshot(home, home.parent / "view", "-r")
    with held_at(view / "a", repo, view) as backup:
        run("btrfs", "subvolume", "delete", view)
    result = backup.wait(1)
    assert "while it was read" in result.stdout + result.stderr and repo.json("snapshots") == []
    assert repo.backup(snapshot(home, view, "-r"), *FEW)["proof"] == "frozen"
    assert_restores_as(repo, home)


def test_what_is_kept_of_a_view_that_has_failed_its_check_proves_nothing(repo, home, clock):
    clock.skip(3600)
    view = snapshot(home, home.parent / "view", "-r")
    with held_at(view / "a/b/f0", repo, view, "--name", "home") as backup:
        run("btrfs", "property", "set", view, "ro", "false")
        write(view / "a/new")
    backup.wait(1)
    repo("abort", "home", "--keep")
    assert [(line["verdict"], line["proof"]) for line in repo.json("snapshots")] == [("incomplete", "listing")]
    later = snapshot(home, home.parent / "later", "-r")
    nights = [repo.backup(later, "--name", "home", *FEW) for _ in range(2)]
    assert [(night["verdict"], night["files_read"]) for night in nights] == [("complete", 3), ("complete", 0)]
    assert_restores_as(repo, home)


def test_a_view_that_is_changed_during_the_run_gives_no_snapshot(repo, home):
    view = snapshot(home, home.parent / "view", "-r")
    with held_at(view / "a/b/f0", repo, view) as backup:
        run("btrfs", "property", "set", view, "ro", "false")
        write(view / "a/new")
        run("btrfs", "property", "set", view, "ro", "true")
    backup.wait(1)
    assert repo.json("snapshots") == []
    repo.backup(view, *FEW)
    assert_restores_as(repo, view)


def test_a_view_that_is_deduplicated_during_the_run_is_still_frozen(repo, home):
    twin = write(home.parent / "twin", write(home / "large", os.urandom(MIB)).read_bytes())
    view = snapshot(home, home.parent / "view", "-r")
    with held_at(view / "a/b/f0", repo, view) as backup:
        run("xfs_io", "-r", "-c", f"dedupe -q {twin} 0 0 {MIB}", view / "large")
        run("sync", "--file-system", view)
    assert backup.wait().summary["proof"] == "frozen"


@pytest.mark.parametrize("within_a_mount", [False, True])
def test_a_view_that_is_mounted_below_the_source_is_not_crossed_into(repo, owned, home, within_a_mount):
    if within_a_mount:
        owned(Local, "tmpfs", home / "mounts")
    place = home / "mounts/view"
    place.mkdir(parents=True)
    make = f"btrfs subvolume snapshot -r {home} {home}-view && mount --bind {home}-view {place} && echo {place}"
    assert repo.start("backup", home, "--cross-mounts", "--make-view", make, *FEW).wait(0, 120).summary["files"] == 3


def test_a_read_only_mount_of_the_live_tree_is_not_frozen(repo, owned, tmp_path):
    tree = fill(owned(Local, "ext4").path / "tree")
    (tmp_path / "view").mkdir()
    view = owned(Bound, tree, tmp_path / "view").path
    run("mount", "-o", "remount,bind,ro", view)
    summary = repo.backup(tree, "--make-view", f"mkdir {tree}/late && echo {view}", *FEW)
    assert (summary["proof"] != "frozen", summary["verdict"], summary["skipped"]) == (True, "complete", 0)


def test_a_stopped_run_does_not_go_on_with_another_snapshot_at_the_same_path(repo, owned, tmp_path, request):
    disk, view = owned(Local, "ext4"), tmp_path / "newest"
    view.mkdir()
    request.addfinalizer(lambda: unmount(view))
    for number in range(60):
        fill(disk.path / f"tree/d{number}", 2)
    mount_copy(disk, tmp_path / "monday", view)
    command = (disk.path / "tree", "--make-view", f"echo {view}/tree", *FEW)
    backup = repo.start("backup", *command, "--max-ops", 20)
    backup.wait_for("checkpoint", lambda line: line["saved"] > 0)
    backup.process.send_signal(signal.SIGINT)
    backup.wait(4)
    run("find", disk.path / "tree", "-type", "f", "-exec", "truncate", "--size=1", "{}", "+")
    mount_copy(disk, tmp_path / "tuesday", view)
    assert repo.backup(*command, "--max-ops", 0)["proof"] == "frozen"
    assert_restores_as(repo, disk.path / "tree")


def test_a_writable_snapshot_serves_every_night(repo, home):
    for text in (b"monday", b"tuesday"):
        write(home / "file", text)
        assert repo.backup(home, *made_by_command(home, flags=""), *FEW)["proof"] != "frozen"
        assert saved(repo, "file") == text


def test_an_empty_directory_is_no_view_of_a_tree_with_files(repo, owned):
    mock = owned(Quirky)
    fill(mock.shown / "live")
    (mock.shown / "unmounted").mkdir()
    refusal = repo("backup", mock.path / "live", "--make-view", f"echo {mock.path}/unmounted", code=1)
    assert "is empty" in refusal.stderr


def test_a_mount_that_the_view_lacks_is_listed_or_crossed(repo, owned, home):
    fill(owned(Local, "tmpfs", home / "a/mounted").path / "inner")
    repo.backup(home, *made_by_command(home), *FEW)
    assert listed(repo) >= {b"a/mounted"}
    repo.backup(home, *made_by_command(home), "--cross-mounts", *FEW)
    assert_restores_as(repo, home)


@pytest.mark.parametrize("kind, options", [("mount", ["--cross-mounts"]), ("subvolume", ["--cross-mounts"]),
                                           ("subvolume", [])])
@pytest.mark.parametrize("onto", ["nothing", "files", "an empty directory"])
def test_a_mount_that_moves_after_the_view_is_made_is_not_passed_over(repo, owned, home, kind, options, onto):
    if kind == "mount":
        owned(Local, "tmpfs", home / "a/data")
    else:
        run("btrfs", "subvolume", "create", home / "a/data")
    fill(home / "a/data/inner")
    write(home / "z" / ("data" if onto == "files" else "other") / "file", b"text")
    if onto == "an empty directory":
        (home / "z/data").mkdir()
    swap = f"cd {home} && mv a t && mv z a && mv t z"
    try:
        said = repo("backup", home, *made_by_command(home, after=swap), *options, *FEW, code=3).stdout
        assert "is partial" in said and "after the view was made" in said
    finally:
        run("sh", "-c", swap)
    assert "since the view was made" in repo("skipped", "latest").stdout
    repo("projects", code=3)
    repo.backup(home, *made_by_command(home), "--cross-mounts", *FEW)
    assert_restores_as(repo, home)


@hurried
@pytest.mark.parametrize("kind, change", [
    ("mount", "mv a/b/p t && mkdir -p a/b/p/data"), ("subvolume", "mv a/b/p t && mkdir -p a/b/p/data"),
    ("mount", "cd a/b && mv p t && mv q p && mv t q"), ("subvolume", "cd a/b && mv p t && mv q p && mv t q"),
    ("subvolume", "mv a/b/p/data t && btrfs subvolume create a/b/p/data")])
def test_nothing_takes_the_place_of_a_mount_that_moves_while_the_view_is_read(repo, owned, home, kind, change):
    for folder in "pq":
        data = home / "a/b" / folder / "data"
        data.parent.mkdir()
        if kind == "mount":
            owned(Local, "tmpfs", data)
        else:
            run("btrfs", "subvolume", "create", data)
        write(data / f"of {folder}", b"text")
    view = ("--make-view", f"echo {snapshot(home, home.parent / 'view', '-r')}", "--cross-mounts")
    with held_at(home.parent / "view/a", repo, home, *view) as backup:
        run("sh", "-c", change, cwd=home)
    try:
        backup.wait(3)
        assert b"a/b/p/data" in listed(repo) and not {b"a/b/p/data/of q", b"a/b/q/data/of p"} & set(repo.paths())
        run("btrfs", "subvolume", "delete", home.parent / "view")
        repo.backup(home, *made_by_command(home), "--cross-mounts", *FEW)
        assert_restores_as(repo, home)
    finally:
        if kind == "mount" and (home / "t").exists():
            unmount(home / "t/data")


@pytest.mark.parametrize("change", ["chmod 700 a", "setfacl -m u:4242:- a/b", "chmod 777 a && touch a/b/new"])
def test_a_directory_above_a_live_mount_has_the_views_rights_until_the_next_night(repo, owned, home, change):
    data = owned(Local, "tmpfs", home / "a/b/data").path
    run("setfacl", "-m", "u:4243:-", home)
    before = run("getfacl", "-n", ".", "a", "a/b", cwd=home).stdout
    repo.backup(home, *made_by_command(home, after=f"cd {home} && {change} && echo later >{data}/new"),
                "--cross-mounts", *FEW)
    assert listed(repo) == set() and repo("dump", "latest", "a/b/data/new").out == b"later\n"
    repo("restore", "latest", out := home.parent / "out")
    assert run("getfacl", "-n", ".", "a", "a/b", cwd=out).stdout == before
    repo.backup(home, *made_by_command(home), "--cross-mounts", *FEW)
    assert listed(repo) == set()
    assert_restores_as(repo, home)


def test_so_has_one_that_has_left_with_its_mount_after_that_was_read(repo, home):
    run("btrfs", "subvolume", "create", home / "a/data")
    file, mode = write(home / "a/data/file", b"text"), (home / "a").stat().st_mode
    with held_at(file, repo, home, *made_by_command(home), "--cross-mounts") as backup:
        run("sh", "-c", "mkdir -m 700 private && mv a private && mkdir a", cwd=home)
    backup.wait(3)
    repo("restore", "latest", out := home.parent / "out", code=3)
    assert ((out / "a").stat().st_mode, (out / "a/data/file").read_bytes()) == (mode, b"text")


def test_a_kept_backup_of_a_view_asks_nothing_of_the_live_source(repo, owned, home):
    owned(Local, "tmpfs", home / "a/b/data")
    fill(home / "a/b/data/inner")
    with held_at(home / "a/b/data/inner", repo, home, *made_by_command(home), "--cross-mounts",
                 "--checkpoint-interval", 0.1) as backup:
        backup.wait_for("checkpoint", lambda line: line["saved"] == 3)
        backup.process.send_signal(signal.SIGINT)
    backup.wait(4)
    repo.prefix = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs none {home} && exec "$@"', "sh"]
    repo("abort", "--keep")
    assert not any(line["error"] for line in repo.json("skipped", "latest"))


@pytest.mark.parametrize("options", [[], ["--cross-mounts", "--exclude", "data"]])
def test_a_mount_that_is_not_to_be_read_may_move_after_the_view_is_made(repo, owned, home, options):
    fill(owned(Local, "tmpfs", home / "a/data").path / "inner")
    try:
        repo.backup(home, *made_by_command(home, after=f"mv {home}/a {home}/z"), *options, *FEW)
    finally:
        (home / "z").rename(home / "a")
    assert b"a/b/f0" in repo.paths()


def test_what_the_view_holds_in_the_place_of_a_mount_is_saved(repo, owned, home):
    owned(Bound, home / "a", home / "a")
    assert repo.backup(home, *made_by_command(home), *FEW)["files"] == 3


def test_a_stray_file_beneath_a_mount_does_not_stand_for_it(repo, owned, home):
    write(home / "project/README", b"not mounted")
    write(owned(Local, "tmpfs", home / "project").path / "data", b"text")
    repo.backup(home, *made_by_command(home), *FEW)
    assert listed(repo) == {b"project"}
    repo.backup(home, *made_by_command(home), *FEW, "--cross-mounts")
    assert_restores_as(repo, home)


def test_a_file_that_is_bound_over_a_saved_one_is_seen_from_a_view(repo, owned, home):
    repo.env["LD_PRELOAD"] = str(BIN / "old_ctimes.so")
    repo.backup(home, *made_by_command(home), *FEW, "--cross-mounts")
    owned(Bound, write(owned(Local, "ext4").path / "file", b"bound"), home / "a/b/f0")
    for _ in range(2):
        repo.backup(home, *made_by_command(home), *FEW, "--cross-mounts")
    assert saved(repo, "a/b/f0") == b"bound"


def test_a_dated_snapshot_leaves_out_the_repository_in_its_subvolume(sheaf, home):
    sheaf.env["SHEAF_REPOSITORY"] = str(home / "a/repo")
    sheaf.init()
    sheaf.backup(snapshot(home, home.parent / "monday", "-r"), *FEW)
    assert not [path for path in sheaf.paths() if path.startswith(b"a/repo")]


@on_clock
def test_a_file_that_is_written_while_the_view_is_made_is_saved_and_listed(repo, home):
    settle(home)
    repo.backup(home, *made_by_command(home, before=f"echo text > {home}/busy"), *FEW)
    assert (saved(repo, "busy", 3), listed(repo)) == (b"text\n", {b"busy"})
    settle(home)
    assert repo.backup(home, *made_by_command(home), *FEW)["files_read"] == 1
    assert listed(repo) == set()
    assert repo.backup(home, *made_by_command(home), *FEW)["files_read"] == 0


@pytest.mark.parametrize("flags, frozen", [(["-r"], True), ([], False)])
def test_the_subvolumes_of_a_recursive_snapshot_stay_apart(repo, home, flags, frozen):
    users = [snapshot(home, home.parent / name) for name in ("ann", "bob")]
    view = snapshot(home, home.parent / "view")
    for user in users:
        write(user / "a/b/f0", user.name.encode())
        snapshot(user, view / user.name, *flags)
    run("btrfs", "property", "set", view, "ro", "true")
    assert (repo.start("backup", view, *FEW).wait(seconds=120).summary["proof"] == "frozen") == frozen
    assert_restores_as(repo, view)


def test_a_view_that_is_printed_again_keeps_its_time(repo, owned, tmp_path, request):
    disk, view = owned(Local, "ext4"), tmp_path / "view"
    fill(disk.path / "tree")
    view.mkdir()
    request.addfinalizer(lambda: unmount(view))
    for night, fresh in enumerate([True, False, True]):
        if fresh:
            mount_copy(disk, tmp_path / f"copy{night}", view)
        said = repo("backup", disk.path / "tree", "--make-view", f"echo {view}/tree", *FEW).stderr
        assert ("is not new" not in said) == fresh
    first, stale, last = (snapshot["time"] for snapshot in repo.json("snapshots"))
    assert first == stale <= last


def test_a_subvolume_that_the_view_lacks_is_out_of_reach_or_crossed(repo, home):
    for name in ("ann", "ann/inner", "a/bob", "empty"):
        run("btrfs", "subvolume", "create", home / name)
        if name != "empty":
            write(home / name / "file", name.encode())
    write(home / "ann/large", os.urandom(5 * MIB))
    summary = repo.backup(home, *made_by_command(home), *FEW, code=3)
    assert (summary["out_of_reach"], summary["errors"], listed(repo)) == (2, 0, {b"ann", b"a/bob", b"empty"})
    repo.backup(home, *made_by_command(home), "--exclude", "ann", "--exclude", "bob", *FEW)
    for text in (b"monday", b"tuesday"):
        write(home / "ann/inner/file", text)
        repo.backup(home, *made_by_command(home), "--cross-mounts", *FEW)
        assert_restores_as(repo, home)
    repo.backup(home, *made_by_command(home), *FEW, code=3)
    assert b"ann/inner/file" in repo.paths()


@pytest.mark.parametrize("options", [(), ("--cross-mounts",)])
def test_the_other_links_of_a_file_that_a_mount_covers_are_saved_from_a_view(repo, owned, home, tmp_path, options):
    os.link(write(home / "large", os.urandom(5 * MIB)), home / "covered")
    owned(Bound, write(tmp_path / "other", b"other"), home / "covered")
    repo.backup(home, *made_by_command(home), *options, *FEW)
    assert listed(repo) == (set() if options else {b"covered"})
    assert saved(repo, "large") == (home / "large").read_bytes()


def test_a_view_that_is_old_when_it_is_first_met_is_not_taken_for_new(repo, owned, tmp_path, request):
    disk, view = owned(Local, "ext4"), tmp_path / "view"
    write(disk.path / "tree/file", b"monday")
    view.mkdir()
    request.addfinalizer(lambda: unmount(view))
    mount_copy(disk, tmp_path / "copy", view)
    write(disk.path / "tree/file", b"tuesday")
    live = repo.backup(disk.path / "tree", "--name", "live", *FEW)["snapshot"]
    old = repo.backup(disk.path / "tree", "--name", "old", "--make-view", f"echo {view}/tree", *FEW)["snapshot"]
    times = {each["id"]: each["time"] for each in repo.json("snapshots")}
    assert times[old] <= times[live]


def test_a_list_is_not_used_up_on_a_view_that_is_printed_again(repo, home, tmp_path):
    for night in range(6):
        if night in (0, 1, 5):
            view = snapshot(home, home.parent / f"view{night}", "-r")
        if night == 2:
            write(home / "new")
        hint = "look new" if night == 2 else "# nothing"
        changes = write(tmp_path / "list", f"from {night}\n{hint}\nend {night + 1}\n".encode())
        repo.backup(home, "--make-view", f"echo {view}", "--changes-command", f"cat {changes}", *FEW,
                    "--rescan-every", 0)
    assert b"new" in repo.paths()


@pytest.mark.parametrize("make", [("mkdir",), ("btrfs", "subvolume", "create")])
def test_views_that_lie_in_the_source_are_no_part_of_it(repo, home, make):
    run(*make, home / "views")
    for night, options in enumerate([(), (), ("--cross-mounts",)]):
        view = snapshot(home, home / f"views/{night}", "-r")
        assert repo.backup(home, "--make-view", f"echo {view}", *options, *FEW)["files"] == 3


def test_a_folder_that_holds_a_view_counts_only_if_it_has_a_file_too(repo, home):
    run("btrfs", "subvolume", "create", home / ".snapshots")
    (home / ".snapshots/1").mkdir()
    command = (home, "--make-view", f"echo {snapshot(home, home / '.snapshots/1/snapshot', '-r')}", *FEW)
    repo.backup(*command)
    write(home / ".snapshots/1/info.xml")
    repo.backup(*command, code=3)
    repo.backup(*command, "--exclude", "/.snapshots")


@hurried
def test_a_subvolume_that_the_view_lacks_counts_also_if_it_cannot_be_opened(repo, home):
    run("btrfs", "subvolume", "create", home / "private")
    os.chown(fill(home / "private"), NOBODY, NOBODY)
    (home / "private").chmod(0o700)
    view = snapshot(home, home.parent / "view", "-r")
    repo.prefix = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")
    for options in ((), ("--cross-mounts",)):
        repo.backup(home, "--make-view", f"echo {view}", *options, *FEW, code=3)
        assert listed(repo) == {b"private"}


@pytest.mark.parametrize("preload, prefix, doubted", [
    ("", [], {b"goes on"}), ("", BY_PATHS, {b"goes on", b"done"}), (BIN / "old_ctimes.so", [], set())],
    ids=["root", "plain", "old"])
@pytest.mark.parametrize("size", [MIB // 64, MIB, 5 * MIB])
def test_what_changed_just_before_anothers_snapshot_is_proved_or_listed(repo, home, preload, prefix, doubted, size):
    for name in ("done", "goes on"):
        write(home / name, os.urandom(size))
    view = snapshot(home, home.with_name("view"), "-r")
    write(home / "goes on", os.urandom(MIB))
    repo.prefix = prefix
    repo.backup(view, *FEW, env={"LD_PRELOAD": str(preload)})
    assert listed(repo) == doubted


@needs_strace
@pytest.mark.parametrize("deadline", [(), ("--stop-at", "1h")])
def test_a_young_file_is_proved_once_when_it_is_read(repo, home, tmp_path, deadline):
    sizes = {"whole": 2 * MIB, "chunked": 5 * MIB}
    for name, size in sizes.items():
        write(home / name, os.urandom(size))
    view = snapshot(home, home.with_name("view"), "-r")
    # This gives the originals blocks of their own, and no new ctime.
    run("btrfs", "filesystem", "defragment", "-f", "-czlib", *(home / name for name in sizes))
    repo.prefix = ["strace", "-ff", "-y", "-s0", "-e", "trace=pread64", "-o", tmp_path / "reads"]
    repo.backup(view, *FEW, *deadline)
    reads = "".join(path.read_text() for path in tmp_path.glob("reads.*"))

    def readings(path):
        return sum(map(int, re.findall(rf"<{re.escape(str(path))}>.* = (\d+)", reads))) / sizes[path.name]

    assert [readings(home / name) for name in sizes] == [1, 1]
    assert readings(view / "whole") == 1
