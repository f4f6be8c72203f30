"""A store or a ledger that is away for a while gives exit code 4, also to a command that has no run open.
A backup first waits for what it has reached before."""

import os
import signal

import pytest

from checkpoint_gate import HeldRun
from event_clock import hurried
from stores import test_s3_servers
from programs import Sheaf, Simfs, simfs, wait_until
from servers import free_port
from stores.test_s3_servers import SMALL, through
from trees import write

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved


def wait_all(commands):
    return {name: command.wait(code=None).code for name, command in commands.items()}


def test_commands_that_start_without_their_store(saved, proxy, tmp_path):
    proxy.stop()
    proxy.stop = lambda: None
    commands = [("backup", tmp_path / "tree", "--stop-at", "8s"), ("restore", "latest", tmp_path / "out"), ("check",),
                ("prune",), ("verify", "latest"), ("join",), ("copy", "--to", tmp_path / "copy"), ("hold", "latest"),
                ("forget", "--keep-last", 1), ("snapshots",), ("status",), ("projects",), ("ls", "latest"),
                ("skipped", "latest"), ("abort",), ("key", "list")]
    assert wait_all({words[0]: saved.start(*words) for words in commands}) == {words[0]: 4 for words in commands}


@hurried  # The command gives that message only a moment.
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
    commands = [("backup", tree, "--stop-at", "8s"), ("prune",), ("status",)]
    commands = {words[0]: sheaf.start(*words) for words in commands}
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


def away(proxy, fault="lose"):
    proxy.spoil = lambda *_: fault


def await_warning(command):
    wait_until(lambda: "trying again for up to" in command.err.read_text() or not command.running(), "a warning")
    assert command.running()


@hurried
def test_a_night_waits_for_a_store_that_it_has_reached_before(saved, proxy, tmp_path):
    away(proxy)
    commands = [saved.start("backup", tmp_path / "tree", *SMALL), saved.start("join", "--wait", *SMALL)]
    for command in commands:
        await_warning(command)
    away(proxy, None)
    assert commands[0].wait().summary["verdict"] == "complete"


@hurried
def test_a_machine_without_a_cache_waits_only_for_a_store_that_says_it_is_busy(saved, proxy, tmp_path):
    fresh = {"XDG_CACHE_HOME": str(tmp_path / "fresh")}
    for fault in ("lose", (503, "")):
        away(proxy, fault)
        assert "trying again" not in saved("backup", tmp_path / "tree", env=fresh, code=4).stderr
    away(proxy, (503, "SlowDown"))
    backup = saved.start("backup", tmp_path / "tree", *SMALL, env=fresh)
    await_warning(backup)
    away(proxy, None)
    backup.wait()


@hurried
def test_refused_keys_and_an_interrupt_end_the_wait(saved, proxy, tmp_path):
    away(proxy)
    interrupted, refused = (saved.start("backup", tmp_path / "tree") for _ in range(2))
    await_warning(interrupted)
    interrupted.process.terminate()
    assert "interrupted" in interrupted.wait(code=4).stderr
    await_warning(refused)
    away(proxy, (403, "AccessDenied"))
    assert "AccessDenied" in refused.wait(code=1).stderr


@hurried
def test_a_night_waits_for_its_ledger_but_not_for_a_mistyped_one(sheaf, etcd, tmp_path):
    sheaf("init", "--ledger", etcd.location)
    tree = write(tmp_path / "tree/file").parent
    assert "trying again" not in sheaf("backup", tree, "--ledger", f"etcd://127.0.0.1:{free_port()}", code=4).stderr
    etcd.stop()
    backup = sheaf.start("backup", tree, *SMALL)
    await_warning(backup)
    etcd.members[0].start()
    assert backup.wait().summary["verdict"] == "complete"


@hurried
def test_a_source_that_is_away_is_awaited_beside_the_others(owned, repo, tmp_path):
    source = owned(Simfs, "--files", 100)
    repo.backup(source, "--name", "far", *SMALL)
    simfs("down", source.folder)
    mistyped = repo("backup", f"simfs://127.0.0.1:{free_port()}/", "--name", "far", code=4)
    assert "trying again" not in mistyped.stderr
    near = write(tmp_path / "tree/file").parent
    tables = "".join(f'[[source]]\nname = "{name}"\npath = "{path}"\n'
                     for name, path in (("far", source), ("near", near)))
    backup = repo.start("backup", "--config", write(tmp_path / "sheaf.toml", tables.encode()), *SMALL)
    assert backup.wait_for("summary")["source"] == "near"
    await_warning(backup)
    simfs("up", source.folder)
    assert [line["verdict"] for line in backup.wait().lines("summary")] == ["complete"] * 2


@hurried
def test_a_night_still_waits_for_its_source_once_it_has_published_an_earlier_run(owned, repo):
    source = owned(Simfs, "--files", 300, "--sizes", "tiny", "--mds", 1, "--oss", 1)
    repo.backup(source, *SMALL)
    HeldRun(repo, "backup", source, "--full", *SMALL).kill()
    HeldRun(repo, "abort", "--keep").kill()
    simfs("down", source.folder)
    backup = repo.start("backup", source, *SMALL)
    await_warning(backup)
    simfs("up", source.folder)
    assert backup.wait().summary["verdict"] == "complete"
    assert len(repo("snapshots", "--json").lines("snapshot")) == 3


@hurried
def test_sources_that_wait_leave_their_places_to_a_sound_one(owned, repo, tmp_path):
    """On up to 16 cores, 32 have a place."""
    source = owned(Simfs, "--files", 1, "--sizes", "tiny", "--mds", 1, "--oss", 1)
    near = write(tmp_path / "tree/file").parent
    tables = "".join(f'[[source]]\nname = "far{number}"\npath = "{source}"\n' for number in range(32))
    config = ("--config", write(tmp_path / "sheaf.toml", tables.encode()), "--jobs", 1, "--walkers", 1)
    repo("backup", *config)
    write(tmp_path / "sheaf.toml", f'{tables}[[source]]\nname = "near"\npath = "{near}"\n'.encode())
    repo("backup", "near", *config)
    simfs("down", source.folder)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:16]))
    backup = repo.start("backup", *config, prefix=("taskset", "-c", cores))
    assert backup.wait_for("summary")["source"] == "near"
    backup.process.send_signal(signal.SIGINT)
    backup.wait(code=4)


@hurried
def test_a_night_that_waits_for_its_source_waits_for_the_last_server(owned, repo, hurried_clock):
    source = owned(Simfs, "--files", 20, "--sizes", "tiny", "--mds", 2, "--oss", 1)
    repo.backup(source, *SMALL)
    simfs("down", source.folder)
    backup = repo.start("backup", source, *SMALL, "--stop-at", "8h")
    await_warning(backup)
    backup.process.send_signal(signal.SIGSTOP)
    simfs("up", source.folder)
    simfs("down", source.folder, "mds1")
    backup.process.send_signal(signal.SIGCONT)
    late = hurried_clock.now() + 60  # the usual patience is 40 s
    wait_until(lambda: not backup.running() or hurried_clock.now() > late, "a minute", seconds=180)
    simfs("up", source.folder)
    assert backup.wait(code=None).code == 0


@hurried
def test_a_night_does_not_start_again_once_it_has_read_its_list_from_a_pipe(saved, proxy, tmp_path):
    os.mkfifo(pipe := tmp_path / "list")
    backup = saved.start("backup", tmp_path / "tree", "--changes", pipe, *SMALL)
    with open(pipe, "w"):
        away(proxy)
    assert "trying again for up to" not in backup.wait(code=4).stderr
