"""Erasing, as users do it. What is left is judged by a search of every stored byte that knows nothing of the format."""

import ctypes
import os
import random
import re
import shutil

import pytest

from mounts import needs_root
from odd_sources import Quirky
from programs import wait_until
from trees import write

SMALL = ("--jobs", 1, "--walkers", 2)
ERASE = ("erase", "--source", "home", "--reason", "T-4711", *SMALL)
LEAVER = "z-SECRET-user"
ZSTD = ctypes.CDLL("libzstd.so.1")
for function in (ZSTD.ZSTD_findFrameCompressedSize, ZSTD.ZSTD_decompress):
    function.restype = ctypes.c_ssize_t


def holders(*folders):
    """The files that have the mark, plainly or in any zstd frame. A block leaves out only the start of a key."""
    found, room = [], ctypes.create_string_buffer(32 << 20)
    for path in (path for folder in folders for path in folder.rglob("*") if path.is_file()):
        stored = path.read_bytes()
        texts = [stored, bytes(path)]
        for start in re.finditer(re.escape(b"\x28\xb5\x2f\xfd"), stored):
            frame = stored[start.start():]
            size = max(ZSTD.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame))), 0)
            size = ZSTD.ZSTD_decompress(room, ctypes.c_size_t(len(room)), frame, ctypes.c_size_t(size))
            texts.append(room[:max(size, 0)])
        if any(b"SECRET" in text for text in texts):
            found.append(path)
    return found


