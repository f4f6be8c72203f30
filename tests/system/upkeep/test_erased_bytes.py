"""Once `erase` and `prune` have exited with 0, no stored byte has what was erased, whatever is done later."""

import re
import shutil

import pytest

from mounts import Local, needs_root
from programs import run
from repository.test_key_versions import ask
from sources.test_views import snapshot
from trees import flip, write
from upkeep import test_erase, test_erase_reach
from upkeep.test_erase import ERASE, LEAVER, SMALL, back_up, holders, text

plain, home, bucket = test_erase.plain, test_erase.home, test_erase_reach.bucket


def erase_and_prune(repo, *where):
    repo(*where, *ERASE, "--path", LEAVER)
    repo(*where, "prune", "--max-unused", 100)


def in_minio(tmp_path):
    """Objects with all their versions, and the parts of uploads."""
    data, = tmp_path.glob("minio-*/data")
    return data / "sheaf", data / ".minio.sys/multipart"


@pytest.mark.parametrize("kind", ["copy", "vault", "cold vault"])
def test_a_copy_stays_clean_through_a_pull_a_repair_and_a_restore(plain, home, tmp_path, kind):
    """Its origin has the bytes all along."""
    copy, ledger = tmp_path / "copy", tmp_path / "ledger"
    there = ("-r", copy)
    pull = ("copy", "--to", copy, *SMALL, *["--vault", "--alarm-over", "100%"] * ("vault" in kind))
    plain(*there, "init", "--ledger", ledger)
    if "cold" in kind:
        plain(*there, "set", "cold", "on")
    for folder, mark in ((LEAVER, b"SECRET"), ("other", b"public")):
        write(home / folder / "large", text(mark, 5 << 20))
        back_up(plain, home)
        plain(*pull)
    assert holders(copy) and bool(holders(copy / "large")) == ("cold" in kind)
    shutil.rmtree(home / LEAVER)
    back_up(plain, home)
    plain(*pull)
    if "cold" in kind:
        plain(*there, *ERASE, "--path", LEAVER, code=3)
        plain(*there, "prune")
    erase_and_prune(plain, *there)
    assert holders(copy, ledger) == []

    write(home / "other/new", text(b"public", 999))
    back_up(plain, home)
    plain(*pull, code=None)
    assert holders(copy, ledger) == []

    for bundle in copy.glob("packs/*/*"):
        flip(bundle)
    plain(*there, "check", "--read-data", "--repair", "--from", plain.path, code=None)
    plain(*there, "check", "--read-data")
    assert holders(copy, ledger) == []

    plain(*ERASE, "--path", LEAVER)
    plain(*pull)
    assert plain(*there, "dump", "latest", "other/new").out == text(b"public", 999)
    for line in plain.json(*there, "snapshots"):
        plain(*there, "restore", line["id"], tmp_path / "out" / line["id"], *SMALL)
    assert holders(copy, ledger, tmp_path / "out") == []


@needs_root
def test_the_nights_of_a_view_keep_nothing(plain, owned, home, tmp_path):
    live = owned(Local, "btrfs").path / "home"
    run("btrfs", "subvolume", "create", live)
    shutil.copytree(home, live, dirs_exist_ok=True)
    for night in ("monday", "tuesday"):
        write(live / LEAVER / f"{night}-SECRET", text(b"SECRET", 5 << 20))
        back_up(plain, snapshot(live, night))
    assert holders(plain.path)
    erase_and_prune(plain)
    assert holders(plain.path, plain.folder / "cache") == []
    shutil.rmtree(live / LEAVER)
    back_up(plain, snapshot(live, "wednesday"))
    plain("restore", plain.json("snapshots")[0]["id"], tmp_path / "out", *SMALL)
    assert holders(plain.path, plain.folder / "cache", tmp_path / "out") == []


def test_a_bucket_and_its_ledger_keep_nothing(bucket, home, tmp_path):
    places = *in_minio(tmp_path), tmp_path / "ledger"
    back_up(bucket, home)
    assert holders(*places)
    erase_and_prune(bucket)
    assert holders(*places) == []


def test_old_versions_deny_the_exit_0_even_if_versioning_is_suspended(bucket, minio, home, tmp_path):
    for status in ("Enabled", "Suspended"):
        ask("-X", "PUT", "-H", "Content-Type: text/xml", f"{minio.url}/sheaf?versioning=", "-d",
            f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>")
        back_up(bucket, home)
    bucket(*ERASE, "--path", LEAVER, code=3)
    bucket("prune")
    assert holders(*in_minio(tmp_path))

    # As a lifecycle rule does.
    for entry in re.findall("<Version>(.*?)</Version>", ask(f"{minio.url}/sheaf?versions=")):
        fields = dict(re.findall(r"<(\w+)>([^<]*)</", entry))
        if fields["IsLatest"] == "false":
            ask("-X", "DELETE", f"{minio.url}/sheaf/{fields['Key']}?versionId={fields['VersionId']}")
    assert holders(*in_minio(tmp_path), tmp_path / "ledger") == []


def test_the_upload_of_a_probe_that_was_cut_off_holds_up_no_erasure(bucket, minio, home):
    back_up(bucket, home)
    ask("-X", "POST", f"{minio.url}/sheaf/site/markers/probe-0123456789abcdef?uploads=")
    erase_and_prune(bucket)
    assert "<Key>" not in ask(f"{minio.url}/sheaf?uploads=")


def test_no_prune_ends_an_erasure_while_an_upload_may_hold_its_bytes(plain, bucket, minio, home, tmp_path):
    back_up(plain, home)
    answers = iter([(503, "ServiceUnavailable")])
    bucket.proxy.spoil_path = lambda how, path: (
        next(answers, None) if how == "POST" and re.search("/packs/.*uploadId", path) else None)
    bucket("-r", plain.path, "copy", "--to", bucket.location, "--jobs", 1, "--walkers", 1)
    bucket(*ERASE, "--path", LEAVER)
    key = re.search("<Key>(.*?)<", ask(f"{minio.url}/sheaf?uploads="))[1]
    for _ in range(2):
        assert key.removeprefix("site/") in bucket("prune", code=3).stderr
    assert holders(*in_minio(tmp_path))

    bucket.proxy.rewrite_body = lambda body: re.sub(rb"<Initiated>\d+", b"<Initiated>2020", body)
    bucket("prune")
    assert holders(*in_minio(tmp_path), tmp_path / "ledger") == []
