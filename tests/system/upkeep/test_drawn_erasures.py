"""Seeded days of changes, nights, pulls, and erasures in the copy, its origin or both.

Each snapshot that arrives may lack only what the copy has erased. No pull brings back contents that it has lost.
SHEAF_DRAWN_ERASURES sets the number of seeds.
"""

import os
import random
import shutil
from collections import Counter
from dataclasses import dataclass, field

import pytest

from mounts import needs_root
from upkeep import test_sifted_pulls
from upkeep.test_last_copies import SMALL

pytestmark = needs_root
plain, site = test_sifted_pulls.plain, test_sifted_pulls.site
OWNERS = (1001, 1002, 1003)


@dataclass(frozen=True)
class Entry:
    object: str  # its names start with that, since inode numbers are used again
    owner: int
    contents: bytes  # they are stored as they are, and no two edits give the same
    saving: int  # how often the origin has had to store them anew

    def stored(self):
        return self.contents, self.saving


@dataclass
class Erasure:
    what: tuple
    late: set  # the nights that had not yet arrived
    taken: set = field(default_factory=set)
    lost: set = field(default_factory=set)  # what no name has kept of that, by stored()
    is_undone: bool = False  # by a full backup

    def covers(self, path, entry):
        return entry.owner == self.what[1] if self.what[0] == "--owner" else f"{path}/".startswith(f"{self.what[1]}/")

    def keeps_elsewhere(self):
        return "--keep-elsewhere" in self.what


