"""`dump`, `mount` and `diff` give the same answers as `restore`, and a shared mount opens nothing that is closed."""

import mmap
import os
import random
import shutil
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from mounts import Local, needs_root
from programs import Background, Sheaf, run, wait_until
from browse.test_through_time import ONE_JOB, change, incomplete_snapshots, listing, short_night
from trees import MIB, allocated, assert_identical, make_rich_tree, write, write_sparse

needs_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs FUSE")
EXTRACT = ("tar", "--acls", "--xattrs", "--xattrs-include=*", "--numeric-owner", "-xpf")


@needs_root
def test_an_archive_holds_what_a_restore_does(repo, tmp_path):
    source = tmp_path / "source"
    make_rich_tree(source)
    (source / "socket").unlink()
    for name in ("user.two words", "user.größe", "user.a=b%20"):
        os.setxattr(source / "large", name, b"\n")
    run("setfacl", "-m", "u:4000000000:r", source / "sparse")
    os.utime(source / "small-sparse", ns=(0, -1_750_000_000))
    write(source / ("x" * 200) / os.fsdecode(b"\xff" * 200), b"long")
    repo.backup(source)
    repo("dump", "latest", "--target", tmp_path / "all.tar")
    (tmp_path / "out").mkdir()
    run(*EXTRACT, tmp_path / "all.tar", "-C", tmp_path / "out")
    assert_identical(source, tmp_path / "out")
    with tarfile.open(tmp_path / "all.tar") as archive:
        for name in ("sparse", "small-sparse", "all-hole"):
            assert archive.extractfile(name).read() == (source / name).read_bytes()


@needs_root
def test_holes_cost_a_dump_nothing(repo, owned):
    folder = owned(Local, "tmpfs").path
    (folder / "source").mkdir()
    write_sparse(folder / "source/holes", 1 << 60, [100, 1 << 59])
    repo.backup(folder / "source")
    assert len(repo("dump", "latest").out) < MIB
    repo("dump", "latest", "holes", "--target", folder / "copy")
    assert (folder / "copy").stat().st_size == 1 << 60 and 0 < allocated(folder / "copy") < MIB


def test_a_file_that_many_threads_read_is_dumped_in_order(repo: Sheaf, tmp_path: Path) -> None:
    source = write(tmp_path / "source" / "z-after", b"last").parent
    with (source / "long").open("wb") as file:
        for chunk in (*range(20), *range(25, 30)):
            file.seek(chunk * 4 * MIB + chunk % 3 * 5000)
            file.write(random.Random(chunk).randbytes(4 * MIB if chunk % 10 == 0 else 70_001))
    repo.backup(source, *ONE_JOB)
    repo("dump", "latest", "long", "--target", tmp_path / "copy")
    run("cmp", source / "long", tmp_path / "copy")
    repo("dump", "latest", "--target", tmp_path / "all.tar")
    (tmp_path / "out").mkdir()
    run(*EXTRACT, tmp_path / "all.tar", "-C", tmp_path / "out")
    assert_identical(source, tmp_path / "out")


def test_a_dump_that_is_killed_leaves_nothing(repo, tmp_path):
    write(tmp_path / "source/large", os.urandom(20 * MIB))
    repo.backup(tmp_path / "source")
    (tmp_path / "out").mkdir()
    command = ("dump", "latest", "large", "--target", tmp_path / "out/large")
    stop_at_the_second_write = ("strace", "-f", "-o", "/dev/null", "-e", "inject=pwrite64:signal=KILL:when=2")
    assert repo.start(*command, prefix=stop_at_the_second_write).wait(code=None).code == -signal.SIGKILL
    assert os.listdir(tmp_path / "out") == []
    repo(*command)
    assert (tmp_path / "out/large").read_bytes() == (tmp_path / "source/large").read_bytes()


