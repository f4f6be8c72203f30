"""A ticket takes one command: finding a file through time, and bringing it back where it is wanted."""

import os

import pytest

from mounts import needs_root
from programs import run
from sample_tree import assert_same, paths_below
from trees import MIB, flip, write

TUESDAY, WEDNESDAY, THURSDAY = "2026-03-03", "2026-03-04", "2026-03-05"


@pytest.fixture
def home(repo, tmp_path):
    """Three nights. The thesis changes in the second, and the notes are deleted in the third."""
    home = tmp_path / "home"
    for name in ("ann/thesis/thesis.tex", "ann/thesis/notes.txt", "ann/scratch/run.log", "bob/mail"):
        write(home / name, b"tuesday")
    nights = {TUESDAY: lambda: None, WEDNESDAY: lambda: write(home / "ann/thesis/thesis.tex", b"wednesday"),
              THURSDAY: (home / "ann/thesis/notes.txt").unlink}
    for day, change in nights.items():
        change()
        repo.backup(home, "--name", "home", "--exclude", "scratch/", "--time", f"{day} 22:00:00")
    return home


def ids(repo):
    return [line["id"] for line in repo.json("snapshots", "--source", "home") if line["type"] == "snapshot"]


def test_an_absolute_path_picks_its_source_and_a_date_its_snapshot(repo, home, tmp_path):
    repo.backup(write(tmp_path / "other/file").parent)
    (tmp_path / "link").symlink_to(home)
    thesis = home / "ann/thesis/thesis.tex"
    for when, text in ((TUESDAY, b"tuesday"), (f"{WEDNESDAY} 21:00", b"tuesday"), (WEDNESDAY, b"wednesday"),
                       ("latest", b"wednesday")):
        assert repo("dump", when, thesis).out == text
    assert repo("dump", f"{TUESDAY}T23:00:00:{tmp_path}/link/ann", "thesis/thesis.tex").out == b"tuesday"
    assert "no snapshot from" in repo("dump", "2020-01-01", thesis, code=1).stderr
    assert repo("ls", "latest", thesis.parent).stdout == "ann/thesis/thesis.tex\n"
    assert repo("find", "latest", home, "--name", "mail").stdout == "bob/mail\n"
    assert repo.json("du", "latest", home / "bob")[0]["files"] == 1
    assert repo.json("diff", TUESDAY, WEDNESDAY, "--source", "home")[-1]["modified"] == 1
    repo("restore", "latest", tmp_path / "out", "--path", thesis, "--overwrite", "always")
    assert (tmp_path / "out/ann/thesis/thesis.tex").read_text() == "wednesday"


def test_deleted_files_are_found_with_the_last_snapshot_that_has_them(repo, home):
    _, wednesday, thursday = ids(repo)
    (home / "bob/mail").rename(home / "bob/moved")
    friday = repo.backup(home, "--name", "home", "--exclude", "scratch/")["snapshot"]

    def found(*options):
        return sorted((line["path"], line["snapshot"], line["deleted"]) for line in repo.json("find", *options))
    assert found("--deleted") == [("ann/thesis/notes.txt", wednesday, True), ("bob/mail", thursday, True)]
    assert found("--all", home / "ann", "--type", "f") == [
        ("ann/thesis/notes.txt", wednesday, True), ("ann/thesis/thesis.tex", friday, False)]
    assert wednesday in repo("find", "--all", "--deleted", "--name", "*.txt").stdout
    added, removed = repo.json("versions", home / "ann/thesis/notes.txt")
    assert (added["last_snapshot"], removed["change"]) == (wednesday, "removed")


def test_explain_tells_saved_excluded_deleted_and_mistyped_apart(repo, home):
    def explain(path):
        [line] = repo.json("explain", path)
        return line
    assert explain(home / "bob/mail")["state"] == explain("bob/mail")["state"] == "saved"
    assert explain(home / "ann/scratch/run.log")["pattern"] == "scratch/"
    assert explain(home / "ann/thesis/notes.txt")["last_snapshot"] == ids(repo)[1]
    assert explain(home / "ann/thesis/ntoes.txt")["state"] == "unknown"
    assert explain("/elsewhere/file")["state"] == "outside"
    assert "NOT backed up" in repo("explain", home / "ann/scratch").stdout


