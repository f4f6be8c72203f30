"""A pull goes on without what the copy has erased, and without a last copy that its origin has lost."""

import json
import os
import shutil

import pytest

from mounts import NOBODY, needs_root
from trees import flip, write
from upkeep import test_erase
from upkeep.test_classes import CLASS, SOURCE
from upkeep.test_erase import holders, text
from upkeep.test_last_copies import PLAIN_USER, SMALL

plain = test_erase.plain
GUESS = "a pull has chosen"


class Site:
    def __init__(self, repo, folder):
        self.repo, self.home, self.copy = repo, folder / "home", folder / "copy"
        write(self.home / "other/notes", b"public")
        repo("-r", self.copy, "init")

    def night(self, *options, **more):
        return self.repo.backup(self.home, "--name", "home", *SMALL, *options, **more)["snapshot"]

    def pull(self, code=0):
        return self.repo("copy", "--to", self.copy, "--vault", "--alarm-over", 100, "--json", *SMALL, code=code)

    def next_day(self, *options, code=0):
        self.night(*options)
        return self.pull(code)

    def erase(self, *what, where=None):
        there = ("-r", where or self.copy)
        self.repo(*there, "erase", "--source", "home", "--reason", "left", *what, *SMALL)
        self.repo(*there, "prune", *SMALL)

    def erase_as_release_5(self, *what):
        self.erase(*what)
        for folder in ("erased", "twin/erased"):
            shutil.rmtree(self.copy / folder)

    def there(self, *command, **more):
        return self.repo("-r", self.copy, *command, **more)

    def paths(self, snapshot="latest"):
        return {line["path"].strip("/") for line in self.repo.json("-r", self.copy, "ls", "-R", snapshot)}

    def is_sound_and_clean(self):
        self.there("check", "--read-data", *SMALL)
        return holders(self.copy) == []


@pytest.fixture
def site(plain, tmp_path):
    return Site(plain, tmp_path)


@pytest.fixture
def leaver(site):
    folder = site.home / "leaver"
    for size in (0, 90, 9000, 5 << 20):
        write(folder / f"in-SECRET/{size}-SECRET", text(b"SECRET", size) if size else b"")
    (folder / "link").symlink_to("to-SECRET")
    return folder


def test_what_the_origin_carries_on_stays_out_and_new_work_arrives(site, leaver):
    site.next_day()
    site.erase("--path", "leaver")
    assert "without 7 entries" in site.next_day().stderr
    (leaver / "in-SECRET/90-SECRET").rename(site.home / "other/moved-SECRET").chmod(0o600)
    write(leaver / "successor", b"new work")
    site.next_day()
    assert site.paths() == {"other", "other/notes", "leaver", "leaver/successor"}
    assert site.is_sound_and_clean()


def test_no_name_comes_back_in_the_rows_that_the_origin_has_deleted(site, leaver):
    for _ in range(400):
        write(site.home / os.urandom(40).hex())
    site.night()
    shutil.rmtree(leaver)
    site.next_day()
    site.erase("--path", "leaver")
    rewritten = site.next_day().summary["bytes_stored"]
    assert site.is_sound_and_clean()
    site.erase("--path", "leaver", where=site.repo.path)
    site.next_day()
    assert site.next_day().summary["bytes_stored"] < rewritten / 4


@pytest.mark.parametrize("what", [("--path", "leaver"), pytest.param(("--owner", NOBODY), marks=needs_root)])
def test_nights_that_had_not_yet_arrived_are_erased_too(site, leaver, what):
    for arrives in (True, False):
        write(leaver / f"{arrives}-SECRET", text(b"SECRET", 900))
        for path in [leaver, *leaver.rglob("*")] if "--owner" in what else []:
            os.lchown(path, NOBODY, 0)
        site.next_day() if arrives else site.night()
    site.erase(*what)
    for _ in range(2):
        assert GUESS in site.next_day(code=3).stderr
    assert site.paths() == {"other", "other/notes"} and site.is_sound_and_clean()
    site.erase(*what)
    assert GUESS not in site.next_day().stderr
    assert site.paths() == {"other", "other/notes"} and site.is_sound_and_clean()


