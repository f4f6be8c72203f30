"""A restore that replaces files stands still, and others write to its target meanwhile."""

import os
import shutil
import signal

import pytest

from checkpoint_gate import HeldRun
from mounts import AS_NOBODY, NOBODY, Local, needs_root
from programs import Sheaf, run, wait_until
from restore.test_restore_resuming import give_room
from sample_tree import assert_same
from trees import MIB, write

JOBS = ("--jobs", 1, "--walkers", 1, "--checkpoint-interval", 0.05)


def fill(tree, count, size):
    for number in range(count):
        write(tree / "d" / str(number), os.urandom(size))
    return tree


def interrupt(restore):
    restore.process.send_signal(signal.SIGINT)
    restore.wait(code=None)


def test_what_was_rewritten_during_the_stop_is_kept_until_the_restore_has_ended(repo, tmp_path):
    source, out = fill(tmp_path / "source", 400, 100_000), fill(tmp_path / "out", 400, 1)
    repo.backup(source)
    command = ("restore", "latest", out, "--overwrite", "if-changed", *JOBS)
    HeldRun(repo, *command, "--max-rate", "16M", saved=1).interrupt()
    fill(out, 400, 2)
    written = {path: path.read_bytes() for path in out.glob("d/[0-9]*")}
    result = repo(*command, "--max-rate", 0, "--json", code=3)
    assert {out / line["path"] for line in result.lines("remark") if line["changed_since"]} == set(written)
    assert result.summary["kept"] == 400 and all(path.read_bytes() == text for path, text in written.items())
    repo(*command)
    assert_same(source, out)


@pytest.mark.parametrize("rule", ["if-changed", "always"])
def test_an_outdated_snapshot_replaces_nothing_that_was_written_since(repo, tmp_path, rule):
    tree = fill(tmp_path / "tree", 20, 100_000)
    write(tree / "urgent", b"january")
    write(tree / "edited", b"january")
    os.link(write(tree / "ruined", b"january"), tree / "link")
    begun = repo.backup(tree)["snapshot"]
    fill(tree, 20, 1)
    write(tree / "ruined", b"garbage")
    command = ("restore", "latest", tree, "--overwrite", rule, "--in-order", write(tmp_path / "order", b"urgent\nd\n"))
    restore = repo.start(*command, *JOBS, "--max-rate", "1K")
    wait_until(lambda: repo.json("receipts"), "the first receipt")
    interrupt(restore)
    for name in ("urgent", "edited"):
        write(tree / name, b"june")
    repo.backup(tree)
    assert "urgent" not in [line["path"] for line in repo(*command, "--dry-run", "--json").lines("action")]
    result = repo(*command, *JOBS, "--max-rate", 0, "--json", code=3)
    assert result.summary["snapshot"] == begun
    assert [(line["kind"], line["path"]) for line in result.lines("remark")] == [("kept", "edited")]
    assert [(tree / name).read_bytes() for name in ("urgent", "edited")] == [b"june"] * 2
    assert [(tree / name).read_bytes() for name in ("ruined", "link")] == [b"january"] * 2


@needs_root
def test_a_link_that_only_the_target_has_is_replaced(repo, owned, tmp_path):
    """Replacing one name moves the ctime that the others show."""
    source, out = tmp_path / "source", owned(Local, "tmpfs").path
    for name in ("a", "b", "directory/c"):
        write(source / name, name.encode())
    write(source / "large", os.urandom(6 * MIB))
    repo.backup(source)
    write(out / "a", b"garbage")
    for name in ("b", "directory"):
        os.link(out / "a", out / name)
    give_room(out, 2)
    order = write(tmp_path / "order", b"directory\na\nlarge\n")
    command = ("restore", "latest", out, "--overwrite", "if-changed", "--in-order", order, *JOBS)
    repo(*command, code=4)
    give_room(out, 64)
    repo.backup(source)
    repo(*command)
    assert_same(source, out)


@pytest.mark.parametrize("ending", ["same", "join", "no scratch", "abort"])
def test_a_stop_in_the_last_look_brings_another(repo, tmp_path, ending):
    source, out, scratch = fill(tmp_path / "source", 2500, 1), tmp_path / "out", ("--scratch", tmp_path / "scratch")
    for name in ("closed", "removed"):
        (source / name).mkdir(0o755)
    repo.backup(source)
    command = ("restore", "latest", out, "--overwrite", "if-changed", *scratch, *JOBS)
    HeldRun(repo, *command, "--max-ops", 5000, phase="looking").kill()
    repo("limit", *scratch, "--max-ops", 0)
    if ending == "no scratch":
        shutil.rmtree(scratch[1])
    if ending == "abort":
        repo("abort", *scratch)
    fill(out, 2500, 2)
    (out / "closed").chmod(0o700)
    (out / "removed").rmdir()
    summary = repo(*(("join", *scratch, *JOBS) if ending == "join" else command), "--json", code=3).summary
    assert summary["kept"] == 2501 and summary["failed"] + (out / "removed").exists() == 1


