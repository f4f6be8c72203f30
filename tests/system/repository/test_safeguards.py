"""Slips and bad days that must not cost a repository anything."""

import os
import shutil

import pytest

from event_clock import on_clock
from mounts import unmount
from programs import Sheaf, run
from programs import simfs as run_simfs
from servers import Minio
from trees import flip, write

SMALL = ("--jobs", 1, "--walkers", 2)


@pytest.fixture
def tree(tmp_path):
    write(tmp_path / "tree" / "file", os.urandom(100000))
    return tmp_path / "tree"


def ids(repo, *options):
    return [line["id"] for line in repo.json("snapshots", *options)]


def test_init_needs_an_empty_place_but_may_be_repeated(sheaf):
    for name in ("logs/0123456789abcdef/x", "keys/id_rsa"):
        mine = write(sheaf.path / name, b"mine")
        assert "is not empty" in sheaf("init", code=1).stderr
        assert mine.read_bytes() == b"mine"
        shutil.rmtree(sheaf.path)
    (sheaf.path / "lost+found").mkdir(parents=True)
    sheaf("init")
    for config in sheaf.path.glob("**/config"):
        config.unlink()
    sheaf("init")


def test_a_copy_cannot_write_to_the_originals_ledger(sheaf, tree, tmp_path):
    sheaf("init", "--ledger", tmp_path / "ledger")
    sheaf.backup(tree, *SMALL)
    copy = ("-r", shutil.copytree(sheaf.path, tmp_path / "copy"))
    for command in (["backup", tree], ["prune"], ["forget", "--keep-last", 1], ["hold", "latest"], ["rebuild-ledger"]):
        assert "is a copy" in sheaf(*copy, *command, code=1).stderr
    sheaf(*copy, "rebuild-ledger", "--ledger", tmp_path / "own")
    sheaf(*copy, "backup", tree, *SMALL)
    sheaf.backup(tree, *SMALL)

    moved = ("-r", sheaf.path.rename(tmp_path / "moved"))
    assert "If it has moved" in sheaf(*moved, "backup", tree, code=1).stderr
    sheaf(*moved, "rebuild-ledger")
    sheaf(*moved, "backup", tree, *SMALL)
    assert len(ids(sheaf, *moved)) == 3 and len(ids(sheaf, *copy)) == 2


def test_a_disk_that_a_backup_has_filled_can_be_freed(sheaf, tree, request):
    sheaf.path.mkdir()
    if run("mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", sheaf.path, code=None).code != 0:
        pytest.skip("mounting a tmpfs takes root")
    request.addfinalizer(lambda: unmount(sheaf.path))
    sheaf("init")
    sheaf.backup(tree, *SMALL)
    write(tree / "large", os.urandom(40 << 20))
    sheaf("backup", tree, *SMALL, code=4)
    run("dd", "if=/dev/zero", f"of={sheaf.path}/filler", "bs=4k", code=1)
    sheaf("abort")
    sheaf("prune")
    (sheaf.path / "filler").unlink()
    (tree / "large").unlink()
    sheaf.backup(tree, *SMALL)
    assert (sheaf.path / "reserve").exists()


def test_a_configurations_policy_is_for_its_own_source(repo, tree, tmp_path):
    other = write(tmp_path / "other" / "file").parent
    for _ in range(3):
        repo.backup(tree, *SMALL)
        repo.backup(other, *SMALL)
    config = ("-c", write(tmp_path / "c.toml", f'[backup]\nsource = "{tree}"\n[forget]\nkeep-last = 1\n'.encode()))
    repo(*config, "forget")
    assert [len(ids(repo, "--source", source)) for source in (tree, other)] == [1, 3]
    repo(*config, "forget", ids(repo, "--source", other)[0])
    repo(*config, "forget", "--all-sources")
    assert len(ids(repo)) == 2


def test_a_source_is_removed_and_starts_again(repo, tree):
    repo.backup(tree, "--name", "slip", *SMALL)
    assert "--source slip --all" in repo("forget", "latest", code=1).stderr
    repo("forget", "--all", code=2)
    repo("forget", "--source", "slip", "--all", "--prune")
    assert not ids(repo) and not list(repo.path.glob("packs/*/*"))
    assert 'source="slip"' not in repo("metrics").stdout
    assert repo.backup(tree, "--name", "slip", *SMALL)["mode"] == "full"
    repo("check", "--read-data")


def test_a_hold_outlasts_the_policy(repo, tree):
    held = repo.backup(tree, *SMALL)["snapshot"]
    repo("hold", "latest", "--reason", "audit <2027>")
    newest = repo.backup(tree, *SMALL)["snapshot"]
    repo("forget", "--keep-last", 1, "--prune")
    assert "audit <2027>" in repo("forget", held, code=1).stderr
    assert [(line["snapshot"], line["reason"]) for line in repo.json("hold")] == [(held, "audit <2027>")]
    repo("hold", held, "--release")
    repo("forget", "--keep-last", 1)
    assert ids(repo) == [newest]