@pytest.mark.parametrize("choice", [(), ("--everywhere",), ("--keep-elsewhere",)])
def test_pulls_are_partial_only_while_they_leave_out_what_no_erase_has_chosen(site, leaver, choice):
    write(site.home / "second/file", b"public")
    site.next_day()
    write(leaver / "unseen", b"may be new work")
    site.night()
    site.erase("--path", "leaver", *choice)
    receipt, = site.repo.json("-r", site.copy, "erase", "--list")
    assert site.pull(code=3).summary["verdict"] == "partial"
    site.erase("--path", "second")
    site.erase("--path", "leaver", *choice, "--dry-run")
    said = site.next_day(code=3).stderr
    assert said.count(GUESS) == 1 and receipt["id"] in said
    write(leaver / "unseen", b"is new work")
    assert "without" in site.next_day().stderr
    assert site.paths() == {"other", "other/notes", "leaver", "leaver/unseen"} and site.is_sound_and_clean()


KEEPING = ("--path", "leaver", "--keep-elsewhere")


@pytest.mark.parametrize("in_both", [False, True])
def test_a_copy_that_is_behind_never_drops_what_was_to_be_kept_elsewhere(site, leaver, in_both):
    write(leaver / "handed/over", b"public")
    site.next_day()
    (leaver / "handed").rename(site.home / "other/handed")
    shutil.rmtree(leaver)
    handover = site.night()
    for where in [site.repo.path] * in_both + [site.copy]:
        site.erase(*KEEPING, where=where)
    site.night()
    if in_both:
        site.repo("forget", handover)
    for _ in range(2):
        site.pull()
        assert site.there("dump", "latest", "other/handed/over").out == b"public" and site.is_sound_and_clean()
        site.night()


def test_a_rename_brings_back_no_bytes_of_a_file_that_once_lay_elsewhere(site):
    write(site.home / "other/form", b"template")
    site.night()
    (site.home / "other/form").rename(form := write(site.home / "leaver/form"))
    form.write_bytes(text(b"SECRET", 900))
    site.next_day()
    site.erase(*KEEPING)
    form = form.rename(form.with_name("old"))
    site.next_day()
    assert site.paths() == {"other", "other/notes"} and site.is_sound_and_clean()

    # It may as well have been handed over before the erasure.
    form.rename(site.home / "other/moved")
    for day in (b"monday", b"tuesday"):
        write(site.home / "other/notes", day)
        assert GUESS in site.next_day(code=3).stderr
        assert site.there("dump", "latest", "other/notes").out == day and site.is_sound_and_clean()
    site.erase(*KEEPING)
    site.next_day()
    assert site.paths() == {"other", "other/notes"} and site.is_sound_and_clean()
    site.erase(*KEEPING, where=site.repo.path)
    site.next_day()
    assert site.there("dump", "latest", "other/moved").out == text(b"SECRET", 900)


def test_what_an_earlier_erasure_has_taken_brings_back_no_directory(site, leaver):
    site.next_day()
    site.erase("--path", "leaver/in-SECRET/90-SECRET")
    site.erase(*KEEPING)
    site.next_day()
    assert site.paths() == {"other", "other/notes"} and site.is_sound_and_clean()


def test_to_accept_one_file_that_has_moved_out_accepts_no_other(site, leaver):
    site.next_day()
    site.erase(*KEEPING)
    for size in (90, 9000):
        (leaver / f"in-SECRET/{size}-SECRET").rename(site.home / f"{size}-SECRET")
        site.next_day(code=3)
        site.erase(*KEEPING)
        site.next_day()
    assert site.paths() == {"other", "other/notes"} and site.is_sound_and_clean()


@needs_root
def test_what_has_got_another_owner_goes_on_arriving_in_sifted_pulls(site, leaver):
    os.chown(handed := write(site.home / "other/handed", b"public"), NOBODY, 0)
    site.next_day()
    site.erase("--path", "leaver")
    site.next_day()
    os.chown(handed, 0, 0)
    site.next_day()
    site.erase("--owner", NOBODY, "--keep-elsewhere")
    site.next_day()
    assert site.paths() == {"other", "other/notes", "other/handed"}


def classes_of(site, *projects):
    toml = SOURCE.format(site.home).replace("/p/*", "/*") + CLASS.replace('["/p/kept"]', json.dumps(projects))
    return "-c", write(site.home.with_name("classes.toml"), toml.replace('"site"', '"home"').encode())


@pytest.mark.parametrize("choice", [(), ("--keep-elsewhere",)])
def test_an_old_extract_takes_no_file_out_of_later_nights_that_has_moved_on(site, choice):
    classes = classes_of(site, "/leaver")
    write(site.home / "leaver/handed", b"public")
    write(site.home / "leaver/own", b"public")
    first = site.repo(*classes, "backup", "--json", "--time", "2026-01-31", *SMALL).summary["snapshot"]
    (site.home / "leaver/handed").rename(site.home / "other/handed")
    site.repo(*classes, "backup", "--time", "2026-02-27", *SMALL)
    site.pull()
    site.there("forget", first)
    site.erase("--path", "leaver", *choice)
    site.repo(*classes, "backup", "--time", "2026-03-30", *SMALL)
    site.repo(*classes, "forget", *SMALL)
    for code in (3, 0):
        site.next_day(code=code)
        assert site.paths() == {"other", "other/notes", "other/handed"}


