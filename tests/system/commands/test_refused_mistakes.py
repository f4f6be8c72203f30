"""Slips at the command line that must not pass for success."""

import pytest


@pytest.fixture
def one(repo, tmp_path):
    """The older of two sources, each of which holds its name in `file`."""
    for name in ("one", "two"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_text(name)
        repo.backup(tmp_path / name, "--name", name + "-name", "--jobs", 1, "--walkers", 1)
    return tmp_path / "one"


def test_a_source_is_chosen_by_name_or_location(repo, one):
    for source in ("one-name", one, f"{one}/", "one"):
        assert repo("dump", "latest", "file", "--source", source, cwd=one.parent).stdout == "one"
    for command in (["snapshots"], ["ls", "latest"], ["versions", "file"], ["forget", "--keep-last", 1]):
        repo(*command, "--source", one)
        assert "the sources are one-name, two-name" in repo(*command, "--source", "typo", code=1).stderr


def test_nothing_is_overwritten_from_whichever_source_is_latest(repo, one, tmp_path):
    assert "--source" in repo("restore", "latest", one, "--overwrite", "always", code=2).stderr
    assert (one / "file").read_text() == "one"
    assert "two-name" in repo("restore", "latest", tmp_path / "copy").stderr


def test_nothing_is_restored_into_the_repository(repo, one, tmp_path):
    (tmp_path / "link").symlink_to(repo.path)
    before = set(repo.path.iterdir())
    for target in (repo.path, repo.path / "new" / "place", tmp_path / "link"):
        assert "part of the repository" in repo("restore", "latest", target, code=2).stderr
    assert set(repo.path.iterdir()) == before
    repo("restore", "latest", f"{repo.path}-copy")


@pytest.mark.parametrize("rule, code", [("always", 3), ("if-changed", 3), ("if-newer", 0), ("never", 0)])
def test_a_file_that_could_not_replace_a_directory_is_lacking(repo, one, tmp_path, rule, code):
    (tmp_path / "copy" / "file" / "inner").mkdir(parents=True)
    repo("restore", "latest", tmp_path / "copy", "--source", one, "--overwrite", rule, code=code)


def test_an_exclude_pattern_with_the_sources_own_path_is_refused(repo, one):
    assert "write /file" in repo("backup", one, "--exclude", one / "file", code=2).stderr
    (one / one.relative_to("/")).mkdir(parents=True)
    repo("backup", one, "--exclude", one / "file", "--dry-run")


def test_a_blank_after_the_password_is_pointed_out(repo):
    assert "blank" in repo("snapshots", env={"SHEAF_PASSWORD": "password "}, code=1).stderr


@pytest.mark.parametrize("key", ["runs/backup-one-name", "heads/one-name"])
def test_a_damaged_ledger_is_named_with_its_remedy(repo, one, key):
    for path in repo.path.glob(f"ledger/*/{key}*/*"):
        if data := path.read_bytes():
            path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    assert "rebuild-ledger" in repo("backup", one, "--name", "one-name", code=1).stderr
    repo("rebuild-ledger")
    assert repo.backup(one, "--name", "one-name")["files"] == 1
