"""Restores into targets that lose writes, die, forget their ids, or are short of room or descriptors."""

import os
import re
import signal

import pytest

from kernel import needs_strace
from mounts import AS_NOBODY, NOBODY, Local, needs_root, unmount
from programs import Sheaf, run, wait_until
from sample_tree import assert_same
from trees import MIB, assert_identical, write

pytestmark = needs_root
JOBS = ("--jobs", 1, "--walkers", 2)


def remarks(result):
    return sorted((line["kind"], line["path"]) for line in result.lines("remark"))


def make_files(tree, count, size):
    for number in range(count):
        write(tree / "lab" / str(number), os.urandom(size))
    return tree


def shrink(mount, free_bytes):
    """Takes all of its room but so much."""
    run("fallocate", "--length", free_bytes, mount / "room")
    run("fallocate", "--length", "2G", mount / "ballast", code=1)
    (mount / "room").unlink()
    run("sync", "--file-system", mount)


@pytest.mark.parametrize("rule", ["never", "if-newer"])
@pytest.mark.parametrize("count, size", [(200, 100_000), (10, 2 * MIB + 1), (2, 9 * MIB + 1)],
                         ids=["small", "direct", "allotted"])
def test_a_loss_of_power_leaves_no_name_without_its_contents(repo, owned, tmp_path, rule, count, size):
    source, disk = make_files(tmp_path / "source", count, size), owned(Local, "xfs")
    repo.backup(source)
    lab = disk.path / "lab"
    lab.mkdir()
    run("sync", "--file-system", lab)
    command = ("restore", "latest", disk.path, "--overwrite", rule, *JOBS)
    restore = repo.start(*command, "--max-rate", "8M")
    wait_until(lambda: any(name.isdigit() for name in os.listdir(lab)), "a first name")
    restore.signal_all(signal.SIGSTOP)
    run("xfs_io", "-x", "-c", "shutdown -f", disk.path)
    restore.kill()
    wait_until(lambda: run("umount", disk.path, code=None).code == 0, "the unmount")
    assert disk.mount() is None
    for path in lab.glob("[0-9]*"):
        assert path.read_bytes() == (source / "lab" / path.name).read_bytes()
    repo(*command, "--max-rate", 0)
    assert_same(source / "lab", lab)


def test_a_file_that_is_only_in_the_cache_does_not_count_as_restored(repo, owned, tmp_path):
    """Its block on the disk is changed behind the kernel's back, which is what a failed write-back leaves."""
    source, disk = make_files(tmp_path / "source", 1, 4096), owned(Local, "ext4")
    repo.backup(source)
    repo("restore", "latest", disk.path)
    file = disk.path / "lab/0"
    assert file.read_bytes() == (source / "lab/0").read_bytes()
    block = int(run("filefrag", "-e", "-b4096", file).stdout.splitlines()[3].split(":")[2].split(".")[0])
    with disk.image.open("r+b") as image:
        image.seek(block * 4096)
        image.write(bytes(4096))
    assert remarks(repo("restore", "latest", disk.path, "--json", code=3)) == [("kept", "lab/0")]


@needs_strace
def test_the_files_of_a_directory_are_asked_of_the_disk_together(repo, owned, tmp_path):
    source, disk = make_files(tmp_path / "source", 100, 1000), owned(Local, "ext4")
    repo.backup(source)
    repo("restore", "latest", disk.path)
    trace = ("strace", "-f", "-y", "-o", tmp_path / "trace", "-e", "trace=fadvise64,preadv2")
    repo.start("restore", "latest", disk.path, "--overwrite", "if-changed", prefix=trace).wait()
    calls = re.findall(r"(fadvise64|preadv2)\(\d+<[^>]*/lab/\d+>(?!.*DONTNEED)", (tmp_path / "trace").read_text())
    assert calls.count("fadvise64") == calls.count("preadv2") == 100 and calls.index("preadv2") >= 25


def test_a_restore_whose_mount_dies_is_resumed(repo, owned, tmp_path):
    source, disk = make_files(tmp_path / "source", 200, 100_000), owned(Local, "xfs")
    repo.backup(source)
    restore = repo.start("restore", "latest", disk.path, *JOBS, "--max-rate", "500K")
    # A new tree gets its own name only at the end.
    wait_until(lambda: any(name.isdigit() for _, _, files in os.walk(disk.path) for name in files), "a first file")
    run("xfs_io", "-x", "-c", "shutdown -f", disk.path)
    restore.wait(code=4)
    wait_until(lambda: run("umount", disk.path, code=None).code == 0, "the unmount")
    assert disk.mount() is None
    repo("restore", "latest", disk.path, *JOBS, "--max-rate", 0)
    assert_same(source, disk.path)


