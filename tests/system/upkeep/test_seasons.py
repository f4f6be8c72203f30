"""Seeded months of nights, with `forget`, a class, `prune`, and backups that go on in a copy: all by real processes.

Each live file that was once saved keeps a copy, and each month its extract. SHEAF_SEASONS=100-599 sweeps other seeds.
"""

import datetime
import io
import os
import random
import tarfile

import pytest

from mounts import NOBODY, needs_root
from trees import write

SMALL = ("--jobs", 1, "--walkers", 1)
PLAIN_USER = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]
FIRST, LAST = map(int, os.environ.get("SHEAF_SEASONS", "1-3").split("-"))
NIGHTS = 10
# No backup sees into the last, and no time shows a move to it.
PLACES = ("kept", "kept/inner", "other", "closed/inner")


class Season:
    def __init__(self, repo, folder, seed):
        self.repo, self.folder, self.chance = repo, folder, random.Random(seed)
        self.site, self.day = folder / "site", datetime.date(2020, 1, 1)
        self.saved = set()  # each file has contents of its own
        self.months = {}  # what the class had on each one's last night
        for place in PLACES:
            (self.site / place).mkdir(parents=True)
        # So no count of files has a sharp fall.
        for _ in range(4 * NIGHTS):
            self.make("kept/still")
        self.movable = [self.make(place) for place in PLACES[:-1] * 2]
        os.chown(self.site / "closed", NOBODY, NOBODY)
        (self.site / "closed").chmod(0o700)
        tables = (f'[[source]]\nname = "site"\npath = "{self.site}"\nkeep-last = 1\n'
                  '[[source.class]]\nname = "long"\nprojects = ["/kept"]\nkeep-monthly = 120\n')
        repo.env["SHEAF_CONFIG"] = str(write(folder / "sheaf.toml", tables.encode()))
        repo.prefix = PLAIN_USER

    def make(self, place):
        name = self.chance.randbytes(8).hex()
        return write(self.site / place / name, name.encode() * 200)

    def live(self, *tops):
        return {path.read_bytes() for top in tops for path in (self.site / top).rglob("*") if path.is_file()}

    def change(self):
        place = self.chance.choice(PLACES)
        file = self.movable.pop(self.chance.randrange(len(self.movable)))
        if self.chance.random() < 0.3:
            file.unlink()
            self.movable.append(self.make(place))
        else:
            self.movable.append(file.rename(self.site / place / file.name))

    def night(self, code=3):
        self.day += datetime.timedelta(self.chance.randint(1, 20))
        self.repo("backup", "--time", self.day, *SMALL, code=code)
        self.saved |= self.live("kept", "other")
        self.months[f"{self.day:%Y-%m}"] = self.live("kept")

    def go_on_in_a_copy(self):
        copy = self.folder / f"copy-{self.day}"
        self.repo.new_copy(copy, *SMALL)
        self.repo.env["SHEAF_REPOSITORY"] = str(copy)

    def forget(self):
        options = ["--prune", "--max-unused", 0] * (self.chance.random() < 0.4)
        is_by_hand = self.chance.random() < 0.2
        rules, env = (["--keep-last", 1], {"SHEAF_CONFIG": None}) if is_by_hand else ([], {})
        result = self.repo("forget", *rules, *options, *SMALL, env=env, code=None)
        assert result.code in (0, 3), result.stderr

    def contents(self, snapshot):
        archive = self.repo("dump", "--with-lost", snapshot, code=None)
        assert archive.code in (0, 3), archive.stderr
        with tarfile.open(fileobj=io.BytesIO(archive.out)) as tar:
            return {tar.extractfile(member).read() for member in tar if member.isfile()}

    def judge(self):
        """Returns how many snapshots are no extracts."""
        kept = [(line, self.contents(line["id"])) for line in self.repo.json("snapshots")]
        own = [files for line, files in kept if line["source"] == "site"]
        lost = len((self.saved & self.live("")).difference(*own))
        assert not lost, "live files have lost their last copies"
        lacking = [month for month, wanted in self.months.items()
                   if not any(line["time"].startswith(month) and wanted <= files for line, files in kept)]
        assert not lacking, "the class lacks months"
        return len(own)


@needs_root
@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_each_live_file_keeps_a_copy_and_each_month_its_extract(repo, tmp_path, seed):
    repo.env["TZ"] = "UTC"
    season = Season(repo, tmp_path, seed)
    for _ in range(NIGHTS):
        season.night()
        if season.chance.random() < 0.15:
            season.go_on_in_a_copy()
        if season.chance.random() < 0.6:
            season.forget()
        season.change()
        season.change()
    season.judge()
    # Once a backup sees everything, the policy alone decides.
    (season.site / "closed").chmod(0o755)
    season.night(code=0)
    repo("forget", "--prune", *SMALL)
    assert season.judge() == 1
    repo("check", *SMALL)