@needs_root
def test_what_no_run_could_read_makes_a_restore_and_a_dump_partial(repo, tmp_path):
    for name in ("fine/file", "file/secret", "directory/closed/inner"):
        write(tmp_path / "source" / name, b"x")
    for name in ("file/secret", "directory/closed"):
        (tmp_path / "source" / name).chmod(0)
    without_privilege = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")
    repo.start("backup", tmp_path / "source", prefix=without_privilege).wait(code=3)
    result = repo("restore", "latest", tmp_path / "out", "--json", code=3)
    assert {(line["kind"], line["path"]) for line in result.lines("remark")} == {
        ("missing", "file/secret"), ("missing", "directory/closed")}
    for path, code in (("fine", 0), ("file", 3), ("directory", 3)):
        repo("restore", "latest", tmp_path / path, "--path", path, code=code)
        repo("dump", "latest", path, code=code)


def test_diff_finds_links_that_are_split_or_merged(repo, tmp_path):
    source, out = tmp_path / "source", tmp_path / "out"
    os.link(write(source / "a", b"same"), source / "b")
    for name in "cd":
        run("cp", "-a", source / "a", source / name)
    repo.backup(source)
    repo("restore", "latest", out)
    assert repo.json("diff", "latest", out)[:-1] == []
    run("cp", "-a", "--remove-destination", out / "c", out / "b")
    run("ln", "-f", out / "c", out / "d")
    found = repo("diff", "latest", out, "--json").lines("difference")
    assert [line["detail"] for line in found] == [["link"], ["link"]]
    assert found[0]["path"] in "ab" and found[1]["path"] in "cd"


@pytest.fixture
def public():
    """A directory that every user can reach."""
    folder = Path(tempfile.mkdtemp(dir="/tmp"))
    folder.chmod(0o755)
    yield folder
    shutil.rmtree(folder)


@pytest.fixture
def mount(repo, public):
    started = []

    def start(*options):
        (public / "mount").mkdir()
        started.append(repo.start("mount", public / "mount", *options))
        started[0].wait_for("mounted")
        return public / "mount"
    start.commands = started
    yield start
    for command in started:
        command.signal_all(signal.SIGINT)
        command.wait()


@needs_fuse
def test_many_open_directories_take_little_memory_and_lose_no_name(repo, public, mount):
    (public / "source").mkdir()
    names = {f"{number:0200}" for number in range(12_000)}
    for name in names:
        (public / "source" / name).touch()
    snapshot = repo.backup(public / "source")["snapshot"]
    shown = mount() / "ids" / snapshot
    listings = [os.scandir(shown) for _ in range(100)]
    starts = [[next(handle).name for _ in range(6000)] for handle in listings]
    status = Path(f"/proc/{mount.commands[0].process.pid}/status").read_text()
    for number in (0, 50, 99):
        assert sorted(starts[number] + [entry.name for entry in listings[number]]) == sorted(names)
    for handle in listings:
        handle.close()
    assert int(status.partition("VmHWM:")[2].split()[0]) * 1024 < 400 * MIB


def reads(user, path, group=None):
    act = ("setpriv", f"--reuid={user}", f"--regid={user}", f"--groups={group or user}")
    return run(*act, "cat", path, code=None).code == 0


@needs_fuse
def test_a_running_mount_serves_nothing_that_has_been_erased(repo, tmp_path, mount):
    for name in ("ann/letter", "bob/first", "bob/second"):
        write(tmp_path / "home" / name, b"text")
    snapshot = repo.backup(tmp_path / "home", "--name", "home", *ONE_JOB)["snapshot"]
    top = mount() / "ids" / snapshot
    assert (top / "bob/first").read_bytes() == b"text"
    with (top / "ann/letter").open("rb") as erased, (top / "bob/second").open("rb") as kept:
        repo("erase", "--source", "home", "--path", "ann", "--reason", "left", *ONE_JOB)
        repo("prune")
        wait_until(lambda: not (top / "ann").exists(), "the new edition")
        assert os.listdir(top) == ["bob"] and kept.read() == b"text"
        with pytest.raises(OSError):
            erased.read()