@pytest.mark.parametrize("count, size", [(12, 5 * MIB), (60, MIB)], ids=["large", "small"])
def test_a_restore_in_place_needs_room_for_little_more_than_one_file(repo, owned, count, size):
    tree = make_files(owned(Local, "tmpfs").path, count, size)
    saved = {path: path.read_bytes() for path in tree.glob("lab/*")}
    repo.backup(tree)
    for path in saved:
        with path.open("r+b") as file:
            file.write(b"ransom")
    run("mount", "-o", "remount,size=67M", tree)
    repo("restore", "latest", tree, "--overwrite", "if-changed", "--jobs", 1, "--walkers", 1)
    assert all(path.read_bytes() == contents for path, contents in saved.items())


@pytest.mark.parametrize("count, size", [(8, 5 * MIB), (40, MIB)], ids=["large", "small"])
def test_a_restore_in_place_needs_no_room_for_all_files_with_several_names(repo, owned, count, size):
    tree = make_files(owned(Local, "tmpfs").path, count, size)
    for path in list(tree.glob("lab/*")):
        os.link(path, f"{path}-again")
    repo.backup(tree)
    for path in tree.glob("lab/*"):
        path.chmod(0o777)
    run("mount", "-o", "remount,size=60M", tree)
    assert repo("restore", "latest", tree, "--overwrite", "if-changed", *JOBS, code=None).code == 0
    assert all(path.samefile(str(path).removesuffix("-again")) for path in tree.glob("lab/*"))
    assert {path.stat().st_mode & 0o111 for path in tree.glob("lab/*")} == {0}


def test_the_room_that_replacing_frees_serves_the_files_that_were_lost(repo, owned):
    tree = make_files(owned(Local, "tmpfs").path, 6, 5 * MIB)
    repo.backup(tree)
    for number in range(1, 6):
        (tree / "lab" / str(number)).unlink()
    write(tree / "lab/0", b"x" * 30 * MIB)
    run("mount", "-o", "remount,size=40M", tree)
    repo("restore", "latest", tree, "--overwrite", "if-changed", *JOBS)
    assert [path.stat().st_size for path in tree.glob("lab/*")] == [5 * MIB] * 6


def test_a_target_that_numbers_its_directories_anew_gets_every_file(repo, owned, tmp_path):
    source = make_files(tmp_path / "source", 40, 100_000)
    write(source / "lab/large", os.urandom(5 * MIB))
    repo.backup(source)
    lower, layers, out = owned(Local, "tmpfs").path, owned(Local, "ext4").path, tmp_path / "out"
    for directory in (layers / "upper", layers / "work", out):
        directory.mkdir()
    run("mount", "-t", "overlay", "-o", f"lowerdir={lower},upperdir={layers}/upper,workdir={layers}/work,xino=off",
        "overlay", out)
    try:
        restore = repo.start("restore", "latest", out / "copy", *JOBS, "--max-rate", "8M")
        # A remount makes the kernel forget the names that are not in use.
        wait_until(lambda: run("mount", "-i", "-o", "remount", out) and not restore.running(), "the end", 300)
        restore.wait()
        assert_same(source, layers / "upper/copy")
    finally:
        unmount(out)


def test_long_paths_need_few_descriptors(repo, tmp_path):
    for number in range(150):
        write(tmp_path / "source" / f"{number:0200}" / ("d" * 200) / ("e" * 200) / "file")
    repo.backup(tmp_path / "source")
    repo.start("restore", "latest", tmp_path / "out", *JOBS, prefix=("prlimit", "--nofile=128")).wait(seconds=120)
    assert_same(tmp_path / "source", tmp_path / "out")


def test_a_directory_that_takes_no_more_names_costs_only_those(repo, owned, tmp_path):
    source, disk = tmp_path / "source", owned(Local, "ext4")
    for number in range(100):
        write(source / "wide" / f"{number:0200}", b"x")
    write(source / "other/file", b"x")
    repo.backup(source)
    run("mount", "-o", "remount,max_dir_size_kb=12", disk.path)
    result = repo("restore", "latest", disk.path, "--json", code=3)
    assert {(kind, os.path.dirname(path)) for kind, path in remarks(result)} == {("failed", "wide")}
    assert_same(source / "other", disk.path / "other")


