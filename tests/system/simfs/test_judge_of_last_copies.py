"""The judge passes what a night with errors keeps and drops by right, and no fault that is planted among that."""

import itertools
from pathlib import Path

import pytest

from programs import simfs
from simfs_tools import findings, judge, mounted
from trees import write

LIAR = Path(__file__).parents[1] / "lying_sheaf.py"


class Site:
    def __init__(self, repo, filesystem, folder):
        self.repo, self.filesystem = repo, filesystem
        self.mounts = (folder / f"mount-{number}" for number in itertools.count())

    def changing(self):
        simfs("set", self.filesystem, "--heal")
        return mounted(self.filesystem, next(self.mounts))

    def night(self, *options, directories=(), files=()):
        """Only these fail. The judge must pass the snapshot. Returns its paths."""
        simfs("set", self.filesystem, "--heal")
        for option, paths in (("--fail-file", files), ("--fail-directory", directories)):
            for path in paths:
                simfs("set", self.filesystem, option, path)
        code = 3 if directories or files else 0
        self.snapshot = self.repo.backup(self.filesystem, "--jobs", 1, "--walkers", 1, *options, code=code)["snapshot"]
        judge(self.repo, self.filesystem)
        return {path.decode() for path in self.repo.paths()}

    def caught(self, lie, about=None):
        env = {**self.repo.env, "LIE": lie, "LIE_ABOUT": about or self.snapshot}
        return findings(simfs("judge", self.filesystem, "--sheaf", LIAR, env=env, code=None).summary) - {"count"}


@pytest.fixture
def site(sheaf, simfs_up, tmp_path):
    sheaf.env["SHEAF_NO_ENCRYPTION"] = "1"
    sheaf("init", "--no-encryption")
    return Site(sheaf, simfs_up("--preset", "empty"), tmp_path)


@pytest.mark.parametrize("file", ["moved", "moved/file"])
def test_what_was_kept_at_a_place_that_it_had_left_stays_until_its_new_one_can_be_read(site, file):
    with site.changing() as root:
        write(root / "from" / file, b"x")
        (root / "to").mkdir()
    site.night()
    with site.changing() as root:
        (root / "from/moved").rename(root / "to/moved")
    for _ in range(2):
        assert f"from/{file}" in site.night(directories=["from", "to"])
    assert site.caught("lose_file") == {"lost"}
    for _ in range(2):
        assert site.night(directories=["to"]) == {"from", "to"}
        assert site.caught("no_lost") == {"lost"}
    assert f"to/{file}" in site.night()


@pytest.mark.parametrize("mode", [(), ("--full",)])
def test_a_new_directory_that_fails_may_have_what_its_path_had(site, mode):
    with site.changing() as root:
        write(root / "d/file", b"first")
        (root / "link").hardlink_to(write(root / "d/below/linked", b"second"))
        (root / "closed").mkdir()
    before = site.night()
    with site.changing() as root:
        (root / "d").rename(root / "closed/d")
        (root / "d").mkdir()
    for options in (mode, ()):
        assert site.night(*options, directories=["d", "closed"]) == before
    site.night()


def test_faults_among_what_a_directory_has_inherited(site):
    with site.changing() as root:
        write(root / "d/file", b"first")
        (root / "link").hardlink_to(write(root / "d/linked", b"second"))
        (root / "closed").mkdir()
    site.night()
    with site.changing() as root:
        (root / "d").rename(root / "closed/d")
        (root / "d").mkdir()
    site.night(directories=["d", "closed"])
    for lie, kinds in [("mode", {"torn"}), ("version", {"torn"}), ("double_name", {"doubled"}),
                       ("misplace", {"stray", "torn"}), ("stand_in", {"stray"})]:
        assert site.caught(lie) == kinds, lie
    assert site.caught("silence", '"path":"d"') == {"stray", "torn"}
    assert site.caught("silence", '"path":"d/linked"') == {"stale"}


def test_only_a_directory_that_failed_and_is_removed_may_still_be_listed_as_unread(site):
    """Sheaf says so of one that is removed during the run, before it is listed again."""
    with site.changing() as root:
        for name in ("removed", "healed", "sound", "closed"):
            (root / name).mkdir()
    site.night(directories=["removed", "healed"])
    ids = {line["path"]: line["id"] for line in site.repo("ls", "latest", "--json").lines("entry")}
    with site.changing() as root:
        for name in ("removed", "sound"):
            (root / name).rmdir()
    site.night("--rescan", directories=["closed"])
    verdicts = [site.caught("unlisted", ids[name]) for name in ("removed", "healed", "sound")]
    assert verdicts == [set(), {"excuse"}, {"excuse"}]
    site.night("--rescan", directories=["closed"])
    assert site.caught("unlisted", ids["removed"]) == {"excuse"}


def test_a_last_copy_may_not_be_closed_to_others(site):
    with site.changing() as root:
        write(root / "d/file", b"x").chmod(0o644)
        (root / "closed").mkdir()
    site.night(directories=["closed"])
    assert site.caught("closed") == {"attributes"}
    site.night("--full", files=["d/file"])
    assert site.caught("closed") == {"attributes"}
    site.night("--rescan", directories=["d"], files=["d/file"])
    site.night("--full", files=["d/file"])
    assert (site.caught("closed"), site.caught("mode")) == ({"attributes"}, {"attributes"})


def test_each_link_of_an_unread_file_may_have_the_copy_of_its_path(site):
    with site.changing() as root:
        for name in "ab":
            write(root / name, name.encode())
    site.night()
    with site.changing() as root:
        for name in "ab":
            (root / name).unlink()
        (root / "b").hardlink_to(write(root / "a", b"new"))
    assert site.night(files=["a"]) == {"a", "b"}
    assert (site.caught("stand_in"), site.caught("double_stand_in")) == ({"stray"}, {"doubled"})
    site.night()


def test_an_unread_file_in_a_new_directory_may_have_the_copy_of_its_path(site):
    with site.changing() as root:
        write(root / "d/file", b"first")
    site.night()
    with site.changing() as root:
        (root / "d/file").unlink()
        (root / "d").rmdir()
        write(root / "d/file", b"the second")
    site.night(files=["d/file"])
    assert site.repo("dump", "latest", "d/file", code=3).out == b"first"
    assert site.caught("mode") == {"torn"}
