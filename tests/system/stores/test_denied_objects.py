"""MinIO denies an object that it lists, and confirms its removal, while too few members with its shards are up."""

from urllib.parse import unquote

import pytest

from faulty_proxy import FaultyProxy
from programs import Sheaf
from trees import write

ONE = ("--jobs", 1, "--walkers", 1)


@pytest.fixture
def bucket(owned, minio, tmp_path):
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    env = minio.env | {"SHEAF_S3_LISTING_LAG": "0", "SHEAF_NO_ENCRYPTION": "1"}
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf/site", env)
    repo("init", "--no-encryption", "--ledger", tmp_path / "ledger")
    write(tmp_path / "home/leaver", b"SECRET")
    repo.backup(write(tmp_path / "home/other", b"public").parent, "--name", "home", *ONE)
    repo.proxy = proxy
    return repo


@pytest.mark.parametrize("part, command, told", [
    (".held", ["hold"], "court"), ("/manifests/", ["ls", "latest"], "other"),
    ("/packs/", ["check", "--read-data", *ONE], '"sound"')])
def test_an_object_that_is_listed_and_denied_is_waited_for(bucket, part, command, told):
    bucket("hold", "latest", "--reason", "court")
    listings, denied = [], []

    def answer(method, path):
        """The outage lasts until such a key has been listed by itself a few times."""
        key, _, query = unquote(path).partition("?")
        if part in query and not query.endswith("/") and "start-after" not in query:
            listings.append(query)
        if part not in key or len(listings) >= 4:
            return None
        denied.append(key)
        return 404, "NoSuchKey"

    bucket.proxy.spoil_path = answer
    assert told in bucket(*command, "--json").stdout and denied


def test_a_prune_ends_no_erasure_while_the_store_lists_what_it_has_removed(bucket):
    bucket("erase", "--source", "home", "--path", "leaver", "--reason", "left", *ONE)
    bucket.proxy.spoil_path = lambda method, path: "removed" if "delete=" in path else None
    assert "may hold what has been erased" in bucket("prune", *ONE, code=3).stderr
    bucket.proxy.spoil_path = lambda method, path: None
    bucket("prune", *ONE)


def test_no_key_is_called_removed_while_the_store_has_it(bucket, tmp_path):
    sealed = ("-r", bucket.env["SHEAF_REPOSITORY"] + "-sealed")
    bucket(*sealed, "init", "--ledger", tmp_path / "ledger")
    [own] = bucket.json(*sealed, "key", "list")
    bucket(*sealed, "key", "add", "--new-password-file", write(tmp_path / "guest", b"guest", 0o600))
    [guest] = [line["id"] for line in bucket.json(*sealed, "key", "list") if line["id"] != own["id"]]
    bucket.proxy.spoil_path = lambda method, path: "removed" if "delete=" in path else None
    assert "still has it" in bucket(*sealed, "key", "remove", guest, code=4).stderr