@needs_fuse
@pytest.mark.parametrize("is_forgotten", [False, True])
def test_an_erased_file_that_was_read_and_is_still_open_gives_nothing_more(repo, tmp_path, mount, is_forgotten):
    """No request reaches the mount meanwhile."""
    home = write(tmp_path / "home/letter", b"text").parent
    snapshot = repo.backup(home, "--name", "home", *ONE_JOB)["snapshot"]
    letter = mount() / "ids" / snapshot / "letter"
    locked = mmap.MAP_PRIVATE | 0x2000  # MAP_LOCKED, so that no lack of memory drops the page

    def is_refused():
        try:
            return not os.pread(file.fileno(), 4, 0)
        except OSError:
            return True

    with letter.open("rb") as file, mmap.mmap(file.fileno(), 0, locked, mmap.PROT_READ):
        assert not is_refused()
        if is_forgotten:
            repo.backup(home, "--name", "home", *ONE_JOB)
            repo("forget", snapshot)
        repo("erase", "--source", "home", "--path", "letter", "--reason", "left", *ONE_JOB)
        wait_until(is_refused, "the kernel to drop the page")
        with pytest.raises(OSError):
            os.pread(file.fileno(), 4, 0)


@needs_fuse
def test_a_copy_from_the_mount_keeps_its_holes(repo, tmp_path, mount):
    (tmp_path / "source").mkdir()
    write_sparse(tmp_path / "source/large", 200 * MIB, [5 * MIB - 4096, 90 * MIB])
    write_sparse(tmp_path / "source/small", 3 * MIB, [MIB])
    repo.backup(tmp_path / "source")
    run("cp", "-a", f"{mount()}/latest/", tmp_path / "copy")
    run("diff", "-r", tmp_path / "source", tmp_path / "copy")
    assert allocated(tmp_path / "copy/large") + allocated(tmp_path / "copy/small") < MIB


@needs_fuse
def test_a_small_file_of_a_private_mount_takes_one_request(repo, tmp_path, mount):
    files = 300
    (tmp_path / "source").mkdir()
    for number in range(files):
        (tmp_path / "source" / str(number)).write_text(str(number))
    repo.backup(tmp_path / "source", *ONE_JOB)
    paths = list((mount() / "latest").resolve().iterdir())

    def replies() -> int:
        return int(Path(f"/proc/{repo.started[-1].process.pid}/io").read_text().split("syscw:")[1].split()[0])
    before = replies()
    assert run("cat", *paths).stdout == "".join(path.name for path in paths)
    assert files / 2 < replies() - before < 1.5 * files


@needs_fuse
@needs_root
def test_a_shared_mount_holds_users_to_the_saved_permissions(repo, public, mount):
    source = public / "source"
    modes = {"public": 0o644, "own": 0o600, "granted": 0o600, "denied": 0o644, "closed/file": 0o644}
    for name, mode in modes.items():
        write(source / name, b"x", mode)
    source.chmod(0o755)
    (source / "closed").chmod(0o700)
    os.chown(source / "own", 1234, 1234)
    run("setfacl", "-m", "u:1234:r", source / "granted")
    run("setfacl", "-m", "u:1234:-", source / "denied")
    repo.backup(source)
    root = mount("--allow-other") / "latest"
    for user, readable in ((0, list(modes)), (1234, ["public", "own", "granted"]), (4321, ["public", "denied"])):
        assert [name for name in modes if reads(user, root / name)] == readable


@needs_fuse
@needs_root
def test_a_shared_mount_opens_nothing_that_the_directories_above_close(repo, public, mount):
    file = write(public / "lab/data/file", b"x", 0o644)
    file.parent.chmod(0o755)
    os.chown(public / "lab", 0, 77)
    (public / "lab").chmod(0o750)
    run("setfacl", "-m", "u:1234:x", public / "lab")
    repo.backup(file.parent)
    shown = mount("--allow-other") / "latest/file"
    # Those who may come first, so that the kernel has the name at hand for the one who may not.
    for user, group in ((1234, None), (5001, 77), (5002, None)):
        assert reads(user, shown, group) == reads(user, file, group) == (user != 5002)


