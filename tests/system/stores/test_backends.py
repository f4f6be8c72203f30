"""The C++ contract tests of stores and ledgers, on real MinIO, SeaweedFS and etcd, well and unwell."""

import collections
import itertools
import json
import signal
import threading
import time

import pytest

from conftest import require
from faulty_proxy import FaultyProxy, SilentServer
from programs import BIN, Sheaf, run
from servers import Etcd, Minio, SeaweedFs, free_port
from trees import write

pytestmark = pytest.mark.sanitized
LASTING_ERRORS = pytest.mark.parametrize(
    "status, code", [(403, "AccessDenied"), (507, "XMinioStorageFull"), (501, "NotImplemented")])


def contract(part, location, env, only="*", code=0):
    result = run(BIN / f"{part}_test", f"--gtest_filter=*Contract.{only}", code=code,
                 env={f"SHEAF_TEST_{part.upper()}": location, **env})
    assert "/server" in result.stdout
    return result.stdout


def etcdctl(etcd, *arguments):
    return run("etcdctl", "--endpoints", etcd.urls[0], *arguments).stdout


def test_store_with_an_odd_prefix_and_a_new_bucket(minio):
    contract("store", f"s3:{minio.url}/new-bucket/Odd prefix+&<é>%41/", minio.env)


def test_store_on_seaweedfs(owned):
    require("weed", "./dev installs it from conda-forge if micromamba, mamba or conda is installed")
    server = owned(SeaweedFs)
    contract("store", f"s3:{server.url}/sheaf", server.env)


def test_store_over_tls(owned, needs_minio):
    minio = owned(Minio, tls=True)
    contract("store", minio.location(), minio.env, "*EverySize*")
    assert "certificate" in contract("store", minio.location(), {**minio.env, "AWS_CA_BUNDLE": None}, "StartsEmpty*", 1)


