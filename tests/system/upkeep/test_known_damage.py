"""Whoever meets damage notes it, and it counts in every answer and in what `forget` keeps."""

import contextlib
import os
import random
import shutil
import signal

import pytest

from mounts import NOBODY, needs_root
from programs import wait_until
from trees import rewrite_keeping_times, write

SMALL = ("--jobs", 1, "--walkers", 1)
MONTHS = ("--keep-monthly", 3)


@pytest.fixture
def days(repo, tmp_path):
    """The ids by day. Each night has its own thesis, and that of 28 February is lost."""
    ids = {}
    write(tmp_path / "site/bob/notes", b"still")
    for day in ("01-31", "02-26", "02-27", "02-28", "03-01", "03-02", "03-03"):
        write(tmp_path / "site/ann/thesis", day.encode())
        ids[day] = repo.backup(tmp_path / "site", "--time", f"2020-{day}", *SMALL)["snapshot"]
    (repo.path / "packs" / ids["02-28"]).rename(tmp_path / "lost")
    return ids


@contextlib.contextmanager
def mounted(repo, point):
    point.mkdir()
    mount = repo.start("mount", point)
    try:
        mount.wait_for("mounted")
        yield
    finally:
        mount.signal_all(signal.SIGINT)
        mount.wait()


def kept(repo, days, *rules):
    repo("forget", *rules)
    left = {line["id"] for line in repo.json("snapshots")}
    return [day for day in days if days[day] in left]


@pytest.mark.parametrize("end", ["mended", "expired"])
def test_a_damaged_snapshot_keeps_its_sound_neighbours(repo, days, tmp_path, end):
    repo("check", *SMALL, code=1)
    for _ in range(2):
        assert kept(repo, days, *MONTHS) == ["01-31", "02-27", "02-28", "03-01", "03-03"]
    if end == "mended":
        (tmp_path / "lost").rename(repo.path / "packs" / days["02-28"])
        repo("check", *SMALL)
        assert kept(repo, days, *MONTHS) == ["01-31", "02-28", "03-03"]
    else:
        assert kept(repo, days, "--keep-last", 1) == ["03-03"]


def test_forget_heeds_damage_that_only_a_reader_has_met(repo, days):
    repo("dump", days["02-28"], "ann", code=1)
    assert kept(repo, days, *MONTHS) == ["01-31", "02-27", "02-28", "03-03"]


@pytest.mark.parametrize("reader", ["dump", "diff", pytest.param("mount", marks=needs_root)])
def test_a_plain_check_finds_the_rot_that_a_reader_has_met(repo, tmp_path, reader):
    site = write(tmp_path / "site/ann/thesis", random.Random(1).randbytes(100_000)).parents[1]
    repo.backup(site, *SMALL)
    with max(repo.path.glob("packs/*/*"), key=lambda pack: pack.stat().st_size).open("r+b") as pack:
        pack.seek(50_000)
        pack.write(b"rotten")
    repo("check", *SMALL)
    if reader == "dump":
        repo("dump", "latest", "ann", code=1)
    elif reader == "diff":
        write(site / "zoe/new", b"new")
        lines = repo("diff", "latest", site, "--read-data", *SMALL, code=3).stdout.splitlines()
        assert "? ann/thesis (its saved copy is damaged)" in lines and "+ zoe/new" in lines
    else:
        with mounted(repo, tmp_path / "mount"):
            with pytest.raises(OSError, match="Input/output"):
                (tmp_path / "mount/latest/ann/thesis").read_bytes()
    assert "ann/thesis" in repo("check", *SMALL, code=1).stdout


@pytest.mark.parametrize("finder", [("check", *SMALL), ("dump", "latest", "ann")])
def test_a_damaged_project_is_neither_called_backed_up_nor_the_last_proved(repo, tmp_path, finder):
    site, ids = tmp_path / "site", []
    for projects in (("ann", "bob"), ("ann",), ("bob",)):
        for project in projects:
            write(site / project / "thesis", b"%d" % len(ids) * 4096)
        ids.append(repo.backup(site, "--projects", "/*", *SMALL)["snapshot"])
    shutil.rmtree(repo.path / "packs" / ids[1])
    repo(*finder, code=1)
    for project, state, night in (("ann", "in_part", b"0"), ("bob", "saved", b"2")):
        assert repo.json("explain", site / project)[0]["state"] == state
        told = repo("restore", "last-proved", tmp_path / project, "--project", project, *SMALL).stderr
        assert next((tmp_path / project).rglob("thesis")).read_bytes() == night * 4096
        assert ("passed over" in told) == (project == "ann")


