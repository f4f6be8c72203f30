"""Repositories and ledgers whose disks are not mounted, and copies that stand in their places."""

import os
import shutil

import pytest

from mounts import Local, Overlay, needs_root, unmount
from programs import PASSWORD, Sheaf, run, wait_until
from restore.scenes import Remote
from servers import Minio
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2]


@pytest.fixture
def tree(tmp_path):
    for number in range(30):
        write(tmp_path / "tree" / f"file-{number}", str(number).encode() * 1000)
    return tmp_path / "tree"


def needs_births(path):
    if run("stat", "--format=%W", path).stdout.strip() == "0":
        pytest.skip("this filesystem does not tell when a directory was made")


@pytest.mark.parametrize("away", ["repo", "ledger"])
def test_a_run_waits_for_a_directory_that_is_away(sheaf, tree, tmp_path, away):
    sheaf("init", "--ledger", tmp_path / "ledger")
    backup = sheaf.start("backup", tree, *SMALL, "--max-ops", 1)
    backup.wait_for("progress")
    (tmp_path / away).rename(tmp_path / "elsewhere")
    (tmp_path / away).mkdir()

    def noticed():
        return "mounted" in backup.err.read_text() + backup.out.read_text() or list((tmp_path / away).iterdir())

    wait_until(lambda: noticed() or not backup.running(), "a word about the directory")
    assert not list((tmp_path / away).iterdir())
    (tmp_path / "elsewhere").rename(tmp_path / away)
    sheaf("limit", "--max-ops", 0, code=None)
    assert backup.wait().summary["verdict"] == "complete"
    sheaf("check", "--read-data")


@needs_root
def test_a_repository_in_an_overlays_lower_layer_takes_a_backup(owned, tree):
    layers = owned(Local, "ext4").path
    owned(Sheaf, layers / "lower" / "repo")("init")
    owned(Sheaf, owned(Overlay, layers).path / "repo").backup(tree, *SMALL)


@pytest.mark.parametrize("place", ["disk", "disk/copy", "link/copy", "vanished/copy", "littered/copy", "new"])
def test_copy_makes_no_repository(owned, repo, tree, tmp_path, place):
    repo.backup(tree, *SMALL)
    disks = write(tmp_path / "disks/littered/stray").parents[1]
    (disks / "disk").mkdir()
    (disks / "link").symlink_to("disk/2027")
    before = sorted(disks.rglob("*"))
    assert "is its disk mounted?" in repo("copy", "--to", disks / place, *SMALL, code=1).stderr
    assert sorted(disks.rglob("*")) == before and not repo("hold").stdout
    (disks / "disk/2027" if place == "link/copy" else disks).mkdir(exist_ok=True)
    assert repo.new_copy(disks / place, *SMALL, "--json").summary["snapshots"] == 1


def test_the_notes_of_copies_that_an_older_release_left_do_no_harm(repo, tree):
    repo.backup(tree, *SMALL)
    for name in ("probe", "0123456789abcdef" * 2):
        write(repo.path / "copies" / name, b"")
    assert repo("check", "--json").lines()[:-1] == [] and not repo("prune").stderr


def test_a_copy_of_the_files_at_the_same_path_keeps_off_the_ledger(sheaf, tree, tmp_path):
    sheaf("init", "--ledger", tmp_path / "ledger")
    needs_births(sheaf.path)
    sheaf.backup(tree, *SMALL)
    sheaf.path.rename(tmp_path / "original")
    shutil.copytree(tmp_path / "original", sheaf.path)
    assert "is a copy of the directory" in sheaf("backup", tree, *SMALL, code=1).stderr
    sheaf.path.rename(tmp_path / "copy")
    (tmp_path / "original").rename(sheaf.path)
    sheaf.backup(tree, *SMALL)

    sheaf.path.rename(tmp_path / "old-disk")
    shutil.copytree(tmp_path / "old-disk", sheaf.path)
    sheaf("rebuild-ledger")
    sheaf.backup(tree, *SMALL)


@needs_root
def test_a_copy_at_the_same_path_is_noticed_without_birth_times(owned, tree, tmp_path):
    repo = owned(Sheaf, owned(Overlay, owned(Local, "ext4").path).path / "repo")
    repo("init", "--ledger", tmp_path / "ledger")
    shutil.copytree(repo.path.rename(repo.path.with_name("original")), repo.path)
    assert "is a copy of the directory" in repo("backup", tree, *SMALL, code=1).stderr
    repo("rebuild-ledger")
    run("chmod", "-R", "u+r", repo.path)
    repo.backup(tree, *SMALL)


@needs_root
@pytest.mark.parametrize("kind, size", [("ext4", "32M"), ("btrfs", "128M")])
def test_a_clone_of_the_disk_keeps_off_the_ledger(owned, tree, tmp_path, kind, size):
    disk = owned(Local, kind, size=size)
    repo = owned(Sheaf, disk.path / "repo")
    repo("init", "--ledger", tmp_path / "ledger")
    unmount(disk.path)
    disk.mount()
    repo("backup", tree, *SMALL)
    unmount(disk.path)
    shutil.copy(disk.image.rename(tmp_path / "original"), disk.image)
    disk.mount()
    repo("backup", tree, *SMALL, code=1)
    repo("rebuild-ledger")
    repo("backup", tree, *SMALL)


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="assumption: a clone behind the same export answers every call alike")
def test_a_clone_behind_the_same_export_keeps_off_the_ledger(owned, tree, tmp_path):
    disk = owned(Local, "ext4")
    export = owned(Remote, disk.path, True)
    repo = owned(Sheaf, export.path / "repo")
    repo("init", "--ledger", tmp_path / "ledger")
    repo("backup", tree, *SMALL)
    export.stop()
    unmount(disk.path)
    shutil.copy(disk.image.rename(tmp_path / "original"), disk.image)
    disk.mount()
    owned(lambda _: Remote(export.path, disk.path, True))
    repo("backup", tree, *SMALL, code=1)


