"""Whoever gives a password gets secrecy or a refusal, and one that is removed is gone."""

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
    repo.backup(tree, *SMALL, env=env)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: only the cache knows what was there")
def test_it_is_also_refused_by_an_account_with_a_new_cache(owned, repo, tmp_path):
    plain = owned(Sheaf, tmp_path / "plain")
    plain("init", "--no-encryption")
    shutil.rmtree(repo.path)
    plain.path.rename(repo.path)
    repo("snapshots", env={"XDG_CACHE_HOME": str(tmp_path / "new-cache")}, code=1)


def test_the_copy_of_an_unencrypted_repository_takes_no_password_of_its_own(sheaf, tmp_path):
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