@needs_fuse
@needs_root
def test_a_shared_mount_opens_nothing_that_access_has_been_taken_from(repo, public, mount):
    source = public / "source"
    names = ("unchanged", "team/file", "closed", "moved", "saved-anew", "closed-and-deleted")
    for name in names:
        write(source / name, b"x", 0o644)
    source.chmod(0o755)
    (source / "team").chmod(0o700)
    run("setfacl", "-m", "u:5001:rx,u:5002:rx", source / "team")
    first = repo.backup(source)["snapshot"]
    point = mount("--allow-other")
    old = point / "ids" / first
    assert all(reads(user, old / name) for user in (5001, 5002) for name in names)

    run("setfacl", "-x", "u:5002", source / "team")
    (source / "moved").rename(source / "team/moved")
    write(source / "new", b"y", 0o600).rename(source / "saved-anew")
    for name in ("closed", "closed-and-deleted"):
        (source / name).chmod(0o600)
    repo.backup(source)
    (source / "closed-and-deleted").unlink()
    last = repo.backup(source)["snapshot"]
    wait_until(lambda: os.readlink(point / "latest") == f"ids/{last}", "the new snapshot")
    wait_until(lambda: not reads(5002, old / "team/file"), "the kernel to ask again")
    assert [name for name in names if reads(5001, old / name)] == ["unchanged", "team/file", "moved"]
    assert [name for name in names if reads(5002, old / name)] == ["unchanged"]


@needs_fuse
@needs_root
def test_a_shared_mount_follows_a_closed_file_through_saves_renames_links_and_forget(repo, public, mount):
    source = public / "source"
    names = ("unchanged", "edited", "d/edited", "a/linked", "b/linked", "a/still-open", "forgotten", "deleted-early")
    for name in names:
        write(source / name, b"x", 0o644)
    os.chown(source / "deleted-early", 5002, 5002)
    for directory in ("", "a", "b", "d"):
        (source / directory).chmod(0o755)
    # Which of a file's directories has the lower id is up to the filesystem, so there is one of each order.
    for closed, name in (("0", "a/linked"), ("z", "b/linked"), ("y", "a/still-open")):
        (source / closed).mkdir(0o700)
        os.link(source / name, source / closed / "other")
    first = repo.backup(source)["snapshot"]

    (source / "d").rename(source / "e")
    for name in ("edited", "e/edited"):
        write(source / "new", b"y", 0o600).rename(source / name)
    (source / "a/linked").rename(source / "0/linked")
    (source / "b/linked").rename(source / "z/linked")
    (source / "a/still-open").rename(source / "b/still-open")
    (source / "deleted-early").unlink()
    repo.backup(source)
    (source / "edited").rename(source / "edited-again")
    (source / "forgotten").chmod(0o600)
    third = repo.backup(source)["snapshot"]
    (source / "forgotten").unlink()
    repo.backup(source)
    repo("forget", third)
    old = mount("--allow-other") / "ids" / first
    assert [name for name in names if reads(5001, old / name)] == ["unchanged", "a/still-open"]
    assert reads(5002, old / "deleted-early")


@needs_fuse
@needs_root
def test_a_shared_mount_closes_a_version_that_was_kept_to_all_but_its_owner(repo, public, mount):
    source = public / "source"
    os.chown(write(source / "file", b"x", 0o644), 5001, 5001)
    source.chmod(0o755)
    first = repo.backup(source)["snapshot"]
    write(source / "file", b"y", 0o600)
    repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    second = repo.backup(source, code=3)["snapshot"]
    repo.prefix = []
    point = mount("--allow-other")
    for snapshot in (first, second):
        assert [user for user in (5001, 5002) if reads(user, point / "ids" / snapshot / "file")] == [5001]


HOLD_A_DIRECTORY_OPEN = """
import contextlib, os, sys
os.setgroups([]); os.setgid(5001); os.setuid(5001)
directory = os.open(sys.argv[1], os.O_RDONLY)
print("open", flush=True)
while True:
    with contextlib.suppress(PermissionError):
        os.listdir(directory)
    open(sys.argv[1] + "/file").close()
"""


@needs_fuse
@needs_root
def test_a_directory_that_is_held_open_and_listed_keeps_no_access(repo, public, mount, tmp_path, request):
    source = public / "source"
    write(source / "team/file", b"x", 0o644)
    for directory in (source, source / "team"):
        directory.chmod(0o755)
    first = repo.backup(source)["snapshot"]
    shown = mount("--allow-other") / "ids" / first / "team"
    user = Background([sys.executable, "-c", HOLD_A_DIRECTORY_OPEN, shown], tmp_path / "user")
    request.addfinalizer(user.kill)
    wait_until(user.out.read_text, "the directory to be open")
    (source / "team").chmod(0o700)
    repo.backup(source)
    assert "PermissionError" in user.wait(1, seconds=90).stderr


