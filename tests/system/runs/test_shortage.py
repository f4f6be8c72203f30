"""Machines that run out of process ids, file descriptors or memory."""

import os
import random
import resource
import signal
import time

import pytest

from checkpoint_gate import HeldRun
from event_clock import hurried
from format_fixture import inventory
from programs import Sheaf, simfs, wait_until
from trees import write

FILES = 600
LONE_USER = random.SystemRandom().randrange(1 << 20, 1 << 30)  # one, as a repository has one owner
MANY = ["--jobs", 4, "--walkers", 3]


@pytest.fixture
def tree(tmp_path):
    for number in range(FILES):
        write(tmp_path / "tree" / str(number % 30) / str(number), b"%d" % number * 200)
    return tmp_path / "tree"


def with_process_ids(count):
    """The limit counts all processes of the real user, and spares root. So this is a user that nobody else is, who may
    read and write as root does."""
    return ["setpriv", f"--reuid={LONE_USER}", "--inh-caps=+dac_override", "--ambient-caps=+dac_override",
            "prlimit", f"--nproc={count}"]


def leave_open(repo, tree):
    backup = repo.start("backup", tree, "--jobs", 1, "--walkers", 1, "--max-ops", 10)
    backup.wait_for("progress")
    backup.process.send_signal(signal.SIGINT)
    backup.wait(code=4)
    repo("limit", "--max-ops", 0)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become a user without other processes")
def test_join_carries_on_with_the_process_ids_that_it_gets(repo, tree):
    repo.prefix = with_process_ids(1000)
    leave_open(repo, tree)
    repo.prefix = with_process_ids(2)
    assert "out of process ids" in repo("join", *MANY, code=4).stderr
    repo.prefix = with_process_ids(8)
    assert "out of process ids" in repo("join", *MANY).stderr
    repo.prefix = []
    assert [(line["verdict"], line["files"]) for line in repo.json("snapshots")] == [("complete", FILES)]
    repo("check", "--read-data")


def test_join_carries_on_with_the_descriptors_that_it_gets(repo, tree):
    leave_open(repo, tree)
    repo.prefix = ["prlimit", "--nofile=24"]
    assert "24 file descriptors are too few" in repo("join", *MANY, code=4).stderr
    repo.prefix = ["prlimit", "--nofile=48"]
    assert "carrying on with fewer" in repo("join", "--jobs", 1, "--walkers", 16).stderr
    assert [(line["verdict"], line["files"]) for line in repo.json("snapshots")] == [("complete", FILES)]


def starve_walker(held):
    """For a moment it can open nothing more."""
    command = held.command
    [walker] = command.pids("walker")
    limits = resource.prlimit(walker, resource.RLIMIT_NOFILE)
    resource.prlimit(walker, resource.RLIMIT_NOFILE, (3, limits[1]))
    held.go_on()
    wait_until(lambda: "Too many open files" in command.err.read_text(), "its complaint")
    time.sleep(0.7)
    resource.prlimit(walker, resource.RLIMIT_NOFILE, limits)


def test_a_lack_of_descriptors_is_never_a_files_fault(repo, tree, tmp_path):
    backup = HeldRun(repo, "backup", tree, "--jobs", 1, "--walkers", 1, "--max-ops", 300, "--checkpoint-interval", 0.1,
                     saved=1)
    starve_walker(backup)
    result = backup.finish()
    assert "Too many open files" in result.stderr
    assert (result.summary["files"], result.summary["errors"]) == (FILES, 0)
    repo("restore", "latest", tmp_path / "out")
    assert inventory(tmp_path / "out") == inventory(tree)


@hurried
def test_a_night_from_the_log_ends_with_the_descriptors_that_it_gets(repo, simfs_up, clock):
    source = simfs_up("--files", 2000, "--sizes", "tiny", "--mds", 2, "--oss", 2)
    options = ["--jobs", 1, "--walkers", 8, "--rescan-every", "2min"]
    repo.backup(source, *options)
    clock.skip(60)
    repo.prefix = ["prlimit", "--nofile=56"]
    night = repo.start("backup", source, *options).wait(seconds=120)
    assert "carrying on with fewer" in night.stderr
    assert night.summary["verdict"] == "complete" and night.summary["source_operations"] > 100, "with a rolling rescan"


def test_connections_to_the_store_leave_descriptors_for_the_rest(owned, minio, simfs_up, tmp_path):
    repo = owned(Sheaf, minio.location(), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    source = simfs_up("--files", 30000, "--sizes", "tiny", "--mds", 4, "--oss", 2)
    repo.backup(source, "--jobs", 2, "--walkers", 2, "--greedy")
    simfs("churn", source, "--files", 3000)
    repo.prefix = ["prlimit", "--nofile=72"]
    night = repo.start("backup", source, "--jobs", 4, "--walkers", 8, "--greedy", "--rescan-every", "8s")
    assert night.wait(seconds=120).summary["verdict"] == "complete"


NO_MEMORY = "too little memory"


def test_a_thread_without_room_for_its_stack_is_no_lack_of_process_ids(repo, tree):
    repo.prefix = ["prlimit", f"--stack={4 << 30}", f"--as={3 << 30}"]
    assert NO_MEMORY in repo("backup", tree, code=1).stderr


def test_a_lack_of_memory_is_not_the_passwords_fault(repo, tmp_path):
    place = ("-r", tmp_path / "dear")  # with the usual cost of its password
    repo("init", *place)
    repo.prefix = ["prlimit", f"--data={30 << 20}"]
    failure = repo("snapshots", *place, code=1).stderr
    assert NO_MEMORY in failure and "password" not in failure


def test_a_lack_of_memory_is_never_a_files_fault(repo, tree):
    for number in range(30):
        write(tree / str(number) / "large", os.urandom(4 << 20))
    backup = repo.start("backup", tree, "--jobs", 1, "--walkers", 1, "--max-ops", 1)
    backup.wait_for("progress", lambda line: line["busy_walkers"] > 0)
    [walker] = backup.pids("walker")
    resource.prlimit(walker, resource.RLIMIT_AS, (1, 1))
    repo("limit", "--max-ops", 0)
    result = backup.wait()
    assert f"replacing a walker: this machine gives {NO_MEMORY}" in result.stderr
    assert (result.summary["files"], result.summary["errors"]) == (FILES + 30, 0)
