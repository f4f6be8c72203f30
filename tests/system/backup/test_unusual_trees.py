"""What users of other backup and copy tools have run into. Each test is named for the right behaviour."""

import contextlib
import os
import random
import stat
import time

import pytest

from event_clock import on_clock
from mounts import LOCAL_KINDS, Bound, Local, SimfsMount, needs_root
from programs import BIN, run, simfs
from trees import MIB, ODD_NAMES, allocated, assert_identical, make_plain_tree, settle, write, write_sparse

FEW = ("--jobs", 1, "--walkers", 2)


@pytest.fixture
def tree(tmp_path):
    (tmp_path / "tree").mkdir()
    return tmp_path / "tree"


def restored(repo, folder, *options):
    repo("restore", "latest", folder / "copy", *FEW, *options)
    return folder / "copy"


def skipped(repo):
    return {line["path"]: line["reason"] for line in repo("skipped", "latest", "--json", code=None).lines("skipped")}


def listing_fault(fault, directory):
    return {"LD_PRELOAD": str(BIN / "listing_faults.so"), "LISTING_FAULT": fault, "LISTING_FAULT_AT": str(directory),
            "ASAN_OPTIONS": "verify_asan_link_order=0"}


def fill(directory, count):
    for i in range(count):
        write(directory / f"file-{i}", b"%d" % i)


@needs_root
def test_empty_mount_point_of_an_unmounted_source_is_refused(repo, owned):
    mount = owned(Local, "ext4")
    write(mount.path / "file")
    repo.backup(mount.path, *FEW)
    mount.stop()
    assert "--accept-new-filesystem" in repo("backup", mount.path, *FEW, code=1).stderr
    assert b"file" in repo.paths()
    assert repo.backup(mount.path, *FEW, "--accept-new-filesystem")["files"] == 0


def test_readdir_that_fails_midway_is_retried_then_partial_and_never_a_deletion(repo, tree):
    fill(tree / "wide", 3000)
    assert repo.backup(tree, *FEW, env=listing_fault("hiccup", tree / "wide"))["files"] == 3000
    summary = repo.backup(tree, *FEW, env=listing_fault("fail", tree / "wide"), code=3)
    assert (summary["verdict"], summary["files"]) == ("partial", 3000)
    assert skipped(repo) == {"wide": "unlisted"}
    assert repo.backup(tree, *FEW)["verdict"] == "complete"


@pytest.mark.parametrize("mounted", [False, True])
def test_failed_directory_stripe_is_never_a_deletion(repo, simfs_up, owned, mounted):
    cluster = simfs_up("--files", 900, "--big-directory", 600, "--sizes", "tiny")
    source = owned(SimfsMount, cluster).path if mounted else cluster
    repo.backup(source, *FEW)
    before = repo.paths()
    simfs("set", cluster, "--fail-directory", "big", "--stripe", 1)
    assert repo.backup(source, *FEW, "--rescan", code=3)["verdict"] == "partial"
    assert repo.paths() == before


def test_listing_that_restarts_gives_one_row_each(repo, tree, tmp_path):
    fill(tree / "wide", 3000)
    for _ in range(2):
        assert repo.backup(tree, *FEW, env=listing_fault("restart", tree / "wide"))["files"] == 3000
        assert len(repo.paths()) == 3001
    repo("check", *FEW)


def test_file_that_vanishes_after_listing_is_listed_and_the_rest_saved(repo, tree):
    fill(tree / "d", 50)
    write(tree / "d/doomed")
    summary = repo.backup(tree, *FEW, env=listing_fault("vanish", tree / "d"))
    assert (summary["verdict"], summary["files"]) == ("complete", 50)
    assert skipped(repo)["d/doomed"] == "vanished"


def test_snapshot_with_unreadable_files_keeps_its_verdict_and_list(repo, simfs_up, owned):
    cluster = simfs_up("--preset", "empty")
    mount = owned(SimfsMount, cluster).path
    fill(mount, 3)
    simfs("set", cluster, "--fail-file", "file-1")
    repo.backup(cluster, *FEW, code=3)
    assert [line["verdict"] for line in repo("snapshots", "--json").lines("snapshot")] == ["partial"]
    assert "partial" in repo("snapshots").stdout
    assert skipped(repo) == {"file-1": "unreadable"}


