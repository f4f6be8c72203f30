"""What Lustre's servers and clients do differently, on a mock: see tests/posix/preload/as_lustre.cpp."""

import ctypes
import os
import re
import struct
import time
from pathlib import Path

import pytest

from mounts import Local, needs_root, unmount
from odd_sources import FEW, held_at, saved
from programs import BIN, run
from trees import MIB, write

pytestmark = needs_root
CREATE, MKDIR, UNLINK, RENAME, OPEN, CLOSE, CTIME = 1, 2, 6, 8, 10, 11, 18
OPEN_FILES = Path(__file__).parents[3] / "packaging/examples/lustre_open_files.sh"
FOR_WRITING, HAS_SOURCE, RECORD_BYTES = 2, 0x2000, 256


def fid(path, version=0):
    handle = ctypes.create_string_buffer(struct.pack("I", 12), 20)
    assert ctypes.CDLL(None).name_to_handle_at(-100, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    generation, inode = struct.unpack_from("II", handle, 8)
    return struct.pack("QII", inode, generation, version)


class Mock:
    def __init__(self, folder, repo):
        self.repo, self.path, self.devices = repo, folder / "mount", folder / "dev"
        for point, name in ((self.path, "lustre:/mock"), (self.devices, "devices")):
            point.mkdir(parents=True)
            run("mount", "-t", "tmpfs", name, point)
        run("cp", "-a", "/dev/null", "/dev/urandom", self.devices)
        self.log = write(self.devices / "changelog-mock-MDT0000")
        self.server = self.devices / "imports/lustre/mdc/mock-MDT0000-mdc-ffff0001/import"
        self.start_server(7)
        mounts = f"mount --bind {self.devices}/imports /proc/fs && mount --bind {self.devices} /dev"
        repo.prefix = ["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "sh", "env",
                       f"LD_PRELOAD={BIN / 'as_lustre.so'}", f"LUSTRE_DEVICE={self.path.stat().st_dev}"]
        for name in ("one", "two"):
            (self.path / name).mkdir()
            self.record(MKDIR, fid(self.path / name), fid(self.path), name)

    def start_server(self, instance):
        write(self.server, b"import:\n    connect_data:\n       flags: 0x1\n       instance: %d\n" % instance)

    def record(self, kind, target, parent=bytes(16), name="", flags=0, source=b""):
        room = RECORD_BYTES - 64 - len(source)
        index = self.log.stat().st_size // RECORD_BYTES + 1
        head = struct.pack("HHIQQQ", room, flags, kind, index, 0, int(time.time()) << 30)
        with self.log.open("ab") as log:
            log.write(head + target + parent + source + name.encode().ljust(room, b"\0"))

    def records_read(self):
        counts = self.devices / "read"
        return sum(map(int, counts.read_text().split())) if counts.exists() else 0

    def night(self, *options, days_old=0, rolling=0):
        return self.repo.backup(self.path, "--changelog-user", "cl1", "--rescan-every", rolling, *FEW, *options,
                                env={"LUSTRE_DAYS_OLD": str(days_old)})

    def stop(self):
        unmount(self.path)
        unmount(self.devices)


@pytest.fixture
def lustre(owned, repo):
    return owned(Mock, repo)


def test_names_that_are_logged_under_a_stripe_belong_to_its_directory(repo, lustre):
    striped = lustre.path / "one"
    os.setxattr(striped, "trusted.lmv", struct.pack("I", 0x0CD20CD0))
    gone, old = write(striped / "gone"), write(striped / "old", b"moved")
    lustre.night()
    new = write(striped / "project/new", b"text")
    lustre.record(MKDIR, fid(new.parent), fid(striped, 1), "project")
    lustre.record(CREATE, fid(new), fid(new.parent), "new")
    lustre.record(UNLINK, fid(gone), fid(striped, 2), "gone")
    gone.unlink()
    lustre.record(RENAME, bytes(16), fid(striped, 2), "renamed\0old", HAS_SOURCE, fid(old) + fid(striped, 1))
    old.rename(striped / "renamed")
    assert lustre.night()["mode"] == "log"
    assert repo.paths() == [b"one", b"one/project", b"one/project/new", b"one/renamed", b"two"]


def test_names_that_are_logged_encrypted_are_found(repo, lustre):
    vault = lustre.path / "one"
    os.setxattr(vault, "trusted.encrypted", b"")
    old = write(vault / "old", b"moved")
    lustre.night()
    lustre.record(CREATE, fid(write(vault / "new", b"text")), fid(vault), "cipher1")
    lustre.record(RENAME, bytes(16), fid(vault), "cipher2\0cipher3", HAS_SOURCE, fid(old) + fid(vault))
    old.rename(vault / "renamed")
    assert lustre.night()["mode"] == "log"
    assert repo.paths() == [b"one", b"one/new", b"one/renamed", b"two"]


def test_a_logged_open_for_writing_is_a_change(repo, lustre):
    file = write(lustre.path / "results", b"last week")
    lustre.night(days_old=5)
    lustre.record(OPEN, fid(file), flags=FOR_WRITING)
    write(file, b"today")
    assert lustre.night()["mode"] == "log"
    assert saved(repo, "results") == b"today"


def test_a_file_is_watched_from_its_logged_open_to_its_close(repo, lustre):
    file = write(lustre.path / "results", b"last week")
    lustre.night(days_old=5)
    lustre.record(OPEN, fid(file), flags=FOR_WRITING)
    for _ in range(2):
        lustre.night(days_old=5)
    write(file, b"after an idle week")
    assert lustre.night(days_old=5)["mode"] == "log"
    assert saved(repo, "results") == file.read_bytes()


def test_metrics_tell_the_lag_without_reading_the_log(repo, lustre):
    lustre.night()
    for _ in range(500):
        lustre.record(CLOSE, fid(lustre.path))
    before = lustre.records_read()
    assert re.search(r"^sheaf_log_lag_records\S* 500$", repo("metrics").stdout, re.M)
    assert lustre.records_read() - before < 10


def test_a_client_that_cannot_tell_of_a_new_start_follows_no_log(lustre):
    lustre.night()
    lustre.server.unlink()
    night = lustre.night()
    assert (night["mode"], night["proof"]) == ("rescan", "relisting") and "debugfs" in night["rescan_reason"]


def test_a_server_that_starts_again_during_the_run_has_the_tree_walked_again(repo, lustre):
    undone = write(lustre.path / "undone", b"text")
    with held_at(undone, repo, lustre.path, "--changelog-user", "cl1", reads=0) as backup:
        undone.rename(lustre.path / "file")
        lustre.start_server(8)
    assert backup.wait().summary["proof"] == "log"
    assert repo.paths() == [b"file", b"one", b"two"]


@pytest.mark.parametrize("days_old, missed", [(0, 0), (5, 1)])
def test_a_write_that_is_not_logged_counts_as_missed_unless_the_file_was_watched(repo, lustre, days_old, missed):
    file = write(lustre.path / "results", b"old")
    lustre.night(days_old=days_old)
    write(file, b"through a handle that is still open")
    time.sleep(1)
    summary = lustre.night(days_old=days_old, rolling="1s")
    assert (summary["mode"], summary["missed_changes"]) == ("log", missed)
    assert saved(repo, "results") == file.read_bytes()


def test_an_old_file_that_is_written_and_stays_open_is_saved_by_a_log_without_opens(repo, lustre):
    file = write(lustre.path / "results", b"last week")
    lustre.night(days_old=5)
    write(file, b"today")
    night = lustre.night(rolling="7d")
    assert saved(repo, "results") == b"today"
    assert night["verdict"] == "complete" and "--open-files-command" in night["rescan_reason"]


def printed(path):
    return "[%#x:%#x:0x%x]" % struct.unpack("QII", fid(path))


def listing(*paths):
    """As lctl prints it."""
    return "mdt.mock-MDT0000.exports.10.0.0.7@o2ib.open_files=\n" + "".join(printed(path) + "\n" for path in paths)


def night_with_list(lustre, text, after=""):
    file = write(lustre.devices.parent / "listing", text if isinstance(text, bytes) else text.encode())
    return lustre.night("--open-files-command", f"cat {file}{after}", days_old=5, rolling="1000d")


def has_checked_all(night, before):
    return night["oldest_look"] != before["oldest_look"]


def test_with_a_list_of_open_files_a_night_follows_its_changes(repo, lustre):
    files = [write(lustre.path / f"d{number // 50}/{number}", b"last week") for number in range(2000)]
    first = night_with_list(lustre, listing(lustre.path))
    for file in files[::100]:
        write(file, b"today")
        for _ in range(25):
            lustre.record(CLOSE, fid(file), flags=FOR_WRITING)
    write(files[1], b"through a handle that is never closed")
    before = lustre.records_read()
    night = night_with_list(lustre, listing(lustre.path, files[1], files[2]))
    assert lustre.records_read() - before <= 1.2 * 500
    assert (night["verdict"], night["files_read"]) == ("complete", 21) and "rescan_reason" not in night
    assert saved(repo, "d0/1") == files[1].read_bytes() and not has_checked_all(night, first)
    assert night["source_operations"] < lustre.night(days_old=5, rolling="1000d")["source_operations"] / 6


def test_a_list_that_fails_has_every_file_checked_and_is_named(repo, lustre):
    file = write(lustre.path / "results", b"last week")
    good = listing(lustre.path)
    night_with_list(lustre, good)
    for text, after, reason in [(good, "; exit 3", "exited with 3"), ("", "", "no answer from mock-MDT0000"),
                                (good + "[0x2000", "", 'line 3 is no FID: "[0x2000"')]:
        write(file, reason.encode())
        night = night_with_list(lustre, text, after)
        assert night["verdict"] == "complete" and reason in night["rescan_reason"]
        assert saved(repo, "results") == reason.encode()
    assert not has_checked_all(night_with_list(lustre, good), night)


@pytest.mark.parametrize("cause", ["first list", "restart", "opens come", "listed beside opens", "failed beside opens"])
def test_a_handle_that_ends_without_a_record_is_made_up_for(repo, lustre, cause):
    file = write(lustre.path / "results", b"last week")

    def night(*paths, after=""):
        lustre.record(OPEN if has_opens else CLOSE, fid(lustre.path))
        return night_with_list(lustre, listing(lustre.path, *paths), after)

    has_opens = cause.endswith("beside opens")
    lustre.night(days_old=5) if cause == "first list" else night(*[file] * has_opens)
    if cause == "failed beside opens":
        night(after="; false")
    if cause == "restart":
        lustre.start_server(8)
    has_opens |= cause == "opens come"
    write(file, b"today")
    made_up = night()
    assert saved(repo, "results") == b"today"
    assert ("without a record" in made_up.get("rescan_reason", "")) == (cause != "listed beside opens")
    assert not has_checked_all(night(), made_up)


def test_the_shipped_command_passes_over_a_server_that_fails(repo, lustre, tmp_path):
    file = write(lustre.path / "results", b"last week")
    write(tmp_path / "active", ("Welcome\n" + listing(lustre.path, file)).encode())
    write(tmp_path / "cut", (listing(lustre.path) + "[0x2").encode())
    shell = write(tmp_path / "shell", f"""#!/bin/sh
count="'mdt.mock-MDT*.num_exports'"
[ "$2" = "lctl get_param $count 'mdt.mock-MDT*.exports.*.open_files' 'mdt.mock-MDT*.exports.*.uuid' $count" ] &&
cat {tmp_path}/$1 && [ $1 = active ]""".encode())
    shell.chmod(0o755)

    def night(hosts):
        write(tmp_path / "sheaf.toml", f"""[[source]]
name = "home"
path = "{lustre.path}"
changelog-user = "cl1"
rescan-every = "1000d"
open-files-command = "REMOTE_SHELL={shell} {OPEN_FILES} {hosts}"
""".encode())
        return repo.backup("home", *FEW, env={"LUSTRE_DAYS_OLD": "5", "SHEAF_CONFIG": str(tmp_path / "sheaf.toml")})

    first = night("active")
    write(file, b"today")
    assert not has_checked_all(night("cut active standby active"), first)
    assert saved(repo, "results") == b"today"
    assert "no answer from mock-MDT0000" in night("cut standby")["rescan_reason"]


@pytest.mark.parametrize("clients, error, code, flaw", [
    (1, "No such device", 19, ""),  # one has left, and nothing is open
    (2, "No such device", 0, "only 1 of the 2 clients"),  # one has a new address
    (1, "Permission denied", 0, "no answer from mock-MDT0000")])
def test_the_shipped_command_tells_a_client_that_has_left_from_a_hidden_one(lustre, clients, error, code, flaw):
    count = f"mdt.mock-MDT0000.num_exports={clients}"
    shell = write(lustre.devices.parent / "shell", f"""#!/bin/sh
printf '%s\\n' {count} mdt.mock-MDT0000.exports.10.0.0.7@o2ib.uuid=4e3c {count}
echo "error: read_param: 'mdt.mock-MDT0000.exports.10.0.0.8@o2ib.open_files': {error}" >&2
exit {code}""".encode())
    shell.chmod(0o755)
    command = ("--open-files-command", f"REMOTE_SHELL={shell} {OPEN_FILES} mds1")
    first, night = (lustre.night(*command, days_old=5, rolling="1000d") for _ in range(2))
    assert has_checked_all(night, first) == bool(flaw) and flaw in night.get("rescan_reason", "")


def night_with_opens(lustre, days_old=5):
    lustre.record(OPEN, fid(lustre.path))
    return lustre.night(days_old=days_old, rolling="7d")


def test_a_server_that_has_logged_all_opens_since_its_start_spares_the_check_of_every_file(repo, lustre):
    held, closed = (write(lustre.path / name, b"last week") for name in ("held", "closed"))
    night_with_opens(lustre)
    write(closed, b"through a handle that has no record, not even of its close")
    lustre.start_server(8)
    lustre.record(OPEN, fid(held), flags=FOR_WRITING)
    last_check = night_with_opens(lustre)
    assert saved(repo, "closed") == closed.read_bytes()
    write(held, b"today")
    night = night_with_opens(lustre)
    assert night["oldest_look"] == last_check["oldest_look"] and "rescan_reason" not in night
    assert (night["verdict"], saved(repo, "held")) == ("complete", b"today")


@pytest.mark.parametrize("opened", ["before the first backup", "in a gap", "before the mask had opens"])
def test_a_write_through_a_handle_whose_open_has_no_record_is_saved(repo, lustre, opened):
    file = write(lustre.path / "results", b"last week")
    if opened == "in a gap":
        night_with_opens(lustre)
        lustre.start_server(8)
        night_with_opens(lustre)
        os.truncate(lustre.log, 2 * RECORD_BYTES)
    elif opened == "before the mask had opens":
        lustre.night(days_old=5)
        lustre.start_server(8)
    for _ in range(2):
        night_with_opens(lustre)
    write(file, b"today")
    night = night_with_opens(lustre, days_old=0)
    assert saved(repo, "results") == b"today"
    assert night["verdict"] == "complete" and "fail over" in night["rescan_reason"]


def test_a_file_whose_open_was_logged_before_the_first_backup_is_watched(repo, lustre):
    file = write(lustre.path / "results", b"last week")
    lustre.record(OPEN, fid(file), flags=FOR_WRITING)
    lustre.night(days_old=5)
    write(file, b"today")
    lustre.night()
    assert saved(repo, "results") == b"today"


@pytest.mark.parametrize("name", ["results", "one"])
@pytest.mark.parametrize("days_old, logged", [(5, True), (0, False)])
def test_a_new_access_acl_is_saved(repo, lustre, tmp_path, name, days_old, logged):
    """Only its new ctime is logged, unless the object has had a record since the log was last cleared."""
    write(lustre.path / "results", b"text")
    lustre.night(days_old=days_old)
    run("setfacl", "-m", "user:1234:r", lustre.path / name)
    if logged:
        lustre.record(CTIME, fid(lustre.path / name))
    assert lustre.night()["mode"] == "log"
    repo("restore", "latest", tmp_path / "copy", *FEW, code=None)
    assert "user:1234:r" in run("getfacl", "-n", tmp_path / "copy" / name).stdout


def test_a_new_access_acl_of_a_striped_directory_is_saved(repo, lustre, tmp_path):
    os.setxattr(striped := lustre.path / "one", "trusted.lmv", struct.pack("I", 0x0CD20CD0))
    lustre.night(days_old=5)
    run("setfacl", "-m", "user:1234:r", striped)
    lustre.record(CTIME, fid(striped))
    lustre.night(days_old=5)
    repo("restore", "latest", tmp_path / "copy", *FEW, code=None)
    assert "user:1234:r" in run("getfacl", "-n", tmp_path / "copy/one").stdout


def has_acl(repo, tmp_path):
    repo("restore", "latest", tmp_path / "copy", *FEW, code=None)
    return "user:1234:r" in run("getfacl", "-n", tmp_path / "copy/results").stdout


def test_an_acl_that_comes_late_in_a_night_is_saved_while_another_user_lags(repo, lustre, tmp_path):
    """The server logs it only after a clear that it accepts, which is none below the user's last."""
    file, cleared = write(lustre.path / "results", b"text"), lustre.devices / "cleared"
    lustre.record(CREATE, fid(file), fid(lustre.path), "results")
    lustre.night(days_old=5)
    before = [int(line.split(":")[2]) for line in cleared.read_text().split()]
    lustre.record(CTIME, fid(file))
    lustre.record(CREATE, fid(new := write(lustre.path / "new", b"text")), fid(lustre.path), "new")
    repo.env["LUSTRE_DAYS_OLD"] = "5"
    with held_at(new, repo, lustre.path, "--changelog-user", "cl1", "--rescan-every", 0, reads=0) as backup:
        since = [int(line.split(":")[2]) for line in cleared.read_text().split()[len(before):]]
    backup.wait()
    run("setfacl", "-m", "user:1234:r", file)
    if max(since) >= max(before):
        lustre.record(CTIME, fid(file))
    assert lustre.night(days_old=5)["mode"] == "log"
    assert has_acl(repo, tmp_path)


@pytest.mark.parametrize("user", ["stays", "goes"])
def test_an_acl_is_saved_while_another_user_has_never_cleared(repo, lustre, tmp_path, user):
    """Up to Lustre 2.14, no other user's clear counts then."""
    file, idle = write(lustre.path / "results", b"text"), write(lustre.devices / "idle-user")
    night_with_opens(lustre)
    lustre.start_server(8)
    for _ in range(2):
        night = night_with_opens(lustre)
    run("setfacl", "-m", "user:1234:r", file)
    if user == "goes":
        idle.unlink()
    night_with_opens(lustre)
    assert has_acl(repo, tmp_path)
    assert "never cleared" in night["rescan_reason"]
    assert ("rescan_reason" in night_with_opens(lustre)) == (user == "stays")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: a client cannot see who else uses a user")
def test_records_that_another_reader_of_the_same_user_has_yet_to_read_stay(lustre):
    lustre.night()
    for name in ("three", "four"):
        (lustre.path / name).mkdir()
        lustre.record(MKDIR, fid(lustre.path / name), fid(lustre.path), name)
    lustre.night()
    # The other reader has read the first two.
    assert max(int(line.split(":")[2]) for line in (lustre.devices / "cleared").read_text().split()) <= 2


@pytest.mark.parametrize("options, remarks", [([], [("inexact", "servers")]), (["--any-servers"], [])])
def test_a_directory_that_comes_back_on_another_metadata_server_is_remarked(repo, lustre, options, remarks):
    (lustre.path / "on-second/directory").mkdir(parents=True)
    repo.backup(lustre.path / "on-second", *FEW)
    restored = repo("restore", "latest", lustre.path / "copy", *FEW, *options, "--json", code=3 if remarks else 0,
                    env={"LUSTRE_SYNCS": "/dev/null"})
    assert [(line["kind"], line["cause"]) for line in restored.lines("remark")] == remarks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: a file's metadata server is not saved")
def test_a_file_that_comes_back_on_another_metadata_server_is_remarked(repo, lustre):
    file = write(lustre.path / "on-second/directory", b"text")
    repo.backup(file.parent, *FEW)
    assert repo("restore", "latest", lustre.path / "copy", *FEW, "--json", code=None,
                env={"LUSTRE_SYNCS": "/dev/null"}).lines("remark")


@pytest.mark.parametrize("own, above, user, restored", [
    (7, 0, {}, 7), (7, 0, {"LUSTRE_PLAIN": "1"}, 7), (8, 8, {}, 8), (7, 8, {}, 8), (0, 8, {}, 8)])
def test_the_project_of_a_symlink_comes_back_or_is_remarked(repo, lustre, own, above, user, restored):
    (lustre.path / "one/link").symlink_to("target")
    (lustre.path / "copy").mkdir()
    for name, project in (("one/link", own), ("one", above), ("copy", above)):
        os.setxattr(lustre.path / name, "trusted.projid", b"%d" % project, follow_symlinks=False)
    repo.backup(lustre.path / "one", *FEW, env=user)
    remarks = repo("restore", "latest", lustre.path / "copy", *FEW, "--json", code=0 if restored == own else 3,
                   env={"LUSTRE_SYNCS": "/dev/null"}).lines("remark")
    assert [line["cause"].split()[0] for line in remarks] == ["project"] * (restored != own)
    assert int(os.getxattr(lustre.path / "copy/link", "trusted.projid", follow_symlinks=False)) == restored


def test_a_plain_user_saves_a_default_layout_that_equals_the_roots(repo, lustre):
    for directory in (lustre.path, lustre.path / "one"):
        os.setxattr(directory, "user.lov", struct.pack("II16xIHH", 0x0BD10BD0, 1, 3 * MIB, 2, 0xffff))
    repo.backup(lustre.path, *FEW, env={"LUSTRE_PLAIN": "1"})
    rows = [line.split("\t") for line in repo("ls", "latest", "--by-id").stdout.splitlines()]
    layouts = {row[1]: row[16] for row in rows if row[0] == "o"}
    assert [row[3] for row in rows if row[0] == "n" and str(3 * MIB) in layouts[row[1]]] == ["one"]


def mirrored_layout():
    component = struct.pack("II16xIHH24x", 0x0BD10BD0, 1, MIB, 1, 0)
    heads = b"".join(struct.pack("IIQQII16x", mirror << 16 | mirror, 0x10, 0, 2**64 - 1, 72 + 56 * mirror, 56)
                     for mirror in (1, 2))
    return struct.pack("IIIHHH14x", 0x0BD60BD0, 240, 1, 1, 2, 1) + heads + 2 * component


def test_a_mirrored_file_has_one_version_for_all_clients(repo, lustre):
    file = write(lustre.path / "mirrored", os.urandom(17 * MIB))
    os.setxattr(file, "trusted.lov", mirrored_layout())
    assert lustre.night(days_old=5)["skipped"] == 0
    assert lustre.night("--rescan", days_old=5)["files_read"] == 0
    write(file, os.urandom(17 * MIB))
    lustre.night("--rescan")
    assert saved(repo, "mirrored") == file.read_bytes()


def test_a_filesystem_that_was_born_later_is_another_though_its_root_has_the_same_fid(repo, lustre):
    lustre.night()
    later = {"LUSTRE_BORN": str(int(time.time()) + 1)}
    assert "--accept-new-filesystem" in repo("backup", lustre.path, env=later, code=1).stderr
    assert repo.backup(lustre.path, "--accept-new-filesystem", *FEW, env=later)["mode"] == "full"


def test_a_store_on_lustre_has_every_metadata_server_commit_its_names(repo, lustre, tmp_path):
    syncs = write(tmp_path / "syncs")
    repo.env |= {"SHEAF_REPOSITORY": str(lustre.path / "repo"), "LUSTRE_SYNCS": str(syncs)}
    repo.init()
    repo.backup(write(tmp_path / "tree/file", b"text").parent, *FEW)
    synced = set(re.findall(r"/repo/(\w+)[^\n]*:VOLATILE:(\d+)", syncs.read_bytes().decode()))
    assert synced >= {(folder, server) for folder in ("manifests", "ledger") for server in ("0000", "0001")}


@pytest.mark.parametrize("to", ["new", "new/one"])
def test_what_is_logged_as_moved_and_is_then_covered_keeps_a_copy(repo, lustre, owned, to):
    old, new = write(lustre.path / "one/thesis", b"years of work").parent, lustre.path / to
    lustre.night()
    if new.parent != lustre.path:
        new.parent.mkdir()
        lustre.record(MKDIR, fid(new.parent), fid(lustre.path), "new")
    lustre.record(RENAME, bytes(16), fid(new.parent), f"{new.name}\0one", HAS_SOURCE, fid(old) + fid(lustre.path))
    old.rename(new)
    mount = owned(Local, "tmpfs", lustre.path / "new")
    for _ in range(2 if to == "new" else 1):
        assert repo.backup(lustre.path, "--changelog-user", "cl1", "--rescan-every", 0, *FEW, code=3)["mode"] == "log"
        assert b"years of work" in repo("dump", "latest", ".", "--with-lost", code=None).out
        assert (b"new/thesis" in repo.paths()) == (to == "new")
    mount.stop()
    assert lustre.night()["mode"] == "log"
    assert repo("dump", "latest", f"{to}/thesis").out == b"years of work"


def test_a_plain_user_knows_a_covered_directory_by_its_folded_fid(repo, lustre, owned):
    repo.prefix = [*repo.prefix, "LUSTRE_FOLDS=1", "setpriv", "--bounding-set=-dac_read_search,-sys_admin"]
    old = write(lustre.path / "one/thesis", b"years of work").parent
    repo.backup(lustre.path, *FEW)
    owned(Local, "tmpfs", old.rename(lustre.path / "new"))
    for _ in range(2):
        repo.backup(lustre.path, *FEW, code=3)
        assert repo("dump", "latest", "new/thesis", code=3).out == b"years of work"
