"""Two objects that a server shows with one inode number."""

import os

import pytest

from mounts import needs_root
from odd_sources import FEW, Quirky, assert_restores_as, fill, held_at, listed
from trees import write

pytestmark = needs_root


@pytest.fixture
def mock(owned):
    return owned(Quirky, "stable-ids", "twins")


def share_number(owner, *others):
    for other in others:
        os.setxattr(other, "user.number", str(owner.stat().st_ino).encode())


def restored_files(repo, mock):
    """Each must have the bytes of its original."""
    copy = repo.folder / f"copy-{len(repo.json('snapshots'))}"
    repo("restore", "latest", copy, *FEW, code=3)
    files = {path.relative_to(copy) for path in copy.rglob("*") if path.is_file()}
    for file in files:
        assert (copy / file).read_bytes() == (mock.shown / file).read_bytes()
    return set(map(str, files))


@pytest.mark.parametrize("quirks", [[], ["whole-seconds"]], ids=["unlike", "alike"])
def test_one_of_three_new_directories_is_saved_and_all_are_named(repo, owned, quirks):
    mock, names = owned(Quirky, "stable-ids", "twins", *quirks), ["a", "bb", "far/down/ccc"]
    for name in names:
        write(fill(mock.shown / name, 1) / f"only-{len(name)}", name.encode())
    share_number(*(mock.shown / name for name in names))
    share_number(*(mock.shown / name / f"only-{len(name)}" for name in names))
    for walks_again in (True, False):
        night = repo.backup(mock.path, *FEW, code=3)
        assert (night["errors"], night["unproved"]) == (2, 0)
        assert ("inode number" in (night.get("rescan_reason") or "")) == walks_again
        assert listed(repo) == set(map(str.encode, names))
        assert restored_files(repo, mock) in [{f"{name}/f0", f"{name}/only-{len(name)}"} for name in names]


def test_a_saved_directory_goes_on_being_saved(repo, mock):
    fill(mock.shown / "saved", 1)
    repo.backup(mock.path, *FEW)
    share_number(fill(mock.shown / "saved", 2), fill(mock.shown / "new", 3))
    assert repo.backup(mock.path, *FEW, code=3)["errors"] == 1
    assert listed(repo) == {b"saved", b"new"}
    assert restored_files(repo, mock) == {"saved/f0", "saved/f1"}
    repo.backup(mock.path, *FEW, "--exclude", "/new")


@pytest.mark.parametrize("above", ["", "a", "a/b"])
@pytest.mark.parametrize("numbers", [(b"5", b"6"), (b"6", b"5")], ids=["rising", "falling"])
def test_a_directory_with_the_number_of_one_above_it_ends_the_walk(repo, mock, above, numbers):
    for name in ("a", "a/b", "a/b/c"):
        fill(mock.shown / name, 1)
    # The catalog sorts an object's names by the numbers of their directories.
    for name, number in zip(("a", "a/b"), numbers):
        os.setxattr(mock.shown / name, "user.number", number)
    share_number(mock.path / above, mock.shown / "a/b/c")
    assert repo.backup(mock.path, *FEW, code=3, timeout=60)["errors"] == 1
    assert listed(repo) == {above.encode(), b"a/b/c"}
    assert restored_files(repo, mock) == {"a/f0", "a/b/f0"}
    repo.backup(mock.path, *FEW, "--exclude", "c/")


def test_two_files_do_not_get_each_others_bytes(repo, mock):
    share_number(write(mock.shown / "a/one", b"one"), write(mock.shown / "b/two", b"two"))
    assert repo.backup(mock.path, *FEW, code=3)["errors"] == 1
    assert listed(repo) == {b"a/one", b"b/two"}
    assert len(restored_files(repo, mock)) == 1


def test_moves_and_links_are_no_error_though_the_client_keeps_old_names(repo, owned):
    mock = owned(Quirky, "stable-ids", "old-names")
    fill(fill(mock.shown / "from/directory").parent)
    repo.backup(mock.path, *FEW)
    with held_at(write(mock.shown / "to/new"), repo, mock.path) as backup:
        for name in ("directory", "f0"):
            (mock.shown / "from" / name).rename(mock.shown / "to" / name)
        os.link(mock.shown / "from/f1", mock.shown / "to/link")
    assert backup.wait().summary["errors"] == 0
    repo.backup(mock.path, *FEW)
    assert_restores_as(repo, mock.shown)
