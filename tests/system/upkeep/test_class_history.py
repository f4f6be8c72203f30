"""A class loses no period, and `--force` waives nothing that has not been named."""

import re
import shutil

import pytest

from mounts import Local, needs_root
from programs import Sheaf
from trees import write

SMALL = ("--jobs", 1, "--walkers", 2)
ALONE = {"SHEAF_CONFIG": None}


class Site:
    def __init__(self, repo, folder):
        self.repo, self.path, self.file = repo, folder / "site", folder / "sheaf.toml"
        repo.env["SHEAF_CONFIG"] = str(self.file)
        for name in ("trial-a", "other"):
            (self.path / name).mkdir(parents=True)
        self.configure("/trial-*")

    def configure(self, *patterns, rules="keep-monthly = 120"):
        self.file.write_text('[forget]\nkeep-daily = 1\nkeep-monthly = 1\n'
                             f'[[source]]\nname = "site"\npath = "{self.path}"\n'
                             f'[[source.class]]\nname = "long"\nprojects = {list(patterns)}\n{rules}\n')

    def nights(self, *days):
        for day in days:
            for project in self.path.iterdir():
                write(project / "results", day.encode())
            self.repo("backup", "--time", f"2020-{day}", *SMALL)

    def forget(self, *options, **more):
        return self.repo("forget", *options, *SMALL, **more)

    def ids(self, source="site"):
        return [line["id"] for line in self.repo.json("snapshots") if line["source"] == source]

    def days(self, project="trial-a", source="site.long"):
        dumps = (self.repo("dump", line["id"], f"{project}/results", code=None).stdout
                 for line in self.repo.json("snapshots") if line["source"] == source)
        return [day for day in dumps if day]


@pytest.fixture
def site(repo, tmp_path):
    return Site(repo, tmp_path)


def test_backups_that_go_on_in_a_copy_extract_what_it_has_brought(site, tmp_path):
    site.nights("01-31", "02-28")
    site.repo.new_copy(tmp_path / "copy", *SMALL)
    site.repo.env["SHEAF_REPOSITORY"] = str(tmp_path / "copy")
    site.forget()
    site.nights("03-01")
    site.forget()
    assert site.days() == ["01-31", "02-28"]


def test_a_forget_without_the_configuration_keeps_what_the_class_needs(site):
    site.nights("01-30", "02-27", "02-28", "03-01")
    assert "class long" in site.forget("--keep-last", 1, env=ALONE, code=3).stderr
    assert site.days(source="site") == ["01-30", "02-28", "03-01"]
    site.forget()
    assert site.days() == ["01-30", "02-28"]


@pytest.mark.parametrize("way", ["renamed", "deleted"])
def test_a_mended_class_keeps_the_month_before(site, way):
    site.configure("/trial-a", "/other")
    site.nights("01-31")
    (site.path / "trial-a").rename(site.path / "genome") if way == "renamed" else shutil.rmtree(site.path / "trial-a")
    site.nights("02-02")
    assert "Mend the class" in site.forget(code=1).stderr
    site.configure("/other", *["/genome"] * (way == "renamed"))
    site.forget()
    assert site.days() == ["01-31"]


def test_a_young_project_does_not_leave_its_class_unasked_and_is_asked_about_once(site):
    site.nights("01-31", "02-01")
    site.forget()
    (site.path / "trial-b").mkdir()
    site.nights("02-02")
    (site.path / "trial-b").rename(site.path / "done")
    site.nights("02-03")
    assert "has become" in site.forget("--keep-daily", 9, code=1).stderr
    site.forget("--keep-daily", 9, "--force")
    site.nights("02-04")
    site.forget()


@needs_root
@pytest.mark.parametrize("is_listed", [False, True])
def test_a_directory_that_leaves_the_class_unlisted_takes_no_file_out_of_its_extract(site, is_listed):
    site.repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    thesis = write(site.path / "trial-a/old/drafts/thesis", b"years of work")
    site.nights("01-30")
    (site.path / "trial-a/closed").mkdir(mode=0)
    thesis.rename(site.path / "trial-a/closed/thesis")
    thesis.parent.chmod(0o700 * is_listed)
    (site.path / "trial-a/old").rename(site.path / "other/old")
    for day in ("01-31", "02-01"):
        site.repo("backup", "--time", f"2020-{day}", *SMALL, code=3)
    site.forget()
    extract = [line["id"] for line in site.repo.json("snapshots") if line["source"] == "site.long"][-1]
    archive = site.repo("dump", extract, ".", "--with-lost", code=3).out
    assert b"years of work" in archive and b"other/results" not in archive
    assert (b"other/old" in archive) != is_listed


