"""A shared mount closes what later snapshots cannot show to be open."""

import shutil

import pytest

from browse import test_dump_and_mount
from mounts import Bound, Local, needs_root
from odd_sources import Quirky
from programs import run, wait_until
from browse.test_dump_and_mount import needs_fuse, readable_by, reads
from nights.test_long_looks import short_night
from trees import flip, write

pytestmark = [needs_fuse, needs_root]
public, mount = test_dump_and_mount.public, test_dump_and_mount.mount
NAMES = ("unchanged", "closed")


def make_open(folder):
    for name in NAMES:
        write(folder / name, b"x", 0o644).parent.chmod(0o755)
    return folder


def readable_in(folder):
    return [name for name in NAMES if reads(5001, folder / name)]


@pytest.mark.parametrize("rule", ["--exclude=keys/", "--exclude=/moved/keys", "--exclude-caches"])
def test_what_is_closed_and_excluded_on_one_day_is_closed(repo, public, mount, rule):
    source = make_open(public / "source")
    make_open(make_open(source / "ann") / "keys")
    first = repo.backup(source)["snapshot"]
    (source / "ann/keys/unchanged").unlink()
    (source / "ann/unchanged").unlink()
    repo.backup(source)
    write(source / "ann/keys/CACHEDIR.TAG", b"Signature: 8a477f597d28d172789f06886806bc55").parent.chmod(0o700)
    (source / "ann").rename(source / "moved")
    repo.backup(source, rule)
    old = mount("--allow-other") / "ids" / first
    assert (readable_in(old / "ann"), readable_in(old / "ann/keys")) == (list(NAMES), [])


@pytest.mark.parametrize("widened", [False, True])
def test_a_root_that_is_widened_or_narrowed_opens_nothing(repo, public, mount, widened):
    data = make_open(public / "data")
    home = make_open(data / "home")
    first = repo.backup(home if widened else data, "--name", "data")["snapshot"]
    (data if widened else data / "closed").chmod(0o700)
    repo.backup(data if widened else home, "--name", "data", "--accept-new-filesystem")
    old = mount("--allow-other") / "ids" / first
    assert readable_in(old) == [] and (widened or readable_in(old / "home") == list(NAMES))


def test_a_short_night_leaves_nothing_open_that_it_has_not_looked_at(repo, public, mount):
    folders = [make_open(make_open(public / "source") / str(number)) for number in range(60)]
    first = repo.backup(public / "source")["snapshot"]
    for folder in folders:
        (folder / "closed").chmod(0o600)
    wait_until(lambda: short_night(repo, public / "source")["snapshot"], "a snapshot", 300)
    old = mount("--allow-other") / "ids" / first
    assert not readable_by(5001, old, [f"{folder.name}/closed" for folder in folders])


def test_a_newest_snapshot_that_cannot_be_read_opens_nothing(repo, public, mount):
    source = make_open(public / "source")
    first = repo.backup(source)["snapshot"]
    (source / "closed").chmod(0o600)
    for entry in repo.path.glob(f"**/snapshots/*/*{repo.backup(source)['snapshot']}*"):
        flip(entry)
    assert readable_in(mount("--allow-other") / "ids" / first) == []


def test_a_copy_that_may_lack_a_night_closes_what_has_gone(repo, public, mount, tmp_path):
    """Release 0.3.0 copied neither a snapshot's first number nor its run's timeline."""
    source = make_open(public / "source")
    first = repo.backup(source)["snapshot"]
    (source / "closed").unlink()
    repo.backup(source)
    shutil.rmtree(repo.path / "history")
    repo("copy", "--to", tmp_path / "copy")
    assert readable_in(mount("--allow-other", "-r", tmp_path / "copy") / "ids" / first) == ["unchanged"]


def test_a_copy_of_every_night_keeps_a_deleted_file_open(repo, public, mount, tmp_path):
    source = make_open(public / "source")
    first = repo.backup(source)["snapshot"]
    (source / "closed").unlink()
    repo.backup(source)
    repo("copy", "--to", tmp_path / "copy")
    assert readable_in(mount("--allow-other", "-r", tmp_path / "copy") / "ids" / first) == list(NAMES)


