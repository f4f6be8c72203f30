"""Backups and restores on several hosts, with MinIO and etcd, while the network between them is cut."""

import os
import sys
from pathlib import Path

import pytest

from cluster import Cluster
from programs import BIN, Simfs, run, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

ETCD = ["etcd0", "etcd1", "etcd2"]
SMALL_JOB = ("--jobs", 1, "--walkers", 1, "--checkpoint-interval", 0.3)


class Night:
    """A backup under churn on three machines, led by job0. It crawls until hurry(), so no cut comes too late."""

    def __init__(self, owned):
        self.cluster = cluster = owned(Cluster, 3, "--files", 60000, "--sizes", "tiny", "--latency-us", 40000)
        self.hosts = cluster.hosts
        cluster.source.start_churn("--seconds", 600, "--rate", 100)
        self.commands = [cluster.machines[0].start("backup", cluster.source, *SMALL_JOB)]
        self.commands[0].wait_for("checkpoint")
        self.commands += [machine.start("join", *SMALL_JOB) for machine in cluster.machines[1:]]
        for job in self.hosts.jobs:
            self.commands[0].wait_for("checkpoint", lambda line: line["job"].startswith(self.hosts.address(job)))

    def simfs(self, *arguments):
        return run(*self.hosts.prefix("job2"), BIN / "simfs", *arguments, env=self.cluster.machines[2].env)

    def hurry(self):
        run(*self.hosts.prefix("source"), BIN / "simfs", "set", self.cluster.source, "--latency-us", 150)

    def finish_and_judge(self):
        self.hosts.heal()
        assert self.commands[0].wait().summary["verdict"] == "complete"
        for command in self.commands[1:]:
            command.wait()
        self.simfs("judge", self.cluster.source)


@pytest.fixture
def night(owned, needs_minio, needs_etcd):
    return Night(owned)


@pytest.mark.parametrize("near, far, one_way", [
    (["job0"], ["job1", "job2", "source", "store", *ETCD], False),
    (["job1"], ["job0", "job2"], True),
    (["job1"], ["store"], False),
    (ETCD, ["job1"], True),
    (["source"], ["job1"], False),
    (["etcd0"], ["etcd1", "etcd2"], False),
], ids=["lead-from-all", "job-to-peers", "job-from-store", "ledger-to-job", "job-from-source", "etcd-member"])
def test_the_rest_finishes_the_run_while_the_cut_lasts(night, near, far, one_way):
    night.hosts.partition(near, far, one_way)
    night.hurry()
    night.commands[2].wait()
    assert [line["verdict"] for line in night.cluster.machines[2].json("snapshots")] == ["complete"]
    night.finish_and_judge()


def test_nothing_is_published_without_the_store(night):
    night.hosts.partition(["store"], night.hosts.jobs)
    night.hurry()
    wait_until(lambda: [line for command in night.commands for line in command.lines("warning")], "a warning")
    assert all(command.running() for command in night.commands)
    console = night.cluster.machines[0]
    assert run(*night.hosts.prefix("store"), BIN / "sheaf", "snapshots", "--json", env=console.env).lines() == []
    night.finish_and_judge()


def test_nothing_lands_in_a_finished_restore_when_a_cut_heals(owned, needs_minio, needs_etcd):
    cluster = owned(Cluster, 2, "--files", 40000, "--sizes", "tiny")
    hosts, source, (first, second) = cluster.hosts, cluster.source, cluster.machines
    first.backup(source, *SMALL_JOB)
    target = owned(Simfs, "--host", hosts.address("source"), "--preset", "empty", "--slots", 1, prefix=source.prefix)
    options = ("--scratch", cluster.minio.location("scratch"), *SMALL_JOB)
    restore = first.start("restore", "latest", target, *options)
    restore.wait_for("checkpoint")
    helper = second.start("join", *options)
    restore.wait_for("checkpoint", lambda line: line["saved"] and line["job"].startswith(hosts.address("job1")))
    hosts.partition(["job1"], ["source"], one_way=True)
    assert restore.wait().summary["verdict"] == "complete"
    helper.wait()
    hosts.heal()
    closing = (*second.prefix, "ss", "-Htn", "state", "fin-wait-1", "dst", hosts.address("source"))
    wait_until(lambda: not run(*closing).out, "the kernel to deliver what it still holds")
    run(*source.prefix, BIN / "simfs", "diff", source, target)


def test_one_command_starts_a_cluster(needs_minio, needs_etcd):
    script = "partition etcd0 etcd1,etcd2 && heal && sheaf backup $SOURCE --jobs 1 --walkers 1 && simfs judge $SOURCE"
    program = Path(__file__).parents[1] / "cluster.py"
    run(sys.executable, program, "start", "--machines", 2, "--files", 5000, "-c", script,
        env={"SHEAF_BIN": str(BIN)})


@pytest.mark.parametrize("listen, code", [("0.0.0.0", 0), ("10.9.9.1", 1)])
def test_a_lead_whose_own_address_is_closed_to_it_uses_the_loopback_or_says_so(repo, tmp_path, listen, code):
    (tmp_path / "tree").mkdir()
    script = ("ip link set lo up; ip link add near type veth peer name far; ip address add 10.9.9.1/24 dev near;"
              "ip link set near up; ip link set far up; hostname 10.9.9.1; ip rule add pref 2 lookup local;"
              "ip rule del pref 0; ip rule add pref 1 to 10.9.9.1 ipproto tcp prohibit")
    repo.prefix = ["unshare", "--net", "--uts", "sh", "-ec", f'{script}; exec "$@"', "sh"]
    result = repo("backup", tmp_path / "tree", "--jobs", 1, "--walkers", 1, "--listen", listen, code=code, timeout=120)
    assert ("cannot reach its own port" in result.stderr) == (code != 0)
