"""Random users, groups and ACLs over several nights. The kernel says who could read what in the source.

SHEAF_SEEDS sets how many seeds run, from SHEAF_FIRST_SEED on.
"""

import itertools
import os
import random
import shutil

import pytest

from browse import test_dump_and_mount
from browse.test_dump_and_mount import needs_fuse
from browse.test_through_time import ONE_JOB, short_night
from mounts import Bound, needs_root
from programs import run, wait_until
from restore.scenes import Remote, as_user
from restore.test_restore_seeded import SEEDS
from restore.test_restore_seeded_users import LOGINS, USERS, draw_rights

pytestmark = [needs_fuse, needs_root]
public, mount = test_dump_and_mount.public, test_dump_and_mount.mount


def files_in(top):
    return sorted(path for path in top.rglob("f*") if path.is_file())


def version_in(path):
    return tuple(path.read_text().split())


def versions_read(paths, login):
    """Each is a pair: the file, which stays the same through moves and edits, and its version."""
    return {tuple(line.split()) for line in run(*as_user(*login), "cat", *paths, code=None).stdout.splitlines()}


class Site:
    """`away` is closed to all, and in no source. `home` may be a source of its own."""

    def __init__(self, folder, chance):
        self.top, self.away, self.chance, self.numbers = folder / "top", folder / "away", chance, itertools.count()
        self.home = self.top / "home"
        self.away.mkdir(0o700)
        for directory in (self.top, self.home):
            directory.mkdir(0o755)
        self.ever = {login: set() for login in LOGINS}
        self.owners = set()
        for _ in range(8):
            self.make_directory(None)
        for _ in range(24):
            self.make_file(None)
        self.look()

    def directories(self):
        return [self.top, self.home, *sorted(self.top.rglob("d*"))]

    def new_path(self, kind, outside=None):
        places = [each for each in self.directories() if outside not in (each, *each.parents)]
        return self.chance.choice(places) / f"{kind}{next(self.numbers)}"

    def give_first_rights(self, path):
        path.chmod(0o755) if self.chance.random() < 0.5 else self.draw_rights(path)

    def draw_rights(self, path):
        run("setfacl", "-b", path)
        draw_rights(path, self.chance)

    def make_directory(self, _):
        (path := self.new_path("d")).mkdir()
        self.give_first_rights(path)

    def make_file(self, _, path=None):
        (path := path or self.new_path("f")).write_text(f"{next(self.numbers)} 0\n")
        self.give_first_rights(path)

    def edit(self, path):
        if path.is_file():
            path.write_text(f"{version_in(path)[0]} {next(self.numbers)}\n")

    def edit_in_private(self, path):
        """Only the old version was ever open."""
        path.chmod(0o700)
        for file in files_in(path) if path.is_dir() else [path]:
            self.edit(file)

    def open_up(self, path):
        path.chmod(0o755)

    def give_away(self, path):
        os.chown(path, self.chance.choice(USERS), -1)

    def move(self, path):
        path.rename(self.new_path(path.name[0], outside=path))

    def move_away(self, path):
        path.rename(self.away / str(next(self.numbers)))

    def link(self, path):
        if path.is_file():
            os.link(path, self.new_path("f"))

    def delete(self, path):
        shutil.rmtree(path) if path.is_dir() else path.unlink()

    def save_anew(self, path):
        if path.is_file():
            path.unlink()
            self.make_file(None, path)

    def work(self):
        deeds = [self.make_directory, self.make_file, self.draw_rights, self.draw_rights, self.edit, self.open_up,
                 self.edit_in_private, self.give_away, self.move, self.move, self.move_away, self.link, self.delete,
                 self.save_anew, self.save_anew]
        for deed in self.chance.choices(deeds, k=10):
            path = self.chance.choice([*files_in(self.top), *self.directories()[2:] * 2])
            print(" ", deed.__name__, path)
            deed(path)
        if self.chance.random() < 0.15:
            self.draw_rights(self.chance.choice([self.top, self.home]))
        self.look()

    def look(self):
        files = files_in(self.top)
        self.now = {login: versions_read(files, login) for login in LOGINS}
        self.owners |= {(version_in(path)[0], path.stat().st_uid) for path in files}
        for login in LOGINS:
            self.ever[login] |= self.now[login]

    def of_others(self, versions, login):
        """Whoever has owned a file may read it."""
        return {version for version in versions if (version[0], login[0]) not in self.owners}


@pytest.mark.parametrize("seed", SEEDS)
def test_nobody_reads_through_a_shared_mount_what_the_source_kept_from_them(repo, public, mount, request, seed):
    """The seed decides whether all of the source, its `home`, or nothing is on a mount without lasting ids."""
    chance = random.Random(seed)
    (real := public / "real").mkdir(0o755)
    site, top = Site(real, chance), real / "top"
    if seed % 3 > 0:
        request.addfinalizer((remote := Remote(public / "remote", real, True)).stop)
        top = remote.path / "top"
    if seed % 3 == 1:
        (top := public / "bound").mkdir()
        for original, place in ((site.top, top), (remote.path / "top/home", top / "home")):
            request.addfinalizer(Bound(public, original, place).stop)

    def night(root, name, *options):
        print("night of", root, name, options)
        uncapped = (*ONE_JOB, "--max-ops", 0, "--max-rate", 0)
        command = (root, "--name", name, "--cross-mounts", *uncapped, *options)
        return repo.backup(*command)["snapshot"]

    def check(newest, is_last=False):
        """All that is read stays in the kernel's cache, for the next user and the next night."""
        wait_until((shown / newest).exists, "the new snapshot")
        paths = files_in(shown)
        for login in LOGINS:
            read = site.of_others(versions_read(paths, login), login)
            assert read <= site.ever[login], login
            assert not is_last or {file for file, _ in read} <= {file for file, _ in site.now[login]}, login

    first = night(top, "top")
    shown = mount("--allow-other") / "ids"
    check(first)
    for kind in chance.choices(["top", "top", "inner", "renamed", "cut"], k=2):
        site.work()
        if kind == "cut":
            print("cut night")
            short_night(repo, top, chance, "--name", "top", "--cross-mounts")
        else:
            check(night(top / "home" if kind == "inner" else top, kind))
    site.work()
    check(newest := night(top, name := chance.choice(["top", "top", "last"])), is_last=True)
    for login in LOGINS:
        assert versions_read(files_in(shown / newest), login) >= site.now[login], login
    if seed % 2 == 0:
        # As a view of the same disk would show it, from a time when all was open.
        run("setfacl", "-Rb", site.top)
        run("chmod", "-R", "a+rX", site.top)
        check(night(top, name, "--time", "2020-01-01"), is_last=True)
