"""An id is believed only where it lasts and is unique, and a source only if it is the filesystem that it was."""

import os

import pytest

from conftest import require
from mounts import Local, Overlay, needs_root, unmount
from odd_sources import FEW, Quirky, assert_restores_as, fill, held_at, listed, saved
from programs import BIN, run
from trees import MIB, write

pytestmark = needs_root


class Image:
    """A squashfs whose files all have one time, and their names for contents."""

    def __init__(self, folder, path, *names, size=0):
        require("mksquashfs", "it is in Debian's squashfs-tools")
        self.path, self.file = path, folder / "image"
        for name in names:
            write(folder / "files" / name, name.encode().ljust(size))
        run("mksquashfs", folder / "files", folder / "image", "-all-time", 0, "-quiet")
        path.mkdir(parents=True, exist_ok=True)
        run("mount", folder / "image", path)

    def stop(self):
        unmount(self.path)


@pytest.fixture
def tree(owned):
    return fill(owned(Local, "ext4").path / "tree", 1)


@pytest.mark.parametrize("crossed, size", [(False, 0), (True, 0), (False, 4096)])
def test_an_image_that_is_built_again_gets_its_own_bytes(repo, owned, tree, crossed, size):
    source = (tree, "--cross-mounts") if crossed else (tree / "image",)
    for names in (["b", "c", "d", "e/f"], ["a", "b", "c", "e/f"], ["a", "b/f", "c", "e"]):
        image = owned(Image, tree / "image", *names, size=size)
        repo.backup(*source, *FEW)
        assert_restores_as(repo, source[0])
        image.stop()


