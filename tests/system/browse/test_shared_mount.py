"""In a shared mount, what the newest snapshot does not show to be open is for its owner alone."""

import os

import pytest

from browse import test_dump_and_mount
from mounts import Bound, Local, needs_root
from odd_sources import Quirky
from programs import run, wait_until
from browse.test_dump_and_mount import needs_fuse, readable_by, reads
from nights.test_long_rescans import short_night
from sources import test_parallel_mocks
from trees import flip, write

pytestmark = [needs_fuse, needs_root]
public, mount = test_dump_and_mount.public, test_dump_and_mount.mount
NAMES = ("unchanged", "closed")
OWNER = 5002


def make_open(folder):
    for name in NAMES:
        write(folder / name, b"x", 0o644).parent.chmod(0o755)
        os.chown(folder / name, OWNER, OWNER)
    return folder


def readable_in(folder, user=5001):
    return [name for name in NAMES if reads(user, folder / name)]


def for_owner_alone(folder):
    """The names that only their owner reads. The owner must read them all."""
    assert readable_in(folder, OWNER) == list(NAMES)
    return [name for name in NAMES if name not in readable_in(folder)]


def replace(path, vault):
    """By one that is open, and has its size and mtime."""
    away = path.rename(vault)
    run("cp", "-a", away, path)


# What can become of a file or a directory in one day. `vault` is a new name in a closed place outside all sources.
FATES = {
    "untouched": lambda path, vault: None,
    "closed": lambda path, vault: path.chmod(0o700),
    "moved-away": lambda path, vault: path.rename(vault),
    "deleted": lambda path, vault: run("rm", "-r", path),
    "excluded": lambda path, vault: path.chmod(0o700),
    "renamed-and-closed": lambda path, vault: path.rename(f"{path}-2").chmod(0o700),
    "replaced": replace,
}
# The directory and the name of each night: that of the snapshot which is read, and those after the day.
NIGHTS = {
    "one source": [("home", "a"), ("home", "a")],
    "a new name": [("home", "a"), ("home", "b")],
    "two new names": [("home", "a"), ("home", "b"), ("home", "c")],
    "an outer source": [("home", "a"), (".", "b")],
    "an inner source": [(".", "a"), ("home", "b")],
}


@pytest.mark.parametrize("ids, nights", [("lasting", each) for each in NIGHTS] +
                         [("by path", "one source"), ("by path", "an outer source"), ("crossed", "an outer source")])
def test_others_read_only_what_the_newest_snapshot_has_and_allows(public, repo, owned, request, mount, ids, nights):
    tools = [("cat", "file-{}"), ("cat", "folder-{}/unchanged"), ("ls", "folder-{}"), ("readlink", "folder-{}/link")]
    real = shown = public
    if ids == "by path":
        tools.pop()  # The mock has no links.
        quirky = Quirky(make_open(public / "quirky"))
        request.addfinalizer(quirky.stop)
        real, shown = make_open(quirky.shown), quirky.path
    home, vault = make_open(real / "top") / "home", real / "vault"
    if ids == "crossed":
        disk = owned(Local, "ext4").path
        owned(Bound, make_open(disk / "home"), make_open(home))
        home, vault = disk / "home", disk / "vault"
    make_open(home)
    vault.mkdir(0o700)
    for fate in FATES:
        os.chown(write(home / f"file-{fate}", b"x", 0o644), OWNER, OWNER)
        os.chown(make_open(home / f"folder-{fate}"), OWNER, OWNER)
        if "readlink" in dict(tools):
            (home / f"folder-{fate}/link").symlink_to("a secret")
            os.lchown(home / f"folder-{fate}/link", OWNER, OWNER)

    def night(folder, name, *options):
        crossing = ["--cross-mounts"] if ids == "crossed" else []
        return repo.backup(shown / "top" / folder, "--name", name, *crossing, *options)["snapshot"]
    first, *later = NIGHTS[nights]
    snapshot = night(*first)
    for fate, befall in FATES.items():
        for name in (f"file-{fate}", f"folder-{fate}"):
            befall(home / name, vault / name)
    for each in later:
        night(*each, "--exclude=*-excluded")

    old = mount("--allow-other") / "ids" / snapshot / ("home" if first[0] == "." else "")
    for user, allowed in ((5001, ["untouched"]), (OWNER, list(FATES))):
        act = ("setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups")
        for tool, path in tools:
            got = [fate for fate in FATES if run(*act, tool, old / path.format(fate), code=None).code == 0]
            assert got == allowed, (user, tool, path)


@pytest.mark.parametrize("fate", ["moved-away", "deleted", "excluded", "replaced"])
def test_a_root_that_an_outer_source_lacks_is_for_its_owners(repo, public, mount, fate):
    inner = make_open(make_open(public / "outer") / fate)
    first = repo.backup(inner)["snapshot"]
    FATES[fate](inner, public / "away")
    repo.backup(inner.parent, "--exclude=excluded")
    assert for_owner_alone(mount("--allow-other") / "ids" / first) == list(NAMES)


