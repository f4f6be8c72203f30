"""`restore --delete` removes what the snapshot lacks, and nothing that it should spare."""

import itertools
import os
import random
import shutil

import pytest

from mounts import AS_NOBODY, NOBODY, Local, Overlay, needs_root
from programs import Sheaf, run, simfs
from restore.scenes import ONE, Remote, lift_caps, remarks, start_until
from restore.test_restore_seeded import SEEDS, survey
from restore.test_restore_seeded_users import stop_at_random
from trees import assert_identical, flip, make_stub, write

DELETE = ("--overwrite", "if-changed", "--delete")
TAG = b"Signature: 8a477f597d28d172789f06886806bc55"


def names(top):
    return set(survey(top)[0]) - {"."}


def roll_back(repo, target, *options, snapshot="latest", code=0):
    return repo("restore", snapshot, target, *DELETE, *ONE, "--json", *options, code=code)


@pytest.fixture
def home(tmp_path):
    for path in ("ann/thesis/text", "ann/notes", "bob/mail"):
        write(tmp_path / "home" / path, path.encode())
    return tmp_path / "home"


def test_ransomware_is_undone_as_the_dry_run_says(repo, home, tmp_path):
    os.link(home / "ann/notes", home / "ann/notes again")
    repo.backup(home, *ONE)
    repo("restore", "latest", tmp_path / "before")
    for path in (home / "ann/thesis/text", home / "ann/notes"):
        path.rename(f"{path}.locked")
    write(home / "ann/notes/in/the way", b"junk")
    write(home / "ann/pay/here/now", b"junk")
    os.link(home / "ann/pay/here/now", home / "ann/pay/again")
    outside = write(tmp_path / "outside/file", b"stays")
    (home / "ann/link").symlink_to(outside.parent)
    damaged = names(home)
    planned = [(line["action"], line["path"]) for line in roll_back(repo, home, "--dry-run").lines("action")]
    assert names(home) == damaged
    gone = {path for action, path in planned if action == "delete"}
    assert gone == damaged - names(tmp_path / "before") | {"ann/notes"} and ("create", "ann/notes") in planned
    assert roll_back(repo, home).summary["deleted"] == len(gone)
    assert_identical(tmp_path / "before", home)
    assert outside.read_bytes() == b"stays"


@pytest.mark.parametrize("choice", ["--path", "--project", "top"])
def test_nothing_goes_outside_the_selection(repo, home, choice):
    repo.backup(home, *ONE)
    saved = names(home)
    for path in ("junk", "ann/junk", "bob/junk"):
        write(home / path)
    if choice == "top":
        roll_back(repo, home / "ann", snapshot="latest:ann")
    else:
        roll_back(repo, home, choice, "ann")
    assert names(home) == saved | {"junk", "bob/junk"}


def test_a_slip_in_the_target_is_refused_but_a_new_directory_in_the_source_is_not(repo, home, tmp_path):
    first = repo.backup(home, *ONE)["snapshot"]
    repo.backup(write(tmp_path / "other/file").parent, *ONE)
    for snapshot, target in [(f"{first}:ann", home), (f"{first}:ann", home / "bob"), (first, home / "ann"),
                             (first, tmp_path / "other"), (first, tmp_path)]:
        assert "belongs in" in roll_back(repo, target, snapshot=snapshot, code=2).stderr
    write(home / "copy/junk")
    assert roll_back(repo, home / "copy", snapshot=f"{first}:ann").summary["deleted"] == 1


def test_what_backups_leave_out_stays_and_so_does_the_repository(owned, home):
    repo = owned(Sheaf, home / "new/repo", {"XDG_CACHE_HOME": str(home / "bob/cache")})
    (home / "new").mkdir()
    repo.init()
    write(home / "ann/old.tmp")
    first = repo.backup(home, "-e", "*.tmp", "--exclude-caches", *ONE)["snapshot"]
    for path in ("ann/new.tmp", "ann/new/x.tmp", "ann/later/file", "ann/mine", "ann/.snapshot/daily/file",
                 "ann/build/object", "lost+found/#12"):
        write(home / path)
    write(home / "ann/build/CACHEDIR.TAG", TAG)
    repo.backup(home, "-e", "/ann/later", "-e", ".snapshot", *ONE)
    spared = {name for name in names(home) if not name.startswith(("new/", "bob/cache/"))}
    write(home / "ann/new/junk")
    planned = roll_back(repo, home, "-e", "mine", "-n", snapshot=first).lines("action")
    assert [line["path"] for line in planned if line["action"] == "delete"] == ["ann/new/junk"]
    assert roll_back(repo, home, "-e", "mine", snapshot=first, code=None).summary["deleted"] == 1
    assert spared <= names(home) and not (home / "ann/new/junk").exists()
    repo("check")


