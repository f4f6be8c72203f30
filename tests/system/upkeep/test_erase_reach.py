"""How far an erasure reaches: to all that is the same file, also after faults and in copies, and to nothing else."""

import os
import shutil

import pytest

from faulty_proxy import FaultyProxy
from mounts import needs_root
from programs import Sheaf, wait_until
from trees import flip, write
from upkeep import test_erase
from upkeep.test_erase import ERASE, SMALL, back_up, holders, kinds, text

ALONE = ("--name", "home", "--jobs", 1, "--walkers", 1)
LEAVER = (*ERASE, "--path", "leaver")
EVERYWHERE = (*LEAVER, "--everywhere")
plain = test_erase.plain


@pytest.fixture
def home(tmp_path):
    write(tmp_path / "home/leaver/letter", text(b"SECRET", 9000))
    return write(tmp_path / "home/other/notes", text(b"public", 900)).parents[1]


@pytest.fixture
def bucket(owned, minio, tmp_path):
    proxy = owned(FaultyProxy, minio.address, lambda *_: None)
    env = minio.env | {"SHEAF_S3_LISTING_LAG": "0", "SHEAF_NO_ENCRYPTION": "1"}
    repo = owned(Sheaf, f"s3:http://{proxy.address}/sheaf/site", env)
    repo("init", "--no-encryption", "--ledger", tmp_path / "ledger")
    repo.proxy = proxy
    return repo


def replace_by_copy(path, owner=-1):
    os.chown(shutil.copy(path, path.with_name("draft")), owner, -1)
    path.with_name("draft").rename(path)


@needs_root
def test_a_copy_that_another_user_has_saved_over_a_file_is_hers(plain, home):
    os.chown(shared := write(home / "other/shared", text(b"draft", 9000)), 4711, 0)
    first = back_up(plain, home)["snapshot"]
    replace_by_copy(shared, 5000)
    copied = back_up(plain, home)["snapshot"]
    write(shared, b"new work").rename(home / "other/hers")
    back_up(plain, home)
    plain(*ERASE, "--owner", 4711, "--everywhere")
    assert b"other/shared" not in plain.paths(first)
    assert plain("dump", "latest", "other/hers").out == b"new work"
    assert plain("dump", copied, "other/shared").out == text(b"draft", 9000)


def test_shared_contents_take_only_the_versions_that_have_them(plain, home):
    back_up(plain, home)
    moved = (home / "leaver/letter").rename(home / "other/moved")
    back_up(plain, home)
    replace_by_copy(moved)
    back_up(plain, home)
    write(moved, b"new work")
    back_up(plain, home)
    plain(*EVERYWHERE)
    plain("prune")
    assert holders(plain.path) == [] and plain("dump", "latest", "other/moved").out == b"new work"


def test_a_copy_that_was_behind_finds_the_names_that_only_the_origin_could_tie(plain, home, tmp_path):
    scan = write(home / "other/scan", b"SECRET")
    back_up(plain, home)
    plain.new_copy(copy := tmp_path / "copy", *SMALL)
    write(scan.rename(home / "leaver/scan"), b"SECRET, signed")
    back_up(plain, home)
    shutil.rmtree(home / "leaver")
    plain(*EVERYWHERE)
    plain("copy", "--to", copy, *SMALL)
    assert "/other/scan" in plain("-r", copy, *LEAVER, code=1).stdout
    plain("-r", copy, *EVERYWHERE)
    plain("-r", copy, "prune")
    assert holders(copy) == []
    assert "erased before" in plain("-r", copy, *EVERYWHERE).stderr
    plain("-r", copy, "check")


@pytest.mark.parametrize("policy", [1, 9], ids=["forgotten", "kept"])
def test_the_trail_of_an_earlier_erasure_takes_nothing_that_was_saved_anew_from_a_later_copy(plain, home, tmp_path,
                                                                                             policy):
    back_up(plain, home)
    handed = (home / "leaver/letter").rename(home / "other/handed")
    shutil.rmtree(home / "leaver")
    back_up(plain, home)
    plain(*EVERYWHERE)
    write(home / "leaver/of the next", b"SECRET")
    back_up(plain, home)
    plain("forget", "--keep-last", policy, "--force")
    plain.new_copy(copy := tmp_path / "copy", *SMALL)
    plain("-r", copy, *EVERYWHERE)
    assert plain("-r", copy, "dump", "latest", "other/handed").out == handed.read_bytes()
    assert b"leaver" not in plain("-r", copy, "ls", "latest").out


