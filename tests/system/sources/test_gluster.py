"""A real GlusterFS. Users work through one client, and Sheaf reads through another."""

import os
import time

import pytest

from conftest import require
from mounts import Bound, needs_root, unmount
from odd_sources import FEW, Quirky, fill, held_at, listed, saved
from pools import Gluster, under_clock
from programs import run, wait_until
from trees import MIB, write

pytestmark = needs_root


@pytest.fixture
def start(owned):
    for program in ("glusterfs", "faketime"):
        require(program, "./dev installs it")
    return lambda **options: owned(Gluster, **options)


def night(repo, gluster, days, *options, code=0, source=None):
    """So many days from now, when all stamps are old. The client's cache has run out, as it has after a day."""
    cached = time.monotonic() + 1.5
    wait_until(lambda: time.monotonic() > cached, "the cache to run out")
    repo.prefix = list(under_clock(f"+{days}d"))
    return repo.backup(source or gluster.path / "site", *FEW, *options, code=code)


def acl(path):
    return run("getfacl", "--omit-header", "--numeric", path).stdout


def test_a_brick_that_is_down_is_missed_from_the_first_night_on(repo, start):
    gluster = start()
    fill(gluster.other / "site/ann", 20)
    gluster.stop_brick(1)
    assert night(repo, gluster, 1, code=3)["verdict"] == "partial"
    gluster.start_brick(1)
    assert night(repo, gluster, 2)["files"] == 20
    (gluster.other / "site/ann/f0").unlink()
    gluster.stop_brick(0)
    assert night(repo, gluster, 3, code=3)["files"] == 20
    gluster.start_brick(0)
    assert night(repo, gluster, 4)["files"] == 19


@pytest.mark.parametrize("address", ["another", "localhost"])
def test_an_empty_brick_in_the_place_of_another_is_not_taken_for_a_slow_client(repo, start, address):
    gluster = start()
    fill(gluster.other / "site/ann", 20)
    night(repo, gluster, 0.1)
    gluster.empty_brick(1)
    volfile = gluster.folder / "client.vol"
    volfile.write_text(address.join(volfile.read_text().rsplit("localhost", 1)))
    gluster.clients.pop(gluster.path).kill()
    unmount(gluster.path)
    gluster.path.rmdir()
    gluster.mount(gluster.path.name)
    assert night(repo, gluster, 1, code=3)["files"] == 20


def test_the_doubt_ends_when_a_brick_with_none_of_the_saved_files_is_back(repo, start):
    gluster = start()
    site = fill(gluster.other / "site", 20)
    for name in os.listdir(gluster.disk.path / "1/site"):
        (site / name).unlink()
    night(repo, gluster, 1)
    next(site.iterdir()).unlink()
    gluster.stop_brick(1)
    night(repo, gluster, 2, code=3)
    gluster.start_brick(1)
    assert night(repo, gluster, 3, code=None)["verdict"] == "complete"


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_brick_that_comes_back_empty_is_missed_though_every_directory_has_changed(repo, start, is_renamed):
    gluster = start()
    site = fill(gluster.other / "site", 20)
    if is_renamed:
        # Such a file stays on its brick, whichever its new name belongs to.
        for name in os.listdir(gluster.disk.path / "1/site"):
            (site / name).rename(site / f"new-{name}")
        for name in os.listdir(gluster.disk.path / "1/site"):
            if os.getxattr(site, f"dht.file.hashed-subvol.{name}").startswith(b"site-client-1"):
                (site / name).unlink()
    files = len(os.listdir(site))
    assert os.listdir(gluster.disk.path / "1/site")
    night(repo, gluster, 1)
    write(site / "newer")
    (site / "newer").unlink()
    gluster.stop_brick(1)
    assert night(repo, gluster, 2, code=3)["files"] == files
    gluster.start_brick(1)
    gluster.empty_brick(1)
    assert night(repo, gluster, 3, code=3)["files"] == files


@pytest.mark.xfail(strict=True, reason="open bug: it looks like a brick that has been emptied")
def test_a_removal_by_a_client_with_a_slow_clock_is_believed(repo, start):
    gluster = start()
    fill(gluster.other / "site/ann")
    slow = gluster.mount("slow", under=under_clock("-1h"))
    night(repo, gluster, 0.1)
    (slow / "site/ann/f0").unlink()
    assert night(repo, gluster, 1)["files"] == 2


@pytest.mark.parametrize("cache_seconds", [1, 60])
def test_a_file_that_another_client_has_renamed_has_only_its_new_name(repo, start, cache_seconds):
    gluster = start(cache_seconds=cache_seconds)
    site = fill(gluster.other / "site")
    night(repo, gluster, 1)
    (site / "f0").rename(site / "thesis")
    (site / "f1").rename(site / "f2")
    night(repo, gluster, 2)
    assert {name: saved(repo, name) for name in ("thesis", "f2")} == {"thesis": b"site 0", "f2": b"site 1"}
    assert not {b"f0", b"f1"} & set(repo.paths())


