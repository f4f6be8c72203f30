"""Whoever does not waive secrecy gets it or a refusal, and a password that is removed is gone."""

import shutil

import pytest

from stores import test_s3_servers
from programs import Sheaf, wait_until
from stores.test_s3_servers import SMALL
from trees import write

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved


@pytest.mark.parametrize("env", [{}, {"SHEAF_PASSWORD": None}], ids=["the same password", "a prompt"])
def test_an_unencrypted_repository_in_an_encrypted_ones_place_is_refused(owned, repo, tmp_path, env):
    plain = owned(Sheaf, tmp_path / "plain", env)
    plain("init", "--no-encryption")
    shutil.rmtree(repo.path)
    plain.path.rename(repo.path)
    tree = write(tmp_path / "tree" / "file", b"secret").parent
    assert "somebody has replaced it" in repo("backup", tree, *SMALL, env=env, code=1).stderr
    shutil.rmtree(repo.path)
    repo("init", "--no-encryption", env=env)
    repo.backup(tree, *SMALL, "--no-encryption", env=env)


def test_it_is_also_refused_by_an_account_with_a_new_cache(owned, repo, tmp_path):
    plain = owned(Sheaf, tmp_path / "plain")
    plain("init", "--no-encryption")
    shutil.rmtree(repo.path)
    plain.path.rename(repo.path)
    repo("snapshots", env={"XDG_CACHE_HOME": str(tmp_path / "new-cache")}, code=1)


@pytest.mark.parametrize("way", ["option", "variable", "configuration"])
def test_every_command_needs_the_waiver_and_takes_it_in_any_way(sheaf, tmp_path, way):
    tree, second = write(tmp_path / "tree/file", b"x").parent, tmp_path / "second"
    for place in (sheaf.path, second):
        sheaf("-r", place, "init", "--no-encryption")
    waiver = {"option": ["--no-encryption"], "variable": [],
              "configuration": ["-c", write(tmp_path / "sheaf.toml", b"no-encryption = true")]}[way]
    env = {"SHEAF_NO_ENCRYPTION": str(int(way == "variable"))}
    for code, *command in ((4, "backup", tree, "--stop-at", "0s", *SMALL), (4, "join", *SMALL),
                           (0, "backup", tree, *SMALL), (0, "status"),
                           (0, "restore", "latest", tmp_path / "out", *SMALL), (0, "copy", "--to", second, *SMALL),
                           (0, "check", "--repair", "--from", second, *SMALL), (0, "rebuild-ledger")):
        assert "give --no-encryption" in sheaf(*command, code=1).stderr
        sheaf(*command, *waiver, env=env, code=code)
    assert (tmp_path / "out/file").read_bytes() == b"x"


@pytest.mark.parametrize("password", [None, "given"])
def test_the_variable_does_not_make_init_pass_over_a_password(sheaf, password):
    sheaf.env |= {"SHEAF_NO_ENCRYPTION": "1", "SHEAF_PASSWORD": password}
    assert sheaf.json("init")[0]["encrypted"] == bool(password)
    assert sheaf.json("snapshots") == []
    assert "takes 1 or 0" in sheaf("snapshots", env={"SHEAF_NO_ENCRYPTION": "no"}, code=2).stderr


def test_the_setting_is_refused_under_init_with_its_new_place(sheaf, tmp_path):
    old = write(tmp_path / "sheaf.toml", b"[init]\nno-encryption = true")
    assert "above the first [table]" in sheaf("init", "-c", old, code=2).stderr


def test_the_copy_of_an_unencrypted_repository_takes_no_password_of_its_own(sheaf, tmp_path):
    sheaf.env["SHEAF_NO_ENCRYPTION"] = "1"
    sheaf("init", "--no-encryption")
    sheaf.backup(write(tmp_path / "tree" / "file", b"secret").parent, *SMALL)
    second = tmp_path / "second"
    sheaf("copy", "--to", second, "--to-password-file", write(tmp_path / "password", b"other", 0o600), code=2)
    assert not second.exists()
    sheaf("-r", second, "init", "--no-encryption")
    sheaf("copy", "--to", second, *SMALL)
    assert sheaf("-r", second, "dump", "latest", "file").out == b"secret"


def test_a_removed_key_is_warned_of_if_the_bucket_does_not_tell_of_its_versions(saved, proxy, tmp_path):
    other = saved.json("key", "add", "--new-password-file", write(tmp_path / "other", b"other", 0o600))[0]["id"]
    proxy.spoil_path = lambda _, path: (403, "AccessDenied") if "version" in path.partition("?")[2] else None
    assert f"may keep an old version of keys/{other}" in saved("key", "remove", other).stderr


def test_a_key_that_is_listed_late_is_no_wrong_password(saved, proxy, tmp_path):
    other = saved.json("key", "add", "--new-password-file", write(tmp_path / "other", b"other", 0o600))[0]["id"]
    proxy.hidden = [other]
    command = saved.start("snapshots", env={"SHEAF_PASSWORD": "other", "SHEAF_S3_LISTING_LAG": "300"})
    wait_until(command.err.read_text, "a word about the key")
    proxy.hidden = []
    command.wait()


def test_whoever_takes_a_password_away_is_told_of_copies(repo, tmp_path):
    new = ("--new-password-file", write(tmp_path / "other", b"other", 0o600))
    added = repo("key", "add", *new, "--json")
    assert added.stderr == ""
    for command in (("remove", added.lines()[0]["id"]), ("passwd", *new)):
        assert "a copy of this repository" in repo("--quiet", "key", *command).stderr