@needs_fuse
@needs_root
def test_a_shared_mount_closes_what_lies_below_a_directory_that_was_closed_unseen(repo, owned, public, mount):
    source = public / "source"
    names = ("unchanged", "gone/file", "covered/file")
    for name in names:
        write(source / name, b"x", 0o644).parent.chmod(0o755)
    first = repo.backup(source)["snapshot"]
    (source / "gone/file").unlink()
    repo.backup(source)
    (source / "gone").chmod(0o700)
    closed = repo.backup(source)["snapshot"]
    (source / "gone").rmdir()
    cover = owned(Local, "tmpfs", source / "covered")
    cover.path.chmod(0o700)
    assert repo.backup(source, code=3)["out_of_reach"] == 1
    cover.stop()
    repo("forget", "--force", closed)
    old = mount("--allow-other") / "ids" / first
    assert [name for name in names if reads(5001, old / name)] == ["unchanged"]


@needs_fuse
@needs_root
def test_a_shared_mount_of_a_copy_closes_what_went_on_a_night_that_was_not_copied(repo, public, mount, tmp_path):
    source = public / "source"
    for name in ("unchanged", "closed"):
        write(source / name, b"x", 0o644).parent.chmod(0o755)
    first = repo.backup(source)["snapshot"]
    (source / "closed").chmod(0o600)
    closed = repo.backup(source)["snapshot"]
    (source / "closed").unlink()
    repo.backup(source)
    repo("forget", closed)
    repo.new_copy(tmp_path / "copy")
    old = mount("--allow-other", "-r", tmp_path / "copy") / "ids" / first
    assert [name for name in ("unchanged", "closed") if reads(5001, old / name)] == ["unchanged"]


@needs_fuse
@needs_root
def test_a_shared_mount_heeds_what_another_source_has_seen_closed(repo, public, mount):
    source, names = public / "source", ("unchanged", "excluded", "closed")
    for name in names:
        write(source / "ann" / name, b"x", 0o644).parent.chmod(0o755)
    source.chmod(0o755)
    os.chown(source / "ann/excluded", 5002, 5002)
    whole, part = (repo.backup(top)["snapshot"] for top in (source, source / "ann"))
    (source / "ann/closed").chmod(0o600)
    repo.backup(source, "--name", "home", "--exclude", "excluded")
    ids = mount("--allow-other") / "ids"
    for old in (ids / whole / "ann", ids / part):
        assert [name for name in names if reads(5001, old / name)] == ["unchanged"]
        assert reads(5002, old / "excluded")


def readable_by(user, top, paths):
    script = 'cd "$0"; for path; do if cat "$path" >/dev/null 2>&1; then echo "$path"; fi; done'
    act = ("setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups")
    return set(run(*act, "sh", "-c", script, top, *paths).stdout.split())


@needs_fuse
@needs_root
@pytest.mark.parametrize("seed", range(int(os.environ.get("SHEAF_SEEDS", 3))))
def test_a_shared_mount_agrees_with_what_the_kernel_allowed(repo, public, mount, seed):
    chance, nights, pins, tree = random.Random(seed), {}, public / "pins", public / "source"
    pins.mkdir(mode=0o700)
    write(tree / "still", b"x", 0o644).parent.chmod(0o755)
    (tree / "busy").mkdir()
    for night in range(6):
        for number in range(8 if night else 40):
            change(tree / "busy", chance, number)
        for path in chance.sample(sorted(set(listing(tree)) - {"still", "busy"}), 2):
            (tree / path).chmod(chance.choice([0o700, 0o700, 0o755]))
        files = {path: (tree / path).stat().st_ino for path, data in listing(tree).items() if data is not None}
        # So that no inode number is used twice.
        for path, inode in files.items():
            if not (pins / str(inode)).exists():
                os.link(tree / path, pins / str(inode))
        if night == 3:
            short_night(repo, tree, chance)
            continue
        snapshot = repo.backup(tree, *ONE_JOB, "--max-ops", 0, "--max-rate", 0)["snapshot"]
        nights[snapshot] = files, readable_by(5001, tree, files)
    forgotten = chance.choice(list(nights)[1:-1])
    repo("forget", forgotten)
    del nights[forgotten]
    *_, (newest, (present, open_now)) = nights.items()
    closed_now = set(present.values()) - {present[path] for path in open_now}

    ids = mount("--allow-other") / "ids"
    for snapshot, (files, open_then) in nights.items():
        shown = readable_by(5001, ids / snapshot, files)
        assert "still" in shown and shown <= open_then
        assert [path for path in shown if files[path] in closed_now] == []
    assert readable_by(5001, ids / newest, present) == open_now
    # A short night has some files as they were before, so only their ids tell which they are.
    closed_ids = {line["id"] for line in repo.json("ls", "-R", newest) if present.get(line["path"]) in closed_now}
    cut = incomplete_snapshots(repo)[0]
    of_cut = {line["path"]: line["id"] for line in repo.json("ls", "-R", cut, code=None) if line["kind"] == "file"}
    shown = readable_by(5001, ids / cut, of_cut)
    assert "still" in shown and [path for path in shown if of_cut[path] in closed_ids] == []


