"""Random nights of a plain user's backup, after which all commands must say the same of each path, and the truth.

The tree is still during each backup. SHEAF_SEEDS sets how many seeds run, from SHEAF_FIRST_SEED on.
"""

import collections
import itertools
import os
import random
import re
import shutil
import tarfile

import pytest

from mounts import AS_NOBODY, NOBODY, Local, needs_root, unmount
from programs import Sheaf, run
from restore.test_restore_seeded import SEEDS
from trees import write

pytestmark = needs_root
SMALL = ("--jobs", 1, "--walkers", 1)
DIRECTORIES = ["misc", "p", "p/a", "p/a/s", "p/a/s/t", "p/b", "p/b/s", "p/c"]
SAFE = ("saved", "proved")


def files_in(top):
    """By their paths from there."""
    paths = [top, *top.rglob("*")] if top.exists() else []
    return {os.path.relpath(path, top): path.read_bytes() for path in paths if path.is_file()}


class Site:
    def __init__(self, top, chance):
        self.top, self.chance, self.numbers, self.mounts = top, chance, itertools.count(), []
        for directory, name in itertools.product(DIRECTORIES, "fg"):
            self.write(top / directory / name)

    def write(self, path):
        write(path, self.chance.randbytes(self.chance.choice([10, 30_000])))

    def is_mounted(self, path):
        return any(path.is_relative_to(mount) for mount in self.mounts)

    def paths(self):
        """Those that a backup is to save, and the mount points."""
        return sorted(path for path in self.top.rglob("*") if not self.is_mounted(path.parent))

    def truth(self, path):
        top = self.top / path
        return {name: text for name, text in files_in(top).items() if not self.is_mounted(top / name)}

    def change(self):
        how = self.chance.choice(["edit", "edit", "add", "delete", "move", "close", "close", "open", "mount"])
        directories = [path for path in self.paths() if path.is_dir() and path not in self.mounts] or [self.top]
        movable = [path for path in self.paths() if not any(mount.is_relative_to(path) for mount in self.mounts)]
        directory, path = self.chance.choice(directories), self.chance.choice(movable or [None])
        print(" ", how, path, directory)
        if how == "open":
            while self.mounts:
                unmount(self.mounts.pop())
            run("chmod", "-R", "a+rX", self.top)
        elif how == "add" or path is None:
            self.write(directory / f"new{next(self.numbers)}" / self.chance.choice([".", "f"]))
        elif how == "edit":
            for file in (path, *path.rglob("*")):
                self.write(file) if file.is_file() else None
        elif how == "delete":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        elif how == "move" and not directory.is_relative_to(path):
            path.rename(directory / f"moved{next(self.numbers)}")
        elif how == "close":
            path.chmod(self.chance.choice([0o700, 0o711, 0o744]) if path.is_dir() else 0o600)
        elif how == "mount" and directory in movable:
            run("mount", "-t", "tmpfs", "tmpfs", directory)
            self.mounts.append(directory)
            self.write(directory / "beyond")


