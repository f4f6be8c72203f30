"""Seeded days of changes, nights, pulls, and erasures in the copy, its origin or both.

Each snapshot that arrives may lack only what the copy has erased. No pull brings back contents that it has lost.
A pull is partial just if it leaves out something that a pull has chosen, and that no repeated erasure has accepted.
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
    name: tuple  # and how often the origin has had to store that anew

    def stored(self):
        return self.contents, self.saving


@dataclass
class Erasure:
    what: tuple
    late: set  # the nights that had not yet arrived
    taken: set = field(default_factory=set)
    guessed: set = field(default_factory=set)  # what pulls have taken for it
    accepted: set = field(default_factory=set)  # of that, by a repetition
    kept: set = field(default_factory=set)  # the contents that some name has kept, by stored()
    moved: dict = field(default_factory=dict)  # whether it is accepted that such an object stays out elsewhere
    lost: set = field(default_factory=set)  # what no name has kept of that, by stored()
    is_undone: bool = False  # by a full backup
    is_lifted: bool = False  # by the same in the origin

    def covers(self, path, entry):
        return entry.owner == self.what[1] if self.what[0] == "--owner" else f"{path}/".startswith(f"{self.what[1]}/")

    def keeps_elsewhere(self):
        return "--keep-elsewhere" in self.what

    def remembered(self, with_guesses):
        """What stays out only within the selection, and what does under any name."""
        pulled = self.guessed if with_guesses else self.accepted
        if "--everywhere" in self.what:
            return set(), self.taken | pulled
        if self.keeps_elsewhere():
            return set() if self.is_lifted else self.taken | pulled, set()
        return pulled, self.taken


class Days:
    def __init__(self, site, seed):
        self.site, self.draw, self.number = site, random.Random(seed), 0
        self.operator = random.Random(seed)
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
            return Entry(name, path.lstat().st_uid, contents, self.savings[contents] if contents else 0,
                         (path.name, self.savings[path.name]))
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
        return done if done.code == 0 else None

    def erase_in_origin(self, what):
        if not self.erase_in(self.site.repo.path, (*what, "--even-if-absent")):
            return False
        night, tree = list(self.nights.items())[-1]
        left = self.in_origin(night)
        self.savings.update({entry.contents for entry in tree.values()} - {tree[path].contents for path in left})
        self.savings.update(os.path.basename(path) for path in tree.keys() - left)
        return True

    def erase(self):
        paths = sorted(self.arrived[self.draw.choice(list(self.arrived))])
        what = ("--owner", self.draw.choice(OWNERS))
        if paths and self.draw.random() < 0.7:
            parts = self.draw.choice(paths).split("/")
            what = ("--path", "/".join(parts[:self.draw.randint(1, len(parts))]))
        what += self.draw.choice([(), ("--everywhere",), ("--keep-elsewhere",), ("--keep-elsewhere",)])
        is_in_both = self.draw.random() < 0.25 and self.erase_in_origin(what)
        if self.erase_in_copy(what) and is_in_both:
            self.allow_what_the_origin_keeps(what)

    def erase_in_copy(self, what):
        if not (done := self.erase_in(self.site.copy, what)):
            return False
        for earlier in [each for each in self.erasures if each.what[:2] == what[:2]]:
            earlier.accepted |= earlier.guessed
            earlier.moved = dict.fromkeys(earlier.moved, True)
        if "has been erased before" in done.stderr:
            return True
        self.site.there("prune", *SMALL)
        self.erasures.append(erasure := Erasure(what, set(self.nights) - set(self.arrived)))
        for night, before in self.arrived.items():
            self.arrived[night] = self.site.paths(night)
            erasure.taken |= {self.nights[night][path] for path in before - self.arrived[night]}
        erasure.kept = self.stored()
        erasure.lost = {entry.stored() for entry in erasure.taken if entry.contents} - erasure.kept
        for night in erasure.late:
            self.may_take[night].append(erasure)
            erasure.lost -= {entry.stored() for path, entry in self.nights[night].items()
                             if erasure.keeps_elsewhere() and not erasure.covers(path, entry)}
        return True

    def allow_what_the_origin_keeps(self, what):
        for erasure in self.erasures:
            if erasure.keeps_elsewhere() and erasure.what[:2] == what[:2]:
                erasure.lost.clear()
                erasure.is_lifted = True

    def stored(self):
        return {self.nights[night][path].stored() for night, paths in self.arrived.items() for path in paths}

    def chosen_by_pull(self, erasure, nights):
        """The names that the erasure would have taken from those nights, had they been in the copy."""
        late = set() if erasure.is_lifted else nights & erasure.late
        names = {(night, path): entry for night in late for path, entry in self.nights[night].items()}
        chosen = {name for name, entry in names.items() if erasure.covers(name[1], entry)}
        while "--everywhere" in erasure.what:
            objects = {names[name].object for name in chosen}
            by_path = erasure.what[0] == "--path"
            more = {(night, path) for (night, path), entry in names.items()
                    if entry.object in objects and (by_path or entry.object[0] != "d")
                    or entry.contents and entry.stored() in {each.stored() for each in erasure.taken}
                    or by_path and (night, os.path.dirname(path)) in chosen}
            if more <= chosen:
                break
            chosen |= more
        return chosen

    def is_guess(self, night, path, chosen):
        """Of a name that is left out. It fails if no erasure explains that."""
        tree = self.nights[night]
        entry = tree[path]
        names = {other: each for other, each in tree.items() if each.object == entry.object}
        for with_guesses in (False, True):
            for erasure in self.may_take[night]:
                if (night, path) in chosen[id(erasure)]:
                    erasure.guessed.add(entry)
                    return True
                same = {each.stored() for each in erasure.remembered(with_guesses)[0] if each.object == entry.object}
                if night in erasure.late or not same:
                    continue
                is_outside = not all(erasure.covers(*name) for name in names.items())
                if is_outside and entry.contents and entry.stored() in same - erasure.kept:
                    return not erasure.moved.setdefault(entry.object, False) or with_guesses
                if erasure.covers(path, entry) and (entry.stored() in same or is_outside):
                    return with_guesses
            whole = {each for erasure in self.may_take[night] for each in erasure.remembered(with_guesses)[1]}
            if (entry.stored() in {each.stored() for each in whole} if entry.contents else
                    {each.name for each in names.values()} & {each.name for each in whole}):
                return with_guesses
        raise AssertionError((night, path))

    def pull(self):
        done = self.site.pull(code=None)
        new = [each for each in self.nights if each not in self.arrived]
        chosen = {id(each): self.chosen_by_pull(each, set(new)) for each in self.erasures}
        for erasure in self.erasures:
            erasure.kept |= {entry.stored() for night in erasure.late & set(new)
                             for path, entry in self.nights[night].items() if not erasure.covers(path, entry)}
        guesses = []
        for night in new:
            self.arrived[night] = self.site.paths(night)
            guesses += [(night, path) for path in sorted(self.in_origin(night) - self.arrived[night])
                        if self.is_guess(night, path, chosen)]
        assert done.code == (3 if guesses else 0), (guesses, done.stderr)
        lost = {each for erasure in self.erasures for each in erasure.lost}
        assert not [(night, path) for night, paths in self.arrived.items() for path in paths
                    if self.nights[night][path].stored() in lost]
        in_store = b"".join(path.read_bytes() for path in self.site.copy.rglob("*") if path.is_file())
        assert not any(contents[:30] in in_store for contents in dict(lost).keys() - dict(self.stored()).keys())
        if guesses:
            self.answer(done.stderr)

    def answer(self, said):
        """As an operator may: not at all, or with the same erasure in the copy or in the origin."""
        receipts = [line["id"] for line in self.site.repo.json("-r", self.site.copy, "erase", "--list")]
        named = [each for each, receipt in zip(self.erasures, receipts, strict=True) if receipt in said]
        what, where = self.operator.choice(named).what, self.operator.choice(["nowhere", "copy", "origin"])
        if where == "copy":
            self.erase_in_copy(what)
        elif where == "origin" and self.erase_in_origin(what):
            self.allow_what_the_origin_keeps(what)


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