def test_a_receipt_that_is_listed_late_is_waited_for(bucket, home):
    def catch_up(method, path):
        if "the erasure's receipt" in "".join(each.err.read_text() for each in bucket.started):
            bucket.proxy.hidden.clear()

    back_up(bucket, home)
    bucket.env["SHEAF_S3_LISTING_LAG"] = "2"
    bucket.proxy.hidden.append("-finished-")
    bucket.proxy.spoil_path = catch_up
    assert "stopped" not in bucket.start(*EVERYWHERE).wait(0).stdout


def stop_at_second_edition(bucket, *command):
    bucket.proxy.held.append("snapshots/home/0000000002-" + bucket.json("snapshots")[1]["id"] + "-v1.")
    erasure = bucket.start(*command)
    wait_until(lambda: bucket.proxy.ever_held, "the second edition")
    return erasure


def test_an_erasure_that_loses_its_ledger_says_so_and_its_repetition_finds_the_other_names(bucket, home, tmp_path):
    back_up(bucket, home)
    (home / "leaver").rename(home / "renamed")
    for _ in range(2):
        back_up(bucket, home)
    writes = []
    bucket.proxy.before_write = writes.append
    erasure = stop_at_second_edition(bucket, *EVERYWHERE)
    (tmp_path / "ledger").rename(tmp_path / "lost")
    bucket("rebuild-ledger")
    stopped = [path for path in writes if bucket.proxy.held[0] in path]
    bucket.proxy.spoil_path = lambda method, path: (403, "AccessDenied") if path in stopped else None
    bucket.proxy.held.clear()
    assert "nothing was erased" not in erasure.wait(4).stderr
    bucket(*EVERYWHERE)
    assert bucket.paths() == [b"other", b"other/notes"]


def test_a_pull_finishes_an_erasure_that_was_killed_while_it_published(bucket, home, tmp_path):
    origin = ("-r", tmp_path / "origin")
    pull = (*origin, "copy", "--to", bucket.env["SHEAF_REPOSITORY"], *SMALL)
    bucket(*origin, "init", "--no-encryption")
    for _ in range(2):
        back_up(bucket, home, *origin)
    bucket(*pull)
    shutil.rmtree(home / "leaver")
    bucket(*origin, *LEAVER)
    stop_at_second_edition(bucket, *LEAVER).kill()
    bucket.proxy.held.clear()
    back_up(bucket, home, *origin)
    assert bucket(*pull, "--json").summary["snapshots"] == 1
    assert "unfinished" not in kinds(bucket.json("erase", "--list")[0])


def test_an_earlier_erasure_of_the_origin_does_not_stand_for_a_later_one_of_the_copy(plain, home, tmp_path):
    back_up(plain, home)
    plain(*LEAVER)
    saved_again = back_up(plain, home)["snapshot"]
    plain.new_copy(copy := tmp_path / "copy", *SMALL)
    plain("-r", copy, *LEAVER)
    back_up(plain, home)
    plain("forget", saved_again)
    assert plain("copy", "--to", copy, *SMALL, "--json").summary["snapshots"] == 1
    plain("-r", copy, "prune")
    assert holders(copy) == []


def test_a_vault_that_has_erased_pulls_despite_a_hold_and_from_a_repository_made_of_it(plain, home, tmp_path):
    (home / "leaver").rename(tmp_path / "leaver")
    plain("hold", back_up(plain, home)["snapshot"], "--reason", "audit")
    (tmp_path / "leaver").rename(home / "leaver")
    back_up(plain, home)
    plain.new_copy(vault := tmp_path / "vault", "--vault", *SMALL)
    shutil.rmtree(home / "leaver")
    plain(*LEAVER, code=3)
    plain("-r", vault, *LEAVER)
    plain("-r", rebuilt := tmp_path / "rebuilt", "init")
    plain("-r", vault, "copy", "--to", rebuilt, *SMALL)
    for origin, target in ((plain.path, shutil.copytree(vault, tmp_path / "second")), (rebuilt, vault)):
        for _ in range(2):
            back_up(plain, home, "-r", origin)
            assert plain("-r", origin, "copy", "--to", target, *SMALL, "--json").summary["snapshots"] == 1


