"""Making and opening a repository, its passwords and its ledger."""

import json
import shutil

import pytest


@pytest.fixture
def tree(tmp_path):
    (tmp_path / "tree").mkdir()
    (tmp_path / "tree" / "a-telling-name").write_text("the contents")
    return tmp_path / "tree"


def stored(repo):
    return b"".join(path.read_bytes() for path in repo.path.rglob("*") if path.is_file())


def test_init_refuses_a_repository_and_other_commands_need_one(sheaf):
    assert "there is no repository" in sheaf("snapshots", code=1).stderr
    assert not sheaf.path.exists()
    assert sheaf.json("init")[0]["encrypted"]
    before = stored(sheaf)
    assert "already holds a repository" in sheaf("init", code=1).stderr
    assert stored(sheaf) == before
    assert sheaf.json("snapshots") == []


def test_nothing_is_stored_in_the_clear(repo, tree):
    repo.backup(tree)
    assert b"the contents" not in stored(repo) and b"a-telling-name" not in stored(repo)


def test_a_wrong_or_missing_password_is_named(repo):
    assert "wrong password" in repo("snapshots", env={"SHEAF_PASSWORD": "other"}, code=1).stderr
    assert "SHEAF_PASSWORD" in repo("snapshots", env={"SHEAF_PASSWORD": None}, code=2).stderr


def test_without_encryption_no_password_is_asked(sheaf, tree):
    sheaf.env |= {"SHEAF_PASSWORD": None, "SHEAF_NO_ENCRYPTION": "1"}
    sheaf("init", "--no-encryption")
    sheaf.backup(tree)
    assert sheaf("dump", "latest", "a-telling-name").stdout == "the contents"
    assert "not encrypted" in sheaf("key", "list", code=1).stderr


@pytest.mark.parametrize("change, message", [
    (lambda text: json.dumps({**json.loads(text), "format": 3}), "format version 3"),
    (lambda text: json.dumps({"format": 7}), "format version 7"),
    (lambda text: text[:20], "is damaged"),
    (lambda text: "", "is damaged"),
    (lambda text: json.dumps({**json.loads(text), "encrypted": False, "secret": "zz"}), "is damaged"),
    (lambda text: json.dumps({**json.loads(text), "encrypted": False, "secret": "00" * 32}), "is damaged"),
])
def test_a_newer_or_damaged_config_is_refused(repo, tree, change, message):
    config = repo.path / "config"
    text = change(config.read_text())
    for path in (config, repo.path / "twin" / "config"):
        path.unlink()
        path.write_text(text)
    before = stored(repo)
    for command in (["snapshots"], ["backup", tree], ["prune"], ["check"], ["rebuild-ledger"]):
        assert message in repo(*command, code=1).stderr
    assert stored(repo) == before


def test_s3_needs_a_ledger(sheaf):
    message = sheaf("init", "-r", "s3:http://127.0.0.1:1/bucket", code=2).stderr
    assert "--ledger etcd://" in message and "--ledger DIR" in message


def test_passwords_are_added_changed_and_removed(repo, tree, tmp_path):
    repo.backup(tree)
    second, third = {"SHEAF_PASSWORD": "second"}, {"SHEAF_PASSWORD": "third"}
    (tmp_path / "second").write_bytes(b"\xef\xbb\xbfsecond\r\n")
    (tmp_path / "third").write_text("third")
    [first] = repo.json("key", "list")
    assert "in use" in repo("key", "remove", first["id"], code=1).stderr
    for _ in range(2):
        repo("key", "add", "--new-password-file", tmp_path / "second")
    assert [key["current"] for key in repo.json("key", "list", env=second)] == [False, True, True]

    repo("key", "passwd", "--new-password-file", tmp_path / "third", env=second)
    repo("snapshots", env=second, code=1)
    repo("key", "remove", first["id"][:6], env=third)
    repo("snapshots", code=1)
    assert repo("dump", "latest", "a-telling-name", env=third).stdout == "the contents"


def test_the_store_alone_is_enough_to_read_and_to_rebuild_the_ledger(sheaf, tree, tmp_path):
    sheaf("init", "--ledger", tmp_path / "ledger")
    sheaf.backup(tree)
    shutil.rmtree(tmp_path / "ledger")
    sheaf("restore", "latest", tmp_path / "out")
    sheaf("check", "--read-data")
    assert (tmp_path / "out" / "a-telling-name").read_text() == "the contents"
    for command in (["backup", tree], ["prune"], ["forget", "--keep-last", 1]):
        assert "rebuild-ledger" in sheaf(*command, code=1).stderr

    assert sheaf("rebuild-ledger", "--ledger", tmp_path / "new", "--json").summary["sources_updated"] == 1
    assert sheaf.backup(tree)["mode"] == "rescan"
    assert [line["sequence"] for line in sheaf.json("snapshots")] == [1, 2]


def test_a_stale_ledger_is_refused_until_it_is_rebuilt(repo, tree, tmp_path):
    repo.backup(tree)
    shutil.copytree(repo.path / "ledger", tmp_path / "old")
    repo.backup(tree)
    shutil.rmtree(repo.path / "ledger")
    shutil.copytree(tmp_path / "old", repo.path / "ledger")
    for command in (["backup", tree], ["prune"], ["forget", "--keep-last", 1]):
        assert "older than the store" in repo(*command, code=1).stderr
    repo("rebuild-ledger")
    repo.backup(tree)
    assert [line["sequence"] for line in repo.json("snapshots")] == [1, 2, 3]


def test_a_moved_repository_takes_its_ledger_along(repo, tree, tmp_path):
    repo.backup(tree)
    repo.path.rename(tmp_path / "moved")
    assert repo.backup(tree, "-r", tmp_path / "moved")["mode"] == "rescan"
    assert not repo.path.exists()


def test_unencrypted_repository_cannot_be_slipped_in_for_an_encrypted_one(repo, tmp_path):
    (tmp_path / "tree").mkdir()
    keys = {path.name: path.read_bytes() for path in (repo.path / "keys").iterdir()}
    shutil.rmtree(repo.path)
    repo("init", "--no-encryption", env={"SHEAF_PASSWORD": "a forger's"})
    (repo.path / "keys").mkdir()
    for name, key in keys.items():
        (repo.path / "keys" / name).write_bytes(key)
    assert "is not encrypted" in repo("backup", tmp_path / "tree", code=1).stderr
    assert repo.json("snapshots", "--no-encryption") == []