@needs_root
def test_explain_tells_why_a_file_was_skipped(repo, home):
    write(home / "bob/secret", b"x", 0)
    write(home / "bob/mail", b"new", 0)
    without_privilege = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")
    repo.start("backup", home, "--name", "home", prefix=without_privilege).wait(code=3)
    for name, state in (("secret", "skipped"), ("mail", "old")):
        [line] = repo.json("explain", home / "bob" / name)
        assert (line["state"], line["reason"]) == (state, "unreadable")


@needs_root
def test_dump_does_not_say_that_a_file_lacks_what_its_directory_does(repo, home):
    (home / "bob").chmod(0)
    without_privilege = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")
    repo.start("backup", home, "--name", "home", prefix=without_privilege).wait(code=3)
    result = repo("dump", "latest", "bob/mail", code=3)
    assert result.out == (home / "bob/mail").read_bytes()
    assert "earlier version" in result.stderr and "not whole" not in result.stderr


def test_a_path_of_a_snapshot_becomes_the_target(repo, home, tmp_path):
    repo("restore", "latest:ann/thesis", tmp_path / "thesis")
    assert_same(home / "ann/thesis", tmp_path / "thesis")
    repo("restore", f"{TUESDAY}:{home}/ann", tmp_path / "ann", "--path", "thesis/notes.txt")
    assert paths_below(tmp_path / "ann") == [b"thesis", b"thesis/notes.txt"]
    (tmp_path / "private").mkdir(mode=0o700)
    for target in ("private/tuesday.tex", "private"):
        repo("restore", f"{ids(repo)[0]}:ann/thesis/thesis.tex", tmp_path / target)
    assert [path.read_text() for path in (tmp_path / "private").iterdir()] == ["tuesday"] * 2
    assert (tmp_path / "private").stat().st_mode & 0o7777 == 0o700
    repo("restore", "latest:ann/typo", tmp_path / "nothing", code=1)
    assert not (tmp_path / "nothing").exists()


def test_excludes_leave_things_out(repo, home, tmp_path):
    patterns = write(tmp_path / "patterns", b"\xef\xbb\xbf*.txt\r\n")
    repo("restore", TUESDAY, tmp_path / "out", "--exclude", "/bob", "--exclude-file", patterns)
    assert paths_below(tmp_path / "out") == [b"ann", b"ann/thesis", b"ann/thesis/thesis.tex"]
    repo("restore", f"{TUESDAY}:/ann", tmp_path / "ann", "--exclude", "/ann/thesis/notes.txt")
    assert paths_below(tmp_path / "ann") == [b"thesis", b"thesis/thesis.tex"]


def test_a_suffix_restores_beside_what_differs(repo, tmp_path):
    source, large = tmp_path / "source", os.urandom(5 * MIB)
    for name, data in (("same", b"x"), ("small", b"old"), ("large", large), ("lost", b"x")):
        write(source / name, data)
    os.link(source / "small", source / "twin")
    repo.backup(source)
    write(source / "small", b"new")
    before = (source / "large").stat()
    os.utime(write(source / "large", large[::-1]), ns=(0, before.st_mtime_ns))
    (source / "lost").unlink()
    for _ in range(2):
        result = repo("restore", "latest", source, "--suffix", ".tue", "--json")
        assert [(line["kind"], line["cause"]) for line in result.lines("remark")] == [
            ("beside", "large.tue"), ("beside", "small.tue"), ("beside", "twin.tue")]
    assert sorted(os.listdir(source)) == "large large.tue lost same small small.tue twin twin.tue".split()
    assert [(source / name).read_bytes() for name in ("small", "small.tue", "large.tue")] == [b"new", b"old", large]
    assert (source / "small.tue").samefile(source / "twin.tue")
    write(source / "large.tue", b"the user's")
    assert "taken too" in repo("restore", "latest", source, "--suffix", ".tue", code=3).stderr