@needs_root
@pytest.mark.parametrize("is_configured", [True, False])
def test_a_directory_that_has_left_the_class_unlisted_is_extracted_after_daily_forgetting(site, is_configured):
    site.repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    site.nights("01-01")
    thesis = write(site.path / "trial-a/old/thesis", b"years of work")
    (site.path / "trial-a/closed").mkdir(mode=0)
    site.repo("backup", "--time", "2020-01-20", *SMALL, code=3)
    witness = site.ids()[-1]
    thesis.rename(site.path / "trial-a/closed/thesis")
    thesis.parent.rename(site.path / "other/old").chmod(0)
    for day in ("01-21", "01-22", "01-23", "02-01", "02-02", "03-01"):
        site.repo("backup", "--time", f"2020-{day}", *SMALL, code=3)
        site.forget() if is_configured else site.forget("--keep-last", 1, env=ALONE, code=3)
    assert "owes an extract" in site.repo("forget", witness, code=1).stderr
    site.forget()
    has_it = [b"years of work" in site.repo("dump", extract, ".", "--with-lost", code=None).out
              for extract in site.ids("site.long")]
    assert has_it == [False, True, True]

    for closed in ("trial-a/closed", "other/old"):
        (site.path / closed).chmod(0o700)
    site.nights("03-02")
    (site.path / "other/old").chmod(0)
    site.repo("backup", "--time", "2020-03-03", *SMALL, code=3)
    assert witness in [line["id"] for line in site.forget("--json").lines() if line.get("action") == "forget"]


@needs_root
@pytest.mark.parametrize("then", ["removed", "replaced", "listed"])
def test_a_directory_that_has_left_the_class_unlisted_is_extracted_from_lost(site, then):
    site.repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    stranger = write(site.path / "other/never/draft", b"of no class")
    site.nights("01-01")
    thesis = write(site.path / "trial-a/old/deep/thesis", b"years of work")
    (site.path / "trial-a/closed").mkdir(mode=0)
    site.repo("backup", "--time", "2020-01-20", *SMALL, code=3)
    thesis.rename(site.path / "trial-a/closed/thesis")
    (old := thesis.parents[1].rename(site.path / "other/old")).chmod(0)
    site.repo("backup", "--time", "2020-01-21", *SMALL, code=3)
    stranger.unlink()
    old.chmod(0o700)
    if then != "listed":
        shutil.rmtree(old)
    if then != "removed":
        write(old / "deep/later", b"of no class")
    for day in ("01-22", "01-23", "02-01", "02-02", "03-01", "03-02"):
        site.repo("backup", "--time", f"2020-{day}", *SMALL, code=3)
        site.forget(code=3 if day == "03-02" else 0)  # by then it asks about the closed directory
    extracts = [site.repo("dump", extract, ".", "--with-lost", code=None).out for extract in site.ids("site.long")]
    assert [b"years of work" in extract for extract in extracts] == [False, True, True]
    assert not any(b"of no class" in extract for extract in extracts)
    site.repo("check")


def test_a_snapshot_is_forgotten_by_its_id_only_while_another_can_stand_for_its_month(site):
    site.nights("01-29", "01-30", "01-31", "02-01", "02-02")
    ids = site.ids()
    for options in [(), ("--source", "site"), ("--dry-run",)]:
        assert "owes an extract" in site.repo("forget", *ids[:3], *options, code=1).stderr
    site.repo("forget", ids[0], ids[2], ids[3])
    assert "owes an extract" in site.repo("forget", ids[1], env=ALONE, code=1).stderr
    assert "given up" in site.repo("forget", ids[1], "--force", "--dry-run").stderr
    site.forget("--keep-daily", 9)
    assert site.days() == ["01-30"]
    site.repo("forget", *site.ids("site.long"), "--source", "site", "--force", code=1)
    site.repo("forget", ids[1], "--source", "site")


@pytest.mark.parametrize("damaged", [0, 1])
def test_a_damaged_snapshot_neither_owes_an_extract_nor_stands_for_one(site, damaged):
    site.nights("01-30", "01-31", "02-01")
    ids = site.ids()
    for half in ("", "twin/"):
        shutil.rmtree(f"{site.repo.location}/{half}manifests/{ids[damaged]}")
    site.repo("forget", ids[1 - damaged], code=1)
    site.repo("forget", ids[damaged])
    site.forget()
    assert site.days() == [("01-31", "01-30")[damaged]]


def test_a_vault_believes_no_class_of_its_origin(site, tmp_path):
    site.nights("01-31", "02-01")
    site.repo.new_copy(tmp_path / "vault", "--vault", *SMALL)
    site.repo("-r", tmp_path / "vault", "forget", site.ids()[0], env=ALONE)