def test_write_in_the_same_tick_as_the_read_is_found_by_the_next_run(repo, simfs_up, owned):
    """The mount's times are whole seconds. Its data versions tell; test_odd_sources.py has one without them."""
    mount = owned(SimfsMount, simfs_up("--preset", "empty")).path
    write(mount / "file", b"old")
    assert repo.backup(mount, *FEW)["files_read"] == 1
    assert repo.backup(mount, *FEW)["files_read"] == 0
    write(mount / "file", b"new")
    repo.backup(mount, *FEW)
    assert repo("dump", "latest", "file").out == b"new"


@on_clock
@needs_root
@pytest.mark.parametrize("kind", ["ext4", "xfs", "btrfs"])
def test_other_device_numbers_change_nothing(repo, owned, kind, request):
    mount = owned(Local, kind)
    fill(mount.path / "tree", 20)
    settle(mount.path)
    first, device = repo.backup(mount.path / "tree", *FEW), mount.path.stat().st_dev
    # The copy is attached first, so that it cannot get the original's numbers.
    run("fsfreeze", "--freeze", mount.path)
    run("cp", "--sparse=always", mount.image, f"{mount.image}-2", code=None)
    run("fsfreeze", "--unfreeze", mount.path)
    loop = run("losetup", "--find", "--show", f"{mount.image}-2").stdout.strip()
    request.addfinalizer(lambda: run("losetup", "--detach", loop))
    run("umount", mount.path)
    owned(Local, "tmpfs")
    assert mount.mount(loop) is None
    assert kind == "btrfs" or mount.path.stat().st_dev != device
    second = repo.backup(mount.path / "tree", *FEW)
    assert (second["mode"], second["files_read"]) == ("rescan", 0)
    assert repo("diff", first["snapshot"], second["snapshot"], "--json").lines("change") == []


@needs_root
def test_reused_inode_number_is_a_new_object(repo, owned, tmp_path):
    tree = owned(Local, "ext4").path / "tree"
    inode = write(tree / "file", b"old").stat().st_ino
    os.utime(tree / "file", (5, 5))
    repo.backup(tree, *FEW)
    old = repo("ls", "latest", "file", "--json").lines("entry")[0]["id"]
    (tree / "file").unlink()
    assert write(tree / "file", b"new").stat().st_ino == inode
    os.utime(tree / "file", (5, 5))
    repo.backup(tree, *FEW)
    assert repo("ls", "latest", "file", "--json").lines("entry")[0]["id"] != old
    assert repo("dump", "latest", "file").out == b"new"


@needs_root
def test_equal_inode_numbers_are_not_linked_and_mounts_not_crossed_unless_asked(repo, owned, tree, tmp_path):
    for name in ("a", "b"):
        write(owned(Local, "tmpfs", tree / name).path / "file", name.encode())
        os.link(tree / name / "file", tree / name / "link")
    assert (tree / "a/file").stat().st_ino == (tree / "b/file").stat().st_ino
    (tree / "again").mkdir()
    owned(Bound, tree / "a", tree / "again")
    owned(Bound, tree / "b/file", write(tree / "bound"))

    for _ in range(2):
        assert repo.backup(tree, *FEW)["verdict"] == "complete"
        assert repo.paths() == [b"a", b"again", b"b"]
        assert skipped(repo) == dict.fromkeys(["a", "again", "b", "bound"], "mount_point")
    repo.backup(tree, *FEW, "--cross-mounts")
    copy = restored(repo, tmp_path)
    run("diff", "-r", tree, copy)
    assert (copy / "a/file").samefile(copy / "a/link") and not (copy / "a/file").samefile(copy / "b/file")


def test_log_lag_is_shown_and_a_lost_registration_means_a_rescan(repo, simfs_up):
    cluster = simfs_up("--files", 500, "--sizes", "tiny")
    repo.backup(cluster, *FEW)
    simfs("churn", cluster, "--files", 20)
    lags = [float(line.split()[-1]) for line in repo("metrics").stdout.splitlines() if "log_lag_records{" in line]
    assert len(lags) == 4 and sum(lags) > 0
    simfs("set", cluster, "--server", "mds1", "--drop-readers")
    assert repo.backup(cluster, *FEW)["mode"] == "rescan"
    assert repo.backup(cluster, *FEW)["mode"] == "log"


