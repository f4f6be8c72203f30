"""What a backup or a restore of small files asks of a mount. test_nfs.py has the same for NFS."""

import collections
import json
import re
import time

from event_clock import on_clock
from kernel import needs_fanotify, needs_strace
from mounts import Local, SimfsMount, needs_root
from odd_sources import FEW
from programs import BIN, Sheaf, run, simfs, wait_until

pytestmark = needs_root
FILES = 1000


def operations(cluster):
    lines = map(json.loads, simfs("stats", cluster, "--json").out.splitlines())
    return sum(server["operations"] for line in lines for server in line.get("servers", [line]) if "kind" in server)


def calls_below(top, repo, *command):
    """Each call waits for strace to get a core, and a walker that is slow enough is replaced, so that calls repeat.
    In a session of its own, the command has its own share of the machine, apart from builds and other tests."""
    log = repo.folder / "calls"
    traced = repo.start(*command, prefix=["strace", "--follow-forks", "--decode-fds=path", "--output", log]).wait()
    assert traced.summary["files"] == FILES and "replacing a walker" not in traced.stdout
    return collections.Counter(re.findall(rf"(?m)^\d+ +(\w+)\(.*<{top}", log.read_text("latin-1")))


@on_clock  # or the mount's locks would lapse under load
def test_operations_through_the_simfs_mount(repo, owned, simfs_up):
    cluster = simfs_up("--files", FILES, "--sizes", "tiny", "--mds", 2, "--oss", 2)
    mount = owned(SimfsMount, cluster).path
    counts = []
    for options in ([], ["--rescan"]):
        before = operations(cluster)
        assert repo.backup(mount, *FEW, *options)["files"] == FILES
        counts.append((operations(cluster) - before) / FILES)
    assert counts[0] < 12.5 and counts[1] < 8, counts


@needs_fanotify
def test_a_small_filesystem_that_holds_the_repository_is_not_walked_by_levels(owned, clock):
    top = owned(Local, "tmpfs").path
    (top / "tree" / ("deeper/" * 8)).mkdir(parents=True)
    clock.skip(3600)
    repo = owned(Sheaf, top / "repo")
    repo.init()
    lines = repo.json("backup", top / "tree", "--jobs", 1, "--walkers", 1)
    assert lines[-1]["proof"] == "log"
    # One job takes each stage as one shard.
    assert len({line["shard"] for line in lines if line["type"] == "checkpoint" and line["phase"] == "walk"}) < 4


@needs_strace
@needs_fanotify
def test_system_calls_on_a_disk(repo, owned):
    tree = owned(Local, "ext4").path
    run(BIN / "bare", "make", tree, FILES, "tiny", "threads=1")
    run("sync", "--file-system", tree)
    made = time.time()
    wait_until(lambda: time.time() > made + 10.1, "files that are not young")
    counts = [calls_below(tree, repo, "backup", tree, *FEW) for _ in range(2)]
    assert counts[0].total() < 10.5 * FILES and counts[1].total() < 2 * FILES, counts


@on_clock
def test_operations_of_a_restore_through_the_simfs_mount(repo, owned, simfs_up):
    source, target = simfs_up("--files", FILES, "--sizes", "tiny"), simfs_up("--preset", "empty")
    repo.backup(source, *FEW)
    mount = owned(SimfsMount, target).path
    before = operations(target)
    assert repo("restore", "latest", mount, "--no-layouts", "--json", code=None).summary["files"] == FILES
    assert (operations(target) - before) / FILES < 40


@needs_strace
def test_system_calls_of_a_restore_to_a_disk(repo, owned, tmp_path):
    (tmp_path / "tree").mkdir()
    run(BIN / "bare", "make", tmp_path / "tree", FILES, "tiny", "threads=1")
    repo.backup(tmp_path / "tree", *FEW)
    out = owned(Local, "ext4").path
    calls = calls_below(out, repo, "restore", "latest", out)
    assert calls["linkat"] + calls["unlinkat"] < FILES / 10 and calls.total() < 16 * FILES, calls