def test_an_image_that_stays_mounted_is_not_read_again(repo, owned, tmp_path):
    image = owned(Image, tmp_path / "image", *map(str, range(64)), size=MIB).path
    repo.backup(image, *FEW)
    # At this rate it would take 17 minutes.
    assert repo.start("backup", image, *FEW, "--max-rate", "64K").wait(0, 60).summary["files_read"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: an image is not known after a new mount")
def test_an_image_that_is_mounted_anew_is_not_read_again(repo, owned, tmp_path):
    image = owned(Image, tmp_path / "image", "file", size=MIB)
    repo.backup(image.path, *FEW)
    image.stop()
    run("mount", image.file, image.path)
    assert repo.backup(image.path, *FEW)["files_read"] == 0


def test_a_file_of_an_image_that_is_too_large_to_hash_keeps_its_version(repo, owned, tmp_path):
    image = owned(Image, tmp_path / "image", "file", size=257 * MIB).path
    assert [repo.backup(image, *FEW)["files_read"] for _ in range(2)] == [1, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: without lasting ids, links are not told")
def test_hard_links_without_lasting_ids_come_back_linked(repo, owned, tmp_path):
    mock = owned(Quirky, "lookup-numbers")
    os.link(write(mock.shown / "one", b"text"), mock.shown / "two")
    repo.backup(mock.path, *FEW)
    repo("restore", "latest", tmp_path / "copy", *FEW, code=None)
    assert (tmp_path / "copy/one").samefile(tmp_path / "copy/two")


def test_an_overlay_of_several_filesystems_keeps_their_files_apart(repo, owned, tmp_path, request):
    layers = [owned(Image, tmp_path / side, f"{side}/1", f"{side}/2").path for side in "ab"]
    merged = tmp_path / "merged"
    merged.mkdir()
    run("mount", "-t", "overlay", "-o", f"lowerdir={layers[0]}:{layers[1]},xino=off", "overlay", merged)
    request.addfinalizer(lambda: unmount(merged))
    assert repo.backup(merged, *FEW)["ids"] == "by-path"
    assert_restores_as(repo, merged)


def test_mounts_whose_paths_have_one_hash_stay_apart(repo, owned, tree):
    for name in ("u10549", "u48959"):
        fill(owned(Local, "ext4", tree / name).path / name)
    repo.backup(tree, "--cross-mounts", *FEW)
    assert_restores_as(repo, tree)


def test_a_rename_above_a_crossed_mount_changes_no_id(repo, owned, tree):
    disk = owned(Local, "tmpfs", tree / "before/disk")
    fill(disk.path / "data")
    repo.backup(tree, "--cross-mounts", *FEW)
    (tree / "f0").unlink()
    (tree / "before").rename(tree / "after")
    disk.path = tree / "after/disk"
    assert repo.backup(tree, "--cross-mounts", *FEW)["files_read"] == 0
    assert_restores_as(repo, tree)


def test_a_mount_keeps_its_ids_when_the_table_of_mounts_changes(repo, owned, tree):
    links = owned(Local, "xfs", tree / "disk").path / "links"
    links.mkdir()
    for number in range(100):
        (links / str(number)).symlink_to("target")
    first = repo.backup(tree, "--cross-mounts", *FEW)
    backup = repo.start("backup", tree, "--cross-mounts", "--full", "--max-ops", 100, *FEW)
    unrelated = owned(Local, "tmpfs").path
    while backup.running():
        run("mount", "-o", "remount", unrelated)
    second = backup.wait().summary
    assert second["skipped"] == 0
    before, after = ({line["id"] for line in repo("ls", night["snapshot"], "-R", "--json").lines("entry")}
                     for night in (first, second))
    assert before == after


def test_a_new_mount_at_an_old_path_leaves_the_absent_one_its_files(repo, owned, tree):
    old = owned(Local, "ext4", tree / "current/disk")
    write(old.path / "old", b"text")
    repo.backup(tree, "--cross-mounts", *FEW)
    old.stop()
    (tree / "current").rename(tree / "previous")
    write(owned(Local, "ext4", tree / "current/disk").path / "new", b"other")
    repo.backup(tree, "--cross-mounts", *FEW)
    assert (saved(repo, "previous/disk/old", 3), saved(repo, "current/disk/new")) == (b"text", b"other")


def test_another_disk_at_a_crossed_mount_point_is_saved(repo, owned, tree):
    for first in ("monday/file", "file"):
        disk = owned(Local, "btrfs", tree / "usb")
        write(disk.path / first, first.encode())
        fill(disk.path / "tuesday")
        repo.backup(tree, "--cross-mounts", *FEW)
        names = sorted(bytes(path.relative_to(tree)) for path in tree.rglob("*"))
        assert repo.paths() == names and repo("dump", "latest", f"usb/{first}", code=None).out == first.encode()
        disk.stop()


def test_a_subvolume_that_is_made_anew_is_no_lost_mount(repo, owned, tree):
    subvolume = owned(Local, "btrfs", tree / "disk").path / "scratch"
    run("btrfs", "subvolume", "create", subvolume)
    fill(subvolume)
    repo.backup(tree, "--cross-mounts", *FEW)
    run("btrfs", "subvolume", "delete", subvolume)
    run("btrfs", "subvolume", "create", subvolume)
    repo.backup(tree, "--cross-mounts", *FEW)
    assert listed(repo) == set()
    assert_restores_as(repo, tree)


def test_two_machines_that_number_files_differently_share_the_large_ones(repo, owned):
    ours, theirs = owned(Quirky, "lookup-numbers"), owned(Quirky, "lookup-numbers")
    theirs.stop()
    theirs.shown = ours.shown
    theirs.mount()
    names = [f"large{number}" for number in range(4)]
    for name in names:
        os.utime(write(ours.shown / name, os.urandom(32 * MIB)), (10**9, 10**9))
    numbers = [{name: (side.path / name).stat().st_ino for name in order}
               for side, order in ((ours, names), (theirs, names[::-1]))]
    assert not numbers[0].items() & numbers[1].items()
    elsewhere = ["unshare", "--mount", "sh", "-c", f'mount --bind {theirs.path} {ours.path} && exec "$@"', "sh"]
    repo.start("join", "--wait", *FEW, prefix=elsewhere)
    summary = repo.backup(ours.path, *FEW, "--max-rate", "30M")
    assert (summary["skipped"], summary["files_read"]) == (0, len(names))
    assert_restores_as(repo, ours.shown)


def test_a_name_whose_case_was_changed_is_saved_once(repo, owned):
    mock = owned(Quirky, "caseless")
    fill(mock.shown / "project", 1)
    other = write(mock.shown / "other/file", b"text")
    repo.backup(mock.path, *FEW)
    (mock.shown / "project").rename(mock.shown / "Project")
    with held_at(other, repo, mock.path, "--rescan") as backup:
        write(mock.shown / "log")
    backup.wait()
    assert repo.paths() == [b"Project", b"Project/f0", b"log", b"other", b"other/file"]


def assert_refused_until_accepted(repo, source, *options):
    assert "--accept-new-filesystem" in repo("backup", source, *options, code=1).stderr
    assert repo.backup(source, *options, "--accept-new-filesystem", *FEW)["mode"] == "full"
    repo.backup(source, *options, *FEW)


def test_an_overlay_whose_lower_layer_is_missing_is_refused(repo, owned):
    layers = owned(Local, "ext4").path
    fill(layers / "lower/data")
    overlay = owned(Overlay, layers)
    repo.backup(overlay.path, *FEW)
    overlay.stop()
    run("rm", "-r", layers / "lower/data")
    Overlay(overlay.path, layers)
    assert_refused_until_accepted(repo, overlay.path)


def test_another_servers_export_needs_most_of_the_names(repo, owned):
    mock = owned(Quirky, "from=production:/export")
    fill(mock.shown, 4)
    repo.backup(mock.path, *FEW)

    def mount_from(server):
        mock.stop()
        mock.quirks = [f"from={server}:/export"]
        mock.mount()

    mount_from("alias")
    repo.backup(mock.path, *FEW)
    for name in ("f0", "f1", "f2"):
        (mock.shown / name).unlink()
    mount_from("testing")
    assert_refused_until_accepted(repo, mock.path)


def test_an_image_with_none_of_the_names_is_another_source(repo, owned, tmp_path):
    image = owned(Image, tmp_path / "image", "a", "b")
    repo.backup(image.path, *FEW)
    image.stop()
    assert_refused_until_accepted(repo, owned(Image, image.path, "c", "d").path)


def test_a_snapshot_of_another_subvolume_does_not_follow_the_live_tree(repo, owned):
    top = owned(Local, "btrfs").path
    for name in ("home", "other"):
        run("btrfs", "subvolume", "create", top / name)
        write(top / name / name)
    repo.backup(top / "home", "--name", "home", *FEW)
    run("btrfs", "subvolume", "snapshot", "-r", top / "other", top / "view")
    assert_refused_until_accepted(repo, top / "view", "--name", "home")


def test_an_unreadable_file_gets_no_copy_of_one_that_had_its_id_before_a_rollback(repo, owned, tmp_path):
    disk = owned(Local, "btrfs", None, "256M")
    unmount(disk.path)
    run("cp", "--sparse=always", disk.image, tmp_path / "before")
    assert disk.mount() is None
    number = write(disk.path / "first", b"text" * 2 * MIB).stat().st_ino
    repo.backup(disk.path, *FEW)
    unmount(disk.path)
    (tmp_path / "before").replace(disk.image)
    assert disk.mount() is None
    second = write(disk.path / "second", b"other")
    second.chmod(0)
    assert second.stat().st_ino == number
    repo.start("backup", disk.path, *FEW, prefix=["setpriv", "--bounding-set=-dac_read_search,-dac_override"]).wait(3)
    assert listed(repo) == {b"second"} and repo("dump", "latest", "second", code=None).stdout == ""
    repo("check")


def test_an_overlay_sees_other_bytes_in_an_image_whose_files_are_immutable(repo, owned, tmp_path, request):
    """As with EROFS, which looks like a disk through an overlay. The next image has the same numbers and times."""
    lower, merged = owned(Local, "ext4", None, "16M"), tmp_path / "merged"
    merged.mkdir()
    (tmp_path / "empty").mkdir()
    request.addfinalizer(lambda: unmount(merged))
    text = os.urandom(64)
    run("chattr", "+i", write(lower.path / "file", text))
    unmount(lower.path)
    run("debugfs", "-w", "-R", "sif file ctime @1000000000", lower.image)
    for _ in range(2):
        old, text = text, os.urandom(64)
        (tmp_path / "next").write_bytes(lower.image.read_bytes().replace(old, text))
        (tmp_path / "next").replace(lower.image)
        run("mount", "-o", "ro", lower.image, lower.path)
        run("mount", "-t", "overlay", "-o", f"lowerdir={lower.path}:{tmp_path}/empty,xino=off", "overlay", merged)
        repo.backup(merged, *FEW)
        assert saved(repo, "file") == text
        unmount(merged)
        unmount(lower.path)


def test_an_unreadable_file_that_an_overlay_has_copied_up_keeps_its_copy(repo, owned):
    """It has its id still, and a later birth."""
    layers = owned(Local, "btrfs", None, "256M").path
    for name in ("first", "stays"):
        write(layers / "lower" / name, b"text")
    tree = owned(Overlay, layers).path
    repo.backup(tree, *FEW)
    (tree / "first").rename(tree / "second")
    (tree / "second").chmod(0)
    repo.start("backup", tree, *FEW, prefix=["setpriv", "--bounding-set=-dac_read_search,-dac_override"]).wait(3)
    assert repo("dump", "latest", "second", code=None).stdout == "text"


def test_an_overlay_with_metacopy_sees_a_rebuilt_image(repo, owned, tmp_path):
    require("mkfs.erofs", "it is in Debian's erofs-utils")
    repo.env["LD_PRELOAD"] = str(BIN / "old_ctimes.so")
    layers, image, lower, top = owned(Local, "ext4").path, tmp_path / "image", tmp_path / "lower", tmp_path / "top"
    for directory in (layers / "upper", layers / "work", lower, top):
        directory.mkdir()
    for text in (b"old", b"new"):
        files = write(tmp_path / "files/file", text).parent
        run("mkfs.erofs", "-T", 1000, "-U", "00000000-0000-0000-0000-000000000001", image, files)
        try:
            run("mount", image, lower)
            run("mount", "-t", "overlay", "overlay", top,
                "-o", f"lowerdir={lower},upperdir={layers}/upper,workdir={layers}/work,metacopy=on")
            if text == b"old":
                (top / "file").chmod(0o600)
            repo.backup(top, *FEW)
        finally:
            run("umount", top, lower, code=None)
    assert saved(repo, "file") == b"new"


@pytest.mark.parametrize("kind", ["tmpfs", "ext4"])
def test_hard_links_stay_linked_in_a_chroot_that_is_no_mount_point(repo, owned, tmp_path, kind):
    jail = owned(Local, kind).path / "jail"
    os.link(write(jail / "tree/one", b"text"), jail / "tree/two")
    tops = {"usr", "etc", "dev", "proc", "bin", "lib", "lib64", BIN.resolve().parts[1], tmp_path.parts[1]}
    script = "".join(f"mkdir {jail}/{top}; mount --rbind /{top} {jail}/{top}; " for top in tops & set(os.listdir("/")))
    repo.prefix = ["unshare", "--mount", "sh", "-ec", f'{script} exec chroot {jail} "$@"', "sh"]
    assert repo.backup("/tree", *FEW)["ids"] == "openable"
    repo.prefix = []
    repo("restore", "latest", tmp_path / "copy", *FEW)
    assert (tmp_path / "copy/one").samefile(tmp_path / "copy/two")