@pytest.mark.parametrize("logged", [False, True])
def test_file_unlinked_while_open_leaves_no_orphan_rows(repo, simfs_up, owned, tree, logged):
    source = simfs_up("--preset", "empty") if logged else tree
    root = owned(SimfsMount, source).path if logged else tree
    with write(root / "open", b"data").open("r+b", buffering=0) as file:
        repo.backup(source, *FEW)
        file.write(b"more")
        (root / "open").unlink()
        assert repo.backup(source, *FEW)["files"] == 0
        assert repo("ls", "latest", "--by-id").stdout.splitlines()[-1].split() == ["end", "1", "0"]
    repo("check", *FEW)


def test_merging_incrementals_brings_no_deleted_file_back(repo, tree):
    """There are more nights than a snapshot may have layers."""
    fill(tree, 40)
    listings = {}
    for night in range(20):
        (tree / f"file-{night}").unlink()
        write(tree / f"night-{night % 3}", b"%d" % night)
        listings[repo.backup(tree, *FEW)["snapshot"]] = sorted(os.listdir(bytes(tree)))
    assert {snapshot: repo.paths(snapshot) for snapshot in listings} == listings


def test_exclude_file_as_saved_on_windows_works_like_a_clean_one(repo, tree, tmp_path):
    for name in ("a.o", "keep.o", "a.c", "build/x", "src/build/x", "cache/x"):
        write(tree / name)
    write(tree / "cache/CACHEDIR.TAG", b"Signature: 8a477f597d28d172789f06886806bc55\n")
    for text in (b"*.o\n!keep.o\n/build/\n", b"\xef\xbb\xbf*.o \r\n\r\n# why\r\n!keep.o\r\n \r\n/build/"):
        repo.backup(tree, *FEW, "--full", "--exclude-caches", "--exclude-file", write(tmp_path / "rules", text))
        assert repo.paths() == b"a.c cache cache/CACHEDIR.TAG keep.o src src/build src/build/x".split()
    wide = write(tmp_path / "rules", "*.o\n".encode("utf-16"))
    assert "UTF-16" in repo("backup", tree, "--exclude-file", wide, code=2).stderr


def test_odd_names_are_bytes_lossless_in_json_and_quoted_for_people(repo, tree, tmp_path):
    for name in ODD_NAMES:
        write(tree / os.fsdecode(name), name)
    repo.backup(tree, *FEW)
    assert repo.paths() == sorted(ODD_NAMES)
    entries = repo("ls", "latest", "--json").lines("entry")
    paths = [bytes.fromhex(entry["path_hex"]) if "path_hex" in entry else entry["path"].encode() for entry in entries]
    assert sorted(paths) == sorted(ODD_NAMES)
    shown = repo("ls", "latest", "-l").out
    assert b"\x1b" not in shown and b"\xe9" not in shown and len(shown.splitlines()) == len(ODD_NAMES)
    assert_identical(tree, restored(repo, tmp_path))


@needs_root
def test_times_before_1970_and_after_9999(repo, owned, tmp_path):
    mount = owned(Local, "tmpfs").path
    for name, nanoseconds in (("early", -2_000_000_000_000_000_001), ("late", 400_000_000_000_000_000_007)):
        os.utime(write(mount / "tree" / name), ns=(0, nanoseconds))
    repo.backup(mount / "tree", *FEW)
    shown = repo("ls", "latest", "-l", env={"TZ": "UTC"}).stdout
    assert "1906-" in shown and "14645-" in shown
    assert_identical(mount / "tree", restored(repo, mount))
    assert "late" in repo("restore", "latest", owned(Local, "ext4").path, *FEW, code=3).stderr


