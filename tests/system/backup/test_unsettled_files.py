"""What can change with no new time is read again, and what can tear with no new time is read twice."""

import mmap
import os
import shutil
import time

import pytest

from conftest import require
from event_clock import hurried, on_clock
from mounts import AS_NOBODY, NOBODY, Local, Overlay, needs_root
from odd_sources import FEW, Quirky, held_at, listed, saved
from programs import BIN, Sheaf, run
from trees import MIB, settle, write

pytestmark = needs_root
PAGE = mmap.PAGESIZE


@on_clock
def test_a_local_file_is_read_until_it_is_clean_and_old(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    file = write(tree / "file", b"text")
    run("sync", file)
    first = repo.backup(tree, *FEW)
    settle(tree)
    assert first["files_read"] == 1 and repo.backup(tree, *FEW)["files_read"] == 1
    assert repo.backup(tree, *FEW)["files_read"] == 0


@pytest.mark.parametrize("age, reads", [(60, 1), (3600, 1), (3 * 86400, 0)])
def test_a_servers_file_is_read_again_until_no_clock_can_call_it_young(repo, owned, age, reads):
    """The directory's time was set from a clock that is right, and so tells nothing of the server's."""
    mock = owned(Quirky, "lookup-numbers")
    os.utime(write(mock.shown / "file", b"text"), (time.time() - age,) * 2)
    repo.backup(mock.path, *FEW)
    assert repo.backup(mock.path, *FEW)["files_read"] == reads


@pytest.mark.parametrize("kind", ["ext4", "xfs"])
def test_a_mapping_of_one_page_of_a_large_file_is_followed(repo, owned, kind):
    tree = owned(Local, kind).path / "tree"
    file = write(tree / "file", b"o" * 8 * MIB)
    with open(file, "r+b") as opened, mmap.mmap(opened.fileno(), PAGE, offset=3 * MIB) as mapping:
        for value in b"ab":
            mapping[0] = value
            repo.backup(tree, *FEW)
            assert saved(repo, "file") == file.read_bytes()


def test_a_mapping_is_followed_by_a_run_that_cannot_see_mappings(owned, open_folder):
    """A program that its user may not read may not read its own page map."""
    tree = owned(Local, "ext4", open_folder / "disk").path / "tree"
    file = write(tree / "file", b"o" * PAGE)
    program = shutil.copy(BIN / "sheaf", open_folder)
    os.chmod(program, 0o711)
    own = Sheaf(open_folder / "own", open_folder / "own/repo")
    run("chown", "-R", NOBODY, own.folder, tree)
    run(*AS_NOBODY, program, "init", env=own.env)
    with open(file, "r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        for value in b"ab":
            mapping[0] = value
            time.sleep(0.1)
            run(*AS_NOBODY, program, "backup", tree, *FEW, env=own.env)
            assert saved(own, "file") == mapping[:]
    run("umount", "--lazy", tree.parent)


@pytest.mark.parametrize("overlay", [False, True])
@pytest.mark.parametrize("size", [PAGE, 5 * MIB])
def test_a_store_into_memory_that_moves_no_time_is_saved(repo, owned, overlay, size):
    tree = owned(Local, "tmpfs").path
    tree = owned(Overlay, tree).path if overlay else tree
    file = write(tree / "file", b"o" * size)
    time.sleep(0.1)
    repo.backup(tree, *FEW)
    with open(os.open(file, os.O_RDWR | os.O_NOATIME), "r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        mapping[0] = mapping[0] - 1
    repo.backup(tree, *FEW)
    assert saved(repo, "file") == file.read_bytes()
    assert repo.backup(tree, *FEW)["files_read"] == 0


def test_a_file_in_a_writable_view_has_the_age_that_it_had_at_the_making(repo, owned):
    tree = owned(Local, "ext4").path / "tree"
    write(tree / "file", b"text")
    repo.backup(tree, "--make-view", f"sync -f {tree} && sleep 10.1 && echo {tree}", *FEW)
    assert repo.backup(tree, *FEW)["files_read"] == 1


@on_clock
@pytest.mark.parametrize("flags, reads", [(0, 2), (0, 130), (os.O_NOATIME, 130), (os.O_NOATIME, 300)])
def test_a_file_on_tmpfs_that_is_mapped_while_it_is_read_is_not_torn(repo, owned, flags, reads):
    file = write(owned(Local, "tmpfs").path / "file", b"o" * 32 * MIB)
    settle(file.parent)
    with open(os.open(file, os.O_RDWR | flags), "r+b") as opened:
        # The file is hashed, in 128 reads, before its chunks are read.
        with held_at(file, repo, file.parent, reads=reads) as backup, mmap.mmap(opened.fileno(), 0) as mapping:
            mapping[:] = mapping[:].replace(b"o", b"n")
        backup.wait(None)
    assert b"file" in listed(repo) or len(set(saved(repo, "file"))) == 1


def test_a_file_whose_status_is_cached_is_read_twice(repo, owned):
    mock = owned(Quirky, "old-pages")
    file = write(mock.shown / "file", b"o" * 32 * MIB)
    with held_at(file, repo, mock.path, reads=40) as backup, open(file, "r+b") as opened:
        opened.write(b"n" * 32 * MIB)
    backup.wait(None)
    assert b"file" in listed(repo) or len(set(saved(repo, "file"))) == 1


@pytest.mark.parametrize("end", [0, 5])
def test_one_descriptor_that_ends_too_soon_does_not_shorten_a_file(repo, owned, end):
    mock = owned(Quirky, f"cut-at={end}")
    write(mock.shown / "file", b"eleven byte")
    repo.backup(mock.path, *FEW)
    assert saved(repo, "file") == b"eleven byte"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: a change that leaves the status is unseen")
def test_a_change_that_leaves_no_trace_in_the_status_is_saved(repo, owned):
    mock, then = owned(Quirky, "lookup-numbers"), (time.time() - 3 * 86400,) * 2
    for text in (b"old", b"new"):
        os.utime(write(mock.shown / "file", text), then)
        repo.backup(mock.path, *FEW)
    assert saved(repo, "file") == b"new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: a stalled writer looks like an idle one")
def test_half_of_an_update_whose_writer_stalls_is_not_saved(repo, owned):
    file = write(owned(Local, "ext4").path / "tree/file", b"o" * 2 * PAGE)
    repo.backup(file.parent, *FEW)
    with open(file, "r+b", buffering=0) as writer:
        writer.write(b"n" * PAGE)
        repo.backup(file.parent, *FEW, code=None)
        writer.write(b"n" * PAGE)
    assert len(set(saved(repo, "file", None))) == 1


def test_a_second_reading_counts_against_the_cap(repo, owned, hurried_clock):
    tree = owned(Local, "tmpfs").path
    for number in range(12):
        write(tree / str(number), os.urandom(MIB))
    began = hurried_clock.now()
    repo.backup(tree, *FEW, "--max-rate", "4M")
    assert hurried_clock.now() - began > 5


@pytest.mark.parametrize("nights_before", [0, 1])
def test_a_young_file_of_a_server_that_is_days_behind_is_read_again(repo, owned, nights_before):
    mock = owned(Quirky, "lookup-numbers")
    for _ in range(nights_before):
        repo.backup(mock.path, *FEW)
    then = (time.time() - 3 * 86400,) * 2
    for text in (b"old", b"new"):
        # The second is a store into a page that is still dirty, which moves no time.
        os.utime(write(mock.shown / "file", text), then)
        if nights_before == 0:
            os.utime(mock.shown, then)
        repo.backup(mock.path, *FEW)
    assert saved(repo, "file") == b"new"


@pytest.mark.parametrize("minutes_ago", [(2880, 1440, 0), (3000, 2997, 2994, 2986, 2985)], ids=["nights", "minutes"])
def test_the_newest_file_of_a_quiet_server_is_not_read_every_night(repo, owned, minutes_ago):
    require("faketime", "it is in Debian's faketime")
    mock, then = owned(Quirky, "lookup-numbers"), (time.time() - 9 * 86400,) * 2
    for path in (write(mock.shown / "file", b"text"), mock.shown):
        os.utime(path, then)
    read = []
    for minutes in minutes_ago:
        repo.prefix = ["env", "NO_FAKE_STAT=1", "faketime", "--exclude-monotonic", "-f", f"-{minutes}m"]
        read.append(repo.backup(mock.path, *FEW)["files_read"])
    assert read == [1] * (len(minutes_ago) - 1) + [0]


@pytest.mark.parametrize("changes", [1, 2])
def test_a_file_that_has_changed_is_young_however_far_its_server_is_behind(repo, owned, changes):
    mock = owned(Quirky, "lookup-numbers")
    now = time.time()
    for text, days in [(b"one", 9), *[(b"one", 5)] * (changes - 1), (b"two", 3), (b"new", 3)]:
        os.utime(write(mock.shown / "file", text), (now - days * 86400,) * 2)
        repo.backup(mock.path, *FEW)
    assert saved(repo, "file") == b"new"
    assert repo.backup(mock.path, *FEW)["files_read"] == 0


def test_hashing_what_is_saved_of_a_tmpfs_takes_nothing_of_the_cap(repo, owned):
    tree = owned(Local, "tmpfs").path
    for number in range(64):
        write(tree / str(number), os.urandom(MIB))
    repo.backup(tree, *FEW)
    # At this rate it would take 17 minutes.
    assert repo.start("backup", tree, *FEW, "--max-rate", "64K").wait(0, 200).summary["files_read"] == 0


@hurried
def test_a_file_on_tmpfs_that_is_too_large_to_hash_is_saved_over_short_nights(repo, owned):
    tree = owned(Local, "tmpfs").path
    contents = os.urandom(MIB) * 260
    write(tree / "huge", contents)
    # Nights grow until they suit the machine. The cap lets none read the whole file.
    for seconds in [6] * 4 + [12] * 3 + [30] * 3 + [120] * 3:
        limits = ("--max-rate", f"{240 // seconds}M", "--stop-at", f"+{seconds}s")
        verdict = repo.backup(tree, *FEW, *limits, code=None)["verdict"]
        if verdict != "incomplete":
            break
    assert verdict == "complete"
    same = saved(repo, "huge") == contents
    assert same
