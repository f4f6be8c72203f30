"""SeaweedFS frees an object's bytes if its upload is completed again, or aborted while it is still listed."""

import collections
import os
import random
import re
import threading

import pytest

from event_clock import hurried
from programs import wait_until
from stores import test_s3_servers
from stores.test_s3_servers import SMALL
from trees import write

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved


def is_completion(method, path):
    return method == "POST" and "?uploadId=" in path


def aborted(proxy, word="uploadId=left"):
    """Of the upload that the test has shown, or of others. A job that lags may give up uploads of its own."""
    return [path for method, path, _ in proxy.requests if method == "DELETE" and word in path]


def show_upload(proxy, key, year=2020, is_there=True):
    """Lists an upload of that key as open. It has a part, unless the store is to deny it when asked."""
    entry = f"<Upload><Key>{key}</Key><UploadId>left</UploadId><Initiated>{year}-01-01T00:00:00Z</Initiated></Upload>"
    end = b"</ListMultipartUploadsResult>"
    parts = b"<ListPartsResult><Part><PartNumber>1</PartNumber></Part></ListPartsResult>"
    proxy.rewrite_body = lambda body: (
        parts if is_there and b"NoSuchUpload" in body else body.replace(end, entry.encode() + end))


@hurried
@pytest.mark.parametrize("fault", ["lose", "cut", "page", (500, "InternalError"), (504, ""), (499, "Disconnected")])
def test_no_completion_is_sent_twice(saved, proxy, tmp_path, fault):
    struck = set()

    def spoil(method, path):
        folder = path.removeprefix("/sheaf/").partition("/")[0]
        if not is_completion(method, path) or folder in struck:
            return None
        struck.add(folder)
        return fault

    large = write(tmp_path / "tree/large", random.Random(1).randbytes(20 << 20))
    proxy.spoil_path = spoil
    assert saved.backup(tmp_path / "tree", *SMALL, "--checkpoint-interval", 1)["verdict"] == "complete"
    sendings = collections.Counter(path for method, path, _ in proxy.requests if is_completion(method, path))
    assert {"packs", "manifests", "snapshots"} <= struck and set(sendings.values()) == {1}
    assert saved("dump", "latest", "large").out == large.read_bytes()
    saved("check", "--read-data")


def test_a_completion_that_the_store_has_declined_costs_no_work(saved, proxy, tmp_path):
    answers = iter([(503, "SlowDown"), (429, "")])
    proxy.spoil_path = lambda how, path: next(answers, None) if is_completion(how, path) and "/packs/" in path else None
    write(tmp_path / "tree/new", os.urandom(1 << 20))
    proxy.requests.clear()
    saved.backup(tmp_path / "tree", *SMALL)
    sent = [path for method, path, _ in proxy.requests if is_completion(method, path) and "/packs/" in path]
    assert len(sent) == 3 and len(set(sent)) == 1


@hurried
@pytest.mark.parametrize("is_denied", [False, True])
def test_prune_aborts_no_upload_that_has_become_an_object(saved, proxy, is_denied):
    bundle = next(re.search(r"packs/[^?]*", path)[0] for _, path, _ in proxy.requests if ".bundle?" in path)
    show_upload(proxy, bundle)

    def deny_after_the_list_of_uploads(method, path):
        has_listed = any(asked.endswith("/sheaf?uploads=") or "=left" in asked for _, asked, _ in proxy.requests)
        return (404, "NoSuchKey") if is_denied and has_listed and path.endswith(bundle) else None

    proxy.spoil_path = deny_after_the_list_of_uploads
    saved("prune")
    assert aborted(proxy) == []

    proxy.spoil_path = lambda *_: None
    show_upload(proxy, bundle.replace(".bundle", "0.bundle"))
    saved("prune")
    assert len(aborted(proxy)) == 1


def test_an_upload_that_is_listed_after_its_end_costs_prune_one_request(saved, proxy):
    """A cluster of MinIO lists tens of thousands."""
    show_upload(proxy, "packs/0123456789abcdef/ended.bundle", is_there=False)
    saved("prune")
    assert [method for method, path, _ in proxy.requests if "ended.bundle" in path] == ["GET"]


def test_an_erasure_aborts_no_upload_of_another_sources_backup(saved, proxy, tmp_path):
    write(tmp_path / "other/large", os.urandom(20 << 20))
    reached, released = threading.Event(), threading.Event()

    def refuse_second_parts(_, path):
        if "partNumber=2" not in path or released.is_set():
            return None
        reached.set()
        return 503, "SlowDown"

    proxy.spoil_path = refuse_second_parts
    backup = saved.start("backup", tmp_path / "other", *SMALL)
    wait_until(reached.is_set, "a second part")
    saved("erase", "--source", saved.json("snapshots")[0]["source"], "--path", "file", "--reason", "a test")
    released.set()
    run = backup.wait().summary["snapshot"]
    assert any(f"/packs/{run}/" in path for _, path, _ in proxy.requests) and aborted(proxy, f"/packs/{run}/") == []


def test_an_erasure_aborts_no_young_upload_of_a_prune(saved, proxy, tmp_path):
    write(tmp_path / "tree/kept", os.urandom(10_000))
    write(tmp_path / "tree/secret", b"secret")
    saved.backup(tmp_path / "tree", "--full", *SMALL)
    (tmp_path / "tree/file").unlink()
    source = saved.backup(tmp_path / "tree", *SMALL)["source"]
    proxy.requests.clear()
    saved("forget", "--keep-last", 1, "--force", "--prune", "--max-unused", 0)
    joined = next(re.search(r"packs/[^?]*", path)[0] for _, path, _ in proxy.requests if ".bundle?" in path)
    show_upload(proxy, re.sub(r"\w+\.bundle", "0" * 16 + ".bundle", joined), year=2999)
    saved("erase", "--source", source, "--path", "secret", "--reason", "a test", code=None)
    assert b"secret" not in saved.paths() and aborted(proxy) == []


@hurried
def test_a_backup_ends_though_every_bundle_comes_long_after_its_504(saved, proxy, tmp_path):
    """A bundle comes at the seventh look for it, or else once the job has turned to another."""
    looks, completions = collections.Counter(), []

    def delay(method, path):
        if "/packs/" not in path:
            return None
        looks[path] += method == "HEAD"
        while proxy.late and (looks[path] == 7 or path.endswith("?uploads=")):
            proxy.late.pop()()
        if not is_completion(method, path):
            return None
        completions.append(path)
        return "late" if len(completions) < 5 else None

    new = write(tmp_path / "tree/new", os.urandom(1 << 20))
    proxy.spoil_path = delay
    assert saved.backup(tmp_path / "tree", *SMALL)["verdict"] == "complete"
    assert len(completions) < 5 and saved("dump", "latest", "new").out == new.read_bytes()


@hurried
@pytest.mark.parametrize("command", ["restore", "small restore", "copy", "hold"])
def test_a_late_completion_brings_no_hold_back(saved, proxy, tmp_path, command):
    answers = iter(["late"])
    proxy.spoil_path = lambda how, path: next(answers, None) if is_completion(how, path) and ".held" in path else None
    if command == "copy":
        saved.new_copy(tmp_path / "copy", *SMALL)
    elif command == "hold":
        saved("hold", "latest", "--reason", "a test")
        saved("hold", "latest", "--release")
    else:
        saved("restore", "latest", tmp_path / "out", *SMALL * (command == "restore"))
    proxy.late.pop()()
    assert saved.json("hold") == []