def text(mark, size):
    numbers = random.Random(f"{mark}{size}")
    return b"".join(mark + numbers.randbytes(20).hex().encode() for _ in range(size // 46 + 1))


def trees(repo, *options):
    return {line["id"]: repo("dump", line["id"], *options).out for line in repo.json("snapshots")}


def back_up(repo, home, *options, **more):
    return repo.backup(home, "--name", "home", *SMALL, *options, **more)


def kinds(summary):
    return [each["kind"] for each in summary["kept_by"]]


@pytest.fixture
def plain(sheaf):
    sheaf.env |= {"SHEAF_NO_ENCRYPTION": "1", "SHEAF_PASSWORD": None}
    sheaf("init")
    return sheaf


@pytest.fixture
def home(tmp_path):
    top = tmp_path / "home"
    for number in range(30):
        write(top / "other" / f"d{number % 3}" / f"file{number}", text(b"public", 300 * number))
        write(top / LEAVER / f"{number % 3}-SECRET" / f"{number}-SECRET", text(b"SECRET", 300 * number))
    return top


def test_no_stored_object_has_an_erased_byte_or_name(plain, home, tmp_path):
    leaver = home / LEAVER
    write(leaver / "large", text(b"SECRET", 5 << 20))
    write(home / "other/large", text(b"public", 5 << 20))
    os.setxattr(leaver / "large", "user.note", b"SECRET")
    (leaver / "link").symlink_to("to-SECRET")
    write(leaver / "a-SECRET.tmp")
    first = back_up(plain, home, "--exclude", "*.tmp")
    # Only old stamps, deletions and unused bytes will tell of these.
    shutil.rmtree(leaver / "0-SECRET")
    for night in range(2):
        write(leaver / "1-SECRET/1-SECRET", text(b"SECRET", 999 + night))
        write(home / "other/new", text(b"public", 999 + night))
        back_up(plain, home, "--exclude", "*.tmp")
    plain("forget", first["snapshot"], "--prune")
    plain("restore", "latest", tmp_path / "out", "--in-order", write(tmp_path / "order", LEAVER.encode()), *SMALL,
          env={"XDG_CACHE_HOME": str(tmp_path / "another machine")})
    back_up(plain, home, "--stop-at", "0s", code=4)
    assert "sheaf abort backup-home" in plain(*ERASE, "--path", LEAVER, code=1).stderr
    plain("abort", "backup-home")
    write(plain.path / "~drafts/of-a-killed-job/bundle", b"SECRET")
    shutil.rmtree(leaver)
    others, before = trees(plain, "other"), sorted(plain.path.rglob("*"))
    assert {"packs", "segments", "manifests", "receipts"} <= {
        path.relative_to(plain.path).parts[0] for path in holders(plain.path)}

    preview = plain(*ERASE, "--path", LEAVER, "--dry-run", "--json").summary
    assert sorted(plain.path.rglob("*")) == before
    receipt = plain(*ERASE, "--path", f"/{LEAVER}/", "--json").summary
    assert receipt["snapshots"] == preview["snapshots"] and kinds(receipt) == ["prune", "source"]
    assert [(each["files"], each["directories"]) for each in receipt["snapshots"]] == [(22, 3)] * 2
    plain("prune", "--max-unused", 100)
    assert holders(plain.path, plain.folder / "cache") == []

    assert trees(plain, "other") == others
    assert [line["path"] for line in plain("projects", "--all", "--json").lines("project")] == ["", "other"]
    again = plain(*ERASE, "--path", LEAVER, "--json").summary
    assert (again["id"], again["reason"], kinds(again)) == (receipt["id"], "T-4711", ["source"])
    assert [line["id"] for line in plain.json("erase", "--list")] == [receipt["id"]]
    assert back_up(plain, home, "--exclude", "*.tmp")["files"] == 32
    plain("check", "--read-data")
    assert holders(plain.path) == []


@needs_root
@pytest.mark.parametrize("patterns", [1, 1000])
def test_the_paths_by_which_a_run_knew_its_mount_go_too(plain, owned, tmp_path, patterns):
    """A run's parameters lie in the ledger, or in the store if they are long."""
    mount = owned(Quirky)
    write(mount.shown / "other")
    os.chown(write(mount.shown / LEAVER / "file").parent, 4711, 0)
    rules = write(tmp_path / "rules", b"".join(b"/no/such/directory/%d\n" % number for number in range(patterns)))
    back_up(plain, mount.path, "--exclude-file", rules)
    assert {"ledger", "parameters"} & {path.relative_to(plain.path).parts[0] for path in holders(plain.path)}
    plain(*ERASE, "--path", LEAVER)
    plain("prune")
    assert holders(plain.path, plain.folder / "cache") == []


def test_a_stopped_restore_starts_anew_with_what_an_erasure_has_left(plain, home, tmp_path):
    first = back_up(plain, home)["snapshot"]
    restore = ("restore", "latest", tmp_path / "out", "--scratch", tmp_path / "scratch", *SMALL)
    stopped = plain.start(*restore, "--max-ops", 1)
    wait_until(lambda: list(plain.path.glob("snapshots/home/*.held")), "the restore's hold")
    stopped.kill()
    plain("hold", "--release", first)
    plain(*ERASE, "--path", LEAVER)
    back_up(plain, home)
    assert plain(*restore, "--max-ops", 0, "--json").summary["snapshot"] == first
    assert os.listdir(tmp_path / "out") == ["other"]


def test_a_check_that_an_erasure_overtakes_goes_on_to_the_new_edition(plain, home, tmp_path):
    back_up(plain, home)
    check = ("check", "--read-data", "--scratch", tmp_path / "scratch", *SMALL)
    # A pack that is a pipe keeps the check from ending.
    pack = next(plain.path.glob("packs/*/*"))
    aside = pack.rename(tmp_path / "pack")
    os.mkfifo(pack)
    first = plain.start(*check)
    first.wait_for("progress", lambda line: line["phase"] == "packs")
    first.kill()
    aside.replace(pack)
    erasure = plain(*ERASE, "--path", LEAVER, "--json").summary["id"]
    for segment in plain.path.glob(f"**/segments/{erasure}/*"):
        segment.unlink()
    assert erasure in plain(*check, code=1).stdout


def test_a_copy_that_has_erased_more_than_its_origin_takes_none_of_that_back(plain, home, tmp_path):
    os.link(home / LEAVER / "0-SECRET/0-SECRET", home / "linked")
    back_up(plain, home)
    plain.new_copy(copy := tmp_path / "copy", *SMALL)
    shutil.rmtree(home / LEAVER)
    plain(*ERASE, "--path", LEAVER, "--keep-elsewhere")
    plain("-r", copy, *ERASE, "--path", LEAVER, "--everywhere")
    back_up(plain, home)
    assert plain("copy", "--to", copy, *SMALL, "--json").summary["snapshots"] == 1
    plain("-r", copy, "prune")
    assert holders(copy) == []


def test_what_is_still_in_the_source_is_saved_again(repo, home):
    back_up(repo, home)
    whole = repo.paths()
    assert "the next backup saves it again" in repo(*ERASE, "--path", f"{LEAVER}/1-SECRET").stdout
    assert "erased" in back_up(repo, home)["rescan_reason"]
    assert repo.paths() == whole


@pytest.mark.parametrize("choice", ["--everywhere", "--keep-elsewhere"])
def test_other_names_need_a_choice(plain, home, choice):
    (home / LEAVER).rename(home / "before")
    first = back_up(plain, home)["snapshot"]
    (home / "before").rename(home / LEAVER)
    os.link(home / LEAVER / "1-SECRET/4-SECRET", home / "other/linked")
    back_up(plain, home)
    before = trees(plain)
    assert f"/before in snapshot {first}" in plain(*ERASE, "--path", LEAVER, code=1).stdout
    assert trees(plain) == before

    plain(*ERASE, "--path", LEAVER, choice)
    plain("prune")
    plain("check", "--read-data")
    if choice == "--everywhere":
        assert holders(plain.path) == [] and plain.paths() == plain.paths(first)
    else:
        assert trees(plain)[first] == before[first]
        assert plain("dump", "latest", "other/linked").out == text(b"SECRET", 1200)
        assert not any(b"SECRET" in path for path in plain.paths())


@pytest.mark.skipif(os.geteuid() != 0, reason="it gives files away")
def test_an_owners_directory_stays_for_what_others_have_in_it(plain, home):
    write(home / "shared/deep/theirs", b"public")
    write(home / "shared/deep/x-SECRET", b"SECRET")
    for path in [*home.rglob("*SECRET*"), home / "shared", home / "shared/deep"]:
        os.chown(path, 4711, 0)
    back_up(plain, home)
    assert "2 directories stay" in plain(*ERASE, "--owner", 4711).stdout
    plain("prune")
    assert holders(plain.path) == [] and plain("dump", "latest", "shared/deep/theirs").out == b"public"


def test_the_receipt_names_holds_and_copies_and_no_copy_follows_its_origin(plain, home, tmp_path):
    held = back_up(plain, home)["snapshot"]
    back_up(plain, home)
    copy = tmp_path / "copy"
    plain("-r", copy, "init")
    plain("copy", "--to", copy, *SMALL)
    plain("hold", held, "--reason", "court")
    before = trees(plain)
    receipt = plain(*ERASE, "--path", LEAVER, "--json", code=3).summary
    assert {"kind": "hold", "name": held} in receipt["kept_by"]
    assert {"kind": "copy", "name": str(copy)} in receipt["kept_by"]
    plain("prune")
    assert trees(plain)[held] == before[held] and not any(b"SECRET" in path for path in plain.paths())

    plain("hold", "--release", held)
    plain(*ERASE, "--path", LEAVER)
    plain("prune")
    shutil.rmtree(home / LEAVER)
    back_up(plain, home)
    plain("copy", "--to", copy, *SMALL)
    plain("-r", copy, "prune")
    assert holders(plain.path) == [] and plain("-r", copy, "dump", held).out == before[held]
    plain("-r", copy, *ERASE, "--path", LEAVER)
    plain("-r", copy, "prune")
    back_up(plain, home)
    plain("copy", "--to", copy, *SMALL)
    plain("-r", copy, "check", "--read-data")
    assert holders(copy) == []


def test_the_receipt_names_each_cold_bundle_that_stays(plain, home):
    plain("set", "cold", "on")
    write(home / LEAVER / "large", text(b"SECRET", 5 << 20))
    write(home / "other/large", text(b"public", 5 << 20))
    first = back_up(plain, home)["snapshot"]
    shutil.rmtree(home / LEAVER)
    plain(*ERASE, "--path", LEAVER, code=3)
    plain("prune")
    named = [each["name"] for each in plain.json("erase", "--list")[0]["kept_by"] if each["kind"] == "tape"]
    assert sorted(holders(plain.path)) == [plain.path / name for name in named]
    back_up(plain, home, "--full")
    plain("forget", first, "--prune")
    assert holders(plain.path) == [] and "tape" not in kinds(plain.json("erase", "--list")[0])


def test_a_ledger_from_before_an_erasure_is_refused_until_it_is_rebuilt(repo, home, tmp_path):
    back_up(repo, home)
    shutil.copytree(repo.path / "ledger", tmp_path / "old")
    repo(*ERASE, "--path", LEAVER)
    shutil.rmtree(repo.path / "ledger")
    shutil.copytree(tmp_path / "old", repo.path / "ledger")
    assert "rebuild-ledger" in repo("prune", code=1).stderr
    assert not any(b"SECRET" in path for path in repo.paths())
    repo("rebuild-ledger")
    repo("prune")
    repo("check", "--read-data")


def test_mistakes_erase_nothing(repo, home, tmp_path):
    back_up(repo, home)
    before = repo.json("snapshots")
    for code, told, *options in (
            (2, "--path or --owner", *ERASE), (2, "whole source", *ERASE, "--path", "other/.."),
            (2, "empty", *ERASE, "--path", ""), (2, "excludes", *ERASE, "--path", "other", "--owner", 0),
            (2, "--reason", "erase", "--source", "home", "--path", "other"),
            (2, "--source", "erase", "--reason", "r", "--path", "other"),
            (1, "no source", "erase", "--reason", "r", "--source", "hom", "--path", "other"),
            (1, "source's root", *ERASE, "--path", home / "other"), (1, "no snapshot", *ERASE, "--path", "oth*"),
            (2, "command line", "-c", write(tmp_path / "c.toml", b"[erase]\npath = 'other'"), *ERASE)):
        assert told in repo(*options, code=code).stderr
    for segment in repo.path.glob("**/segments/*/*"):
        segment.unlink()
    assert "sheaf check" in repo(*ERASE, "--path", LEAVER, code=1).stderr
    assert repo.json("snapshots") == before


@needs_root
def test_a_file_that_was_lost_as_its_directory_moved_is_erased_with_that(plain, tmp_path):
    home = write(tmp_path / "home/user/SECRET").parents[1]
    (home / "closed").mkdir(0o700)
    os.chown(home / "closed", 65534, 65534)
    plain.prefix = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]
    first = back_up(plain, home, code=3)["snapshot"]
    (home / "user/SECRET").unlink()
    (home / "user").rename(home / "leaver")
    back_up(plain, home, code=3)
    plain("forget", "--force", first)
    assert f"{first}/user in snapshot" in plain(*ERASE, "--path", "/leaver", code=1).stdout
    plain(*ERASE, "--path", "/leaver", "--everywhere")
    assert "SECRET" not in plain("ls", "-R", "--with-lost", "latest").stdout