@pytest.mark.parametrize("options", [(), ("--cross-mounts",)], ids=["by id", "by path"])
def test_path_longer_than_path_max(repo, tree, tmp_path, options):
    directory = os.open(tree, os.O_RDONLY)
    for _ in range(45):
        os.mkdir("d" * 250, dir_fd=directory)
        directory, parent = os.open("d" * 250, os.O_RDONLY, dir_fd=directory), directory
        os.close(parent)
    with open(os.open("file", os.O_CREAT | os.O_WRONLY, dir_fd=directory), "wb") as file:
        file.write(random.Random(1).randbytes(9 * MIB))
    os.link("file", "link", src_dir_fd=directory, dst_dir_fd=directory)
    os.close(directory)
    repo.backup(tree, *FEW, *options)
    assert max(map(len, repo.paths())) > 11000
    listing = ["find", "-printf", "%p %n %m %T@\n", "-type", "f", "-execdir", "sha256sum", "{}", ";"]
    before, after = (run(*listing, cwd=root, env={"PATH": os.defpath}).out for root in (tree, restored(repo, tmp_path)))
    assert sorted(before.splitlines()) == sorted(after.splitlines())


def test_named_pipe_does_not_hang(repo, tree, tmp_path):
    os.mkfifo(tree / "pipe")
    repo.backup(tree, *FEW, timeout=60)
    os.mkfifo(write(tmp_path / "copy/other").with_name("pipe"))
    assert stat.S_ISFIFO((restored(repo, tmp_path, "--overwrite", "always") / "pipe").lstat().st_mode)


@needs_root
@pytest.mark.parametrize("kind", LOCAL_KINDS)
def test_reading_changes_no_atime(repo, owned, kind):
    tree = owned(Local, kind).path / "tree"
    make_plain_tree(tree, files=30)
    paths = [tree / path for path in run("find", "-print0", cwd=tree).stdout.split("\0")[:-1]]
    before = [path.lstat().st_atime_ns for path in paths]
    time.sleep(0.05)
    for _ in range(2):
        repo.backup(tree, *FEW)
    assert [path.lstat().st_atime_ns for path in paths] == before


@pytest.mark.parametrize("options", [(), ("--any-servers",)])
def test_layouts_keep_every_extent_and_never_pile_on_the_first_server(repo, simfs_up, owned, options):
    source, target = (owned(SimfsMount, simfs_up("--preset", "empty")).path for _ in range(2))
    layouts = [b"extent=65536:65536:1::%d extent=eof:131072:2:flash:%d,1" % (2 + i % 2, 3 - i % 2) for i in range(12)]
    for i, layout in enumerate(layouts):
        os.mknod(source / str(i))
        os.setxattr(source / str(i), "user.simfs.layout", layout)
        write(source / str(i), bytes([i + 1]) * (300_000 if i else 9 * MIB))
    repo.backup(source, *FEW)
    copy = restored(repo, target, *options)
    run("diff", "-r", source, copy)
    found = [os.getxattr(copy / str(i), "user.simfs.layout") for i in range(12)]
    if not options:
        assert found == layouts
    extents = [[extent.rpartition(b":") for extent in layout.split()] for layout in found]
    shapes = {tuple(shape for shape, _, _ in each) for each in extents}
    assert shapes == {(b"extent=65536:65536:1:", b"extent=eof:131072:2:flash")}
    assert len({each[0][2] for each in extents}) > 1


@needs_root
@pytest.mark.parametrize("kind", LOCAL_KINDS)
def test_holes_stay_holes(repo, owned, kind):
    mount = owned(Local, kind).path
    (mount / "tree").mkdir()
    write_sparse(mount / "tree/huge", 1 << 40, [0, 5 * MIB - 4096, 1 << 39])
    write_sparse(mount / "tree/small", 3 * MIB, [MIB])
    assert repo.backup(mount / "tree", *FEW)["bytes_read"] < MIB
    copy = restored(repo, mount)
    assert (copy / "huge").stat().st_size == 1 << 40 and allocated(copy / "huge") + allocated(copy / "small") < MIB
    run("cmp", mount / "tree/small", copy / "small")
    for offset in (0, (1 << 39) - MIB):
        run("cmp", "--ignore-initial", offset, "--bytes", 8 * MIB, mount / "tree/huge", copy / "huge")


@needs_root
def test_owner_does_not_clear_setuid_nor_a_closed_directory_block_its_children(repo, tree, tmp_path):
    for name, size in (("small", 1), ("large", 9 * MIB)):
        os.chown(write(tree / "closed" / name, b"x" * size), 12, 34)
        (tree / "closed" / name).chmod(0o6755)
    (tree / "closed").chmod(0o500)
    repo.backup(tree, *FEW)
    assert_identical(tree, restored(repo, tmp_path))