@pytest.mark.parametrize("order", [None, b"bob", b"ann"])
def test_a_quota_holds_up_as_little_as_it_can_until_it_is_raised(repo, owned, tmp_path, order):
    source, out = tmp_path / "source", owned(Local, "btrfs").path
    for user in ("ann", "bob"):
        make_files(source / user, 40, 200_000)
        run("btrfs", "subvolume", "create", out / user)
    repo.backup(source, "--name", "source")
    run("btrfs", "quota", "enable", out)
    run("btrfs", "quota", "rescan", "-w", out)
    run("btrfs", "qgroup", "limit", "4M", out / "ann")
    options = ("--in-order", write(tmp_path / "order", order)) if order else ()
    command = ("restore", "latest", out, "--overwrite", "if-changed", *options, *JOBS)
    assert "ann/lab/" in repo(*command, code=4).stderr
    if order != b"ann":
        assert_same(source / "bob", out / "bob")
    repo.backup(write(tmp_path / "later/file").parent, "--name", "source", "--accept-new-filesystem")
    run("btrfs", "qgroup", "limit", "none", out / "ann")
    repo(*command)
    assert_same(source, out)


def test_a_full_target_drops_no_xattrs(repo, owned, tmp_path):
    source, disk = tmp_path / "source", owned(Local, "ext4")
    for number in range(100):
        (source / str(number)).mkdir(parents=True)
        os.setxattr(source / str(number), "user.note", os.urandom(2000))
    repo.backup(source)
    shrink(disk.path, 160 * 4096)
    repo("restore", "latest", disk.path / "out", *JOBS, code=4)
    (disk.path / "ballast").unlink()
    repo("restore", "latest", disk.path / "out", *JOBS)
    assert_identical(source, disk.path / "out")


def test_symlinks_come_back_below_a_project_that_an_earlier_path_has_finished(repo, owned, tmp_path):
    mount = owned(Local, "xfs").path
    (mount / "top/lab").mkdir(parents=True)
    run("chattr", "-p", 7, "+P", mount / "top/lab")
    write(mount / "top/lab/urgent/file")
    (mount / "top/lab/link").symlink_to("urgent")
    repo.backup(mount / "top")
    repo("restore", "latest", mount / "all", "--in-order", write(tmp_path / "order", b"lab/urgent"), *JOBS)
    repo("restore", "latest:lab", mount / "lab", "--in-order", write(tmp_path / "order", b"urgent"), *JOBS)
    assert os.readlink(mount / "all/lab/link") == os.readlink(mount / "lab/link") == "urgent"


@pytest.mark.parametrize("size", [1, 5 * MIB])
def test_a_plain_user_restores_in_order_whatever_the_permissions(owned, open_folder, size):
    source = open_folder / "source"
    for path in ("lab/urgent/file", "lab/later/deep/file", "closed"):
        write(source / path, b"x" * size)
    os.setxattr(source / "closed", "user.note", b"x")
    (source / "closed").chmod(0)
    os.link(source / "closed", source / "lab/urgent/closed")
    run("setfacl", "-d", "-m", "u::rw", source / "lab")
    os.setxattr(source / "lab", "user.note", b"x")
    run("setfacl", "-m", "u:5001:r", source / "lab")
    (source / "lab").chmod(0o351)
    source.chmod(0o555)
    order = write(open_folder / "order", b"lab/urgent")
    run("chown", "-R", f"{NOBODY}:{NOBODY}", open_folder)
    root = owned(Sheaf, open_folder / "repo")
    root.init()
    root.backup(source)
    run("chown", "-R", f"{NOBODY}:{NOBODY}", root.path)
    user = owned(Sheaf, root.path, {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    user("restore", "latest", open_folder / "out", "--in-order", order, *JOBS)
    assert_identical(source, open_folder / "out")

    (open_folder / "out/lab/urgent/closed").unlink()
    (open_folder / "out").chmod(0o755)
    result = user("restore", "latest", open_folder / "out", "--path", "lab/urgent/closed", "--json", code=3)
    assert remarks(result) == [("inexact", "lab/urgent/closed")]


def test_xattrs_that_fill_an_inode_and_its_block_fit_an_equal_one(repo, owned):
    mount = owned(Local, "ext4").path
    file = write(mount / "source/file")
    for name, size in (("c", 4000), ("b", 60), ("a", 8)):
        os.setxattr(file, f"user.{name}", bytes(size))
    repo.backup(mount / "source")
    repo("restore", "latest", mount / "out")
    assert_identical(mount / "source", mount / "out")
