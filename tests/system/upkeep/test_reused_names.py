"""A file that has moved out of sight keeps a copy, whatever has taken its name or its id."""

import os
import shutil

import pytest

from mounts import NOBODY, Bound, Local, needs_root
from odd_sources import Quirky
from sources.test_lasting_ids import Image
from trees import write

pytestmark = needs_root

SMALL = ("--jobs", 1, "--walkers", 1)
PLAIN_USER = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]


def night(repo, tree, code):
    """Returns an archive of each snapshot that `forget` then leaves."""
    repo.backup(tree, "--cross-mounts", *SMALL, code=code)
    repo("forget", "--keep-last", 1)
    return [repo("dump", "--with-lost", line["id"], code=None).out for line in repo.json("snapshots")]


def close(directory):
    (directory / "deep").mkdir(parents=True)
    os.chown(directory, NOBODY, NOBODY)
    directory.chmod(0o700)


@pytest.mark.parametrize("nights_between", [0, 1])
def test_where_ids_go_by_path(repo, owned, tmp_path, nights_between):
    repo.prefix = PLAIN_USER
    mock = owned(Quirky, "lookup-numbers")
    tree = write(tmp_path / "tree/still").parent
    (tree / "remote").mkdir()
    owned(Bound, mock.path, tree / "remote")
    close(tree / "closed")
    write(mock.shown / "still")  # or it would look like a bare mount point
    thesis = write(mock.shown / "thesis", b"years of work")
    night(repo, tree, 3)
    shutil.move(thesis, tree / "closed/deep")
    for _ in range(nights_between):
        night(repo, tree, 3)
    write(thesis, b"another")
    for _ in range(2):
        (tree / "closed").touch()
        [archive] = night(repo, tree, 3)
        assert b"years of work" in archive
    (tree / "closed").chmod(0o755)
    [archive] = night(repo, tree, 0)
    assert archive.count(b"years of work") == 1


def test_where_an_image_is_built_again(repo, owned, tmp_path):
    repo.prefix = PLAIN_USER
    tree = write(tmp_path / "tree/still").parent
    close(tree / "closed")
    for name in ("first-file", "other-file"):
        image = owned(Image, tree / "image", name)
        for _ in range(2):
            assert b"first-file" in night(repo, tree, 3)[-1]
            assert ("~lost" in repo("ls", "--with-lost", "latest").stdout) == (name == "other-file")
        image.stop()


@pytest.mark.parametrize("name", ["data", "renamed"])
def test_beneath_a_mount_that_is_crossed(repo, owned, tmp_path, name):
    tree = write(tmp_path / "tree/still").parent
    write(tree / "data/thesis", b"years of work")
    night(repo, tree, 0)
    write(owned(Local, "tmpfs", (tree / "data").rename(tree / name)).path / "stray")
    for _ in range(3):
        before, _ = night(repo, tree, None)
        assert b"years of work" in before


def test_a_night_from_a_list_keeps_a_directory_that_is_renamed_and_then_covered(repo, owned, tmp_path):
    repo.prefix = PLAIN_USER
    tree = write(tmp_path / "tree/still").parent
    write(tree / "data/thesis", b"years of work")
    repo.backup(tree, "--changes", write(tmp_path / "list", b"from 0\nend 1\n"), *SMALL)
    owned(Local, "tmpfs", (tree / "data").rename(tree / "renamed"))
    changes = write(tmp_path / "list", b"from 1\nlook data\nlook renamed\nend 2\n")
    assert repo.backup(tree, "--changes", changes, *SMALL, code=3)["mode"] == "list"
    assert b"renamed/thesis" in repo.paths()