@on_clock
@pytest.mark.parametrize("end", ["resume", "abort"])
def test_a_snapshot_is_held_while_its_restore_is_open(repo, tree, tmp_path, end):
    write(tree / "large", os.urandom(16 << 20))
    first = repo.backup(tree, *SMALL)["snapshot"]
    (tree / "large").unlink()
    repo.backup(tree, *SMALL)
    restore = ("restore", first, tmp_path / "out", *SMALL, "--scratch", tmp_path / "scratch")
    repo(*restore, "--max-rate", "1M", "--stop-at", "1s", code=4)
    assert "being restored" in repo("forget", "--keep-last", 1, "--prune").stdout
    if end == "resume":
        repo(*restore, "--max-rate", 0)
    else:
        repo("abort", "--scratch", tmp_path / "scratch")
    repo("forget", "--keep-last", 1)
    assert first not in ids(repo)


def test_read_data_on_the_command_line_reads_all_whatever_the_configuration(repo, tree, tmp_path):
    for _ in range(3):
        write(tree / "file", os.urandom(1000))
        repo.backup(tree, *SMALL)
    config = write(tmp_path / "c.toml", b"[check]\ninstalments = 1000\n")
    assert repo("-c", config, "check", "--read-data", "--json").summary["packs_read"] == 3


def test_a_resumed_check_covers_the_snapshots_since(repo, tree, tmp_path):
    for number in range(40):
        write(tree / str(number), os.urandom(2 << 20))
    repo.backup(tree, *SMALL)
    check = ("check", "--read-data", "--jobs", 1, "--walkers", 1, "--scratch", tmp_path / "scratch")
    # A pack that is a pipe keeps the check from ending.
    pack = next(repo.path.glob("packs/*/*"))
    aside = pack.rename(tmp_path / "pack")
    os.mkfifo(pack)
    first = repo.start(*check)
    first.wait_for("progress", lambda line: line["phase"] == "packs")
    first.kill()
    aside.replace(pack)
    write(tree / "new", os.urandom(1000))
    # A run that starts over stores so young a file again.
    for added in repo.path.glob(f"packs/{repo.backup(tree, *SMALL)['snapshot']}/*"):
        flip(added, -1)
    assert "check-data" in repo("status", "--scratch", tmp_path / "scratch", code=None).stdout
    assert [line["path"] for line in repo(*check, "--json", code=1).lines("damaged_file")] == ["new"]


def test_a_damaged_file_is_stored_again_also_after_a_night_that_could_not_read_it(repo, simfs_up, tmp_path):
    source = simfs_up("--mds", 1, "--oss", 1, "--files", 20, "--sizes", "small")
    repo.backup(source, *SMALL)
    for pack in repo.path.glob("packs/*/*"):
        pack.unlink()
    victim = repo("check", "--json", code=1).lines("damaged_file")[0]["path"]
    run_simfs("set", source, "--fail-file", "/" + victim)
    assert repo.backup(source, *SMALL, code=3)["errors"] == 1
    run_simfs("set", source, "--heal")
    repo.backup(source, *SMALL)
    repo("restore", "latest", tmp_path / "out", "--no-layouts", code=0 if os.geteuid() == 0 else 3)
    assert (tmp_path / "out" / victim).stat().st_size > 0


def test_too_little_memory_is_no_wrong_password(sheaf):
    sheaf("init")
    sheaf.prefix = ("prlimit", "--data=25000000")
    assert "memory" in sheaf("snapshots", code=1).stderr


@pytest.mark.parametrize("locked", [False, True])
def test_a_changed_password_leaves_no_old_key_unmentioned(owned, minio, tmp_path, locked):
    def s3(*arguments):
        return run("curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{Minio.USER}:{Minio.SECRET}",
                   "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *arguments).stdout

    bucket = f"{minio.url}/versioned"
    s3("-X", "PUT", "-H", "x-amz-bucket-object-lock-enabled: true", bucket)
    if locked:
        rule = "<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule>"
        s3("-X", "PUT", "-d", f"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>{rule}"
           "</ObjectLockConfiguration>", bucket + "?object-lock=")
    repo = owned(Sheaf, f"s3:{bucket}/repo", {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo("init", "--ledger", tmp_path / "ledger")
    [old] = repo.json("key", "list")
    changed = repo("key", "passwd", "--new-password-file", write(tmp_path / "new", b"another"))
    assert (old["id"] in s3(bucket + "?versions=")) == locked
    assert ("old version" in changed.stderr) == locked
    assert "wrong password" in repo("snapshots", code=1).stderr