@needs_root
def test_other_mounts_are_spared(repo, owned, home):
    owned(Local, "tmpfs", home / "ann/never crossed")
    repo.backup(home, *ONE)
    for path in ("ann/thesis", "ann/new/mount"):
        owned(Local, "tmpfs", home / path)
    files = [write(home / path / "file") for path in ("ann/never crossed", "ann/thesis", "ann/new/mount")]
    assert ("kept", "ann/thesis/file") in remarks(roll_back(repo, home, code=3))
    assert all(file.exists() for file in files)


@needs_root
def test_nothing_goes_where_the_snapshot_is_not_proved(repo, home):
    write(home / "bob/closed/unseen", b"no backup has it").parent.chmod(0)
    repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    repo.backup(home, *ONE, code=3)
    repo.prefix = []
    for path in ("ann/junk", "bob/junk"):
        write(home / path)
    before = names(home)
    assert ("kept", "bob/junk") in remarks(roll_back(repo, home, code=3))
    assert names(home) == before - {"ann/junk"}


@needs_root
def test_a_plain_user_gets_rid_of_read_only_directories_of_her_own(owned, open_folder):
    home = write(open_folder / "home/notes").parent
    for path in ("modules/a/b/file", "mixed/junk", "mixed/kept.tmp"):
        write(open_folder / "later" / path)
    run("chown", "-R", f"{NOBODY}:{NOBODY}", open_folder)
    repo = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    repo.init()
    repo.backup(home, "-e", "*.tmp", *ONE)
    for name in ("modules", "mixed"):
        run("chmod", "-R", "a=rX", (open_folder / "later" / name).rename(home / name))
    roll_back(repo, home)
    assert names(home) == {"notes", "mixed", "mixed/kept.tmp"} and (home / "mixed").stat().st_mode & 0o7777 == 0o555


def test_a_file_that_the_backup_skipped_stays(repo, home):
    stub = make_stub(home / "ann/on tape")
    repo.backup(home, *ONE, code=None)
    roll_back(repo, home, code=3)
    assert stub.exists()


def test_an_extract_removes_only_inside_its_projects(repo, home, tmp_path):
    repo.env["SHEAF_CONFIG"] = str(write(tmp_path / "sheaf.toml", f"""[forget]\nkeep-last = 1
        [[source]]\nname = "home"\npath = "{home}"
        [[source.class]]\nname = "long"\nprojects = ["/ann/thesis"]\nkeep-yearly = 9""".encode()))
    for year in (2020, 2021):
        repo("backup", "--time", f"{year}-06-01", *ONE)
    repo("forget", *ONE)
    before = names(home)
    write(home / "ann/thesis/junk")
    assert roll_back(repo, home, "--source", "home.long").summary["deleted"] == 1
    assert names(home) == before


def test_nothing_goes_while_a_saved_file_cannot_be_had(repo, home):
    write(home / "ann/data", os.urandom(100_000))
    repo.backup(home, *ONE)
    (home / "ann/data").rename(home / "bob/moved")
    flip(max((repo.path / "packs").rglob("*"), key=lambda path: path.stat().st_size * path.is_file()))
    said = repo("restore", "latest", home, *DELETE, *ONE, code=3).stderr
    assert "--delete has removed nothing" in said and (home / "bob/moved").exists()


@pytest.mark.parametrize("is_remote", [False, True])
def test_what_users_do_meanwhile_stays(repo, owned, home, tmp_path, is_remote):
    repo.backup(home, *ONE)
    for path in ("ann/notes", "ann/edited", "ann/junk", "ann/old/junk", "ann/gone/junk", "ann/moved/file"):
        os.utime(write(home / path, b"other"), (1e9, 1e9))
    os.utime(write(tmp_path / "elsewhere/old file", b"other"), (1e9, 1e9))
    target = owned(Remote, home).path if is_remote else home
    restore = start_until(repo, "files", "restore", "latest", target, *DELETE)
    write(home / "ann/edited", b"work")
    write(home / "ann/old/new", b"work")
    (tmp_path / "elsewhere/old file").rename(home / "ann/brought")
    (home / "ann/moved").rename(home / "bob/moved")
    lift_caps(repo)
    result = restore.wait(code=3)
    assert names(home) == {"ann", "ann/thesis", "ann/thesis/text", "ann/notes", "bob", "bob/mail", "ann/edited",
                           "ann/old", "ann/old/new", "ann/brought", "bob/moved", "bob/moved/file"}
    assert {("kept", path) for path in ("ann/edited", "ann/old/new", "ann/brought", "bob/moved")} <= {*remarks(result)}


def test_a_target_on_simfs_becomes_its_snapshot(repo, simfs_up):
    source, target = (simfs_up("--files", 300, "--sizes", "tiny", "--seed", seed) for seed in (1, 2))
    repo.backup(source, *ONE)
    assert roll_back(repo, target).summary["deleted"] > 0
    simfs("diff", source, target)


