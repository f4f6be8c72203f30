"""Cold repositories, on an S3 archive class and on a directory with an HSM."""

import os
import shutil
import signal

import pytest

from faulty_proxy import FaultyProxy
from mounts import needs_root
from odd_sources import Quirky
from programs import Sheaf, wait_until
from tapes import Hsm, S3Tape
from trees import assert_identical, flip, write, write_sparse

SMALL = ["--jobs", 1, "--walkers", 1]
LARGE = 5 << 20
on_both = pytest.mark.parametrize("cold", ["hsm", "s3"], indirect=True)


@pytest.fixture
def cold(request, owned, tmp_path):
    """A cold repository whose `tree` has three large files, each from another night, and all on its `tape`."""
    if getattr(request, "param", "hsm") == "s3":
        minio = request.getfixturevalue("minio")
        proxy = owned(FaultyProxy, minio.address, lambda *_: None)
        repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf/site", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
        repo.init(tmp_path / "ledger")
        repo.tape, repo.proxy = S3Tape(proxy, tmp_path / "minio-0/data/sheaf"), proxy
    else:
        repo = request.getfixturevalue("repo")
        repo.tape = Hsm(repo.path, tmp_path / "tapes")
    repo("set", "cold", "on")
    repo.tree, repo.out = tmp_path / "tree", tmp_path / "out"
    write(repo.tree / "small", os.urandom(9000))
    for name in "abc":
        write(repo.tree / name, os.urandom(LARGE))
        repo.backup(repo.tree, *SMALL)
    repo.tape.archive()
    return repo


def listed(repo, *options):
    return sorted(repo("restore", "latest", repo.out, "--list-objects", *options).stdout.splitlines())


def start(repo, *options):
    return repo.start("restore", "latest", repo.out, "--recall", *repo.tape.options, *SMALL, *options)


def awaited(repo):
    return sorted(repo.tape.offline.intersection(repo.tape.asked()))


def serve(repo, restore, most=100, code=0):
    """Delivers what is asked for, the last first, until the restore ends."""
    while wait_until(lambda: awaited(repo) or not restore.running(), "a request") is not True:
        assert len(awaited(repo)) <= most
        repo.tape.deliver(awaited(repo)[-1])
    return restore.wait(code)


@on_both
def test_nights_and_upkeep_read_no_cold_bundle(cold):
    with (cold.tree / "a").open("ab") as file:
        file.write(b"more")
    os.utime(cold.tree / "b")
    (cold.tree / "c").unlink()
    assert cold.backup(cold.tree, *SMALL)["bytes_stored"] < LARGE
    cold.tape.archive()
    pruned = cold("forget", "--keep-last", 1, "--prune", "--max-unused", 0, "--json").summary
    assert pruned["bytes_freed"] > LARGE > pruned["cold_bytes_unused"] > 0
    cold.backup(cold.tree, *SMALL)
    cold("check")

    cold.backup(cold.tree, "--full", *SMALL)
    assert cold("forget", "--keep-last", 1, "--prune", "--json").summary["cold_bytes_unused"] < 1 << 16
    assert not cold.tape.touched() and not cold.tape.asked()


@on_both
def test_nothing_is_recalled_unasked(cold):
    assert cold("check", "--read-data", "--json", code=3).summary["verdict"] == "partial"
    check = cold("check", "--read-data", "--skip-offline", "--json").summary
    assert check["verdict"] == "sound" and check["packs_offline"] >= 3 and check["packs_read"] > 0
    drill = cold("verify", "latest", "--json").summary
    assert (drill["pieces"], drill["pieces_offline"]) == (1, 6)
    assert "large/" in cold("dump", "latest", "a", code=1).stderr
    plan = cold("restore", "latest", cold.out, "--dry-run", "--json").summary
    assert plan["recall_objects"] == len(listed(cold)) and 3 * LARGE < plan["recall_bytes"] < 4 * LARGE

    partial = cold("restore", "latest", cold.out, *cold.tape.options, "--json", code=3)
    remarks = partial.lines("remark")
    assert "the same command with --recall" in partial.stderr
    assert sorted((line["path"], line["kind"]) for line in remarks) == [(name, "unread") for name in "abc"]
    assert os.listdir(cold.out) == ["small"]
    assert not cold.tape.asked() and (isinstance(cold.tape, S3Tape) or not cold.tape.touched())
    assert cold.backup(cold.tree, *SMALL)["bytes_stored"] < LARGE


