"""`~lost`, through the commands."""

import os

import pytest

from mounts import NOBODY, needs_root, unmount
from programs import wait_until
from trees import flip, write

pytestmark = needs_root

SMALL = ("--jobs", 1, "--walkers", 1)
PLAIN_USER = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]
THESIS = os.urandom(5 << 20)


@pytest.fixture
def tree(repo, tmp_path):
    """Its project has moved into a directory that cannot be listed, and only ~lost still has the thesis."""
    tree = tmp_path / "tree"
    write(tree / "project/thesis", THESIS)
    os.link(tree / "project/thesis", tree / "project/link")
    for name in ("closed/a", *(f"files/{number}" for number in range(9))):
        write(tree / name, b"text")
    os.chown(tree / "closed", NOBODY, NOBODY)
    (tree / "closed").chmod(0o700)
    (tree / "project").chmod(0o750)
    repo.prefix = PLAIN_USER
    first = repo.backup(tree, "--name", "home", *SMALL, code=3)["snapshot"]
    (tree / "project").rename(tree / "closed/project")
    assert repo.backup(tree, "--name", "home", *SMALL, code=3)["lost"] == 1
    repo.prefix = []
    repo("forget", first, "--force")
    return tree


def test_it_outlasts_a_prune_and_a_copy_and_is_restored_only_when_asked_for(repo, tree, tmp_path):
    repo("prune", *SMALL)
    repo("check", "--read-data", *SMALL)
    assert "~lost" not in repo("ls", "-R", "latest").stdout
    assert "/project/thesis" in repo("ls", "-R", "--with-lost", "latest", "~lost").stdout
    assert "--with-lost" in repo("explain", tree / "project/thesis", code=None).stdout
    assert "--with-lost" in repo("restore", "latest", tmp_path / "a", code=3).stderr
    assert sorted(os.listdir(tmp_path / "a")) == ["closed", "files"]
    assert "--with-lost" not in repo("restore", "latest", tmp_path / "b", "--path", "files").stderr
    repo("restore", "latest", tmp_path / "c", "--with-lost", *SMALL, code=3)
    repo("init", "--repo", tmp_path / "copy")
    repo("copy", "--to", tmp_path / "copy", *SMALL)
    repo("restore", "latest", tmp_path / "d", "--with-lost", "--path", "project", "--repo", tmp_path / "copy")
    for target in "cd":
        (project,) = (tmp_path / target).glob("~lost/*/project")
        assert (project / "thesis").read_bytes() == THESIS and (project / "link").samefile(project / "thesis")
        assert [path.stat().st_mode & 0o777 for path in (project, project.parents[1])] == [0o750, 0o700]

    (tree / "closed").chmod(0o755)
    repo.prefix = PLAIN_USER
    summary = repo.backup(tree, "--name", "home", *SMALL)
    assert summary["lost"] == 0 and summary["bytes_stored"] < len(THESIS) / 2


def test_check_finds_damage_in_it_and_the_next_night_gives_that_up(repo, tree):
    flip(max((repo.path / "packs").glob("*/*"), key=os.path.getsize))
    assert "/project/" in repo("check", "--read-data", *SMALL, code=None).stdout
    repo.prefix = PLAIN_USER
    assert repo.backup(tree, "--name", "home", *SMALL, code=3)["lost"] == 0


def test_a_restore_names_a_damaged_file_of_it_by_its_path(repo, tree, tmp_path):
    flip(max((repo.path / "packs").glob("*/*"), key=os.path.getsize))
    remarks = repo("restore", "latest", tmp_path / "a", "--with-lost", "--json", *SMALL, code=None).lines("remark")
    assert any(line["path"].startswith("~lost/") and "/project/" in line["path"] for line in remarks), remarks


def test_a_drill_draws_from_it(repo, tree):
    assert repo("verify", "latest", "--json", *SMALL).summary["bytes_read"] > len(THESIS)
    flip(max((repo.path / "packs").glob("*/*"), key=os.path.getsize))
    assert "~lost/" in repo("verify", "latest", *SMALL, code=1).stdout


def test_whoever_asks_for_a_path_that_only_it_has_is_told(repo, tree, tmp_path):
    for command in (("restore", "latest", tmp_path / "a", "--path", "project/thesis"),
                    ("restore", "latest:project", tmp_path / "a"), ("versions", tree / "project/thesis")):
        assert "--with-lost" in repo(*command, code=1).stderr
    assert "lost" not in repo("versions", "project/other", code=1).stderr
    assert not (tmp_path / "a").exists()


def test_a_mount_never_shows_it(repo, tree, tmp_path):
    (point := tmp_path / "mount").mkdir()
    mount = repo.start("mount", point)
    try:
        wait_until(point.is_mount, "the mount")
        (root,) = {path.parent.resolve() for path in point.rglob("files")}
        assert sorted(os.listdir(root)) == ["closed", "files"] and not os.path.lexists(root / "~lost")
    finally:
        mount.kill()
        unmount(point)


def test_an_erasure_finds_it_by_its_old_path(repo, tree):
    repo("erase", "--source", "home", "--path", "project", "--reason", "ticket", *SMALL)
    assert "thesis" not in repo("ls", "-R", "--with-lost", "latest").stdout
    repo.prefix = PLAIN_USER
    assert repo.backup(tree, "--name", "home", *SMALL, code=3)["lost"] == 0
    repo("prune", *SMALL)
    repo("check", *SMALL)
    assert sum(map(os.path.getsize, (repo.path / "packs").glob("*/*"))) < len(THESIS) / 10


def test_keep_lost_lengthens_the_wait_and_cannot_shorten_it(repo, tmp_path):
    tree = tmp_path / "tree"
    write(tree / "project/thesis", b"text")
    (tree / "closed").mkdir(0)
    repo.prefix = PLAIN_USER
    for wrong in ("29d", "0", "1m", "forever"):
        assert "30d or more" in repo("backup", tree, "--keep-lost", wrong, code=2).stderr

    def lost_on(day):
        return repo.backup(tree, "--time", f"2020-{day}", "--keep-lost", "10w", *SMALL, code=3)["lost"]
    assert lost_on("01-01") == 0
    (tree / "project/thesis").rename(tree / "closed/thesis")
    assert [lost_on(day) for day in ("01-02", "03-01", "03-20", "03-21")] == [1, 1, 1, 0]