class Days:
    def __init__(self, site, seed):
        self.site, self.draw, self.number = site, random.Random(seed), 0
        self.nights = {}  # as the source had them
        self.arrived = {}  # the paths that the copy has of each
        self.erasures, self.may_take, self.savings = [], {}, Counter()
        shutil.rmtree(site.home / "other")
        for _ in range(30):
            self.make()

    def name(self, kind):
        self.number += 1
        return f"{kind}{self.number}"

    def tree(self):
        def entry(path):
            name, contents = path.name.split(".")[0], path.read_bytes() if path.name[0] == "f" else b""
            return Entry(name, path.lstat().st_uid, contents, self.savings[contents] if contents else 0)
        return {str(path.relative_to(self.site.home)): entry(path) for path in sorted(self.site.home.rglob("*"))}

    def directory(self):
        return self.site.home / self.draw.choice(["", *(path for path, entry in self.tree().items()
                                                        if entry.object[0] == "d")])

    def make(self):
        path = self.directory() / self.name(kind := self.draw.choice("ddfffel"))
        {"d": path.mkdir, "e": path.touch, "l": lambda: path.symlink_to("nowhere"),
         "f": lambda: path.write_bytes(self.draw.randbytes(self.draw.choice([40, 3000])))}[kind]()
        owner = path.parent.stat().st_uid
        os.lchown(path, owner if owner and self.draw.random() < 0.8 else self.draw.choice(OWNERS), 0)

    def change(self):
        how = self.draw.choice(["make", "make", "move", "move", "link", "remove", "edit", "chown"])
        if how == "make" or not self.tree():
            return self.make()
        path = self.site.home / self.draw.choice(list(self.tree()))
        new, kind = self.directory() / self.name(path.name.split(".")[0] + "."), path.name[0]
        print(how, path.relative_to(self.site.home), new.relative_to(self.site.home))
        if how == "move" and path not in new.parents:
            path.rename(new)
        elif how == "link" and kind != "d":
            os.link(path, new, follow_symlinks=False)
        elif how == "remove":
            shutil.rmtree(path) if kind == "d" else path.unlink()
        elif how == "edit" and kind == "f":
            path.write_bytes(self.draw.randbytes(path.stat().st_size + 1))
        elif how == "chown":
            os.lchown(path, self.draw.choice(OWNERS), 0)

    def night(self):
        is_full = self.draw.random() < 0.08
        if is_full:
            self.savings.update({entry.contents for entry in self.tree().values()})
            for erasure in self.erasures:
                erasure.is_undone = True
        night = self.site.night(*["--full"] * is_full)
        print("night", night, is_full)
        self.nights[night] = self.tree()
        self.may_take[night] = [each for each in self.erasures if not each.is_undone]

    def in_origin(self, night):
        return {line["path"].strip("/") for line in self.site.repo.json("ls", "-R", night)}

    def erase_in(self, where, what):
        done = self.site.repo("-r", where, "erase", "--source", "home", "--reason", "left", *what, *SMALL, code=None)
        print("erase", where.name, *what, "exits with", done.code)
        assert done.code in (0, 1), done.stderr
        return done.code == 0

    def erase_in_origin(self, what):
        if not self.erase_in(self.site.repo.path, (*what, "--even-if-absent")):
            return False
        night, tree = list(self.nights.items())[-1]
        self.savings.update({entry.contents for entry in tree.values()} -
                            {tree[path].contents for path in self.in_origin(night)})
        return True

    def erase(self):
        paths = sorted(self.arrived[self.draw.choice(list(self.arrived))])
        what = ("--owner", self.draw.choice(OWNERS))
        if paths and self.draw.random() < 0.7:
            parts = self.draw.choice(paths).split("/")
            what = ("--path", "/".join(parts[:self.draw.randint(1, len(parts))]))
        what += self.draw.choice([(), ("--everywhere",), ("--keep-elsewhere",), ("--keep-elsewhere",)])
        is_in_both = self.draw.random() < 0.25 and self.erase_in_origin(what)
        if not self.erase_in(self.site.copy, what):
            return
        self.site.there("prune", *SMALL)
        self.erasures.append(erasure := Erasure(what, set(self.nights) - set(self.arrived)))
        for night, before in self.arrived.items():
            self.arrived[night] = self.site.paths(night)
            erasure.taken |= {self.nights[night][path] for path in before - self.arrived[night]}
        erasure.lost = {entry.stored() for entry in erasure.taken if entry.contents} - self.stored()
        for night in erasure.late:
            self.may_take[night].append(erasure)
            erasure.lost -= {entry.stored() for path, entry in self.nights[night].items()
                             if erasure.keeps_elsewhere() and not erasure.covers(path, entry)}
        if is_in_both:
            self.allow_what_the_origin_keeps(what)

    def allow_what_the_origin_keeps(self, what):
        for erasure in self.erasures:
            if erasure.keeps_elsewhere() and erasure.what[:2] == what[:2]:
                erasure.lost.clear()

    def stored(self):
        return {self.nights[night][path].stored() for night, paths in self.arrived.items() for path in paths}

    def explains(self, erasure, night, path):
        tree = self.nights[night]
        entry = tree[path]
        if night in erasure.late and (erasure.covers(path, entry) or "--everywhere" in erasure.what):
            erasure.taken.add(entry)
            return True
        same = {each.stored() for each in erasure.taken if each.object == entry.object}
        if erasure.keeps_elsewhere() and not erasure.covers(path, entry):
            return False
        return entry.stored() in same or bool(same) and any(
            tree[other].object == entry.object for other in self.arrived[night])

    def pull(self):
        repeated = []
        while (done := self.site.pull(code=None)).code != 0:
            assert "has got other names" in done.stderr
            receipts = [line["id"] for line in self.site.repo.json("-r", self.site.copy, "erase", "--list")]
            refused, = (each for each, receipt in zip(self.erasures, receipts) if receipt in done.stderr)
            assert refused.keeps_elsewhere() and refused.what not in repeated and self.erase_in_origin(refused.what)
            self.allow_what_the_origin_keeps(refused.what)
            repeated.append(refused.what)
        for night in [each for each in self.nights if each not in self.arrived]:
            self.arrived[night] = self.site.paths(night)
            for path in sorted(self.in_origin(night) - self.arrived[night]):
                assert any([self.explains(each, night, path) for each in self.may_take[night]]), (night, path)
        lost = {each for erasure in self.erasures for each in erasure.lost}
        assert not [(night, path) for night, paths in self.arrived.items() for path in paths
                    if self.nights[night][path].stored() in lost]
        in_store = b"".join(path.read_bytes() for path in self.site.copy.rglob("*") if path.is_file())
        assert not any(contents[:30] in in_store for contents in dict(lost).keys() - dict(self.stored()).keys())


@pytest.mark.parametrize("seed", range(int(os.environ.get("SHEAF_DRAWN_ERASURES", 3))))
def test_pulls_leave_out_what_the_copy_has_erased_and_nothing_else(site, seed):
    days = Days(site, seed)
    days.night()
    days.pull()
    for _ in range(8):
        for _ in range(days.draw.randrange(8)):
            days.change()
        days.night()
        if days.draw.random() < 0.7:
            days.pull()
        if days.draw.random() < 0.45:
            days.erase()
    days.night()
    days.pull()
    site.there("check", "--read-data", *SMALL)