class Home:
    """Two nights with a thesis each, which is saved by a rename."""

    def __init__(self, repo, folder):
        self.repo, self.folder, self.path = repo, folder, folder / "home"
        self.ids = []
        for text in (b"1", b"2"):
            self.save(text)
            self.ids.append(self.night())

    def save(self, text):
        return write(self.path / "ann/new", text * 4096).rename(self.path / "ann/thesis")

    def night(self, code=0):
        return self.repo.backup(self.path, "--name", "home", *SMALL, code=code)["snapshot"]

    def lose(self, night):
        """Returns what brings its packs back."""
        packs = self.repo.path / "packs" / self.ids[night]
        away = packs.rename(self.folder / "away")
        return lambda: away.rename(packs)


@pytest.fixture
def home(repo, tmp_path):
    return Home(repo, tmp_path)


@pytest.mark.parametrize("finder", ["check", "verify", "restore", "dump"])
def test_whoever_meets_damage_it_counts_until_the_next_backup(repo, home, tmp_path, finder):
    home.lose(1)
    more = {"check": SMALL, "verify": ("latest", *SMALL), "restore": ("latest", tmp_path / "out", *SMALL)}
    repo(finder, *more.get(finder, ("latest", "ann")), code=None)
    repo("projects", code=3)
    repo("forget", "--keep-last", 1, code=None)
    assert repo("dump", home.ids[0], "ann/thesis").out == b"1" * 4096
    home.night()
    assert repo("dump", "latest", "ann/thesis").out == b"2" * 4096
    repo("projects")


def test_a_drill_of_an_old_version_says_nothing_of_the_newest(repo, home):
    write(home.path / "ann/thesis", b"3" * 4096)
    home.night()
    home.lose(1)
    repo("verify", home.ids[1], *SMALL, code=1)
    repo("projects")
    repo("forget", "--keep-last", 1)


def test_a_drill_of_an_extract_tells_the_backups_of_its_source(repo, home, tmp_path):
    home.night()
    rules = (f'[[source]]\nname = "home"\npath = "{home.path}"\nkeep-last = 1\n'
             '[[source.class]]\nname = "long"\nprojects = ["/ann"]\nkeep-last = 2\n')
    repo("-c", write(tmp_path / "sheaf.toml", rules.encode()), "forget", *SMALL)
    with next((repo.path / "packs" / home.ids[1]).iterdir()).open("r+b") as bundle:
        bundle.write(bytes(os.path.getsize(bundle.name)))
    repo("verify", "latest", "--source", "home.long", *SMALL, code=1)
    repo("projects", code=3)
    home.night()
    assert repo("dump", "latest", "ann/thesis").out == b"2" * 4096


@pytest.mark.parametrize("in_copy", [False, True])
def test_a_check_that_finds_the_bytes_sound_again_ends_their_reports(repo, home, tmp_path, in_copy):
    store = tmp_path / "copy" if in_copy else repo.path
    if in_copy:
        repo.new_copy(store, *SMALL)
    for was, now, codes in (("packs", "../away", (1, 3)), ("../away", "packs", (0, 0))):
        (store / was).rename(store / now)
        repo("-r", store, "check", *SMALL, code=codes[0])
        repo("-r", store, "projects", code=codes[1])


@needs_root
def test_a_report_alone_takes_no_last_version_and_goes_with_it(repo, home):
    repo.prefix = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]
    bring_back = home.lose(1)
    repo("check", *SMALL, code=1)
    bring_back()
    shutil.chown(thesis := home.save(b"2"), NOBODY)
    thesis.chmod(0o600)
    home.night(code=3)
    assert repo("dump", "latest", "ann/thesis", code=3).out == b"2" * 4096
    thesis.chmod(0o644)
    home.night()
    home.lose(1)
    assert repo("dump", "latest", "ann/thesis").out == b"2" * 4096


def test_an_open_backup_is_not_complete_over_the_heir_of_a_damaged_file(repo, home):
    home.save(b"2")
    write(home.path / "bob/large", os.urandom(9 << 20))
    backup = repo.start("backup", home.path, "--name", "home", *SMALL, "--max-rate", "10K")
    backup.wait_for("progress", lambda line: line["phase"] == "walk")
    with next((repo.path / "packs" / home.ids[1]).iterdir()).open("r+b") as bundle:
        bundle.seek(-8, os.SEEK_END)
        bundle.write(bytes(8))
    repo("check", "--read-data", *SMALL, code=1)
    repo("limit", "--max-rate", 0)
    backup.wait(3)
    home.night()
    assert repo("dump", "latest", "ann/thesis").out == b"2" * 4096


def test_a_damaged_neighbour_keeps_its_own(repo, home):
    for text in (b"3", b"4"):
        home.save(text)
        home.ids.append(home.night())
    for night in (1, 2):
        shutil.rmtree(repo.path / "packs" / home.ids[night])
    repo("check", *SMALL, code=1)
    repo("forget", "--keep-last", 2)
    assert repo("dump", home.ids[0], "ann/thesis").out == b"1" * 4096