@on_both
def test_a_restore_recalls_what_it_listed_once_and_within_its_window(cold):
    names = listed(cold, "--path", "a", "--path", "c")
    assert 2 <= len(names) < len(cold.tape.offline)
    serve(cold, start(cold, "--path", "a", "--path", "c", "--recall-window", "1M"), most=1)
    assert sorted(cold.tape.asked()) == names

    # What is there already is known by its digests.
    cold.tape.archive()
    rest = listed(cold)
    assert rest and not set(rest) & set(names)
    serve(cold, start(cold, "--overwrite", "if-changed"))
    assert sorted(cold.tape.asked()) == sorted(names + rest)
    assert_identical(cold.tree, cold.out)


@on_both
def test_a_restore_that_is_killed_in_each_round_resumes(cold):
    names = listed(cold)
    for _ in names:
        requests = len(cold.tape.asked())
        restore = start(cold, "--recall-window", 1)
        name, = wait_until(lambda: cold.tape.offline.intersection(cold.tape.asked()[requests:]), "a request")
        restore.kill()
        # All that came before has been read, and is not needed again.
        cold.tape.archive()
        cold.tape.deliver(name)
    start(cold).wait()
    assert sorted(cold.tape.asked()) == names
    assert_identical(cold.tree, cold.out)


def test_without_the_option_a_resumed_restore_ends_with_what_has_come(cold):
    restore = start(cold)
    wait_until(cold.tape.asked, "a request")
    restore.wait_for("progress", lambda line: line["phase"] == "recalling")
    restore.process.send_signal(signal.SIGINT)
    restore.wait(4)
    for name in listed(cold, "--path", "b"):
        cold.tape.deliver(name)
    assert cold("restore", "latest", cold.out, *SMALL, "--json", code=3).summary["unread"] == 2
    assert sorted(os.listdir(cold.out)) == ["b", "small"]


def test_a_recall_that_fails_leaves_the_restore_to_be_resumed(cold):
    restore = ["restore", "latest", cold.out, "--recall", *SMALL]
    assert "--recall-command" in cold(*restore, code=1).stderr
    assert "the recall command exited with 7" in cold(*restore, "--recall-command", "exit 7", code=1).stderr
    serve(cold, start(cold))
    assert_identical(cold.tree, cold.out)


@pytest.mark.parametrize("cold", ["s3"], indirect=True)
def test_s3_may_be_busy_refuse_days_or_deny_the_recall(cold):
    answers = [(403, "AccessDenied")]
    cold.proxy.spoil_path = lambda method, path: (
        answers.pop() if answers and path.endswith("?restore=") else cold.tape.answer(method, path))
    assert "AccessDenied" in start(cold, "--recall-window", 1).wait(1).stderr
    answers += [(400, "InvalidArgument"), (503, "GlacierExpeditedRetrievalNotAvailable")]
    serve(cold, start(cold, "--recall-window", 1, "--recall-tier", "expedited"))
    assert_identical(cold.tree, cold.out)


