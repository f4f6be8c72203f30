"""A shared mount judges a file only by that very file, and by a whole way to it."""

import os
import shutil
from datetime import date, timedelta

import pytest

from browse import test_dump_and_mount
from browse.test_dump_and_mount import needs_fuse, reads
from browse.test_shared_mount import NAMES, OWNER, for_owner_alone, make_open, readable_in
from mounts import Bound, Local, needs_root
from odd_sources import FEW, Quirky, fill
from programs import run
from trees import write

pytestmark = [needs_fuse, needs_root]
public, mount = test_dump_and_mount.public, test_dump_and_mount.mount
SITE = """
[[source]]
name = "site"
path = "{}"
projects = ["/*"]
keep-last = 10
[[source.class]]
name = "long"
projects = ["/p"]
keep-last = 100
"""


@pytest.mark.parametrize("then", ["replaced", "narrowed"])
def test_an_extract_stays_closed_when_its_source_goes_on_with_another_tree(public, repo, owned, mount, tmp_path, then):
    disk = owned(Local, "ext4", public / "site")

    def night(root, *options):
        repo.env["SHEAF_CONFIG"] = str(write(tmp_path / "sheaf.toml", SITE.format(root).encode()))
        repo("backup", *FEW, *options)
    make_open(make_open(disk.path) / "p")
    night(disk.path)
    (disk.path / "p/closed").chmod(0o600)
    night(disk.path)
    repo("forget", *FEW)
    extract = repo.json("snapshots", "--source", "site.long")[0]["id"]
    if then == "replaced":
        disk.stop()
        owned(Local, "ext4", disk.path)
    root = make_open(disk.path if then == "replaced" else disk.path / "other")
    make_open(root / "p")
    night(root, "--accept-new-filesystem")
    assert "closed" in for_owner_alone(mount("--allow-other") / "ids" / extract / "p")


def test_a_file_that_is_replaced_on_a_crossed_mount_without_ids_is_closed(public, repo, owned, request, mount):
    quirky = Quirky(make_open(public / "quirky"))
    request.addfinalizer(quirky.stop)
    source = make_open(public / "source")
    real = make_open(quirky.shown)
    owned(Bound, quirky.path, make_open(source / "share"))
    first = repo.backup(source, "--cross-mounts", *FEW)["snapshot"]
    write(real / "new", b"harmless", 0o644).rename(real / "closed")
    repo.backup(source, "--cross-mounts", *FEW)
    assert for_owner_alone(mount("--allow-other") / "ids" / first / "share") == ["closed"]


def test_the_way_to_a_namesake_counts(public, repo, owned, mount):
    disk = owned(Local, "btrfs", public / "disk").path
    run("btrfs", "subvolume", "create", disk / "live")
    study, home = make_open(make_open(disk / "live") / "study"), make_open(disk / "live/home")
    first = repo.backup(disk / "live", *FEW)["snapshot"]
    study.rename(home / "study")
    repo.backup(disk / "live", *FEW)
    home.chmod(0o700)
    run("btrfs", "subvolume", "snapshot", "-r", disk / "live", disk / "view")
    repo.backup(disk / "live", "--make-view", f"echo {disk}/view", *FEW)
    assert readable_in(mount("--allow-other") / "ids" / first / "study") == []


def test_a_damaged_newest_catalog_leaves_older_files_to_their_owners(public, repo, mount):
    source = make_open(public / "source")
    run("chown", "-R", OWNER, fill(source, 1000))
    first = repo.backup(source, *FEW)["snapshot"]
    run("chmod", "-R", "g+w", source)
    for segment in repo.path.glob(f"**/segments/{repo.backup(source, *FEW)['snapshot']}/*"):
        segment.write_bytes(os.urandom(segment.stat().st_size))
    old = mount("--allow-other") / "ids" / first
    assert [reads(user, old / "f500") for user in (0, OWNER, 5001)] == [True, True, False]


def test_others_confirm_no_name_in_a_directory_that_has_gone(public, repo, mount):
    source = make_open(public / "source")
    os.chown(make_open(source / "letters"), OWNER, OWNER)
    first = repo.backup(source, *FEW)["snapshot"]
    shutil.rmtree(source / "letters")
    repo.backup(source, *FEW)
    old = mount("--allow-other") / "ids" / first / "letters"
    for name in ("closed", "never there"):
        told = run("setpriv", "--reuid=5001", "--regid=5001", "--clear-groups", "stat", old / name, code=1).stderr
        assert "Permission denied" in told
    assert for_owner_alone(old) == list(NAMES)


def test_a_source_that_is_no_longer_backed_up_is_left_to_its_owners(public, repo, mount):
    first = repo.backup(make_open(public / "source"), *FEW)["snapshot"]
    library = run("faketime", "-m", "now", "printenv", "LD_PRELOAD").stdout.strip()
    repo.prefix = ["env", "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME=+40d", f"LD_PRELOAD={library}"]
    assert for_owner_alone(mount("--allow-other") / "ids" / first) == list(NAMES)


def test_a_running_mount_closes_a_source_that_is_no_longer_backed_up(public, repo, mount, tmp_path):
    first = repo.backup(make_open(public / "source"), *FEW)["snapshot"]
    library, offset = run("faketime", "-m", "now", "printenv", "LD_PRELOAD").stdout.strip(), tmp_path / "offset"
    repo.prefix = ["env", "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_NO_CACHE=1",
                   f"FAKETIME_TIMESTAMP_FILE={write(offset, b'+0d')}", f"LD_PRELOAD={library}"]
    shown = mount("--allow-other") / "ids" / first
    assert for_owner_alone(shown) == []
    write(tmp_path / "later", b"+40d").rename(offset)
    assert for_owner_alone(shown) == list(NAMES)


def test_an_old_copy_that_is_imported_later_opens_nothing_again(public, repo, mount):
    source = make_open(public / "source")
    monday = repo.backup(source, *FEW)["snapshot"]
    (source / "closed").chmod(0o600)
    repo.backup(source, *FEW)
    (source / "closed").chmod(0o644)
    imported = repo.backup(source, "--time", "2020-01-01", *FEW)["snapshot"]
    shown = mount("--allow-other") / "ids"
    assert for_owner_alone(shown / monday) == for_owner_alone(shown / imported) == ["closed"]


def test_a_night_that_is_dated_early_still_closes(public, repo, mount):
    source = make_open(public / "source")
    noon = repo.backup(source, *FEW)["snapshot"]
    (source / "closed").chmod(0o600)
    repo.backup(source, "--time", date.today() - timedelta(days=2), *FEW)
    assert for_owner_alone(mount("--allow-other") / "ids" / noon) == ["closed"]
