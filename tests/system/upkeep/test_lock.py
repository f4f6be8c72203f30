"""`lock` and its inventories, on MinIO. tests/upkeep/lock_test.cpp has it beside prunes, over months."""

import datetime
import hashlib
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faulty_proxy import FaultyProxy
from programs import Sheaf, run, wait_until
from trees import write
from upkeep.test_vault import contents, fill

DAY = 86400
ONE = ("--jobs", 1, "--walkers", 1)


class Bucket:
    """One with Object Lock, whose repository `sheaf` has saved the tree `home`."""

    def __init__(self, owned, minio, folder, *init):
        self.minio, self.folder, self.home = minio, folder / "inventories", fill(folder / "home")
        self.ask("PUT", [""], "-H", "x-amz-bucket-object-lock-enabled: true", prefix="")
        self.proxy = owned(FaultyProxy, minio.address, lambda number, method: None)
        env = minio.env | {"SHEAF_S3_LISTING_LAG": "0", "SHEAF_NO_ENCRYPTION": "1"}
        self.sheaf = owned(Sheaf, f"s3:{minio.url}/locked/repo", env)
        self.sheaf("init", "--ledger", folder / "ledger", *init)
        self.sheaf.backup(self.home, *ONE)
        self.through_proxy = ("-r", f"s3:http://{self.proxy.address}/locked/repo")

    def ask(self, method, targets, *options, prefix="/repo/"):
        """The status and the body of each answer."""
        result = run("curl", "-sS", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "-w", "\n=%{http_code}=\n",
                     "-u", f"{self.minio.USER}:{self.minio.SECRET}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                     *options, *(f"{self.minio.url}/locked{prefix}{target}" for target in targets))
        return [(int(status), body) for body, status in re.findall(r"(.*?)\n=(\d+)=\n", result.stdout, re.S)]

    def overwrite(self, keys):
        assert {status for status, _ in self.ask("PUT", keys, "-d", "junk", "-H", "Content-Type: text/plain")} == {200}

    def lock(self, *options, period="30d", **expected):
        return self.sheaf("lock", "--for", period, "--inventories", self.folder, "--json", *options,
                          env={"SHEAF_PASSWORD": None}, **expected)

    def assert_locked(self, text):
        """The server keeps each version for as long as its line says."""
        rows = lines(text)
        answers = self.ask("GET", [f"{row[0]}?retention=&versionId={row[1]}" for row in rows]) if rows else []
        for row, (_, body) in zip(rows, answers, strict=True):
            assert "COMPLIANCE" in body and seconds(re.search("Date>(.*?)<", body)[1]) >= seconds(row[4]), row


def lines(text):
    return [line.split() for line in text.splitlines()[1:]]


def seconds(text):
    return datetime.datetime.fromisoformat(text).timestamp()


@pytest.fixture
def bucket(owned, minio, tmp_path):
    return Bucket(owned, minio, tmp_path, "--no-encryption")


def test_the_inventory_restores_every_file_after_all_is_pruned_and_every_key_overwritten(owned, minio, tmp_path):
    fill(tmp_path / "home/large", files=1, size=5 << 20)
    bucket = Bucket(owned, minio, tmp_path)
    sheaf = bucket.sheaf
    sheaf.cheapen_key()
    began = time.time()
    summary = bucket.lock().summary
    inventory = Path(summary["inventory"])
    rows = lines(inventory.read_text())
    assert hashlib.sha256(inventory.read_bytes()).hexdigest() == summary["sha256"]
    assert began + 40 * DAY <= seconds(summary["until"]) <= time.time() + 40 * DAY + 1
    assert bucket.ask("GET", [f"inventories/{inventory.name}"]) == [(200, inventory.read_text())]
    assert "COMPLIANCE" in bucket.ask("GET", [f"inventories/{inventory.name}?retention="])[0][1]

    sheaf("forget", "--source", bucket.home, "--all", "--prune")
    assert sheaf.json("snapshots") == []
    bucket.overwrite([row[0] for row in rows])
    assert {status for status, _ in bucket.ask("DELETE", [f"{row[0]}?versionId={row[1]}" for row in rows])} == {400}
    run("rm", "-r", tmp_path / "ledger")
    sheaf("snapshots", code=1)

    again = bucket.lock(period="60d", code=3).summary
    assert again["overwritten"] == again["locked"] - (again["objects"] - len(rows)) == len(rows)
    bucket.assert_locked(Path(again["inventory"]).read_text())
    order = write(tmp_path / "order", b"large\n")
    for number, options in enumerate([(), (*ONE, "--in-order", order)]):
        sheaf("--inventory", inventory, "restore", "latest", tmp_path / f"out{number}", *options)
        assert contents(tmp_path / f"out{number}") == contents(bucket.home)
    sheaf("--inventory", inventory, "check", "--read-data")
    sheaf.new_copy(tmp_path / "new", "--inventory", inventory, *ONE)
    sheaf("-r", tmp_path / "new", "restore", "latest", tmp_path / "copied")
    assert contents(tmp_path / "copied") == contents(bucket.home)


def test_a_kill_at_any_request_leaves_no_line_for_a_version_that_is_not_locked(bucket):
    """The proxy passes so many requests on, and then no more. Each attempt wants longer locks than the last has set."""
    for passed in range(1000):
        stopped, first = threading.Event(), next(bucket.proxy.numbers) + 1
        bucket.proxy.spoil = lambda number, _: None if number < first + passed else stopped.set() or (503, "SlowDown")
        period = f"{passed + 1}h"
        command = bucket.sheaf.start("lock", "--for", period, "--inventories", bucket.folder, *bucket.through_proxy)
        wait_until(lambda: stopped.is_set() or not command.running(), "the last request")
        command.kill()
        for path in bucket.folder.iterdir():
            bucket.assert_locked(path.read_text())
            path.unlink()
        if command.process.returncode >= 0:
            break
    assert command.process.returncode == 0 and passed > 20


def test_it_renews_only_what_is_due_and_takes_no_honest_change_for_an_attack(bucket, tmp_path):
    first = bucket.lock().summary
    assert first["locked"] == first["objects"] and bucket.lock(period="39d").summary["locked"] == 0
    assert bucket.lock(period="41d").summary["locked"] == first["objects"]
    bucket.sheaf.backup(fill(bucket.home, files=15, seed=1), *ONE)
    for command in ("forget --keep-last 1 --prune --max-unused 0", "check", "hold latest", "set vault on"):
        bucket.sheaf(*command.split())
        last = bucket.lock().summary
    assert last["locked"] == 2
    bucket.sheaf("--inventory", last["inventory"], "check", "--read-data")
    metrics = {line["name"]: line["value"] for line in bucket.sheaf.json("metrics")}
    assert metrics["sheaf_last_inventory_expiry_timestamp_seconds"] == seconds(last["until"])
    assert abs(metrics["sheaf_last_inventory_timestamp_seconds"] - time.time()) < 300

    bucket.folder = tmp_path / "on another machine"
    result = bucket.lock(period="1d")
    assert "goes unnoticed" in result.stderr and result.summary["until"] == last["until"]


def test_a_receipt_tells_until_when_the_locks_keep_what_was_erased(bucket):
    before = bucket.lock().summary
    name = bucket.sheaf.json("snapshots")[0]["source"]
    erase = ("erase", "--source", name, "--path", "/7", "--reason", "gone", *ONE)
    assert before["until"][:10] in bucket.sheaf(*erase, code=3, env={"TZ": "UTC"}).stdout
    bucket.sheaf("prune")
    after = bucket.lock().summary
    for summary, files in [(before, 20), (after, 19)]:
        assert len(bucket.sheaf("--inventory", summary["inventory"], "ls", "latest").stdout.split()) == files
        bucket.sheaf("--inventory", summary["inventory"], "check", "--read-data")


def test_a_cold_vault_is_pulled_and_locked_without_tape_and_recalled_by_version(bucket, owned, tmp_path):
    offline, reads = set(), []

    def archive_class(method, path):
        """Each version of a bundle is offline until that very one is recalled."""
        version = path.partition("versionId=")[2]
        if "/large/" not in path or "retention" in path or not offline:
            return None
        if "restore=" in path:
            offline.discard(version)
            return 202, ""
        reads.extend([path] * (method == "GET"))
        return (403, "InvalidObjectState") if method == "GET" and version in {"", *offline} else None
    vault = owned(Sheaf, f"s3:http://{bucket.proxy.address}/locked/vault", bucket.sheaf.env)
    vault.env["SHEAF_REPOSITORY"], bucket.proxy.spoil_path = vault.location, archive_class
    vault("init", "--no-encryption", "--ledger", tmp_path / "other")
    vault("set", "cold", "on")
    for night in range(2):
        bucket.sheaf.backup(fill(bucket.home / f"large{night}", files=1, size=5 << 20, seed=night).parent, *ONE)
        bucket.sheaf("copy", "--to", vault.location, "--vault", *ONE)
        inventory = Path(bucket.lock("-r", vault.location).summary["inventory"])
        offline |= {row[1] for row in lines(inventory.read_text()) if row[0].startswith("large/")}
    assert len(offline) == 2 and not reads
    vault("forget", "--source", bucket.home, "--all", "--prune")
    vault("--inventory", inventory, "restore", "latest", tmp_path / "out", "--recall", *ONE)
    assert contents(tmp_path / "out") == contents(bucket.home) and not offline


def test_a_listing_of_several_pages_is_whole(bucket):
    before = bucket.lock().summary["objects"]
    keys = [f"accepted/{number % 90}" for number in range(1100)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(bucket.overwrite, [keys[part::10] for part in range(10)]))
    bucket.folder /= "new"
    assert bucket.lock().summary["objects"] == before + 90


def test_mistakes_are_named_and_lock_nothing(bucket, minio, repo, tmp_path):
    assert "--force" in bucket.lock(period="400d", code=2).stderr
    assert "as in 7d" in bucket.lock(period="30", code=2).stderr
    assert "is a directory" in bucket.lock("-r", repo.location, code=2).stderr
    bucket.sheaf("-r", minio.location(), "init", "--no-encryption", "--ledger", tmp_path / "other")
    assert "no Object Lock" in bucket.lock("-r", minio.location(), code=1).stderr
    bucket.proxy.spoil_path = lambda method, path: (403, "AccessDenied") if method == "PUT" else None
    assert "cannot lock" in bucket.lock(*bucket.through_proxy, code=1).stderr
    assert not list(bucket.folder.glob("*.inventory"))

    inventory = Path(bucket.lock().summary["inventory"])
    text = inventory.read_bytes()
    assert "is for reading" in bucket.sheaf("--inventory", inventory, "prune", code=2).stderr
    assert "another repository" in bucket.sheaf("--inventory", inventory, "-r", minio.location(), "snapshots",
                                                code=1).stderr
    for spoilt in (b"", b"junk", text[:-10], text[:text.rindex(b"\n", 0, -1)], text.replace(b"\nconfig", b"\nzz")):
        file = write(tmp_path / "spoilt", spoilt)
        assert "cannot use the inventory" in bucket.sheaf("--inventory", file, "snapshots", code=2).stderr
    mailed = write(tmp_path / "mailed", b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n") + b"\r\n")
    assert len(bucket.sheaf.json("--inventory", mailed, "snapshots")) == 1


def test_a_store_that_denies_versions_while_its_listings_fail_has_lost_none(bucket, tmp_path):
    """So does SeaweedFS without its filer. Here each outage lasts until a listing has met it."""
    inventory = Path(bucket.lock().summary["inventory"])
    bucket.overwrite([next(row[0] for row in lines(inventory.read_text()) if row[0].startswith("packs/"))])
    is_back = threading.Event()

    def answer(method, path):
        if is_back.is_set():
            return None
        return (404, "NoSuchKey") if "versionId=" in path else is_back.set() or (500, "InternalError")

    bucket.proxy.spoil_path = answer
    assert bucket.lock(*bucket.through_proxy, code=3).summary["overwritten"] == 1
    is_back.clear()
    bucket.sheaf("--inventory", inventory, "restore", "latest", tmp_path / "out", *ONE, *bucket.through_proxy)
    assert contents(tmp_path / "out") == contents(bucket.home)
    bucket.proxy.spoil_path = lambda method, path: (404, "NoSuchKey") if "config?versionId=" in path else None
    assert bucket.lock(*bucket.through_proxy, code=3).summary["overwritten"] == 1


def test_a_source_that_is_forgotten_stays_locked_until_somebody_agrees(bucket, tmp_path):
    bucket.lock()
    bucket.sheaf("forget", "--source", bucket.home, "--all", "--prune")
    summary = bucket.lock(code=3).summary
    bucket.sheaf("--inventory", summary["inventory"], "restore", "latest", tmp_path / "out", *ONE)
    assert contents(tmp_path / "out") == contents(bucket.home)
    assert bucket.lock("--forgotten", *summary["removed_sources"]).summary["gone"] > 0
    bucket.lock()


@pytest.mark.parametrize("folder", ["keys/", "manifests/"])
def test_what_no_command_removes_stays_locked(owned, minio, tmp_path, folder):
    bucket = Bucket(owned, minio, tmp_path)
    bucket.sheaf.cheapen_key()
    rows = lines(Path(bucket.lock().summary["inventory"]).read_text())
    bucket.ask("DELETE", [row[0] for row in rows if folder in row[0]])
    assert folder in bucket.lock(code=3).stderr
    bucket.sheaf("--inventory", bucket.lock(code=3).summary["inventory"], "restore", "latest", tmp_path / "out", *ONE)
    assert contents(tmp_path / "out") == contents(bucket.home)
    bucket.folder /= "new"
    assert folder in bucket.lock(code=3).stderr


def delete_all(bucket, prefix):
    listing = bucket.ask("GET", [f"?list-type=2&prefix=repo%2F{prefix}%2F"], prefix="")[0][1]
    keys = re.findall("<Key>repo/(.*?)<", listing)
    assert {status for status, _ in bucket.ask("DELETE", keys)} == {204}


@pytest.mark.parametrize("after_prune", [False, True])
def test_contents_that_no_prune_has_deleted_stay_locked(bucket, tmp_path, after_prune):
    """The bundles into which a prune has just moved the contents were never locked, but the earlier ones were."""
    (bucket.home / "7").unlink()
    bucket.sheaf.backup(bucket.home, *ONE)
    first = Path(bucket.lock().summary["inventory"])
    if after_prune:
        bucket.sheaf("forget", "--keep-last", 1, "--prune", "--max-unused", 0)
    delete_all(bucket, "packs")
    for period in ("60d", "90d"):
        summary = bucket.lock(period=period, code=3).summary
        assert summary["losses"] and summary["gone"] == 0
    renewed = Path(summary["inventory"]).read_text()
    assert {row[1] for row in lines(first.read_text())} <= {row[1] for row in lines(renewed)}
    bucket.assert_locked(renewed)
    bucket.sheaf("--inventory", summary["inventory"], "restore", "latest", tmp_path / "out", *ONE)
    assert contents(tmp_path / "out") == contents(bucket.home)


def test_jobs_check_a_larger_repository_and_write_nothing_to_it(bucket):
    bucket.sheaf.backup(fill(bucket.home / "large", files=1, size=65 << 20).parent, *ONE)
    bucket.lock()
    delete_all(bucket, "packs")
    writes = []
    bucket.proxy.spoil_path = lambda method, path: writes.append(path) if method not in ("GET", "HEAD") else None
    result = bucket.lock(*bucket.through_proxy, code=3)
    assert "missing" in result.summary["losses"][0] and "cannot note" not in result.stderr
    assert [path for path in writes if "/inventories/" not in path and "retention" not in path] == []


def test_damage_that_the_last_inventory_had_too_keeps_nothing_locked(bucket, tmp_path):
    delete_all(bucket, "packs")
    for seed in (1, 2):
        bucket.sheaf.backup(fill(tmp_path / "other", seed=seed), *ONE)
    bucket.lock()
    bucket.sheaf("forget", "--keep-last", 1, "--prune", code=None)
    summary = bucket.lock().summary
    assert summary["gone"] > 0 and summary["old_problems"] > 0
    delete_all(bucket, "packs")
    assert bucket.lock(code=3).summary["losses"]


def test_only_the_right_password_verifies_what_has_gone(owned, minio, tmp_path):
    bucket = Bucket(owned, minio, tmp_path)
    bucket.sheaf.cheapen_key()

    def lock_after_prune(seed, **more):
        bucket.sheaf.backup(fill(bucket.home, seed=seed), *ONE)
        bucket.sheaf("forget", "--keep-last", 1, "--prune")
        return bucket.sheaf("lock", "--for", "1d", "--inventories", bucket.folder, "--json", **more)
    assert not bucket.lock().summary["unverified"]
    result = lock_after_prune(1, env={"SHEAF_PASSWORD": None})
    assert result.summary["unverified"] and "unverified" in result.stderr
    summary = lock_after_prune(2, env={"SHEAF_PASSWORD": "wrong"}, code=3).summary
    assert summary["gone"] == 0 and "password" in summary["losses"][0]
    summary = lock_after_prune(3).summary
    assert summary["gone"] > 0 and not summary["unverified"]


@pytest.mark.parametrize("junk_is_old", [False, True])
def test_a_junk_entry_excuses_no_deletion(bucket, tmp_path, junk_is_old):
    """It passes for a later edition, so no check can read that snapshot."""
    [entry] = re.findall("<Key>repo/(.*?)</Key>", bucket.ask("GET", ["?list-type=2&prefix=repo%2Fsnapshots%2F"],
                                                             prefix="")[0][1])
    if not junk_is_old:
        bucket.lock()
    bucket.overwrite([entry.rpartition("-")[0] + "-v9junk"])
    first = bucket.lock(code=0 if junk_is_old else 3).summary
    delete_all(bucket, "packs")
    last = bucket.lock(code=3).summary
    versions = [{tuple(row[:2]) for row in lines(Path(each["inventory"]).read_text())} for each in (first, last)]
    assert last["losses"] and versions[0] <= versions[1]
    if not junk_is_old:
        bucket.sheaf("--inventory", last["inventory"], "restore", "latest", tmp_path / "out", *ONE)
        assert contents(tmp_path / "out") == contents(bucket.home)


def test_a_junk_hold_passes_for_no_newer_snapshot(bucket, tmp_path):
    [entry] = re.findall("<Key>repo/(.*?)</Key>", bucket.ask("GET", ["?list-type=2&prefix=repo%2Fsnapshots%2F"],
                                                             prefix="")[0][1])
    hold = f"{entry.rpartition('/')[0]}/0000000002-0123456789abcdef-0123456789abcdef.held"
    bucket.lock()
    bucket.overwrite([hold])
    bucket.lock()
    for folder in ("packs", "snapshots", "twin%2Fsnapshots"):
        delete_all(bucket, folder)
    bucket.overwrite([hold])
    assert bucket.ask("PUT", [f"{entry}.forgotten"], "-d", "", "-H", "Content-Type: text/plain")[0][0] == 200
    summary = bucket.lock(code=3).summary
    assert summary["removed_sources"]
    bucket.sheaf("--inventory", summary["inventory"], "restore", "latest", tmp_path / "out", *ONE)
    assert contents(tmp_path / "out") == contents(bucket.home)