@pytest.mark.parametrize("on", [".", "copy"])
def test_default_acl_of_the_target_does_not_leak(repo, tree, tmp_path, on):
    make_plain_tree(tree, files=30)
    repo.backup(tree, *FEW)
    (tmp_path / "out" / on).mkdir(parents=True)
    run("setfacl", "-m", "d:u:1234:rwx,u:1234:rwx", tmp_path / "out" / on)
    assert_identical(tree, restored(repo, tmp_path / "out"))


@pytest.mark.parametrize("overwrite", ["never", "always"])
def test_symlink_in_the_target_redirects_nothing(repo, tree, tmp_path, overwrite):
    for name in ("a/file", "file", "a/b/file"):
        write(tree / name, b"restored")
    repo.backup(tree, *FEW)
    outside = write(tmp_path / "outside/file", b"safe").parent
    (tmp_path / "copy").mkdir()
    (tmp_path / "copy/a").symlink_to(outside)
    (tmp_path / "copy/file").symlink_to(outside / "file")
    before = [path.stat().st_ctime_ns for path in (outside, outside / "file")]
    repo("restore", "latest", tmp_path / "copy", *FEW, "--overwrite", overwrite, code=None)
    assert [path.stat().st_ctime_ns for path in (outside, outside / "file")] == before
    assert (tmp_path / "copy/a").is_symlink() == (overwrite == "never")


def test_symlinks_swapped_in_during_a_restore_redirect_nothing(repo, tree, tmp_path):
    for i in range(20):
        fill(tree / f"d{i}/below", 100)
    repo.backup(tree, *FEW)
    copy, outside = tmp_path / "copy", tmp_path / "outside"
    (outside / "below").mkdir(parents=True)
    before = [path.stat().st_ctime_ns for path in (outside, outside / "below")]
    swaps = 0
    # A new tree shows only as the restore ends, and a starved test can miss that.
    while swaps == 0:
        run("rm", "-rf", copy)
        restore = repo.start("restore", "latest", copy, *FEW, "--overwrite", "always")
        while restore.running():
            directory = copy / f"d{swaps % 20}"
            with contextlib.suppress(OSError):
                directory.rename(copy / "aside")
                directory.symlink_to(outside)
                swaps += 1
                time.sleep(0.001)
                directory.unlink()
            with contextlib.suppress(OSError):
                (copy / "aside").rename(directory)
        assert restore.wait(code=None).code in (0, 3)
    assert [path.stat().st_ctime_ns for path in (outside, outside / "below")] == before


def test_damaged_data_never_gets_the_real_name(repo, tree, tmp_path):
    write(tree / "large", random.Random(1).randbytes(20 * MIB))
    write(tree / "empty")
    repo.backup(tree, *FEW)
    pack = max((path for path in repo.path.rglob("*") if path.is_file()), key=lambda path: path.stat().st_size)
    pack.chmod(0o600)
    with pack.open("r+b") as file:
        file.seek(pack.stat().st_size // 2)
        file.write(b"damage")
    assert "large" in repo("restore", "latest", tmp_path / "copy", *FEW, code=3).stderr
    assert os.listdir(tmp_path / "copy") == ["empty"]


def peak_memory(command):
    peak = 0
    while command.running():
        for pid in command.pids():
            status = run("cat", f"/proc/{pid}/status", code=None).stdout.partition("VmHWM:")[2].split()
            peak = max(peak, int(status[0]) * 1024 if status else 0)
    command.wait()
    return peak


def test_one_huge_directory_does_not_fill_memory(repo, simfs_up):
    """Its names alone are 300 MiB."""
    files = 1_250_000
    cluster = simfs_up("--files", files, "--big-directory", files - 100, "--sizes", "tiny", "--name-bytes", 255,
                       "--latency-us", 0, "--oss-latency-us", 0)
    backup = repo.start("backup", cluster, "--jobs", 1, "--walkers", 4)
    assert 0 < peak_memory(backup) < 256 * MIB
    assert backup.lines("summary")[-1]["files"] == files
