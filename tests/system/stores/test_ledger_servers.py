"""etcd as sites really run it, and a directory repository that two accounts use."""

import base64
import functools
import http.client
import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from event_clock import on_clock
from faulty_proxy import ScriptedServer, SilentServer
from programs import BIN, PASSWORD, Sheaf, run
from servers import Etcd
from stores.test_backends import contract, etcdctl
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2]


def test_a_member_that_became_a_cluster_of_its_own_is_ignored(owned, needs_etcd):
    cluster, stray = owned(Etcd, ["127.0.0.1"] * 2), owned(Etcd)
    contract("ledger", f"{cluster.location},{stray.addresses[0]}", {}, "*:-*MoreThanAPage*")
    even = f"etcd://{cluster.addresses[0]},{stray.addresses[0]}"
    assert "different etcd clusters" in contract("ledger", even, {}, "KeepsAnyBytes*", 1)


def test_an_empty_member_is_ignored_where_the_others_want_a_login(owned, needs_etcd):
    cluster, stray = owned(Etcd, ["127.0.0.1"] * 2), owned(Etcd)
    for words in ("user add root:secret", "role add root", "user grant-role root root", "auth enable"):
        etcdctl(cluster, *words.split())
    login = {"SHEAF_ETCD_USER": "root", "SHEAF_ETCD_PASSWORD": "secret"}
    for _ in range(6):
        contract("ledger", f"{cluster.location},{stray.addresses[0]}", login, "KeepsAnyBytes*")
    assert not etcdctl(stray, "get", "--prefix", "sheaf/")


def test_an_empty_member_is_not_believed_while_the_others_are_silent(owned, etcd, sheaf):
    silent = [owned(SilentServer).address for _ in range(2)]
    assert "too few" in sheaf("init", "--ledger", ",".join([etcd.location, *silent]), code=4).stderr
    assert not etcdctl(etcd, "get", "--prefix", "sheaf/")


def test_the_history_of_a_shared_etcd_stays(etcd):
    etcdctl(etcd, "put", "another/program", "x")
    for _ in range(3):
        contract("ledger", etcd.location, {}, "ListsMoreThanAPage*")
    assert "another/program" in etcdctl(etcd, "get", "--rev", 2, "another/program")


def ask(etcd, method, token="", **arguments):
    connection = http.client.HTTPConnection(etcd.addresses[0])
    connection.request("POST", f"/v3/{method}", json.dumps(arguments), {"Authorization": token} if token else {})
    return json.load(connection.getresponse())


@pytest.mark.parametrize("key", ["another/program", "sheaf/own"])
def test_a_narrow_user_compacts_only_an_etcd_that_is_not_shared(etcd, key):
    for words in (f"put {key} x", "role add root", "user add root:secret", "user grant-role root root",
                  "role add narrow", "role grant-permission --prefix narrow readwrite sheaf/", "user add narrow:secret",
                  "user grant-role narrow narrow", "auth enable"):
        etcdctl(etcd, *words.split())
    token = ask(etcd, "auth/authenticate", name="root", password="secret")["token"]
    put = functools.partial(ask, etcd, "kv/put", token, key=base64.b64encode(key.encode()).decode())

    def is_compacted_at(revision):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda _: put(), range(int(put()["header"]["revision"]), revision - 3)))
        contract("ledger", etcd.location, {"SHEAF_ETCD_USER": "narrow", "SHEAF_ETCD_PASSWORD": "secret"},
                 "KeepsAnyBytes*")
        oldest = run("etcdctl", "--endpoints", etcd.urls[0], "--user", "root:secret", "get", "--rev", 2, key, code=None)
        return "has been compacted" in oldest.stderr
    # It gives a compaction only a second, and otherwise tries again at the next round revision.
    rounds = range(5, 25)
    assert any(is_compacted_at(1024 * number) for number in rounds) == key.startswith("sheaf/")


@on_clock
@pytest.mark.parametrize("status, message", [(400, "etcdserver: rpc not supported for learner"), (499, "canceled")])
def test_an_endpoint_that_cannot_serve_is_passed_over(owned, etcd, status, message):
    unable = owned(ScriptedServer, lambda *_: (status, f'{{"message":"{message}"}}'))
    contract("ledger", f"{etcd.location},{unable.address}", {}, "HasOneWinner*")
    assert "/v3/kv/txn" in unable.paths or "/v3/kv/range" in unable.paths