@pytest.mark.parametrize("past", ["forgotten", "repaired", "none"])
def test_the_receipt_names_each_cold_bundle_with_bytes_that_no_other_file_uses(plain, home, tmp_path, past):
    plain("set", "cold", "on")
    write(home / "other/large", os.urandom(5 << 20))
    large = write(home / "leaver/large", text(b"SECRET", 9 if past == "none" else 5 << 20))
    first = plain.backup(home, *ALONE)["snapshot"]
    if past == "forgotten":
        large.unlink()
        back_up(plain, home)
        plain("forget", first, "--force", "--prune")
    if past == "repaired":
        plain.new_copy(tmp_path / "copy", *SMALL)
        flip(next(plain.path.glob("large/*/*")))
        plain("check", "--read-data", "--repair", "--from", tmp_path / "copy", *SMALL)
    receipt = plain(*LEAVER, "--json", code=0 if past == "none" else None).summary
    plain("prune")
    assert set(holders(plain.path)) <= {plain.path / each["name"] for each in receipt["kept_by"]}
    assert receipt["verdict"] == "partial" or holders(plain.path) == []


def test_a_bucket_that_may_not_be_asked_may_keep_versions(bucket, home):
    back_up(bucket, home)
    bucket.proxy.spoil_path = lambda method, path: (403, "AccessDenied") if "versioning" in path else None
    assert "versions" in kinds(bucket(*LEAVER, "--json", code=3).summary)


def test_a_repair_brings_no_erased_byte_from_a_copy(plain, home, tmp_path):
    write(home / "a", text(b"public", 900))
    write(home / "b", text(b"SECRET", 900))
    shutil.rmtree(home / "leaver")
    plain.backup(home, *ALONE)
    plain.new_copy(copy := tmp_path / "copy", *SMALL)
    plain(*ERASE, "--path", "b")
    plain("prune")
    for bundle in plain.path.glob("packs/*/*"):
        bundle.unlink()
    plain("check", "--read-data", "--repair", "--from", copy, *SMALL)
    assert holders(plain.path) == [] and plain("dump", "latest", "a").out == text(b"public", 900)


def test_the_ledger_keeps_no_name_from_a_list_of_changes_or_a_failure(plain, home, tmp_path):
    back_up(plain, home, "--changes", write(tmp_path / "list", b"from 0\nend 1\n"))
    write(home / "leaver/SECRET")
    back_up(plain, home, "--changes", write(tmp_path / "list", b"from 1\nlook leaver/SECRET\nend 2\n"))
    plain("backup", home / "leaver/SECRET/below", "--name", "home", code=None)
    assert len({path.relative_to(plain.path).parts[2] for path in holders(plain.path / "ledger")}) == 2
    plain(*LEAVER)
    plain("prune")
    assert holders(plain.path) == []


def test_the_receipts_of_a_mistyped_source_are_not_said_to_be_none(plain, home):
    back_up(plain, home)
    source = plain.json("snapshots")[0]["source"]
    assert "Nothing has been erased" in plain("erase", "--list", "--source", source).stdout
    assert "there is no source" in plain("erase", "--list", "--source", source + "x", code=1).stderr


def test_a_path_that_would_leave_the_files_is_refused_with_the_right_one(plain, home):
    (home / "link").symlink_to("other/../leaver")
    (home / "other/absolute").symlink_to(home / "link")
    back_up(plain, home)
    for typed, meant in (("/link/", "/leaver"), ("link/letter", "/leaver/letter"), ("other/absolute", "/leaver")):
        assert f"to {meant}." in plain(*ERASE, "--path", typed, "--even-if-absent", code=2).stderr
    assert "give /leaver." in plain(*ERASE, "--path", home / "leaver", "--even-if-absent", code=1).stderr
    assert plain.json("erase", "--list") == []
    plain(*ERASE, "--path", "other/absolute", "--keep-elsewhere")
    plain(*LEAVER)
    plain(*ERASE, "--path", "link")


@pytest.fixture
def wider_copy(plain, home, tmp_path):
    """A copy that has lost `other/moved` by the erasure, where the origin had forgotten whose that was."""
    first = back_up(plain, home)["snapshot"]
    write((home / "leaver/letter").rename(home / "other/moved"), b"SECRET, signed")
    plain.head = back_up(plain, home)["snapshot"]
    plain.new_copy(copy := tmp_path / "copy", *SMALL)
    plain("forget", first)
    for location in (plain.path, copy):
        plain("-r", location, *EVERYWHERE)
    (home / "leaver").rmdir()
    back_up(plain, home)
    return copy


@pytest.mark.parametrize("forgets_head", [False, True])
def test_pulls_go_on_without_what_only_the_copy_has_erased(plain, wider_copy, forgets_head):
    if forgets_head:
        plain("forget", plain.head)
    assert plain("copy", "--to", wider_copy, *SMALL, code=None).code == 0
    assert "moved" not in plain("-r", wider_copy, "ls", "-R", "latest").stdout
    plain("-r", wider_copy, "prune")
    assert holders(wider_copy) == []