def test_the_same_tree_at_another_path_counts(public, repo, owned, mount):
    source = make_open(public / "source")
    first = repo.backup(source)["snapshot"]
    (source / "closed").chmod(0o600)
    (public / "elsewhere").mkdir()
    owned(Bound, source, public / "elsewhere")
    repo.backup(public / "elsewhere")
    assert readable_in(mount("--allow-other") / "ids" / first) == ["unchanged"]


@pytest.mark.parametrize("crossed", [False, True])
@pytest.mark.parametrize("then", ["nothing", "another takes its name", "it is deleted"])
def test_a_file_that_an_outer_source_sees_renamed_and_closed_is_closed(public, repo, owned, mount, crossed, then):
    outer = make_open(public / "source")
    inner = make_open(owned(Local, "ext4", outer / "inner").path if crossed else outer / "inner")
    first = repo.backup(inner)["snapshot"]
    (inner / "closed").rename(inner / "renamed").chmod(0o600)
    if then == "another takes its name":
        write(inner / "closed", b"y", 0o644)
    repo.backup(outer, "--cross-mounts")
    if then == "it is deleted":
        (inner / "renamed").unlink()
        repo.backup(inner)
        repo.backup(outer, "--cross-mounts")
    assert readable_in(mount("--allow-other") / "ids" / first) == ["unchanged"]


@pytest.mark.parametrize("crossed", [False, True])
def test_a_root_that_an_outer_source_sees_moved_into_a_closed_directory_is_closed(public, repo, owned, mount, crossed):
    outer = make_open(public / "source")
    disk = make_open(owned(Local, "ext4", outer / "disk").path if crossed else outer / "disk")
    first = repo.backup(make_open(disk / "inner"))["snapshot"]
    (disk / "private").mkdir(0o700)
    (disk / "inner").rename(disk / "private/inner")
    repo.backup(outer, "--cross-mounts")
    assert readable_in(mount("--allow-other") / "ids" / first) == []


@pytest.mark.parametrize("why", ["excluded", "not mounted", "edited", "its own source saw it go"])
def test_a_source_with_other_ids_closes_nothing_that_is_accounted_for(public, repo, owned, mount, why):
    outer = make_open(public / "source")
    disk = owned(Local, "ext4", outer / "inner")
    first = repo.backup(make_open(disk.path))["snapshot"]
    if why == "not mounted":
        disk.stop()
        (outer / "inner").mkdir(exist_ok=True)
    elif why == "edited":
        (disk.path / "closed").write_text("more")
    elif why != "excluded":
        (disk.path / "closed").unlink()
        repo.backup(disk.path)
    repo.backup(outer, "--cross-mounts", *(["--exclude=closed"] if why == "excluded" else []))
    assert readable_in(mount("--allow-other") / "ids" / first) == list(NAMES)


@pytest.mark.parametrize("crossing_first", [False, True])
def test_a_source_that_crosses_into_the_mount_counts(public, repo, owned, mount, crossing_first):
    outer = make_open(public / "source")
    inner = make_open(owned(Local, "ext4", outer / "inner").path)
    nights = [(inner,), (outer, "--cross-mounts")][::-1 if crossing_first else 1]
    first = repo.backup(*nights[0])["snapshot"]
    (inner / "closed").chmod(0o600)
    repo.backup(*nights[1])
    assert readable_in(mount("--allow-other") / "ids" / first / ("inner" if crossing_first else "")) == ["unchanged"]


@pytest.mark.parametrize("view_first", [False, True])
def test_a_view_and_its_live_tree_count_for_each_other(public, repo, owned, mount, view_first):
    disk = owned(Local, "btrfs", public / "disk").path
    run("btrfs", "subvolume", "create", disk / "home")
    home = make_open(disk / "home")

    def night(from_view):
        if not from_view:
            return repo.backup(home, "--name", "live")["snapshot"]
        run("btrfs", "subvolume", "snapshot", "-r", home, disk / "view")
        return repo.backup(home, "--name", "viewed", "--make-view", f"echo {disk}/view")["snapshot"]
    first = night(view_first)
    (home / "closed").chmod(0o600)
    night(not view_first)
    assert readable_in(mount("--allow-other") / "ids" / first) == ["unchanged"]