def test_a_list_that_names_a_moved_file_takes_it_from_its_old_place_within_the_cache_time(repo, start, tmp_path):
    gluster = start(cache_seconds=12)
    site = fill(gluster.other / "site")
    (site / "private").mkdir()
    os.link(site / "f1", site / "link")
    changes = write(tmp_path / "changes", b"from\nend 1\n")
    night(repo, gluster, 1, "--changes", changes)
    (site / "f0").rename(site / "private/f0")
    write(site / "new")
    changes.write_text("from 1\nlook f0\nlook private/f0\nlook new\nlook f1\nlook link\nend 2\n")
    assert night(repo, gluster, 2, "--changes", changes, "--rescan-every", 0)["mode"] == "list"
    assert set(repo.paths()) == {b"f1", b"f2", b"link", b"new", b"private", b"private/f0"}


def test_a_directory_that_moves_during_the_walk_is_found_though_the_cache_hides_the_new_times(repo, start):
    gluster = start(cache_seconds=12)
    site = gluster.other / "site"
    write(site / "ann/gate", b"text")
    fill(site / "ann/data/run")
    repo.prefix = list(under_clock("+2d"))
    with held_at(gluster.path / "site/ann/gate", repo, gluster.path / "site", "--json", reads=0) as backup:
        (site / "ann/data/run").rename(site / "moved")
    summary = backup.wait().lines("summary")[0]
    assert (summary["verdict"], summary["files"]) == ("complete", 4)
    assert saved(repo, "moved/f0") == b"run 0"


def test_a_volume_that_does_not_tell_its_bricks_paths_is_listed_instead(repo, owned):
    mock = owned(Quirky, "stable-ids", "old-files", "old-names", "no-pathinfo")
    fill(mock.shown)
    repo.backup(mock.path, *FEW)
    (mock.shown / "f0").rename(mock.shown / "thesis")
    assert repo.backup(mock.path, *FEW, "--stop-at", "60s")["verdict"] == "complete"
    assert set(repo.paths()) == {b"f1", b"f2", b"thesis"}


def test_changed_acls_are_saved_though_they_move_no_time(repo, start, tmp_path):
    gluster = start()
    file = write(gluster.other / "site/project/file", b"text")
    run("setfacl", "-m", "u:1001:r,u:1002:r", file, file.parent)
    for days in (1, 2):
        night(repo, gluster, days)
    run("setfacl", "-x", "u:1002", file, file.parent)
    assert night(repo, gluster, 3)["files_read"] == 0
    repo("restore", "latest", tmp_path / "copy", *FEW)
    assert (acl(tmp_path / "copy/project"), acl(tmp_path / "copy/project/file")) == (acl(file.parent), acl(file))


def test_an_acl_that_the_mount_lists_and_refuses_is_a_lack(repo, start, tmp_path):
    gluster = start(acl=False)
    site = fill(gluster.other / "site")
    run("setfacl", "-m", "u:1001:rw", site / "f0")
    night(repo, gluster, 1, code=None)
    assert listed(repo) == {b"f0"}
    remarks = repo("restore", "latest", tmp_path / "copy", *FEW, "--json", code=3).lines("remark")
    assert [(line["kind"], line["path"]) for line in remarks] == [("inexact", "f0")]


def test_a_write_into_a_later_shard_is_saved_within_four_periods(repo, start):
    gluster = start(shards=True)
    image = write(gluster.other / "site/image", os.urandom(5 * MIB))
    every = ("--rescan-every", "7d")
    assert any("shard" in caveat for caveat in night(repo, gluster, 1, *every)["caveats"])
    night(repo, gluster, 2, *every)
    with image.open("r+b") as file:
        file.seek(4 * MIB + 1)
        file.write(b"new bytes")
        file.flush()
        os.fsync(file.fileno())
    assert [night(repo, gluster, days, *every)["files_read"] for days in (3, 23)] == [0, 1]
    assert saved(repo, "image") == image.read_bytes()


def test_of_a_source_that_crosses_into_it_only_its_own_files_are_read_again(repo, start, owned, tmp_path):
    gluster = start()
    image = write(gluster.other / "image", os.urandom(MIB))
    source = fill(tmp_path / "source")
    run("sync", *source.iterdir())  # or they would be read again each night
    (source / "pool").mkdir()
    owned(Bound, gluster.path, source / "pool")
    options = ("--cross-mounts", "--rescan-every", "7d")
    for days in (1, 2):
        night(repo, gluster, days, *options, source=source)
    run("fallocate", "--punch-hole", "--length", 8192, image)
    assert [night(repo, gluster, days, *options, source=source)["files_read"] for days in (3, 23)] == [0, 1]
    assert saved(repo, "pool/image") == image.read_bytes()