def test_a_name_that_was_kept_elsewhere_goes_on_arriving(site):
    os.link(write(site.home / "leaver/name-SECRET", b"shared"), site.home / "other/link")
    write(site.home / "leaver/handed/over", b"public")
    site.night()
    (site.home / "leaver/handed").rename(site.home / "handed")
    site.next_day()
    site.erase("--path", "leaver", "--keep-elsewhere")
    before = site.paths()
    write(site.home / "other/link", b"edited")
    site.next_day()
    assert site.paths() == before and site.is_sound_and_clean()
    assert site.there("dump", "latest", "other/link").out == b"edited"


def test_what_both_have_erased_arrives_once_it_is_saved_again(site, leaver):
    site.next_day()
    whole = site.paths()
    for where in (site.repo.path, site.copy):
        site.erase("--path", "leaver", where=where)
    site.next_day()
    assert site.paths() == whole


def test_a_copy_that_does_not_know_what_it_has_erased_waits_for_its_origin(site, leaver):
    site.next_day()
    site.erase_as_release_5("--path", "leaver")
    site.night()
    assert "could bring back" in site.pull(code=1).stderr
    site.erase("--path", "leaver", where=site.repo.path)
    assert site.pull().summary["snapshots"] == 1 and site.is_sound_and_clean()


@pytest.mark.parametrize("way", ["remembered", "in both"])
def test_an_erasure_does_not_keep_out_the_extract_of_a_pruned_night(site, leaver, way):
    classes = classes_of(site, "/other", "/leaver")
    (leaver / "link").unlink()
    write(site.home / "other/january", b"kept for years")
    for day in ("2026-01-31", "2026-02-27", "2026-03-30"):
        site.repo(*classes, "backup", "--time", day, *SMALL)
        (site.home / "other/january").unlink(missing_ok=True)
    site.pull()
    site.there("forget", site.repo.json("snapshots")[0]["id"])
    (site.erase if way == "remembered" else site.erase_as_release_5)("--path", "leaver/in-SECRET")
    site.repo(*classes, "forget", *SMALL)
    if way == "in both":
        site.erase("--path", "leaver/in-SECRET", where=site.repo.path)
    assert site.pull(code=3 if way == "remembered" else 0).summary["snapshots"] == 2
    assert site.is_sound_and_clean()


@needs_root
@pytest.mark.parametrize("size", [99_999, 9 << 20])
def test_a_damaged_last_copy_is_left_out_until_it_is_mended(site, size):
    site.repo.prefix = PLAIN_USER
    write(site.home / "file", b"sound", 0o600)
    first = site.night()
    site.pull()
    file = write(site.home / "file", contents := os.urandom(size), 0o600)
    flip(bundle := max((site.repo.path / "packs" / site.night()).iterdir(), key=os.path.getsize))
    os.chown(file, NOBODY, 0)
    for day in (b"monday", b"tuesday"):
        write(site.home / "other/notes", day)
        site.night(code=3)
        assert "the last copies of 1 skipped files" in site.pull(code=3).stderr
        assert site.there("dump", "latest", "other/notes").out == day
    assert "file" in site.there("skipped", "latest", code=None).stdout and site.is_sound_and_clean()
    site.there("forget", first, code=None)
    assert site.there("dump", first, "file").out == b"sound" and len(site.repo.json("-r", site.copy, "hold")) == 1
    flip(bundle)
    site.night(code=3)
    assert "last copies" not in site.pull(code=3).stderr
    assert site.there("dump", "latest", "file", code=None).out == contents


@needs_root
@pytest.mark.parametrize("kind", [(), ("--vault",)], ids=["copy", "vault"])
def test_a_copy_of_a_copy_holds_the_last_sound_version_too(site, tmp_path, kind):
    def pull_both(code):
        site.pull(code=None)
        return site.there("copy", "--to", second, *kind, *["--alarm-over", 100] * len(kind), *SMALL, code=code).stderr

    site.repo.prefix = PLAIN_USER
    site.repo("-r", second := tmp_path / "second", "init")
    write(site.home / "file", b"sound", 0o600)
    first = site.night()
    pull_both(code=0)
    write(site.home / "other/in the same pack", b"public")
    bundle = rotten_version(site, "file", size=2 << 20)
    os.chown(site.home / "file", NOBODY, 0)
    for _ in range(2):
        site.night(code=3)
        assert f"the copy holds snapshot {first}" in pull_both(code=3)
    site.repo("-r", second, "forget", first, code=1)
    assert site.repo("-r", second, "dump", first, "file").out == b"sound"
    assert len(site.repo.json("-r", second, "hold")) == 1
    flip(bundle)
    site.night(code=3)
    pull_both(code=0)
    assert site.repo("-r", second, "dump", "latest", "file", code=None).out == (site.home / "file").read_bytes()