class Answers:
    def __init__(self, repo, site, folder):
        self.repo, self.site, self.outs = repo, site, (folder / f"out{number}" for number in itertools.count())

    def restored(self, snapshot, below, *options):
        out = next(self.outs)
        result = self.repo("restore", snapshot, out, *options, code=None)
        print("   ", snapshot, options, result.code, result.stderr)
        return result.code, files_in(out / below)

    def dumped(self, path):
        out = next(self.outs)
        result = self.repo("dump", "latest", path, "--tar", "--target", out, code=None)
        print("    dump", result.code, result.stderr)
        if not out.exists():
            return result.code, {}
        with tarfile.open(out) as archive:
            return result.code, {os.path.relpath(each.name, path or "."): file.read()
                                 for each in archive if (file := archive.extractfile(each))}

    def judge(self, path, state):
        """`state` is that of the project with this path, if there is one. Returns the exit code of its restore."""
        print("  asks for", path)
        answers = [self.restored(f"latest:/{path}", "."), self.dumped(path)]
        if path:
            spelled = self.site.chance.choice([path, self.site.top / path])
            answers.append(self.restored("latest", path, "--path", spelled))
        if path and state:
            answers.append(self.restored("latest", path, "--project", f"/{path}"))
        code, files = answers[0]
        assert [each for each, _ in answers] == [code] * len(answers) and all(each == files for _, each in answers)
        explained = self.repo.json("explain", self.site.top / path)[0]
        print("   ", explained["state"], explained["text"])
        has_mount = any(mount.is_relative_to(self.site.top / path) for mount in self.site.mounts)
        assert (explained["state"] == "saved") == (code == 0 and not has_mount)
        if code == 0 or (path and state == "proved"):
            assert code == 0 and files == self.site.truth(path) and (files or not has_mount)
        # A project that has lacked something for a night or two is still saved as of an earlier one.
        assert code != 0 or not path or state in (None, *SAFE) or not files
        return code

    def projects(self, night):
        result = self.repo("projects", "--all", "--json", code=None)
        lines = {line["path"]: line for line in result.lines("project")}
        states = {path: line["state"] for path, line in lines.items()}
        print("  ", states)
        assert (result.code == 0) == all(state in SAFE for state in states.values())
        counts = collections.Counter(state for path, state in states.items() if path or state not in SAFE)
        gauges = re.findall(r'^sheaf_projects\{.*state="(\w+)"\} (\d+)', self.repo("metrics").stdout, re.MULTILINE)
        assert +collections.Counter({state: int(count) for state, count in gauges}) == counts
        assert {state: count for state, count in night["projects"].items() if count and state != "vanished"} == counts
        lost = self.restored("latest", "~lost", "--with-lost")[1]
        of_the_rest = {name.split("/")[0] for name in lost if name.split("/")[1] == "misc"}
        assert lines[""]["waits_in_lost"] or not any(name.endswith(night["base"]) for name in of_the_rest)
        return states


@pytest.mark.parametrize("seed", SEEDS)
def test_all_commands_agree_on_what_is_saved_and_are_right(owned, open_folder, tmp_path, seed):
    chance = random.Random(seed)
    disk = owned(Local, "tmpfs", open_folder / "disk")
    try:
        site = Site(disk.path / "site", chance)
        repo = owned(Sheaf, disk.path / "repo")
        user = owned(Sheaf, repo.location, {"XDG_CACHE_HOME": str(disk.path / "cache")}, AS_NOBODY)
        user.init()
        answers, base = Answers(repo, site, tmp_path), "none"
        for _ in range(4):
            for _ in range(chance.randint(1, 4)):
                site.change()
            cut = ("--stop-at", "1s", "--max-rate", "64K") if chance.random() < 0.25 else ()
            run("chown", "-R", f"{NOBODY}:{NOBODY}", repo.path)
            result = user("backup", site.top, *SMALL, "--projects", "/p/*", *cut, "--json", code=None)
            print("backup", cut, result.code, result.stderr)
            night = {**result.summary, "base": base}
            if not night.get("snapshot"):
                assert result.code != 0
                continue
            base, states = night["snapshot"], answers.projects(night)
            code = answers.judge("", None)
            assert (result.code == 0) == (night["verdict"] == "complete")
            assert (code == 0) == (result.code == 0) or not site.truth("")
            is_open = all(path.stat().st_mode & 5 == (5 if path.is_dir() else 4) for path in site.paths())
            assert result.code == 0 or cut or site.mounts or not is_open
            paths = [os.path.relpath(path, site.top) for path in site.paths()]
            for path in dict.fromkeys([*filter(states.get, paths), *chance.sample(paths, min(len(paths), 3))]):
                answers.judge(path, states.get(path))
    finally:
        disk.stop()


@pytest.mark.parametrize("lost", ["misc/f", "p/loose", "p/a/f"])
def test_lost_files_of_no_project_are_listed_as_those_of_the_rest(owned, open_folder, lost):
    site = Site(open_folder / "site", random.Random(1))
    write(site.top / "p/loose")
    run("chown", NOBODY, open_folder)
    user = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    user.init()
    (site.top / "closed").mkdir(0o700)
    user.backup(site.top, *SMALL, "--projects", "/p/*", code=3)
    (site.top / lost).rename(site.top / "closed/file")
    user.backup(site.top, *SMALL, "--projects", "/p/*", code=3)
    lines = user("projects", "--all", "--json", code=None).lines("project")
    assert ("" in [line["path"] for line in lines if line["waits_in_lost"]]) == (lost != "p/a/f")