def test_a_wrong_password_is_told_with_its_repository(repo, tmp_path):
    repo("-r", tmp_path / "copy", "init", env={"SHEAF_PASSWORD": "other"})
    repo("copy", "--to", tmp_path / "copy", "--to-password-file", write(tmp_path / "other", b"other"), *SMALL)
    for command in (["copy", "--to"], ["check", "--repair", "--from"]):
        assert f"keys (in {tmp_path / 'copy'})" in repo(*command, tmp_path / "copy", *SMALL, code=1).stderr


def test_a_copy_of_the_files_keeps_off_the_ledger_inside_its_original(repo, tree, tmp_path):
    shutil.copytree(repo.path, tmp_path / "mirror")
    named = ["backup", tree, *SMALL, "--ledger", repo.path / "ledger"]
    assert "is a copy of the repository" in repo("-r", tmp_path / "mirror", *named, code=1).stderr
    (tmp_path / "alias").symlink_to(repo.path)
    repo("-r", tmp_path / "alias", *named)


def test_a_cap_can_be_changed_from_a_new_place_unless_that_is_a_copy(sheaf, tree, tmp_path):
    sheaf("init", "--ledger", tmp_path / "ledger")
    backup = sheaf.start("backup", tree, *SMALL, "--max-ops", 1)
    backup.wait_for("progress")
    backup.kill()
    shutil.copytree(sheaf.path, tmp_path / "mirror")
    assert "is a copy" in sheaf("-r", tmp_path / "mirror", "limit", "--max-ops", 0, code=1).stderr
    sheaf("-r", sheaf.path.rename(tmp_path / "elsewhere"), "limit", "--max-ops", 0)


def test_a_ledger_that_has_been_replaced_takes_no_backup(sheaf, tree, tmp_path):
    sheaf("init", "--ledger", tmp_path / "old")
    sheaf("rebuild-ledger", "--ledger", tmp_path / "new")
    assert "has replaced the ledger" in sheaf("backup", tree, *SMALL, "--ledger", tmp_path / "old", code=1).stderr
    (tmp_path / "alias").symlink_to(tmp_path / "new")
    sheaf.backup(tree, *SMALL, "--ledger", tmp_path / "alias")
    sheaf("rebuild-ledger", "--ledger", tmp_path / "old")
    sheaf.backup(tree, *SMALL)


@pytest.mark.parametrize("command", [["verify", "latest", "--sample", 1], ["check", "--read-data"]])
@pytest.mark.parametrize("in_place", [False, True])
def test_a_mirror_does_not_resume_the_reading_of_its_original(repo, tree, tmp_path, command, in_place):
    needs_births(repo.path)
    repo.backup(tree, *SMALL)
    first = repo(*command, *SMALL, "--stop-at", "0s", code=4)
    assert "resumes" in first.stderr
    stopped = repo.json("status")
    shutil.copytree(repo.path, tmp_path / "mirror")
    if in_place:
        run("find", repo.path, "-mindepth", 1, "-delete")
        shutil.copytree(tmp_path / "mirror", repo.path, dirs_exist_ok=True)
    else:
        shutil.rmtree(repo.path)
        (tmp_path / "mirror").rename(repo.path)
    repo(*command, *SMALL, "--stop-at", "0s", code=4)
    ids = [[line["run"] for line in lines if line["type"] == "status"] for lines in (stopped, repo.json("status"))]
    assert len(ids[0]) == len(ids[1]) == 1 and ids[0] != ids[1]


def test_a_store_that_goes_while_a_password_is_checked_is_not_called_replaced(sheaf, tmp_path):
    sheaf("init")
    os.mkfifo(tmp_path / "password")
    command = sheaf.start("snapshots", "--password-file", tmp_path / "password", env={"SHEAF_PASSWORD": None})
    with open(tmp_path / "password", "w") as password:
        (tmp_path / "repo").rename(tmp_path / "elsewhere")
        (tmp_path / "repo").mkdir()
        password.write(PASSWORD)
    wait_until(lambda: command.err.read_text().endswith("\n"), "a word about the store")
    assert "mounted" in command.err.read_text()


@needs_root
@pytest.mark.parametrize("kind, size", [("ext4", "32M"), ("btrfs", "128M")])
def test_a_clone_of_the_disk_does_not_resume_the_reading_of_its_original(owned, tree, tmp_path, kind, size):
    disk = owned(Local, kind, size=size)
    repo = owned(Sheaf, disk.path / "repo")
    repo("init")
    repo.backup(tree, *SMALL)

    def stopped_check():
        repo("check", "--read-data", *SMALL, "--stop-at", "0s", code=4)
        return repo("status", "--json").lines("status")[0]["run"]
    first = stopped_check()
    unmount(disk.path)
    disk.mount()
    assert stopped_check() == first
    unmount(disk.path)
    shutil.copy(disk.image.rename(tmp_path / "original"), disk.image)
    disk.mount()
    assert stopped_check() != first


def test_a_separate_server_after_a_comma_is_refused_as_such(owned, minio, tree, tmp_path):
    second = owned(Minio)
    repo = owned(Sheaf, minio.location(), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo("init", "--ledger", tmp_path / "ledger")
    for pair in ((minio, second), (second, minio)):
        both = minio.location().replace(minio.address, ",".join(server.address for server in pair))
        for command in (("backup", tree, *SMALL), ("rebuild-ledger", "--ledger", tmp_path / "new")):
            assert "are separate stores" in repo("-r", both, *command, code=1).stderr
    repo.backup(tree, *SMALL)
