"""Commands that write keys or the config, side by side or refused."""

import itertools

import pytest

from faulty_proxy import FaultyProxy
from programs import PASSWORD, Sheaf, wait_until
from repository.test_key_versions import ask
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2]


@pytest.fixture
def direct(owned, minio):
    return owned(Sheaf, minio.location(), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})


@pytest.fixture
def start_held(owned, minio, direct):
    """Starts a command, and returns once it stands at a request with that part in its path."""
    def start(part, *arguments, conditions=None, **options):
        proxy = owned(FaultyProxy, minio.address, lambda *_: None)
        proxy.answer_to_conditions = conditions
        if conditions and part == "config":  # at the plain write, which follows the refused one
            writes = itertools.count()
            proxy.before_write = lambda path: proxy.held.extend([part] * (part in path and next(writes) == 1))
        elif part == "config":  # which is read before it is written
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


@pytest.fixture
def unconditional(owned, minio, direct):
    """The options that reach the repository through a server without conditional writes."""
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    proxy.answer_to_conditions = 501
    return "-r", f"s3:http://{proxy.address}/sheaf/repo"


@pytest.mark.parametrize("pause", ["ledgers/0", "keys/", "config"])
def test_of_two_inits_one_wins_without_conditional_writes(direct, start_held, unconditional, tmp_path, pause):
    late = start_held(pause, "init", "--ledger", tmp_path / "late-ledger", conditions=501,
                      env={"SHEAF_PASSWORD": "late"})
    codes = {PASSWORD: direct(*unconditional, "init", "--ledger", tmp_path / "ledger", code=None).code}
    codes["late"], = finish(late)
    assert sorted(codes.values()) == [0, 1]
    for password, code in codes.items():
        direct("snapshots", env={"SHEAF_PASSWORD": password}, code=code)


def test_an_init_stands_back_where_the_condition_is_ignored(owned, minio, direct, start_held, tmp_path):
    first = start_held("config", "init", "--ledger", tmp_path / "ledger")
    careless = owned(FaultyProxy, minio.address, lambda *_: None)
    careless.rewrite = lambda status, headers: (200, {**headers, "etag": '"0"'}) if status == 412 else (status, headers)
    careless.rewrite_body = lambda body: b"" if b"PreconditionFailed" in body else body
    second = direct("-r", f"s3:http://{careless.address}/sheaf/repo", "init", "--ledger", tmp_path / "other", code=1)
    assert "another command has begun" in second.stderr
    assert finish(first) == [0]


def test_a_copy_takes_over_a_new_repository_without_conditional_writes(repo, direct, unconditional, tmp_path):
    direct(*unconditional, "init", "--ledger", tmp_path / "ledger")
    repo.backup(write(tmp_path / "tree" / "file", b"saved").parent, *SMALL)
    direct("-r", repo.path, "copy", "--to", unconditional[1], *SMALL)
    assert direct("dump", "latest", "file").out == b"saved"


@pytest.mark.parametrize("stray", ["notes.txt", "segments/0123456789abcdef/x"])
def test_a_copy_that_is_refused_leaves_its_target_as_it_was(owned, repo, tmp_path, stray):
    other = owned(Sheaf, tmp_path / "other")
    other("init")
    write(other.path / stray, b"x")
    before = sorted(other.path.rglob("*"))
    repo("copy", "--to", other.path, "--to-ledger", tmp_path / "new-ledger", code=1)
    assert sorted(other.path.rglob("*")) == before
    other("snapshots")


@pytest.mark.parametrize("command", ["snapshots", "status", "check"])
def test_a_command_that_the_first_pull_overtakes_starts_again(repo, direct, minio, start_held, tmp_path, command):
    snapshot = repo.backup(write(tmp_path / "tree" / "file", b"saved").parent, *SMALL)["snapshot"]
    direct("init", "--ledger", tmp_path / "ledger")
    overtaken = start_held("snapshots", command)
    repo("copy", "--to", minio.location(), *SMALL, env={**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    assert finish(overtaken) == [0], overtaken[0].err.read_text()
    assert command != "snapshots" or snapshot[:8] in overtaken[0].out.read_text()


def test_an_init_whose_condition_was_dropped_puts_the_config_back(direct, start_held, minio, tmp_path):
    """The condition is signed, so the config is taken out of its way, which comes to the same."""
    late = start_held("config", "init", "--ledger", tmp_path / "late-ledger")
    direct("init", "--ledger", tmp_path / "ledger")
    direct.backup(write(tmp_path / "tree" / "file", b"saved").parent, *SMALL)
    ask("-X", "DELETE", f"{minio.url}/sheaf/repo/config")
    assert finish(late) == [1]
    assert direct("dump", "latest", "file").out == b"saved"
    direct.backup(tmp_path / "tree", *SMALL)
    direct("check")