def rotten_version(site, path, size=99_999, **more):
    write(site.home / path, os.urandom(size), 0o600)
    flip(bundle := max((site.repo.path / "packs" / site.night(**more)).iterdir(), key=os.path.getsize))
    return bundle


@needs_root
def test_a_sound_version_is_held_though_another_file_is_mended_as_it_is_damaged(site):
    site.repo.prefix = PLAIN_USER
    write(site.home / "second", b"early", 0o600)
    site.next_day()
    bundle = rotten_version(site, "first")
    os.chown(site.home / "first", NOBODY, 0)
    for contents in (b"later", b"sound"):
        write(site.home / "second", contents, 0o600)
        last_sound = site.night(code=3)
        site.pull(code=3)
    rotten_version(site, "second", code=3)
    os.chown(site.home / "second", NOBODY, 0)
    flip(bundle)
    site.night(code=3)
    assert "the last copies of 1 skipped files" in site.pull(code=3).stderr
    site.there("forget", last_sound, code=None)
    assert site.there("dump", last_sound, "second").out == b"sound"
    assert len(site.repo.json("-r", site.copy, "hold")) == 2


@needs_root
@pytest.mark.parametrize("where", ["closed/below", "moved"])
def test_a_damaged_last_copy_below_an_unreadable_directory_stops_no_pull(site, tmp_path, where):
    """What has moved there is in ~lost."""
    site.repo.prefix = PLAIN_USER
    closed = write(site.home / "closed/kept", b"public").parent
    write(site.home / where / "file", b"sound")
    first = site.night()
    site.pull()
    bundle = rotten_version(site, f"{where}/file")
    contents = (site.home / where / "file").read_bytes()
    (site.home / where).rename(closed / "below")
    closed.chmod(0o700)
    os.chown(closed, NOBODY, 0)
    for day in (b"monday", b"tuesday"):
        write(site.home / "other/notes", day)
        site.night(code=3)
        assert "the last copies of " in site.pull(code=3).stderr
        assert site.there("dump", "latest", "other/notes").out == day
    assert "file" not in site.there("ls", "-R", "--with-lost", "latest").stdout and site.is_sound_and_clean()
    assert ("closed/below/file" in site.there("skipped", "latest", code=None).stdout) == (where != "moved")
    site.there("restore", "latest", tmp_path / "out", *SMALL, code=3)
    assert (tmp_path / "out/closed/kept").read_bytes() == b"public"
    site.there("forget", first, code=None)
    assert site.there("dump", first, f"{where}/file").out == b"sound"
    assert len(site.repo.json("-r", site.copy, "hold")) == 1
    flip(bundle)
    site.night(code=3)
    assert "last copies" not in site.pull(code=3).stderr
    site.there("restore", "latest", tmp_path / "mended", "--with-lost", *SMALL, code=3)
    assert [path.read_bytes() for path in (tmp_path / "mended").rglob("file")] == [contents]


@pytest.mark.parametrize("choice", ["--everywhere", "--keep-elsewhere"])
def test_a_full_backup_brings_back_all_that_only_the_copy_has_erased(site, leaver, choice):
    os.link(site.home / "other/notes", leaver / "second name")
    site.next_day()
    whole = site.paths()
    for _ in range(2):
        site.erase("--path", "leaver", choice)
        with open(leaver / f"in-SECRET/{5 << 20}-SECRET", "ab") as large:
            large.write(b"more")
        site.next_day()
        assert site.paths() <= {"other", "other/notes"} and site.is_sound_and_clean()
        full = site.night("--full")
        site.night()
        site.repo("forget", full)
        site.pull()
        assert site.paths() == whole


@needs_root
def test_a_full_backup_brings_back_nothing_that_it_could_not_see(site, leaver):
    site.repo.prefix = PLAIN_USER
    site.next_day()
    site.erase("--path", "leaver/in-SECRET")
    (leaver / "link").unlink()
    site.erase("--path", "leaver/link")
    os.chown(leaver, NOBODY, 0)
    leaver.chmod(0o700)
    site.night("--full", code=3)
    site.pull(code=None)
    assert site.paths() == {"other", "other/notes", "leaver"} and site.is_sound_and_clean()


