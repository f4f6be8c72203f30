"""In a versioned bucket, a password is valid for as long as any version of any of its keys is left."""

import re

import pytest

from programs import Sheaf, run
from servers import Minio
from stores import test_s3_servers
from trees import write

proxy = test_s3_servers.proxy


def ask(*arguments):
    return run("curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{Minio.USER}:{Minio.SECRET}",
               "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *arguments).stdout


def stored_keys(minio):
    """The ids of which the bucket has a version that is no delete marker."""
    return set(re.findall(r"<Version><Key>[^<]*keys/(\w+)<", ask(f"{minio.url}/versioned?versions=")))


@pytest.fixture
def repo(owned, minio, proxy, tmp_path):
    ask("-X", "PUT", "-H", "x-amz-bucket-object-lock-enabled: true", f"{minio.url}/versioned")
    sheaf = owned(Sheaf, f"s3:http://{proxy.address}/versioned/repo", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    sheaf("init", "--ledger", tmp_path / "ledger")
    sheaf.own = sheaf.json("key", "list")[0]["id"]
    sheaf.guest = sheaf.json("key", "add", "--new-password-file", write(tmp_path / "guest", b"guest", 0o600))[0]["id"]
    return sheaf


def test_what_one_command_may_not_purge_is_named_and_the_next_purges_it(repo, minio, proxy, tmp_path):
    proxy.spoil_path = lambda _, path: (403, "AccessDenied") if "versions=" in path else None
    said = repo("key", "remove", repo.guest).stderr
    left = stored_keys(minio) - {repo.own}
    assert len(left) == 2 and all(key in said for key in left)

    proxy.spoil_path = lambda *_: None
    added = repo.json("key", "passwd", "--new-password-file", write(tmp_path / "new", b"new", 0o600))[0]["id"]
    assert stored_keys(minio) == {added}


@pytest.mark.parametrize("has_marker", [False, True])
def test_a_removal_that_was_cut_short_is_finished_by_its_repeat(repo, minio, proxy, has_marker):
    proxy.spoil_path = lambda _, path: (503, "") if f"prefix=repo%2Fkeys%2F{repo.guest}&versions" in path else None
    assert repo("key", "remove", repo.guest, code=None).code != 0
    proxy.spoil_path = lambda *_: None
    if has_marker:  # as release 0.5.0 left it
        ask("-X", "DELETE", f"{minio.url}/versioned/repo/keys/{repo.guest}")
    shown = repo("key", "list")
    assert repo.guest in stored_keys(minio) and (repo.guest not in shown.stdout) == has_marker
    assert (f"key remove {repo.guest}" in shown.stderr) == has_marker
    repo("key", "remove", repo.guest)
    assert repo.guest not in stored_keys(minio)
    assert "wrong password" in repo("snapshots", env={"SHEAF_PASSWORD": "guest"}, code=1).stderr


def test_a_change_of_the_password_never_hides_a_key_that_has_a_version(repo, minio, proxy, tmp_path):
    hidden = []

    def look(_, path):
        if "delete" in path:
            hidden.append(repo.own in stored_keys(minio) and repo.own not in ask(f"{minio.url}/versioned?list-type=2"))

    proxy.spoil_path = look
    repo("key", "passwd", "--new-password-file", write(tmp_path / "new", b"new", 0o600))
    assert hidden and not any(hidden) and repo.own not in stored_keys(minio)


def test_a_key_that_has_lost_its_twin_is_not_purged(repo, minio):
    ask("-X", "DELETE", f"{minio.url}/versioned/repo/twin/keys/{repo.own}")
    repo("key", "remove", repo.guest)
    assert stored_keys(minio) == {repo.own}
    repo("snapshots")