@pytest.mark.parametrize("status, body, words", [
    (404, "404 page not found", "enable-grpc-gateway"),
    (400, "CommonName of client sending a request against gateway will be ignored", "without a common name"),
    (200, '{"header":{},"kvs":' + "[" * 50000 + "]" * 50000 + "}", "does not answer as etcd"),
], ids=["no gateway", "common name", "nested"])
def test_a_refusal_names_its_cause(owned, sheaf, status, body, words):
    server = owned(ScriptedServer, lambda *_: (status, body))
    assert words in sheaf("init", "--ledger", f"etcd://{server.address}", code=1).stderr


@pytest.mark.parametrize("revision, warns", [(1 << 20, False), (1 << 21, True)])
def test_a_long_history_that_nobody_compacts_gets_a_warning(owned, sheaf, revision, warns):
    # Every write succeeds, other programs have keys, and any old revision can still be read.
    answer = json.dumps({"header": {"cluster_id": "1", "revision": str(revision)}, "succeeded": True, "count": "1"})
    server = owned(ScriptedServer, lambda *_: (200, answer))
    assert ("nobody compacts" in sheaf("init", "--ledger", f"etcd://{server.address}").stderr) == warns
    assert "/v3/kv/compaction" not in server.paths


def test_nothing_for_etcd_goes_to_a_proxy(owned, etcd):
    proxy = owned(ScriptedServer, lambda *_: (403, ""))
    contract("ledger", etcd.location, {"http_proxy": proxy.address, "all_proxy": proxy.address}, "KeepsAnyBytes*")
    assert proxy.paths == []


def test_a_long_exclude_list_stays_out_of_the_ledger(owned, etcd, tmp_path):
    repo = owned(Sheaf, tmp_path / "repo")
    repo("init", "--ledger", etcd.location)
    (tmp_path / "patterns").write_text("".join(f"/{os.urandom(32).hex()}\n" for _ in range(50000)) + "junk\n")
    for name in ("kept", "junk"):
        write(tmp_path / "tree" / name, b"x")
    for _ in range(2):
        repo.backup(tmp_path / "tree", "--exclude-file", tmp_path / "patterns", *SMALL)
    assert repo.paths() == [b"kept"]
    assert len([path for path in (repo.path / "parameters").rglob("*") if path.is_file()]) == 1


def test_a_full_etcd_leaves_the_run_resumable_and_shows_in_the_metrics(owned, needs_etcd, tmp_path):
    etcd = owned(Etcd, options=["--quota-backend-bytes", 1 << 20])
    repo = owned(Sheaf, tmp_path / "repo")
    repo("init", "--ledger", etcd.location)
    write(tmp_path / "tree" / "file", b"x")
    while "NOSPACE" not in etcdctl(etcd, "alarm", "list"):
        run("etcdctl", "--endpoints", etcd.urls[0], "put", "filler", input=b"x" * 400000, code=None)
    assert "alarm disarm" in repo("backup", tmp_path / "tree", *SMALL, code=4).stderr
    assert 'part="ledger"' in (metrics := repo("metrics", code=None).stdout)
    assert any(line.startswith("sheaf_up") and line.endswith(" 0") for line in metrics.splitlines())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_two_accounts_share_a_repository_or_the_second_is_refused(open_folder):
    shutil.copy(BIN / "sheaf", open_folder)
    write(open_folder / "tree" / "file", b"x")
    team = open_folder / "team"
    run("install", "-d", "-m", "0777", team)
    env = {"SHEAF_REPOSITORY": str(team / "repo"), "SHEAF_PASSWORD": PASSWORD}

    def sheaf(user, *arguments, code=0):
        return run("setpriv", "--reuid", user, "--regid", user, "--groups", 7000, open_folder / "sheaf", *arguments,
                   env={**env, "XDG_CACHE_HOME": str(team / str(user))}, code=code, umask=0o077)

    backup = ["backup", open_folder / "tree", *SMALL]
    sheaf(7001, "init")
    sheaf(7001, *backup)
    run("chgrp", "-R", 7000, team / "repo")
    run("chmod", "-R", "g+rwX", team / "repo")
    assert "chmod g+s" in sheaf(7002, *backup, code=1).stderr
    sheaf(7001, *backup)
    run("sh", "-ec", 'chgrp -R 7000 "$0"; chmod -R g+rwX "$0"; find "$0" -type d -exec chmod g+s {} +', team / "repo")
    for user in (7002, 7001, 7002):
        sheaf(user, *backup, "--full")
    sheaf(7001, "forget", "--keep-last", 1, "--prune")
    sheaf(7001, "check", "--read-data")
    assert sheaf(7001, "dump", "latest", "file").out == b"x"