@pytest.mark.parametrize("cold", ["s3"], indirect=True)
def test_parts_are_whole_blocks_also_in_a_bundle_that_prune_writes(cold):
    for number in range(20):
        write(cold.tree / str(number), os.urandom(1_100_001))
    cold.backup(cold.tree, *SMALL)
    (cold.tree / "0").unlink()
    cold.backup(cold.tree, *SMALL)
    cold.proxy.requests.clear()
    cold("forget", "--keep-last", 1, "--prune", "--max-unused", 0)
    cold("check", "--read-data", "--skip-offline")
    parts = [int(headers["content-length"]) for _, path, headers in cold.proxy.requests if ".bundle?partNumber" in path]
    assert len(parts) > 1 and not any(size % 4096 for size in parts[:-1])


def test_a_further_name_gets_the_contents_if_the_first_is_taken(cold):
    os.link(cold.tree / "a", cold.tree / "link")
    cold.backup(cold.tree, *SMALL)
    write(cold.out / "a", b"mine")
    names = listed(cold)
    serve(cold, start(cold), code=3)
    assert (cold.out / "link").read_bytes() == (cold.tree / "a").read_bytes()
    assert (cold.out / "a").read_bytes() == b"mine" and sorted(cold.tape.asked()) == names


def test_a_file_that_only_looks_right_is_compared_and_replaced(cold):
    shutil.copytree(cold.tree, cold.out)
    flip(cold.out / "b", 1000)
    shutil.copystat(cold.tree / "b", cold.out / "b")
    names = listed(cold, "--overwrite", "if-changed")
    assert serve(cold, start(cold, "--overwrite", "if-changed")).summary["files_written"] == 1
    assert sorted(cold.tape.asked()) == names and len(names) <= 2
    assert_identical(cold.tree, cold.out)


def test_a_cold_bundle_that_is_lost_or_cut_short_is_damage(cold):
    os.remove(listed(cold, "--path", "a")[0])
    os.truncate(listed(cold, "--path", "b")[0], 500_000)
    assert sorted(line["path"] for line in cold("check", "--json", code=1).lines("damaged_file")) == ["a", "b"]
    assert serve(cold, start(cold), code=3).summary["damaged"] == 2
    assert cold.backup(cold.tree, *SMALL)["bytes_stored"] > 2 * LARGE
    assert not cold.tape.touched()


def test_tape_does_not_clear_a_pack_that_was_found_damaged(cold):
    name = listed(cold)[0]
    cold.tape.deliver(name)
    flip(cold.path / name)
    assert cold("check", "--read-data", "--json", code=1).summary["verdict"] == "damaged"
    cold.tape.archive()
    for _ in range(2):
        assert cold("check", "--json", code=1).summary["unread_files"] == 1


def test_even_the_smallest_bundle_shows_whether_it_is_offline(cold):
    write_sparse(cold.tree / "sparse", 1 << 30, [0])
    cold.backup(cold.tree, *SMALL)
    assert not listed(cold, "--path", "sparse")
    cold.tape.archive()
    name, = listed(cold, "--path", "sparse")
    assert os.path.getsize(name) >= 256 << 10


def test_a_cold_copy_sorts_what_it_pulls_from_a_warm_origin(repo, owned, tmp_path):
    tree = tmp_path / "tree"
    write(tree / "small", os.urandom(9000))
    copy = owned(Sheaf, tmp_path / "copy")
    copy.init()
    copy("set", "cold", "on")
    copy.tape, copy.out = Hsm(copy.path, tmp_path / "tapes"), tmp_path / "out"
    for name in "ab":
        write(tree / name, os.urandom(LARGE))
        repo.backup(tree, *SMALL)
        repo("copy", "--to", copy.path)
        copy.cheapen_key()
        copy.tape.archive()
    assert not (repo.path / "large").exists() and copy.kept_bytes() < 1 << 20
    copy("forget", "--keep-last", 1, "--prune")
    copy("check")
    assert "is offline" in copy.new_copy(tmp_path / "third", code=1).stderr
    assert not copy.tape.touched()
    serve(copy, start(copy))
    assert_identical(tree, copy.out)


