"""What etcd's own documents allow it to do."""

import http.client
import os
import shutil

from faulty_proxy import FaultyProxy
from programs import Sheaf
from runs.test_joiners import ONE, fill
from servers import Etcd


def test_a_backup_ends_once_the_ledger_is_another_cluster(owned, etcd, sheaf, tmp_path):
    other, proxy = owned(Etcd), owned(FaultyProxy, etcd.addresses[0], lambda *_: None)
    sheaf("init", "--ledger", f"etcd://{proxy.address}")
    fill(tmp_path / "tree", 300)
    backup = sheaf.start("backup", tmp_path / "tree", *ONE, "--max-ops", 1)
    backup.wait_for("progress", lambda line: line["phase"] == "walk")
    run = sheaf("status", "--json", code=None).lines("status")[0]["run"]
    proxy.upstream = other.addresses[0]
    assert "another cluster" in backup.wait(code=1, seconds=120).stderr
    sheaf("rebuild-ledger")
    sheaf.backup(tmp_path / "tree", *ONE, "--max-ops", 0)
    assert sheaf.json("snapshots")[0]["id"] == run


def test_a_user_who_may_not_ask_for_members_or_alarms_can_back_up(owned, etcd, sheaf, tmp_path):
    proxies = [owned(FaultyProxy, etcd.addresses[0], lambda *_: None) for _ in range(3)]
    refusal = http.client.FORBIDDEN, "etcdserver: permission denied"
    for proxy in proxies:
        proxy.spoil_path = lambda _, path: refusal if path.endswith(("member/list", "alarm")) else None
    sheaf("init", "--ledger", "etcd://" + ",".join(proxy.address for proxy in proxies))
    fill(tmp_path / "tree", 3)
    sheaf.backup(tmp_path / "tree", *ONE)
    ups = [line for line in sheaf("metrics").stdout.splitlines() if line.startswith("sheaf_up")]
    assert ups and all(line.endswith(" 1") for line in ups)

    # Nor is a moment without a leader then taken for a denial.
    def fail_next_read(proxy):
        denies = proxy.spoil_path

        def spoil(method, path):
            if not path.endswith("kv/range"):
                return denies(method, path)
            proxy.spoil_path = denies
            return http.client.SERVICE_UNAVAILABLE, "etcdserver: no leader"
        proxy.spoil_path = spoil

    for proxy in proxies:
        fail_next_read(proxy)
    sheaf.backup(tmp_path / "tree", *ONE)


def test_a_copy_of_more_snapshots_than_fit_into_one_request(owned, needs_etcd, repo, tmp_path):
    etcd = owned(Etcd, options=["--max-request-bytes", 20000])
    for number in range(14):
        deep = tmp_path.joinpath("tree", *(os.urandom(120).hex() for _ in range(15)))
        deep.mkdir(parents=True)
        repo.backup(deep, *ONE, "--name", f"s{number}")
    shutil.rmtree(tmp_path / "tree")
    copy = owned(Sheaf, tmp_path / "copy")
    copy("init", "--ledger", etcd.location)
    repo("copy", "--to", copy.path, *ONE)
    assert len(copy.json("snapshots")) == 14
