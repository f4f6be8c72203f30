"""What the origin has lost costs a pull only the snapshots that need it, and nothing that has arrived."""

import os

import pytest

from trees import flip, write

SMALL = ("--jobs", 1, "--walkers", 1)


def night(repo, home):
    """Each has contents of its own, and too many names for its manifest to hold."""
    for old in home.glob("*"):
        old.unlink()
    for _ in range(400):
        write(home / os.urandom(40).hex())
    write(home / "file", os.urandom(99_999))
    return repo.backup(home, "--name", home.name, "--full", *SMALL)["snapshot"]


def rot(repo, kind, snapshot):
    """Its own inverse."""
    objects = [path for path in repo.path.glob(f"**/{kind}/{snapshot}/*") if path.is_file()]
    assert objects
    for path in objects:
        flip(path)


def pull(repo, copy, code=0):
    return repo("copy", "--to", copy, *SMALL, code=code).stderr


def sound_ids(repo, copy):
    repo("-r", copy, "prune", "--max-unused", 0, *SMALL)
    repo("-r", copy, "check", "--read-data", *SMALL)
    return {line["id"] for line in repo.json("-r", copy, "snapshots")}


@pytest.mark.parametrize("kind", ["packs", "segments", "manifests"])
def test_a_rotten_night_keeps_no_other_out_of_a_vault(repo, tmp_path, kind):
    first, rotten = (night(repo, tmp_path / "home") for _ in range(2))
    rot(repo, kind, rotten)
    repo("check", "--read-data", *SMALL, code=1)
    last = night(repo, tmp_path / "home")
    repo("-r", vault := tmp_path / "vault", "init")
    said = repo("copy", "--to", vault, "--vault", "--max-new", "1M", *SMALL, code=3).stderr
    assert f"snapshot {rotten} of home is damaged" in said
    assert sound_ids(repo, vault) == {first, last}


@pytest.mark.parametrize("mended", [False, True])
def test_a_pull_that_had_only_a_rotten_night_goes_on_with_the_next(repo, tmp_path, mended):
    rotten = night(repo, tmp_path / "home")
    rot(repo, "packs", rotten)
    repo.new_copy(copy := tmp_path / "copy", *SMALL, code=1)
    assert "cannot copy" in pull(repo, copy, code=1)
    last = night(repo, tmp_path / "home")
    if mended:
        rot(repo, "packs", rotten)
    pull(repo, copy, code=0 if mended else 3)
    assert sound_ids(repo, copy) == ({rotten, last} if mended else {last})
    assert not repo.json("hold")


def test_a_rotten_newest_night_fails_the_pull_and_stays_due(repo, tmp_path):
    first, rotten, other = (night(repo, tmp_path / name) for name in "aab")
    rot(repo, "packs", rotten)
    repo.new_copy(copy := tmp_path / "copy", *SMALL, code=1)
    assert sound_ids(repo, copy) == {first, other}
    rot(repo, "packs", rotten)
    pull(repo, copy)
    assert sound_ids(repo, copy) == {first, rotten, other}


def test_a_pull_keeps_what_it_has_fetched_when_the_origin_forgets(repo, tmp_path):
    home = tmp_path / "home"
    ids = []
    for name in ("rotten", "sound"):
        write(home / name, os.urandom(99_999))
        ids.append(repo.backup(home, *SMALL)["snapshot"])
    rot(repo, "packs", ids[0])
    repo.new_copy(vault := tmp_path / "vault", "--vault", *SMALL, code=1)
    rot(repo, "packs", ids[0])
    repo("forget", ids[0], "--prune", *SMALL)
    pull(repo, vault)
    assert sum(path.stat().st_size for path in vault.glob("packs/**/*") if path.is_file()) < 250_000
    assert sound_ids(repo, vault) == {ids[1]}


def test_a_failed_copy_of_one_source_does_not_stop_that_of_another(repo, tmp_path):
    rotten, other = (night(repo, tmp_path / name) for name in "ab")
    rot(repo, "packs", rotten)
    repo.new_copy(copy := tmp_path / "copy", "--source", "a", *SMALL, code=1)
    repo("copy", "--to", copy, "--source", "b", *SMALL)
    assert [line["id"] for line in repo.json("-r", copy, "snapshots")] == [other]


def test_a_vault_that_has_given_up_its_newest_still_raises_the_alarm(repo, tmp_path):
    night(repo, tmp_path / "home")
    newest = repo.backup(tmp_path / "home", "--name", "home", *SMALL)["snapshot"]
    repo("-r", vault := tmp_path / "vault", "init")
    repo("copy", "--to", vault, "--vault", *SMALL)
    for manifest in list(vault.glob(f"**/manifests/{newest}/*")):
        manifest.unlink()
    repo("-r", vault, "forget", newest, "--force")
    night(repo, tmp_path / "home")
    assert repo("copy", "--to", vault, "--json", *SMALL, code=None).lines("alarm")
