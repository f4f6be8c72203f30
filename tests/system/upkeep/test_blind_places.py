"""`forget` keeps the last copy of what may have moved to where a backup cannot look."""

import datetime
import os
import shutil

import pytest

from event_clock import hurried
from mounts import NOBODY, Local, needs_root
from odd_sources import Quirky, held_at
from restore.scenes import Remote
from trees import write

pytestmark = needs_root

SMALL = ("--jobs", 1, "--walkers", 1)
PLAIN_USER = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]


class Site:
    def __init__(self, repo, tree):
        self.repo, self.tree = repo, tree
        for name in ("project/thesis", "closed/a", "other/b", *(f"files/{number}" for number in range(9))):
            write(tree / name, b"text")
        repo.prefix = PLAIN_USER

    def close(self, name, mode=0o700):
        os.chown(self.tree / name, NOBODY, NOBODY)
        (self.tree / name).chmod(mode)

    def open(self, name):
        (self.tree / name).chmod(0o755)

    def move(self, name, to):
        (self.tree / name).rename(self.tree / to)

    def night(self, *options, code=3):
        return self.repo.backup(self.tree, "--name", "home", *SMALL, *options, code=code)["snapshot"]

    def forget(self, *options, code=0):
        """Returns what stays beside the newest."""
        lines = self.repo.json("forget", "--keep-last", 1, *options, code=code)
        return [line["id"] for line in lines if line.get("action") == "keep"][:-1]

    def copies(self, path="project/thesis"):
        """The contents that the snapshots have for it, also in ~lost."""
        return {self.repo("dump", "--with-lost", line["id"], name).out for line in self.repo.json("snapshots")
                for name in self.repo("ls", "-R", "--with-lost", line["id"]).stdout.split() if name.endswith(path)}


@pytest.fixture
def site(owned, repo):
    site = Site(repo, owned(Local, "ext4").path / "tree")
    site.close("closed")
    site.close("other")
    return site


def days_ago(days):
    return "--time", datetime.date.today() - datetime.timedelta(days)


@pytest.mark.parametrize("way", ["changed", "new", "unsearchable", "full", "mount"])
def test_the_night_before_stays_until_the_place_is_listed(owned, site, way):
    before = site.night()
    if way in ("changed", "full"):
        place = "closed"
    else:
        place = "new"
        (site.tree / place).mkdir()
    site.move("project", f"{place}/project")
    if way == "mount":
        cover = owned(Local, "tmpfs", site.tree / place)
    elif place == "new":
        site.close(place, 0o744 if way == "unsearchable" else 0o700)
    for _ in range(2):
        site.night(*["--full"] * (way == "full"))
        assert site.forget() == [before] * (way == "mount") and site.copies() == {b"text"}
    cover.stop() if way == "mount" else site.open(place)
    site.night()
    assert site.forget() == []
    assert site.repo("dump", "latest", f"{place}/project/thesis").out == b"text"


@pytest.mark.parametrize("way", ["deeper", "onwards", "with its place"])
def test_the_doubt_follows_to_the_next_blind_place(site, way):
    site.night()
    site.move("project", "closed/project")
    site.night()
    if way == "deeper":
        site.close("closed/project")
    site.open("closed")
    if way != "deeper":
        site.move("closed/project" if way == "onwards" else "closed", "other/moved")
    site.night()
    site.forget()
    assert site.copies() == {b"text"}


@hurried
def test_a_cut_night_between_the_move_and_the_drop_hides_nothing(site):
    for number in range(400):
        (site.tree / f"slow/{number % 20}/{number}").mkdir(parents=True)
    site.night()
    site.move("project", "closed/project")
    site.night("--stop-at", "8s", "--max-ops", 40, code=4)
    site.night("--max-ops", 0)
    site.night()
    site.forget()
    assert site.copies() == {b"text"}


def test_a_blind_place_that_stands_still_keeps_nothing(owned, site):
    mounted = owned(Local, "tmpfs", site.tree / "mounted").path
    site.night()
    shutil.rmtree(site.tree / "project")
    write(mounted / "new")
    site.close(write(site.tree / "unreadable").name)
    site.night()
    assert site.forget() == []
    write(site.tree / "closed/new")
    site.night()
    assert site.forget() == []


@pytest.mark.parametrize("way", ["closed", "closed/below", "with its directory", "saved over", "full", "one by one"])
def test_a_file_that_lives_on_by_a_link_out_of_sight_keeps_its_last_night(site, way):
    thesis = site.tree / "project/thesis"
    hidden = write(site.tree / "closed/below/other").parent if way == "closed/below" else site.tree / "closed"
    if way == "one by one":
        os.link(thesis, site.tree / "files/second")
    site.night()
    os.link(thesis, hidden / "link")
    if way == "one by one":
        (site.tree / "files/second").unlink()
    site.night()
    site.night()
    if way == "saved over":
        write(site.tree / "project/new", b"another").rename(thesis)
    else:
        shutil.rmtree(thesis.parent) if way == "with its directory" else thesis.unlink()
    site.night(*["--full"] * (way == "full"))
    site.night()
    assert site.forget("--prune") == [] and b"text" in site.copies()
    site.open("closed")
    site.open("other")
    site.night(code=0)
    assert site.forget() == []