@needs_fuse
@needs_root
def test_a_shared_mount_keeps_apart_two_disks_that_were_at_one_path(repo, owned, public, mount):
    for user in (5001, 5002):
        disk = owned(Local, "ext4", public / "home")
        os.chown(write(disk.path / "file", b"x", 0o600), user, user)
        repo.backup(disk.path, "--name", f"host{user}")
        disk.stop()
    sources = mount("--allow-other") / "sources"
    assert reads(5001, sources / "host5001/latest/file")


@needs_root
def test_a_dump_tells_of_a_file_that_was_written_while_its_view_was_made(repo, owned):
    disk = owned(Local, "btrfs").path
    run("btrfs", "subvolume", "create", disk / "home")
    write(disk / "home/file", b"0")
    # In one process, so that the write and the snapshot fall into one tick of the clock.
    script = write(disk / "make.py", b"""
import fcntl, os, struct, uuid
os.chdir(os.path.dirname(__file__))
name, home, file = uuid.uuid4().hex, os.open("home", os.O_RDONLY), os.open("home/file", os.O_WRONLY)
os.pwrite(file, b"1", 0)
BTRFS_IOC_SNAP_CREATE_V2, READ_ONLY = 0x50009417, 2
request = bytearray(struct.pack("qQQ32x4040s", home, 0, READ_ONLY, name.encode()))
fcntl.ioctl(os.open(".", os.O_RDONLY), BTRFS_IOC_SNAP_CREATE_V2, request)
print(os.path.abspath(name))
""")

    def is_noted():
        repo.backup(disk / "home", "--make-view", f"{sys.executable} {script}", *ONE_JOB)
        return [line["reason"] for line in repo.json("skipped", "latest")] == ["written_in_view"]
    wait_until(is_noted, "a write at the moment of a view")
    assert "no one instant" in repo("dump", "latest", "file", code=3).stderr


@needs_fuse
def test_a_file_whose_chunk_rows_are_lost_does_not_pass_for_a_hole(repo, tmp_path):
    """tar --sparse reads nothing of a file without blocks, and archives zeros."""
    repo.env["SHEAF_TEST_SEGMENT_BYTES"] = "1"
    source = write(tmp_path / "source/large", b"x" * 9 * MIB).parent
    repo.backup(source)
    point = tmp_path / "mount"
    point.mkdir()
    unreadable = 0
    for segment in list(repo.path.glob("segments/*/*")):
        twins = [segment, repo.path / "twin" / segment.relative_to(repo.path)]
        saved = [twin.rename(tmp_path / f"saved-{n}") for n, twin in enumerate(twins) if twin.exists()]
        command = repo.start("mount", point)
        command.wait_for("mounted")
        try:
            blocks = run("stat", "--format", "%b", point / "latest/large", code=None)
            if blocks.code == 0:
                assert int(blocks.stdout) > 0
                unreadable += run("cmp", source / "large", point / "latest/large", code=None).code != 0
        finally:
            command.signal_all(signal.SIGINT)
            command.wait(code=None)
        for twin, copy in zip(twins, saved):
            copy.rename(twin)
    assert unreadable
