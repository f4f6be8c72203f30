"""Commands that write keys or the config, side by side or refused."""

import pytest

from faulty_proxy import FaultyProxy
from programs import PASSWORD, Sheaf, wait_until
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2]


@pytest.fixture
def direct(owned, minio):
    return owned(Sheaf, minio.location(), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})


@pytest.fixture
def start_held(owned, minio, direct):
    """Starts a command, and returns once it stands at a request with that part in its path."""
    def start(part, *arguments, **options):
        proxy = owned(FaultyProxy, minio.address, lambda *_: None)
        if part == "config":  # which is read before it is written
            proxy.before_write = lambda path: proxy.held.extend([part] * (part in path and not proxy.ever_held))
        else:
            proxy.held.append(part)
        command = direct.start("-r", f"s3:http://{proxy.address}/sheaf/repo", *arguments, **options)
        wait_until(lambda: proxy.ever_held or not command.running(), f"a request for {part}")
        assert command.running(), command.err.read_text()
        return command, proxy
    return start


def finish(*started):
    for _, proxy in started:
        proxy.held.clear()
    return [command.wait(None).code for command, _ in started]


def test_two_changes_of_the_password_leave_a_key(direct, start_held, tmp_path):
    direct("init", "--ledger", tmp_path / "ledger")
    renew = ["key", "passwd", "--new-password-file", write(tmp_path / "same", PASSWORD.encode(), 0o600)]
    first = start_held("?delete", *renew)
    second = start_held("?delete", *renew)
    third = start_held("twin/keys/", *renew)
    assert finish(first, second, third) == [0, 0, 0]
    assert direct.json("key", "list")


def test_two_owners_who_remove_each_others_keys_leave_one(direct, start_held, tmp_path):
    direct("init", "--ledger", tmp_path / "ledger")
    mine = direct.json("key", "list")[0]["id"]
    theirs = direct.json("key", "add", "--new-password-file", write(tmp_path / "other", b"other", 0o600))[0]["id"]
    first = start_held("?delete", "key", "remove", theirs)
    second = start_held("?delete", "key", "remove", mine, env={"SHEAF_PASSWORD": "other"})
    codes = finish(first, second)
    opens = [direct("snapshots", env={"SHEAF_PASSWORD": password}, code=None).code == 0
             for password in (PASSWORD, "other")]
    assert any(opens) and [code != 0 for code in codes] == opens


@pytest.mark.parametrize("pause", ["ledgers/0", "config"])
def test_an_init_that_wakes_late_changes_nothing(direct, start_held, tmp_path, pause):
    late = start_held(pause, "init", "--ledger", tmp_path / "late-ledger")
    direct("init", "--ledger", tmp_path / "ledger")
    direct.backup(write(tmp_path / "tree" / "file", b"saved").parent, *SMALL)
    assert finish(late) == [1]
    assert direct("dump", "latest", "file").out == b"saved"
    direct.backup(tmp_path / "tree", *SMALL)
    assert len(direct.json("key", "list")) == 1
    direct("check")


@pytest.mark.parametrize("stray", ["notes.txt", "segments/0123456789abcdef/x"])
def test_a_copy_that_is_refused_leaves_its_target_as_it_was(owned, repo, tmp_path, stray):
    other = owned(Sheaf, tmp_path / "other")
    other("init")
    write(other.path / stray, b"x")
    before = sorted(other.path.rglob("*"))
    repo("copy", "--to", other.path, "--to-ledger", tmp_path / "new-ledger", code=1)
    assert sorted(other.path.rglob("*")) == before
    other("snapshots")