def test_a_link_that_is_made_behind_the_walk_counts_too(site):
    """The night has the file with one link, and the closed directory as the new link has left it."""
    site.move("project/thesis", "thesis")
    (site.tree / "project/deep").mkdir()
    site.move("closed", "project/deep/closed")
    with held_at(site.tree / "project/deep", site.repo, site.tree, "--name", "home") as backup:
        os.link(site.tree / "thesis", site.tree / "project/deep/closed/link")
    backup.wait(code=3)
    (site.tree / "thesis").unlink()
    site.night()
    site.forget()
    assert site.copies("thesis") == {b"text"}


def test_where_ids_go_by_path_a_linked_file_that_is_saved_over_keeps_its_last_night(owned, repo):
    mock = owned(Quirky, "lookup-numbers")
    site = Site(repo, mock.shown)
    site.tree = mock.path
    (mock.shown / "mounted").mkdir()
    owned(Local, "tmpfs", site.tree / "mounted")
    os.link(mock.shown / "project/thesis", mock.folder / "out of sight")
    site.night(code=0)
    last = site.night(code=0)
    write(mock.shown / "project/new", b"another").rename(mock.shown / "project/thesis")
    site.night(code=0)
    assert site.forget() == [last]


def test_links_that_all_were_in_sight_keep_nothing(site):
    os.link(site.tree / "project/thesis", site.tree / "files/second")
    site.night()
    (site.tree / "project/thesis").unlink()
    site.night()
    (site.tree / "files/second").unlink()
    site.night()
    assert site.forget() == []


@pytest.mark.parametrize("excludes", [False, True])
def test_too_many_blind_places_to_name_keep_it_until_none_is_left(site, excludes):
    before = site.night()
    site.move("project", "closed/project")
    for number in range(300):
        (site.tree / "many" / str(number)).mkdir(parents=True)
        site.close(f"many/{number}")
    site.night(*["--exclude", "/files/0"] * excludes)  # which ~lost does not hold
    shutil.rmtree(site.tree / "many")
    site.night()
    assert site.forget() == [before] * excludes and site.copies() == {b"text"}
    site.open("closed")
    site.open("other")
    site.night(code=0)
    assert site.forget() == []


def test_a_closed_directory_that_changes_daily_costs_one_snapshot_and_one_question_a_month(site):
    site.night(*days_ago(41))
    for number, days in enumerate((40, 35, 28, 20, 2)):
        site.move(f"files/{number}", f"closed/{number}")
        last = site.night(*days_ago(days))
        assert site.forget() == []
    site.night(*days_ago(1))
    assert site.forget(code=3) == [last] and site.copies("files/0")
    assert "--force --source home" in site.repo("forget", "--keep-last", 1, "--prune", code=3).stderr
    assert site.forget("--force", "--source", "home") == []
    site.night()
    assert site.forget() == [] and site.copies("files/2")


@pytest.mark.parametrize("way", ["unreadable", "covered"])
def test_what_has_left_lost_by_its_age_is_followed_to_the_next_blind_place(owned, site, way):
    site.night(*days_ago(41))
    site.move("project", "closed/project")
    for days in (40, 3, 2):
        site.night(*days_ago(days))
    site.open("closed")
    site.open("other")
    site.close("closed/project/thesis") if way == "unreadable" else owned(Local, "tmpfs", site.tree / "closed/project")
    site.night(code=None)
    assert site.forget(code=3) and site.copies() == {b"text"}


def test_a_directory_that_a_marker_leaves_out_is_no_blind_place(site):
    for name in ("closed", "other"):
        site.open(name)
    for number in range(4):
        write(site.tree / f"runs/{number}/result", b"text")
    for number in range(4):
        site.night("--exclude-if-present", ".nobackup", code=0)
        write(site.tree / f"runs/{number}/.nobackup")
    assert site.forget() == []


@pytest.mark.parametrize("name", ["free", "saved", "unread"])
def test_where_ids_go_by_path_an_unreadable_file_that_takes_another_name_keeps_a_copy(owned, repo, tmp_path, name):
    site = Site(repo, owned(Remote, tmp_path / "disk", has_ctime=True).path)
    write(site.tree / "project/saved", b"another")
    write(site.tree / "project/unread", b"never read")
    site.close("project/unread", 0o600)
    before = site.night()
    site.close("project/thesis", 0o600)
    site.move("project/thesis", f"project/{name}")
    site.night()
    assert site.forget() == [before]


@pytest.mark.parametrize("way", ["changed", "hidden"])
@pytest.mark.parametrize("is_reused", [False, True])
def test_where_ids_go_by_path_an_unread_file_that_moves_again_keeps_a_copy(owned, repo, tmp_path, way, is_reused):
    site = Site(repo, owned(Remote, tmp_path / "disk", has_ctime=True).path)
    before = site.night(code=0)
    site.close("project/thesis", 0o600)
    site.move("project/thesis", "project/second")
    site.night()
    assert site.forget() == [before]
    if way == "changed":
        (site.tree / "project/second").write_bytes(b"a longer text")
        site.move("project/second", "project/third")
    else:
        site.close("closed")
        site.night()
        site.move("project/second", "closed/third")
    if is_reused:
        write(site.tree / "project/second", b"another")
    site.night()
    assert before in site.forget()