@needs_root
def test_only_a_small_restore_goes_to_a_target_that_cannot_be_written(owned, open_folder):
    home = open_folder / "home"
    os.link(write(home / "ann/thesis", b"saved"), home / "ann/link")
    run("chown", "-R", f"{NOBODY}:{NOBODY}", open_folder)
    os.chown(home, 0, 0)
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    sheaf.init()
    sheaf.backup(home)
    (home / "ann/thesis").write_bytes(b"garbage")
    command = ("restore", "latest", home, "--path", "ann", "--overwrite", "if-changed")
    assert "SNAPSHOT:PATH" in sheaf(*command, *JOBS, code=2).stderr
    assert "XDG_CACHE_HOME" in sheaf(*command, env={"XDG_CACHE_HOME": str(home)}, code=2).stderr
    assert (home / "ann/thesis").read_bytes() == b"garbage" and "being restored" not in sheaf("hold").stdout
    sheaf(*command)
    assert (home / "ann/thesis").read_bytes() == b"saved" and (home / "ann/link").samefile(home / "ann/thesis")


@needs_root
@pytest.mark.parametrize("owner, mode, paths", [
    (NOBODY, 0o755, ()), (NOBODY, 0o555, ()), (NOBODY, 0o755, ("--path", "ann")), (0, 0o755, ("--path", "ann"))])
def test_a_small_restore_that_is_killed_in_its_last_stages_keeps_its_beginning(owned, open_folder, owner, mode, paths):
    home = open_folder / "home"
    thesis = write(home / "ann/thesis", b"saved")
    run("chown", "-R", f"{NOBODY}:{NOBODY}", open_folder)
    os.chown(home, owner, -1)
    home.chmod(mode)
    saved = home.stat()
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    sheaf.init()
    sheaf.backup(home)
    thesis.write_bytes(b"garbage")
    command = ("restore", "latest", home, *paths, "--overwrite", "if-changed")
    kill_at_its_time = ("strace", "-f", "-o", "/dev/null", "-P", home / "ann", "-e", "inject=utimensat:signal=KILL")
    assert sheaf.start(*command, prefix=kill_at_its_time).wait(code=None).code == -signal.SIGKILL
    assert thesis.read_bytes() == b"saved"
    thesis.write_bytes(b"edited")
    result = sheaf(*command, "--json", code=None)
    assert thesis.read_bytes() == b"edited"
    assert [(line["kind"], line["path"]) for line in result.lines("remark")] == [("kept", "ann/thesis")]
    assert os.listdir(home) == ["ann"]
    assert (home.stat().st_mode, home.stat().st_mtime_ns) == (saved.st_mode, saved.st_mtime_ns)
    sheaf(*command)
    assert thesis.read_bytes() == b"saved"


@pytest.mark.parametrize("options", [(), JOBS])
def test_a_restore_keeps_its_beginning_until_its_verdict_is_told(repo, tmp_path, options):
    thesis = write(tmp_path / "home/thesis", b"saved")
    repo.backup(thesis.parent)
    thesis.write_bytes(b"garbage")
    command = ("restore", "latest", thesis.parent, "--overwrite", "if-changed", *options)
    assert repo.start(*command, prefix=("sh", "-c", '"$@" >/dev/full', "-")).wait(code=None).code != 0
    assert os.listdir(thesis.parent) == ["thesis"] and thesis.read_bytes() == b"saved"
    thesis.write_bytes(b"edited")
    assert repo(*command, "--json", code=3).summary["kept"] == 1 and thesis.read_bytes() == b"edited"
    repo(*command)
    assert thesis.read_bytes() == b"saved"


@pytest.mark.parametrize("moved, what, where", [
    ("home", "latest", "home"), ("home/ann", "latest:/ann", "home/ann"),
    ("home", "latest:/ann/thesis", "home/ann/thesis")])
def test_nothing_is_replaced_in_a_directory_that_has_come_to_the_targets_path(repo, tmp_path, moved, what, where):
    thesis = write(tmp_path / "home/ann/thesis", b"only copy")
    shutil.copytree(tmp_path / moved, tmp_path / "mine")
    repo.backup(write(thesis, b"saved").parents[1])
    command = ("restore", what, tmp_path / where, "--overwrite", "if-changed")

    def stop_before_the_verdict():
        assert repo.start(*command, prefix=("sh", "-c", '"$@" >/dev/full', "-")).wait(code=None).code != 0
    stop_before_the_verdict()
    (tmp_path / moved).rename(tmp_path / "old")
    (tmp_path / "mine").rename(tmp_path / moved)
    assert "replace" not in [line["action"] for line in repo.json(*command, "--dry-run") if "action" in line]
    stop_before_the_verdict()
    assert repo(*command, "--json", code=3).summary["kept"] >= 1 and thesis.read_bytes() == b"only copy"
    repo(*command)
    assert thesis.read_bytes() == b"saved"