def test_the_directories_above_an_inner_source_count(repo, public, mount):
    inner = make_open(make_open(make_open(public / "outer") / "between") / "inner")
    first = repo.backup(public / "outer")["snapshot"]
    inner.parent.chmod(0o700)
    repo.backup(inner)
    old = mount("--allow-other") / "ids" / first
    assert (readable_in(old), readable_in(old / "between/inner")) == (list(NAMES), [])


def test_storage_scales_acl_on_a_directory_above_the_source_counts(public, repo, owned, mount):
    scale = owned(test_parallel_mocks.Mock, repo, "gpfs", public / "scale")
    inner = make_open(make_open(scale.source) / "inner")
    before = repo.backup(inner)["snapshot"]
    os.setxattr(scale.source, test_parallel_mocks.SCALE_ACL, b"deny 5001")
    repo.backup(inner)
    assert readable_in(mount("--allow-other") / "ids" / before) == []


def test_a_source_that_turns_back_at_a_subvolume_closes_nothing_in_it(public, repo, owned, mount):
    disk = make_open(owned(Local, "btrfs", public / "disk").path)
    run("btrfs", "subvolume", "create", disk / "home")
    first = repo.backup(make_open(make_open(disk / "home") / "ann"))["snapshot"]
    repo.backup(disk)
    assert readable_in(mount("--allow-other") / "ids" / first) == list(NAMES)


@pytest.mark.parametrize("rule", ["--exclude=keys/", "--exclude=/moved/keys", "--exclude-caches"])
def test_what_is_closed_and_excluded_on_one_day_is_closed(repo, public, mount, rule):
    source = make_open(public / "source")
    os.chown(make_open(make_open(source / "ann") / "keys"), OWNER, OWNER)
    first = repo.backup(source)["snapshot"]
    (source / "ann/keys/unchanged").unlink()
    (source / "ann/unchanged").unlink()
    repo.backup(source)
    write(source / "ann/keys/CACHEDIR.TAG", b"Signature: 8a477f597d28d172789f06886806bc55").parent.chmod(0o700)
    (source / "ann").rename(source / "moved")
    repo.backup(source, rule)
    old = mount("--allow-other") / "ids" / first
    assert (for_owner_alone(old / "ann"), for_owner_alone(old / "ann/keys")) == (["unchanged"], list(NAMES))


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


def test_a_copy_keeps_a_deleted_file_for_its_owner(repo, public, mount, tmp_path):
    source = make_open(public / "source")
    first = repo.backup(source)["snapshot"]
    (source / "closed").unlink()
    repo.backup(source)
    repo.new_copy(tmp_path / "copy")
    assert for_owner_alone(mount("--allow-other", "-r", tmp_path / "copy") / "ids" / first) == ["closed"]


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
def test_a_source_with_other_ids_leaves_what_it_lacks_to_the_owner(public, repo, owned, mount, why):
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
    lacking = list(NAMES) if why == "not mounted" else ["closed"]
    assert for_owner_alone(mount("--allow-other") / "ids" / first) == lacking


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
def test_a_backup_by_hand_closes_only_what_it_covers_and_lacks(repo, public, mount, part):
    source = make_open(public / "source")
    make_open(source / "part")
    first = repo.backup(source)["snapshot"]
    (source / "part/closed").unlink()
    repo.backup(source)
    (source / "closed").unlink()
    repo.backup(source / part, "--name", "by-hand")
    old = mount("--allow-other") / "ids" / first
    assert (for_owner_alone(old), for_owner_alone(old / "part")) == (["closed"] if part == "." else [], ["closed"])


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
def test_a_later_source_leaves_what_it_always_excludes_to_the_owner(repo, public, mount, order):
    outer = make_open(public / "source")
    earlier, later = (outer, make_open(outer / "inner"))[::order]
    for _ in range(2):
        newest = repo.backup(earlier)["snapshot"]
        repo.backup(later, "--exclude=closed")
    folder = mount("--allow-other") / "ids" / newest / (outer / "inner").relative_to(earlier)
    assert for_owner_alone(folder) == ["closed"]


def test_a_source_that_is_renamed_twice_opens_nothing(repo, public, mount):
    source = make_open(public / "source")
    (source / "private").mkdir(0o700)
    first = repo.backup(source)["snapshot"]
    write(source / "new", b"y", 0o644).rename(source / "closed")
    repo.backup(source, "--name", "second")
    (source / "closed").rename(source / "private/closed")
    repo.backup(source, "--name", "third")
    assert readable_in(mount("--allow-other") / "ids" / first) == ["unchanged"]