def test_it_needs_a_rule_that_replaces_and_counts_only_when_typed(repo, home, tmp_path):
    for options in [(), ("--overwrite", "never")]:
        assert "--delete needs --overwrite" in repo("restore", "latest", home, "--delete", *options, code=2).stderr
    config = write(tmp_path / "sheaf.toml", b"[restore]\ndelete = true\n")
    assert "only on the command line" in repo("restore", "latest", home, "-c", config, code=2).stderr


class Site:
    """Each file has bytes of its own. `theirs` are those that users have written or moved since the beginning."""

    def __init__(self, top, chance):
        self.top, self.home, self.chance, self.numbers = top, top / "home", chance, itertools.count()
        self.outside = [self.write(top / f"outside/{number}/file") for number in range(8)]
        self.theirs, self.touched = set(), set()

    def write(self, path):
        return write(path, b"version %d" % next(self.numbers))

    def entries(self, is_directory):
        return sorted(path for path in self.home.rglob("*") if not path.is_symlink() and path.is_dir() == is_directory
                      and ".sheaf-" not in str(path) and "spared" not in str(path))

    def fresh(self, suffix=""):
        return self.chance.choice([self.home, *self.entries(True)]) / f"n{next(self.numbers)}{suffix}"

    def grow(self, count):
        for _ in range(count):
            how, files = self.chance.choice("ddffffls"), self.entries(False)
            if how == "d":
                self.fresh().mkdir()
            elif how == "l" and files:
                os.link(self.chance.choice(files), self.fresh())
            elif how == "s":
                self.fresh().symlink_to(self.outside[0].parent)
            else:
                self.write(self.fresh())

    def wreck(self):
        for path in self.chance.sample(self.entries(False), 6):
            path.rename(f"{path}.locked")
            if self.chance.random() < 0.3:
                self.write(path / "in the way")
        (moved := self.chance.choice(self.entries(True))).rename(f"{moved}.moved")
        self.grow(25)

    def work(self):
        how = self.chance.choice(["make", "edit", "bring", "bring a directory"])
        path = self.chance.choice(self.entries(False)) if how == "edit" else self.fresh()
        print(" ", how, path)
        if how == "edit":
            self.theirs.discard(path.read_bytes())
        elif how != "make":
            brought = self.outside.pop()
            (brought if how == "bring" else brought.parent).rename(path)
        if how in ("make", "edit"):
            self.write(path)
        self.theirs.add((path / "file" if path.is_dir() else path).read_bytes())
        self.touched |= {path, path / "file"} | {other for other in self.entries(False) if other.samefile(path)}


@needs_root
@pytest.mark.parametrize("seed", SEEDS)
def test_among_users_and_kills_all_goes_but_what_is_spared(repo, owned, tmp_path, seed):
    chance = random.Random(seed)
    plain = owned(Local, "tmpfs").path
    site = Site((owned(Overlay, plain / "layers").path if seed % 4 == 3 else plain) / "site", chance)
    for number in range(8):
        site.write(site.home / f"p{number % 2}/file{number}")
    site.grow(40)
    repo.backup(site.home, "-e", "*.spared", *ONE)
    saved, saved_inodes = survey(site.home)
    site.wreck()
    spared = [site.write(site.fresh(suffix) / name) for suffix, name in
              [(".spared", "file"), ("", "file.spared"), ("", "spared by hand"), ("", ".zfs/spared")]]
    contents = {path: path.read_bytes() for path in spared + site.outside}
    scratch = tmp_path / "scratch"
    command = ("restore", "latest", site.home, *DELETE, "-e", "spared by hand", "--scratch", scratch, *ONE)
    is_open = True
    for _ in range(3):
        if is_open := is_open and stop_at_random(repo, command, {}, chance):
            for _ in range(chance.randint(0, 2)):
                site.work()
            if chance.random() < 0.3:
                print("  the scratch is lost")
                shutil.rmtree(scratch)
    result = repo(*command, "--json", code=None) if is_open else None
    print(result and (result.code, result.lines("remark"), result.stderr))
    assert all(path.read_bytes() == contents[path] for path in spared + site.outside)
    assert site.theirs <= {path.read_bytes() for path in site.entries(False)}
    now, inodes = survey(site.home)
    # A missing name of a file comes back as a link to its other names, also if a user has written to that meanwhile.
    files = {name: (inode, inodes[name]) for name, inode in saved_inodes.items() if name in inodes}
    edited = {file for name, file in files.items() if site.home / name in site.touched}
    site.touched |= {site.home / name for name, file in files.items() if file in edited}
    wrong = {site.home / path for path in now.keys() | saved.keys() if now.get(path) != saved.get(path)}
    excused = {above for path in [*spared, *site.touched] for above in (path, *path.parents)}
    # A saved file cannot come back while a directory with such a file in it has its name.
    assert wrong <= excused, wrong - excused
    assert not result or result.code == 0 and not wrong & site.touched or result.code == 3
