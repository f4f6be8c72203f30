"""A run's parameters and result lie in the store once they are long, and no command may care."""

import pytest

from trees import assert_identical, write

SMALL = ("--jobs", 1, "--walkers", 1)


@pytest.fixture
def repo(repo):
    repo.env["SHEAF_TEST_SMALL_RECORDS"] = "1"
    return repo


def night(repo, tree, text):
    write(tree / "project/notes", text.encode())
    return repo.backup(tree, "--name", "home", *SMALL)["snapshot"]


@pytest.mark.parametrize("then", ["nothing", "prune", "damage"])
def test_a_copy_follows_one_whose_result_is_in_the_store(repo, tmp_path, then):
    night(repo, tmp_path / "tree", "first")
    repo.new_copy(copy := tmp_path / "copy", *SMALL)
    [result] = copy.glob("**/result-*")
    if then == "prune":
        repo("-r", copy, "prune", *SMALL)
        assert not result.exists()
    if then == "damage":
        result.write_bytes(b"junk")
    second = night(repo, tmp_path / "tree", "second")
    repo("copy", "--to", copy, *SMALL)
    assert repo.json("-r", copy, "snapshots")[-1]["id"] == second and repo.json("hold") == []


def test_each_command_follows_itself(repo, tmp_path):
    tree = tmp_path / "tree"
    for turn in "12":
        write(tree / f"secret-{turn}", b"secret")
        night(repo, tree, turn)
        (tree / f"secret-{turn}").unlink()
        night(repo, tree, turn)
        repo("erase", "--source", "home", "--path", f"secret-{turn}", "--reason", "a test", *SMALL)
        repo("forget", "--keep-last", 1, "--prune", "--force", *SMALL)
        repo("check", "--read-data", *SMALL)
        repo("restore", "latest", tmp_path / "out", "--overwrite", "always", *SMALL)
        repo("status")
        assert_identical(tree, tmp_path / "out")
