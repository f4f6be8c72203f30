"""Damage outside the snapshots, and a repository that two accounts write."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from checkpoint_gate import HeldRun
from mounts import AS_NOBODY, NOBODY
from programs import BIN, run
from trees import flip


def newest_files(folder):
    """A key of the ledger is a folder, of whose files the highest counts."""
    files = [path for path in folder.rglob("*") if path.is_file() and path.stat().st_size > 0 and "~" not in str(path)]
    newest = {path.parent: path for path in sorted(files)}
    return [path for path in files if "@" not in path.parent.name or path == newest[path.parent]]


def test_check_names_a_flipped_bit_in_every_kind_of_record(repo, simfs_up):
    source = simfs_up("--mds", 1, "--oss", 1, "--files", 1500, "--sizes", "tiny")
    repo.backup(source)
    repo("check", "--instalments", 2)
    HeldRun(repo, "backup", source, "--full", "--jobs", 1, "--walkers", 1, "--max-ops", 1000,
            "--checkpoint-interval", 0.1, phase="walk").kill()
    assert repo.json("check")[0]["verdict"] == "sound"

    [ledger] = (repo.path / "ledger").iterdir()
    kinds = {path.relative_to(repo.path).parts[0]: path for path in newest_files(repo.path)}
    kinds |= {"ledger/" + path.relative_to(ledger).parts[0]: path for path in newest_files(ledger)}
    for kind, code in {"ledgers": 1, "runs": 1, "history": 0, "checks": 0, "ledger/heads": 1, "ledger/runs": 1,
                       "ledger/limits": 1, "ledger/leads": 1, "ledger/shards": 1}.items():
        key = str(kinds[kind].relative_to(ledger if "/" in kind else repo.path)).split("@")[0]
        flip(kinds[kind])
        assert key in repo("check", code=code).stdout
        flip(kinds[kind])

    # What the messages advise does mend it.
    for kind in ("ledger/limits", "ledger/leads", "ledger/shards", "history"):
        flip(kinds[kind])
    assert "no charts" in repo("report", "latest", "--output", "-").stderr
    repo("abort")
    for kind in ("ledgers", "ledger/heads"):
        flip(kinds[kind])
    for record in newest_files(ledger / "runs"):
        flip(record)
    repo("rebuild-ledger")
    repo.backup(source)
    repo("check")


def test_a_flipped_bit_in_a_key_is_never_a_wrong_password(repo, tmp_path):
    [key] = (repo.path / "keys").iterdir()
    (repo.path / "twin" / "keys" / key.name).unlink()
    for offset in range(0, key.stat().st_size, 7):
        flip(key, offset)
        checked = repo("check", code=1)
        assert f"keys/{key.name} is damaged" in checked.stdout + checked.stderr
        flip(key, offset)

    (tmp_path / "second").write_text("second")
    repo("key", "add", "--new-password-file", tmp_path / "second")
    flip(key)
    repo.env["SHEAF_PASSWORD"] = "second"
    assert f"key remove {key.name}" in repo("check", code=1).stdout
    assert [line["id"] for line in repo.json("key", "list") if line["damaged"]] == [key.name]
    repo("key", "remove", key.name)
    repo("check")


@pytest.fixture
def home():
    """A user's, with the program where that user can reach it."""
    if os.geteuid() != 0:
        pytest.skip("it takes root to be two users")
    with tempfile.TemporaryDirectory() as folder:
        os.chown(folder, NOBODY, NOBODY)
        shutil.copy(BIN / "sheaf", folder)
        (Path(folder) / "tree").mkdir()
        yield Path(folder)


def test_what_root_writes_in_a_users_repository_is_that_users(sheaf, home):
    sheaf.env["SHEAF_REPOSITORY"] = str(home / "repo")

    def as_user(*arguments):
        run(*AS_NOBODY, home / "sheaf", *arguments, env={**sheaf.env, "XDG_CACHE_HOME": str(home)})

    as_user("init")
    for _ in range(2):
        (home / "tree" / "file").write_bytes(os.urandom(100000))
        sheaf.backup(home / "tree")
    shutil.rmtree(home / "repo" / "ledger")
    for command in ("rebuild-ledger", "forget --keep-last 1 --prune", "check --instalments 2"):
        sheaf(*command.split())
    assert {(path.stat().st_uid, path.stat().st_gid) for path in (home / "repo").rglob("*")} == {(NOBODY, NOBODY)}
    as_user("backup", home / "tree")
    as_user("check", "--read-data")

    sheaf("init", "-r", home / "roots")
    assert {path.stat().st_uid for path in (home / "roots").rglob("*")} == {0}