def test_a_copy_heeds_a_reader_though_it_never_had_the_night_that_stored_the_bytes(repo, home, tmp_path):
    damaged = home.night()
    home.save(b"3")
    home.night()
    repo("forget", home.ids[1])
    repo.new_copy(copy := tmp_path / "copy", *SMALL)
    (copy / "packs").rename(tmp_path / "away")
    repo("-r", copy, "dump", damaged, "ann/thesis", code=1)
    repo("-r", copy, "forget", "--keep-last", 2)
    assert repo.json("-r", copy, "snapshots")[0]["id"] == home.ids[0]


@pytest.mark.parametrize("night", [0, 1])
@pytest.mark.parametrize("reader", ["diff", pytest.param("mount", marks=needs_root)])
def test_damage_that_a_browser_has_met_counts_if_the_newest_has_it(repo, home, tmp_path, reader, night):
    home.lose(night)
    if reader == "diff":
        repo("diff", home.ids[night], home.path, "--read-data", *SMALL, code=None)
    else:
        with mounted(repo, tmp_path / "mount"):
            with pytest.raises(OSError, match="Input/output"):
                (tmp_path / "mount/ids" / home.ids[night] / "ann/thesis").read_bytes()
            wait_until(lambda: night == 0 or repo("projects", code=None).code == 3, "the report", 20)
    repo("projects", code=3 if night == 1 else 0)
    home.night()
    repo("projects")
    assert repo("dump", "latest", "ann/thesis").out == b"2" * 4096


def test_a_dump_of_a_directory_reports_each_file_in_the_damage_that_it_meets(repo, tmp_path):
    texts = {f"ann/file-{number}": os.urandom(20_000) for number in range(3)}
    for name, text in texts.items():
        write(tmp_path / "site" / name, text)
    lost = repo.backup(tmp_path / "site", *SMALL)["snapshot"]
    for bundle in (repo.path / "packs" / lost).iterdir():
        bundle.write_bytes(bytes(bundle.stat().st_size))
    said = repo("dump", "latest", "ann", code=1).stderr
    repo.backup(tmp_path / "site", *SMALL)
    assert {name: repo("dump", "latest", name).out for name in texts} == texts
    assert all(f"{name} is damaged" in said for name in texts)


@pytest.mark.parametrize("reader", ["diff", "versions"])
def test_damage_that_a_comparison_of_snapshots_has_met_stops_a_copys_forget(repo, tmp_path, reader):
    site = write(tmp_path / "site/thesis", b"text").parent
    ids = [repo.backup(site, "--full", *SMALL)["snapshot"]]
    repo.new_copy(copy := tmp_path / "copy", *SMALL)
    sound = set(copy.glob("packs/*/*"))
    rewrite_keeping_times(site / "thesis")
    ids.append(repo.backup(site, "--full", *SMALL)["snapshot"])
    repo("copy", "--to", copy, *SMALL)
    for bundle in set(copy.glob("packs/*/*")) - sound:
        bundle.unlink()
    repo("-r", copy, reader, *(ids if reader == "diff" else [site / "thesis"]), code=None)
    repo("-r", copy, "projects", code=3)
    repo("-r", copy, "forget", "--keep-last", 1, code=1)
    assert repo("-r", copy, "dump", ids[0], "thesis").out == b"text"


@pytest.mark.parametrize("finder", ["prune", "copy", "vault"])
def test_rot_that_is_met_in_a_pack_counts_for_its_file(repo, tmp_path, finder):
    text, site = random.Random(1).randbytes(300_000), tmp_path / "site"
    write(site / "ann/thesis", text)
    junk = write(site / "ann/junk", random.Random(2).randbytes(200_000))
    repo.backup(site, *SMALL)
    junk.unlink()
    repo.backup(site, *SMALL)
    with max(repo.path.glob("packs/*/*"), key=os.path.getsize).open("r+b") as pack:
        pack.seek(250_000)  # in the thesis, whichever comes first
        pack.write(b"rotten")
    if finder == "prune":
        repo("forget", "--keep-last", 1, "--prune", *SMALL, code=3)
    else:
        repo.new_copy(tmp_path / "copy", *SMALL, *["--vault"] * (finder == "vault"), code=1)
    if finder == "vault":
        assert not list(repo.path.glob("findings/*")) + list(repo.path.glob("damage/*"))
        return
    repo("projects", code=3)
    repo.backup(site, *SMALL)
    assert repo("dump", "latest", "ann/thesis").out == text
    assert "ann/thesis" in repo("check", *SMALL, code=1).stdout