@needs_root
def test_owners_are_mapped_in_acls_too(repo, tmp_path):
    file = write(tmp_path / "source/file")
    os.chown(file, 1001, 50)
    os.chown(file.parent, 1001, 51)
    run("setfacl", "-m", "u:1002:r,u:1500:w,g:50:r", file)
    repo.backup(file.parent)
    users = write(tmp_path / "users.csv", b'\xef\xbb\xbf# old, new\r\n1001,2001\r\n\r\n"1002"; "2002"')
    for _ in range(2):
        repo("restore", "latest", tmp_path / "out", "--map-uid", users, "--map-gid", "50:60")
    assert [(path.stat().st_uid, path.stat().st_gid) for path in (tmp_path / "out", tmp_path / "out/file")] == [
        (2001, 51), (2001, 60)]
    acl = run("getfacl", "-nc", tmp_path / "out/file").stdout.split()
    assert {"user:1500:-w-", "user:2002:r--", "group:60:r--"} <= set(acl) and len(acl) == 7
    for text, cause in ((b"1 2\n1 3", "line 2"), (b"1 2 3", "not a pair"), ("1 2".encode("utf-16"), "UTF-8")):
        assert cause in repo("restore", "latest", tmp_path / "out", "--map-uid", write(users, text), code=2).stderr


@pytest.mark.parametrize("options, changed", [((), "keep"), (("--overwrite", "if-changed"), "replace"),
                                              (("--suffix", ".old"), "beside")])
def test_a_dry_run_changes_nothing_and_foretells_the_restore(repo, home, options, changed):
    def state():
        return {path: path.lstat().st_ctime_ns for path in (home, *home.rglob("*"))}
    before = state()
    plan = repo("restore", TUESDAY, home, "--dry-run", "--json", *options)
    assert state() == before
    assert [(line["action"], line["path"]) for line in plan.lines("action")] == [
        ("create", "ann/thesis/notes.txt"), (changed, "ann/thesis/thesis.tex")]
    done = repo("restore", TUESDAY, home, "--json", *options, code=3 if changed == "keep" else 0).summary
    assert done["files_written"] == sum(plan.summary[action] for action in ("create", "replace", "beside"))


def test_a_dry_run_makes_no_target(repo, home, tmp_path):
    shown = repo("restore", "latest", tmp_path / "out", "-n", "--path", "bob/mail", "--path", "bob").stdout
    assert shown.split()[:4] == ["create", "bob/", "create", "bob/mail"] and "create: 2" in shown
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("search", ["--deleted", "--all"])
def test_a_search_below_a_path_that_was_never_saved_fails(repo, home, search):
    for path in (home.parent, home / "nan"):
        assert "no snapshot has" in repo("find", search, path, code=1).stderr
    assert "notes.txt" in repo("find", search, home / "ann/thesis/notes.txt").stdout


def test_a_rewritten_link_differs_in_its_contents_too(repo, tmp_path):
    source, names = tmp_path / "source", [f"file{number:02}" for number in range(30)]
    for name in names:
        os.link(write(source / name, b"old"), source / f"twin of {name}")
    repo.backup(source)
    for name in os.listdir(source):
        write(source / "new", b"other contents").rename(source / name)
    lines = [line for line in repo.json("diff", "latest", source) if line["type"] == "difference" and line["path"]]
    assert [line["change"] for line in lines] == ["modified"] * 2 * len(names)
    assert sum("link" in line["detail"] for line in lines) == len(names)


@needs_root
def test_a_diff_says_that_a_snapshot_lacks_something(repo, tmp_path):
    file = write(tmp_path / "source/file", b"one")
    first = repo.backup(file.parent)["snapshot"]
    assert repo("diff", first, first).stderr == ""
    write(file, b"another").chmod(0)
    without_privilege = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")
    second = repo.start("backup", file.parent, prefix=without_privilege).wait(code=3).summary["snapshot"]
    assert f"sheaf skipped {second}" in repo("diff", first, second).stderr


@pytest.mark.parametrize("then", ["stored again", "repaired", "deleted"])
def test_explain_tells_of_damage_that_a_check_has_found(repo, tmp_path, then):
    file = write(tmp_path / "source/file", os.urandom(MIB))
    repo.backup(file.parent)
    repo.new_copy(tmp_path / "copy")
    flip(max((path for path in repo.path.rglob("*") if path.is_file()), key=lambda path: path.stat().st_size))
    repo("check", "--read-data", code=None)
    assert repo.json("explain", file)[0]["damaged"]
    if then == "deleted":
        file.unlink()
    if then == "repaired":
        repo("check", "--repair", "--from", tmp_path / "copy")
    else:
        repo.backup(file.parent)
    assert ("damaged" in repo.json("explain", file)[0]) == (then == "deleted")