def test_store_retries_what_s3_says_to_retry(owned, minio):
    faults = [(503, "SlowDown"), "lose", (500, "InternalError"), "cut", (400, "RequestTimeout"), (429, "")]
    numbers, due, planted = itertools.count(), collections.deque(), []

    def spoil(method, path):
        """Every seventh request. A completion that may have been carried out is never sent again
        (test_completions.py), so any other fault than a refusal waits for the next request."""
        with lock:
            if (number := next(numbers)) % 7 == 0:
                due.append(faults[number // 7 % len(faults)])
            if not due or method == "POST" and "uploadId=" in path and due[0] != faults[0]:
                return None
            planted.append(due.popleft())
            return planted[-1]

    lock, proxy = threading.Lock(), owned(FaultyProxy, minio.address, lambda *_: None)
    proxy.spoil_path = spoil
    contract("store", f"s3:http://{proxy.address}/sheaf", {**minio.env, "SHEAF_TEST_SPOILT": "1"})
    assert set(planted) == set(faults)


def write_to_a_refusing_store(owned, minio, status, code):
    proxy = owned(FaultyProxy, minio.address, lambda *_: (status, code))
    assert code in contract("store", f"s3:http://{proxy.address}/sheaf", minio.env, "BearsARepeatedPut*", 1)
    return proxy


@LASTING_ERRORS
def test_store_names_a_lasting_error(owned, minio, status, code):
    write_to_a_refusing_store(owned, minio, status, code)


@pytest.mark.parametrize("fault", [(403, "AccessDenied"), (404, "NoSuchKey")])
def test_store_repeats_a_write_whose_folder_a_removal_took(owned, minio, fault):
    puts = itertools.count()

    def spoil(_, method):
        return fault if method == "PUT" and next(puts) in (20, 21, 22) else None

    proxy = owned(FaultyProxy, minio.address, spoil)
    contract("store", f"s3:http://{proxy.address}/sheaf", minio.env, "WritesIntoAFolder*")
    assert next(puts) >= 103  # the hundred writes, and the three that were spoilt


def test_store_gives_up_on_a_right_to_write_that_was_withdrawn(owned, minio):
    proxy = owned(FaultyProxy, minio.address, lambda n, _: (403, "AccessDenied") if n > 0 else None)
    assert "AccessDenied" in contract("store", f"s3:http://{proxy.address}/sheaf", minio.env, "BearsARepeatedPut*", 1)


def read_beside_an_unaware_endpoint(owned, minio):
    unaware = owned(FaultyProxy, minio.address, lambda _, method: (404, "NoSuchKey") if method == "GET" else None)
    contract("store", f"s3:http://{unaware.address},{minio.address}/sheaf", minio.env, "WritesIntoAFolder*")
    return unaware


def test_store_asks_the_other_endpoints_before_it_calls_an_object_missing(owned, minio):
    read_beside_an_unaware_endpoint(owned, minio)


def test_store_names_a_wrong_secret(minio):
    env = {**minio.env, "AWS_SECRET_ACCESS_KEY": "wrong"}
    assert "SignatureDoesNotMatch" in contract("store", minio.location(), env, "BearsARepeatedPut*", 1)


def write_beside_dead_and_silent_endpoints(owned, minio):
    silent = owned(SilentServer)
    location = f"s3:http://127.0.0.1:{free_port()},{silent.address},{minio.address}/sheaf"
    contract("store", location, minio.env, "WritesIntoAFolder*")
    return silent


def test_store_bears_dead_and_silent_endpoints(owned, minio):
    write_beside_dead_and_silent_endpoints(owned, minio)


def write_to_a_slow_cluster(owned, minio):
    puts = []

    def crawl(_, method):
        puts.extend([method] * (method == "PUT"))
        time.sleep(2)

    proxies = [owned(FaultyProxy, minio.address, crawl) for _ in range(6)]
    contract("store", f"s3:http://{','.join(proxy.address for proxy in proxies)}/sheaf", minio.env, "ListsOneFolder*")
    return puts


def test_store_bears_a_slow_cluster(owned, minio):
    write_to_a_slow_cluster(owned, minio)


def test_store_sends_a_write_again_that_later_ones_have_overtaken(owned, minio):
    stuck = owned(FaultyProxy, minio.address, lambda *_: None)
    stuck.held = ["/slow/"]
    contract("store", f"s3:http://{stuck.address},{minio.address}/sheaf", minio.env, "EndsEveryWrite*")
    assert stuck.ever_held


def test_a_store_that_stands_still_gets_a_warning_from_jobs_and_walkers(owned, minio, tmp_path):
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf", minio.env)
    repo("init", "--ledger", tmp_path / "ledger")
    for number in range(2001):  # too many to restore without jobs
        write(tmp_path / "tree" / str(number), b"contents")
    one = ["--jobs", 1, "--walkers", 1]
    repo.backup(tmp_path / "tree", *one)
    proxy.held = ["/packs/"]
    commands = [repo.start("backup", tmp_path / "tree", "--full", *one),
                repo.start("restore", "latest", tmp_path / "out", *one)]
    for command in commands:
        command.wait_for("warning", lambda line: "unanswered" in line["message"])
    proxy.held = []
    for command in commands:
        assert command.wait().stderr.count("the S3 store has left a request unanswered") == 1


def test_store_gives_up_when_nothing_answers(minio):
    minio.stop()
    assert f"cannot use the S3 store at {minio.url}" in contract("store", minio.location(), minio.env, "BearsA*", 1)


def test_ledger_over_tls_with_a_client_certificate(owned, needs_etcd):
    etcd = owned(Etcd, tls=True)
    contract("ledger", etcd.location, etcd.env)


def test_ledger_decides_swaps_whose_answers_are_lost(owned, etcd):
    proxy = owned(FaultyProxy, etcd.addresses[0], lambda n, _: "cut" if n % 7 == 0 else None)
    contract("ledger", f"etcd://{proxy.address}", {}, "*:-*MoreThanAPage*")
    assert next(proxy.numbers) > 70


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_ledger_outlives_its_leader(owned, needs_etcd, fault):
    etcd = owned(Etcd, ["127.0.0.1"] * 3)
    rows = json.loads(etcdctl(etcd, "endpoint", "status", "--cluster", "-w", "json"))
    leader = next(row["Endpoint"] for row in rows if row["Status"]["leader"] == row["Status"]["header"]["member_id"])
    etcd.members[etcd.urls.index(leader)].background.signal_all(fault)
    contract("ledger", etcd.location, {}, "HasOneWinner*")


def test_ledger_logs_in(etcd):
    for command in ("user add root:root", "user add nightly:secret", "role add own", "user grant-role nightly own",
                    "role grant-permission --prefix own readwrite sheaf/", "auth enable"):
        etcdctl(etcd, *command.split())
    user = {"SHEAF_ETCD_USER": "nightly", "SHEAF_ETCD_PASSWORD": "secret"}
    contract("ledger", etcd.location, user, "HasOneWinner*:*ListsOneFolder*")
    assert "needs SHEAF_ETCD_USER" in contract("ledger", etcd.location, {}, "KeepsAnyBytes*", 1)
    wrong = {**user, "SHEAF_ETCD_PASSWORD": "wrong"}
    assert "authentication failed" in contract("ledger", etcd.location, wrong, "KeepsAnyBytes*", 1)


def test_ledger_compacts_its_history(etcd):
    for _ in range(3):
        contract("ledger", etcd.location, {}, "ListsMoreThanAPage*")
    refused = run("etcdctl", "--endpoints", etcd.urls[0], "get", "--rev", 2, "sheaf", code=1)
    assert "compacted" in refused.stderr