@pytest.mark.parametrize("how", ["forgotten", "saved anew", "excluded", "above"])
def test_a_source_that_is_given_another_name_opens_nothing(repo, public, mount, how):
    source = make_open(make_open(public / "top") / "source")
    first = repo.backup(source)["snapshot"]
    repo.backup(source, "--name", "home")
    if how == "saved anew":
        write(source / "new", b"y").rename(source / "closed")
    (source / "closed").chmod(0o600)
    if how == "above":
        source.parent.chmod(0o700)
    repo.backup(source, "--name", "home", *(["--exclude=closed"] if how == "excluded" else []))
    (source / "closed").unlink()
    repo.backup(source, "--name", "home")
    if how == "forgotten":
        repo("forget", "--source", "home", "--keep-last", 1, "--force")
    assert readable_in(mount("--allow-other") / "ids" / first) == ([] if how == "above" else ["unchanged"])


@pytest.mark.parametrize("part", [".", "part"])
def test_a_backup_by_hand_keeps_a_deleted_file_open(repo, public, mount, part):
    source = make_open(public / "source")
    make_open(source / "part")
    first = repo.backup(source)["snapshot"]
    (source / "part/closed").unlink()
    repo.backup(source)
    (source / "closed").unlink()
    repo.backup(source / part, "--name", "by-hand")
    old = mount("--allow-other") / "ids" / first
    assert readable_in(old) == readable_in(old / "part") == list(NAMES)


@pytest.mark.parametrize("replaced", [False, True])
def test_without_lasting_ids_what_moves_into_a_closed_directory_is_closed(repo, public, request, mount, replaced):
    quirky = Quirky(make_open(public / "quirky"))
    request.addfinalizer(quirky.stop)
    real, source = make_open(quirky.shown), quirky.path
    (real / "private").mkdir(0o700)
    first = repo.backup(source)["snapshot"]
    (real / "closed").rename(real / "private/closed")
    if replaced:
        write(real / "closed", b"y", 0o644)
    repo.backup(source)
    assert readable_in(mount("--allow-other") / "ids" / first) == ["unchanged"]


def test_the_directory_that_a_file_was_deleted_from_is_closed_later(repo, public, mount):
    source = make_open(public / "source")
    other = make_open(source / "other")
    first = repo.backup(source)["snapshot"]
    moved = other / "moved"
    for change in (lambda: (source / "closed").rename(moved), moved.unlink, lambda: other.chmod(0o700)):
        change()
        repo.backup(source)
    assert readable_in(mount("--allow-other") / "ids" / first) == ["unchanged"]


@pytest.mark.parametrize("order", [1, -1])
def test_a_later_source_closes_nothing_that_it_always_excludes(repo, public, mount, order):
    outer = make_open(public / "source")
    earlier, later = (outer, make_open(outer / "inner"))[::order]
    for _ in range(2):
        newest = repo.backup(earlier)["snapshot"]
        repo.backup(later, "--exclude=closed")
    folder = mount("--allow-other") / "ids" / newest / (outer / "inner").relative_to(earlier)
    assert readable_in(folder) == list(NAMES)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a file is followed through one new name")
def test_a_source_that_is_renamed_twice_opens_nothing(repo, public, mount):
    source = make_open(public / "source")
    (source / "private").mkdir(0o700)
    first = repo.backup(source)["snapshot"]
    write(source / "new", b"y", 0o644).rename(source / "closed")
    repo.backup(source, "--name", "second")
    (source / "closed").rename(source / "private/closed")
    repo.backup(source, "--name", "third")
    assert readable_in(mount("--allow-other") / "ids" / first) == ["unchanged"]