@pytest.mark.parametrize("cold", ["s3"], indirect=True)
@pytest.mark.parametrize("shown", [{"x-amz-storage-class": "CLOUD", "content-length": "0"},
                                   {"x-amz-storage-class": "GLACIER"}, {"x-amz-storage-class": "CLOUD"}])
def test_a_store_that_shows_no_size_or_recalls_on_reading_has_lost_nothing(cold, shown):
    cold.tape.shown, cold.tape.refusal = shown, (400, "RequestTimeout")
    cold("check")
    assert cold.backup(cold.tree, *SMALL)["bytes_stored"] < LARGE
    assert cold("restore", "latest", cold.out, *SMALL, "--json", code=3).summary["unread"] == 3
    assert not cold.tape.touched() or shown == {"x-amz-storage-class": "CLOUD"}
    serve(cold, start(cold))
    assert_identical(cold.tree, cold.out)


@pytest.mark.parametrize("cold", ["s3"], indirect=True)
def test_a_class_that_only_has_an_archives_name_is_read_by_a_recall(cold):
    cold.tape.shown, cold.tape.refusal = {"x-amz-storage-class": "GLACIER"}, None
    start(cold).wait()
    assert_identical(cold.tree, cold.out)


@pytest.mark.parametrize("cold", ["s3"], indirect=True)
def test_small_files_that_were_archived_by_mistake_are_listed_and_recalled(cold):
    cold.tape.archive("packs")
    assert any("/packs/" in name for name in listed(cold))
    serve(cold, start(cold))
    assert_identical(cold.tree, cold.out)
    cold.proxy.spoil_path = lambda method, path: (403, "InvalidObjectState") if "/ledgers/" in path else None
    assert "archive storage class" in cold("prune", code=1).stderr


@pytest.mark.parametrize("cold", ["s3"], indirect=True)
def test_one_read_tells_that_a_class_recalls_and_small_files_in_it_hold_up_no_night(cold):
    cold.tape.shown, cold.tape.refusal = {"x-amz-storage-class": "CLOUD"}, (400, "RequestTimeout")
    assert len(listed(cold)) == 3 and len(cold.tape.touched()) <= 1
    cold.tape.archive("packs")
    write(cold.tree / "new", os.urandom(9000))
    assert cold.backup(cold.tree, *SMALL)["verdict"] == "complete"
    assert any("/packs/" in name for name in listed(cold))
    serve(cold, start(cold))
    assert_identical(cold.tree, cold.out)


@needs_root
def test_a_share_that_shows_no_blocks_for_any_file_is_no_tape(cold, owned):
    for name in list(cold.tape.offline):
        cold.tape.deliver(name)
    share = owned(Quirky, "blocks=0")
    shutil.copytree(cold.path, share.shown / "repo")
    assert cold("-r", share.path / "repo", "dump", "latest", "a").out == (cold.tree / "a").read_bytes()


def test_a_reserve_that_is_released_too_makes_no_bundle_look_online(cold):
    size = (reserve := cold.path / "reserve").stat().st_size
    reserve.unlink()
    write_sparse(reserve, size, [])
    assert listed(cold) == sorted(cold.tape.offline)


def test_a_bundle_that_is_all_hole_where_there_is_no_tape_fails_the_check(repo, tmp_path):
    repo("set", "cold", "on")
    repo.backup(write(tmp_path / "tree/large", os.urandom(LARGE)).parent, *SMALL)
    for bundle in repo.path.glob("large/*/*"):
        size = bundle.stat().st_size
        bundle.unlink()
        write_sparse(bundle, size, [])
    assert repo("check", "--read-data", code=None).code != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stated limit: only its name tells such a class")
@pytest.mark.parametrize("cold", ["s3"], indirect=True)
def test_no_read_recalls_from_a_class_with_a_name_of_its_own(cold):
    cold.tape.shown, cold.tape.refusal = {"x-amz-storage-class": "CLOUD"}, (400, "RequestTimeout")
    listed(cold)
    assert not cold.tape.touched()
