"""A store or a ledger that is away for a while gives exit code 4, also to a command that has no run open."""

import pytest

from event_clock import hurried
from stores import test_s3_servers
from programs import Sheaf, wait_until
from servers import free_port
from stores.test_s3_servers import SMALL, through
from trees import write

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved


def wait_all(commands):
    return {name: command.wait(code=None).code for name, command in commands.items()}


def test_commands_that_start_without_their_store(saved, proxy, tmp_path):
    proxy.stop()
    proxy.stop = lambda: None
    commands = [("backup", tmp_path / "tree"), ("restore", "latest", tmp_path / "out"), ("check",), ("prune",),
                ("verify", "latest"), ("join",), ("copy", "--to", tmp_path / "copy"), ("hold", "latest"),
                ("forget", "--keep-last", 1), ("snapshots",), ("status",), ("projects",), ("ls", "latest"),
                ("skipped", "latest"), ("abort",), ("key", "list")]
    assert wait_all({words[0]: saved.start(*words) for words in commands}) == {words[0]: 4 for words in commands}


def test_a_failure_has_a_reason_though_the_store_sits_on_its_message(owned, minio, etcd, proxy, tmp_path):
    repo = owned(Sheaf, through(proxy), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo("init", "--ledger", etcd.location)
    repo.backup(write(tmp_path / "tree/file").parent, "--name", "home", *SMALL)
    proxy.held.append("/parameters/aside-")
    repo("backup", tmp_path / "missing", "--name", "home", code=1)
    assert proxy.ever_held
    proxy.held.clear()
    assert "see the backup's log" in repo("status", code=None).stdout


def test_commands_that_start_without_their_ledger(sheaf, etcd, tmp_path):
    sheaf("init", "--ledger", etcd.location)
    tree = write(tmp_path / "tree/file").parent
    sheaf.backup(tree, *SMALL)
    etcd.stop()
    commands = {words[0]: sheaf.start(*words) for words in (("backup", tree), ("prune",), ("status",))}
    assert wait_all(commands) == dict.fromkeys(commands, 4)


def test_status_blames_no_disk_while_most_members_of_etcd_are_down(sheaf, etcd):
    """The one that answers might be a member that has come back empty, but nothing shows that."""
    sheaf("init", "--ledger", etcd.location)
    few = f"{etcd.location},127.0.0.1:{free_port()},127.0.0.1:{free_port()}"
    message = sheaf("status", "--ledger", few, code=4).stderr
    assert "too few of the ledger's endpoints answer" in message and "disk" not in message


@pytest.mark.parametrize("command", [("check", "--read-data"), ("verify", "latest", "--no-compare")])
def test_a_small_run_that_loses_its_store(saved, proxy, command):
    proxy.held.append("/packs/")
    small = saved.start(*command)
    wait_until(lambda: proxy.ever_held, "a read of contents")
    assert not small.pids("job")
    proxy.spoil = lambda *_: "lose"
    proxy.held.clear()
    small.wait(code=4)


@hurried
def test_a_slow_reader_of_the_output_is_not_taken_for_a_hung_mount(repo, tmp_path):
    """The command may be ended 15 s after its time, so this one needs the seconds."""
    for number in range(1500):
        write(tmp_path / "tree" / str(number), b"saved")
        write(tmp_path / "out" / str(number), b"other")
    repo.backup(tmp_path / "tree", *SMALL)
    pager = ["bash", "-c", 'set -o pipefail; "$@" | { read -r first; sleep 19; cat; }', "bash"]
    result = repo.start("restore", "latest", tmp_path / "out", "--stop-at", "0s", prefix=pager).wait(code=None)
    assert "does not answer" not in result.stderr and result.lines("summary")