@needs_root
def test_an_extract_with_an_empty_night_in_lost_lets_no_erasure_of_nothing_succeed(site):
    site.repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    files = [write(site.path / project / "thesis", b"years of work") for project in ("trial-a", "other")]
    site.nights("01-20")
    (closed := site.path / "other/closed").mkdir(mode=0)
    for day, file in zip(("01-21", "01-22"), files):
        file.rename(closed / day)
        site.repo("backup", "--time", f"2020-{day}", *SMALL, code=3)
    site.repo("backup", "--time", "2020-02-01", *SMALL, code=3)
    site.forget()
    site.repo("erase", "--source", "site", "--path", "/mistyped", "--reason", "left", *SMALL, code=1)


def test_extracts_go_by_their_class_but_for_the_rule_that_is_typed(site):
    site.configure("/trial-a", rules="keep-monthly = 120\nkeep-daily = 30")
    site.nights("01-27", "02-26", "02-27", "03-27", "04-27")
    site.forget()
    site.forget("--source", "site.long", "--keep-daily", 1)
    assert site.days() == ["01-27", "02-27", "03-27"]


def test_a_dry_run_counts_the_extracts_that_are_due(site):
    site.configure("/trial-a", rules="keep-monthly = 2")
    for day in ("01-27", "02-27", "03-27", "04-27"):
        site.nights(day)
        planned, done = ([line["id"] for line in site.forget("--json", *dry).lines() if line.get("action") == "forget"]
                         for dry in (["--dry-run"], []))
        assert planned == done


def test_the_advice_after_a_class_has_shrunk_works(site):
    for number in range(9):
        write(site.path / f"other/{number}")
    site.configure("/trial-a", "/other", rules="keep-monthly = 2")
    for month in range(1, 7):
        site.nights(f"0{month}-20")
        planned = site.forget("--dry-run", code=None)
        if advice := re.search("`sheaf forget (.*)`", site.forget(code=planned.code).stderr):
            break
        site.configure("/trial-a", rules="keep-monthly = 2")
    site.forget(*advice[1].split())
    site.forget()
    assert len(site.days()) == 2


@pytest.mark.parametrize("kept", [1, 9])
def test_a_refusal_names_all_that_force_would_accept(site, kept):
    for number in range(9):
        write(site.path / f"wiped/{number}")
    site.nights("01-05")
    for name in ("wiped", "trial-a"):
        shutil.rmtree(site.path / name)
    site.nights("01-06")
    told = site.forget("--keep-daily", kept, code=1).stderr
    assert "selects no directory" in told and "sharp fall" in told


@needs_root
def test_an_extract_that_finds_no_room_holds_up_no_other_snapshot(owned, tmp_path):
    disk = owned(Local, "ext4", None, "256M").path
    site = Site(owned(Sheaf, disk / "repo"), tmp_path)
    site.repo.init()
    site.nights("01-31", "02-01", "02-02")
    with open(disk / "filler", "wb", buffering=0) as filler:
        for size in (1 << 20, 1024):
            with pytest.raises(OSError):
                while True:
                    filler.write(bytes(size))
    assert site.forget(code=None).code != 0
    assert site.days(source="site") == ["01-31", "02-02"]
    (disk / "filler").unlink()
    site.forget()
    assert site.days() == ["01-31"]


def test_a_damaged_newest_extract_can_be_given_up(site):
    site.nights("01-31", "02-28", "03-30")
    site.forget()
    damaged = site.repo.json("snapshots", "--source", "site.long")[-1]["id"]
    for folder in ("manifests", "twin/manifests"):
        shutil.rmtree(site.repo.path / folder / damaged)
    site.forget()
    assert "--force" in site.forget(damaged, code=1).stderr
    site.forget(damaged, "--force", "--prune")
    site.forget("--source", "site.long")
    site.repo("check", "--read-data", *SMALL)
    site.nights("04-01")
    site.forget("--prune")
    assert site.days() == ["01-31", "03-30"]


def test_a_snapshot_that_is_known_to_be_damaged_does_not_stand_for_its_month(site):
    site.nights("01-31", "02-26", "02-27", "02-28", "03-01")
    shutil.rmtree(site.repo.path / "packs" / site.repo.json("snapshots")[3]["id"])
    site.repo("check", *SMALL, code=1)
    for _ in range(2):
        site.forget()
        site.forget()
        site.repo("check", *SMALL, code=1)
        assert site.days() == ["01-31", "02-27"]


def test_an_extract_that_is_found_damaged_later_keeps_the_sound_snapshot_before(site):
    site.nights("01-31", "02-25", "02-26", "02-27", "02-28", "03-01")
    ids = [line["id"] for line in site.repo.json("snapshots")]
    site.forget("--keep-daily", 9)
    shutil.rmtree(site.repo.path / "packs" / ids[4])
    for day in ("04-01", "05-01"):
        site.repo("check", *SMALL, code=1)
        site.nights(day)
        site.forget()
        assert site.days(source="site") == ["02-27", day]