def test_the_tables_of_a_pull_keep_no_erased_name(site):
    for _ in range(300):
        write(site.home / f"leaver/{os.urandom(20).hex()}-SECRET")
    site.next_day()
    site.erase("--path", "leaver")
    site.next_day()
    assert site.is_sound_and_clean()


@pytest.mark.parametrize("how", ["abort", "replaced"])
def test_a_pull_that_is_given_up_keeps_no_erased_name(site, how):
    for _ in range(300):
        write(site.home / f"leaver/{os.urandom(20).hex()}-SECRET")
    site.next_day()
    site.erase("--path", "leaver")
    write(site.home / "other/slow", os.urandom(20 << 20))
    slow = site.night()
    pull = site.repo.start("copy", "--to", site.copy, "--max-rate", "500K", *SMALL)
    pull.wait_for("progress", lambda line: line["phase"] == "contents")
    pull.kill()
    assert holders(site.copy)
    if how == "abort":
        site.there("abort")
    else:
        (site.home / "other/slow").unlink()
        site.night()
        site.repo("forget", slow)
        site.pull()
    assert site.is_sound_and_clean()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_no_pull_brings_the_pattern_that_excludes_what_was_erased(site, is_deleted):
    write(site.home / "the-SECRET/file")
    site.next_day()
    for where in (site.repo.path, site.copy):
        site.erase("--path", "the-SECRET", where=where)
    if is_deleted:
        shutil.rmtree(site.home / "the-SECRET")
    site.next_day("--exclude", "/the-SECRET")
    assert site.is_sound_and_clean()


def test_an_erasure_in_both_stops_no_pull_of_a_copy_that_has_erased_more(site, leaver):
    for name in ("second", "third"):
        write(site.home / name / "file", b"public")
    site.next_day()
    site.erase("--path", "second", where=site.repo.path)
    site.erase_as_release_5("--path", "second")
    shutil.rmtree(site.home / "second")
    site.erase("--path", "leaver")
    site.next_day()
    for where in (site.repo.path, site.copy):
        site.erase("--path", "third", "--keep-elsewhere", where=where)
    shutil.rmtree(site.home / "third")
    site.next_day()
    assert site.paths() == {"other", "other/notes"} and site.is_sound_and_clean()


def test_an_erasure_by_release_5_keeps_out_no_extract_of_a_later_night(site, leaver):
    classes = classes_of(site, "/other")
    os.link(leaver / "in-SECRET/90-SECRET", site.home / "link")
    site.repo(*classes, "backup", *SMALL)
    site.pull()
    site.erase("--path", "leaver", "--everywhere", where=site.repo.path)
    site.erase_as_release_5("--path", "leaver", "--everywhere")
    shutil.rmtree(leaver)
    (site.home / "link").unlink()
    classes[1].write_text(classes[1].read_text() + "keep-last = 9\n")
    write(site.home / "other/gone", b"kept for years")
    write(site.home / "other/stays", b"in the same pack")
    pruned = site.repo(*classes, "backup", "--json", *SMALL).summary["snapshot"]
    (site.home / "other/gone").unlink()
    site.repo(*classes, "backup", *SMALL)
    site.repo("forget", site.repo.json("snapshots")[0]["id"], "--force")
    site.pull()
    site.there("forget", pruned, "--prune", "--max-unused", 0, *SMALL)
    site.repo(*classes, "forget", *SMALL)
    assert site.pull().summary["snapshots"] > 0 and site.is_sound_and_clean()


@pytest.mark.skipif(not shutil.which("faketime"), reason="needs faketime")
def test_a_copy_whose_clock_is_ahead_says_that_it_lacks_later_work(plain, tmp_path):
    site = Site(plain, tmp_path)
    write(site.home / "guest/first", b"SECRET")
    site.next_day()
    plain.prefix = ["env", "NO_FAKE_STAT=1", "faketime", "--exclude-monotonic", "-f", "+1h"]
    site.erase("--path", "guest")
    plain.prefix = []
    shutil.rmtree(site.home / "guest")
    write(site.home / "guest/second", b"public")
    for _ in range(2):
        assert GUESS in site.next_day(code=3).stderr
    write(site.home / "guest/second", b"edited")
    site.next_day()
    assert site.there("dump", "latest", "guest/second").out == b"edited" and site.is_sound_and_clean()
