"""`sheaf restore` as its users run it."""

import os
import shutil
import signal
import time

import pytest

from checkpoint_gate import HeldRun
from mounts import Local, needs_root
from programs import simfs
from sample_tree import MIB, ODD_NAME, assert_same, make_many, make_tree, paths_below
from runs.test_joiners import machine
from trees import flip, write

IN_PROCESS_AND_WITH_JOBS = pytest.mark.parametrize("jobs", [(), ("--jobs", 2, "--walkers", 2)], ids=["local", "jobs"])


@pytest.fixture
def source(repo, tmp_path):
    tree = make_tree(tmp_path / "source")
    repo.backup(tree)
    return tree


def remarks(result):
    return sorted((line["kind"], line["path"]) for line in result.lines("remark"))


def contents_of(folder):
    """Every name, with its time. A hold that has come and gone has moved those of its directories, and each writer
    leaves an empty folder for its drafts, which a later one sweeps."""
    def had_a_hold(path):
        parts = path.relative_to(folder).parts
        return path.is_dir() and (parts == ("twin",) or {"snapshots", "~drafts"} & set(parts))
    paths = (path for path in folder.rglob("*") if not (path.is_dir() and path.parent.name == "~drafts"))
    return {path: None if had_a_hold(path) else path.stat().st_mtime_ns for path in paths}


@IN_PROCESS_AND_WITH_JOBS
def test_a_restore_equals_the_source_and_leaves_the_store_as_it_was(repo, source, tmp_path, jobs):
    shutil.rmtree(repo.path / "ledger")
    before = contents_of(repo.path)
    for _ in range(2):
        summary = repo("restore", "latest", tmp_path / "out", "--json", *jobs).summary
        assert (summary["verdict"], summary["files"], summary["directories"]) == ("complete", 10, 3)
        assert_same(source, tmp_path / "out")
    assert (tmp_path / "out" / "sparse").stat().st_blocks * 512 < MIB
    assert contents_of(repo.path) == before
    assert not list((repo.folder / "cache").rglob("segments/*/*"))


@needs_root
@IN_PROCESS_AND_WITH_JOBS
def test_a_restore_needs_no_write_to_the_store(repo, source, tmp_path, jobs):
    repo.prefix = machine(f"mount --bind -o ro {repo.path} {repo.path}")
    order = write(tmp_path / "order", b"docs")
    for name, options in (("whole", ()), ("in order", ("--in-order", order))):
        repo("restore", "latest", tmp_path / name, *jobs, *options)
        assert_same(source, tmp_path / name)


def test_paths_come_from_options_and_from_files_as_users_save_them(repo, source, tmp_path):
    listed = tmp_path / "list"
    listed.write_bytes(b"\xef\xbb\xbf/docs/deep/\r\n\r\n  \r\n./link\r\nempty")
    repo("restore", "latest", tmp_path / "out", "--paths-from", listed, "--paths-from", "-", "--path", "twin",
         input=os.fsencode(ODD_NAME) + b"\0")
    assert paths_below(tmp_path / "out") == [
        b"docs", b"docs/deep", b"docs/deep/b.txt", b"empty", b"link", os.fsencode(ODD_NAME), b"twin"]


@pytest.mark.parametrize("text, cause", [
    (b"\n\n", "no paths"), ("docs".encode("utf-16"), "UTF-16"), (b"../x", "above"), (b"x" * 3 * MIB, "a path of over")],
    ids=["blank", "utf-16", "outside", "endless"])
def test_a_bad_list_restores_nothing(repo, source, tmp_path, text, cause):
    assert cause in repo("restore", "latest", tmp_path / "out", "--paths-from", "-", input=text, code=2).stderr
    assert not (tmp_path / "out").exists()


def test_a_path_that_is_not_there_is_no_success(repo, source, tmp_path):
    assert '"typo"' in repo("restore", "latest", tmp_path / "out", "--path", "typo", code=1).stderr
    assert not (tmp_path / "out").exists()
    result = repo("restore", "latest", tmp_path / "out", "--path", "typo", "--path", "twin", "--json", code=3)
    assert remarks(result) == [("not_found", "typo")]
    assert paths_below(tmp_path / "out") == [b"twin"]


def test_nothing_is_destroyed_unless_asked(repo, source, tmp_path):
    out = tmp_path / "out"
    (out / "docs").mkdir(parents=True, mode=0o710)
    (out / "docs").chmod(0o710)
    for name in ("large", "docs/a.txt", "empty"):
        (out / name).write_text("mine")
    result = repo("restore", "latest", out, "--json", code=3)
    assert remarks(result) == [("kept", "docs"), ("kept", "docs/a.txt"), ("kept", "empty"), ("kept", "large")]
    assert {(out / name).read_text() for name in ("large", "docs/a.txt", "empty")} == {"mine"}
    assert (out / "twin").read_text() == "alpha\n"
    assert (out / "docs").stat().st_mode & 0o7777 == 0o710

    repo("restore", "latest", out, "--overwrite", "never")
    repo("restore", "latest", out, "--overwrite", "always", "--path", "docs/deep")
    assert (out / "docs").stat().st_mode & 0o7777 == 0o710
    repo("restore", "latest", out, "--overwrite", "always")
    assert_same(source, out)


def files_in(folder):
    return [path for path in folder.rglob("*") if path.is_file()]


def test_a_damaged_catalog_costs_only_the_names_in_its_blocks(repo, tmp_path):
    source = make_many(tmp_path / "source", 20, 200)
    repo.backup(source, "--jobs", 1, "--walkers", 1)
    for segment in files_in(repo.path / "segments") + files_in(repo.path / "twin" / "segments"):
        flip(segment)
    result = repo("restore", "latest", tmp_path / "out", "--json", code=3)
    assert {kind for kind, _ in remarks(result)} == {"damaged"}
    restored = files_in(tmp_path / "out")
    assert 1000 < len(restored) == result.summary["files"] < 4000
    assert all(path.read_bytes() == (source / path.relative_to(tmp_path / "out")).read_bytes() for path in restored)


@IN_PROCESS_AND_WITH_JOBS
def test_damaged_data_never_gets_the_real_name(repo, source, tmp_path, jobs):
    flip(max(files_in(repo.path / "packs"), key=os.path.getsize))
    result = repo("restore", "latest", tmp_path / "out", "--json", *jobs, code=3)
    assert remarks(result) == [("damaged", "large")]
    assert paths_below(tmp_path / "out") == [path for path in paths_below(source) if path != b"large"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can back up a directory that nobody may enter")
def test_directories_that_nobody_may_enter_are_closed_last(repo, tmp_path):
    inner = tmp_path / "source" / "a" / "b" / "c"
    inner.mkdir(parents=True)
    (inner / "file").write_text("x")
    for directory, mode in zip([inner, *inner.parents], [0o000, 0o555, 0o400]):
        directory.chmod(mode)
    repo.backup(tmp_path / "source")
    without_privilege = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")
    repo.start("restore", "latest", tmp_path / "out", prefix=without_privilege).wait()
    assert_same(tmp_path / "source", tmp_path / "out")


@needs_root
def test_a_path_below_a_root_that_is_not_writable(repo, source, tmp_path):
    out = tmp_path / "out"
    (out / "docs").mkdir(parents=True)
    out.chmod(0o555)
    without_privilege = ("setpriv", "--bounding-set=-dac_override")
    repo.start("restore", "latest", out, "--path", "docs", "--overwrite", "always", prefix=without_privilege).wait()
    assert os.listdir(out) == ["docs"]
    assert_same(source / "docs", out / "docs")


@needs_root
def test_another_filesystem_may_be_mounted_inside_the_target(repo, owned, tmp_path):
    mount = owned(Local, "tmpfs").path
    source = tmp_path / "source"
    source.mkdir()
    make_tree(source / mount.name)
    repo.backup(source)
    repo("restore", "latest", mount.parent, "--path", mount.name, "--overwrite", "always")
    assert_same(source / mount.name, mount)


def start_and_freeze(repo, out, *options):
    """A restore that has committed some files. The cap leaves it more to do."""
    held = HeldRun(repo, "restore", "latest", out, *options, "--jobs", 1, "--walkers", 1, "--max-ops", 10000,
                   "--checkpoint-interval", 0.05, saved=1)
    return held.command, held.saved


def test_a_killed_restore_resumes_with_the_snapshot_that_it_began(repo, simfs_up):
    source = simfs_up("--files", 20000, "--sizes", "tiny")
    target = simfs_up("--preset", "empty", "--slots", 1)  # slow enough to be caught at work
    snapshot = repo.backup(source)["snapshot"]
    command, saved = start_and_freeze(repo, target)
    command.kill()
    assert repo.backup(source)["snapshot"] != snapshot
    summary = repo("restore", "latest", target, "--json").summary
    assert (summary["snapshot"], summary["files"]) == (snapshot, 20000)
    assert summary["files_written"] <= 20000 - saved
    simfs("diff", source, target)


@pytest.mark.parametrize("doomed", ["out", "out/*", "out/[!.]*", "out/.*"])
def test_a_restore_starts_anew_if_its_target_was_deleted(repo, tmp_path, doomed):
    source = make_many(tmp_path / "source", 40, 200)
    repo.backup(source)
    command, _ = start_and_freeze(repo, tmp_path / "out")
    command.kill()
    for directory in list(tmp_path.glob(doomed)):
        shutil.rmtree(directory)
    repo("restore", "latest", tmp_path / "out")
    assert_same(source, tmp_path / "out")


def overtake(repo, out, *options, meanwhile=lambda: None):
    """Another command finishes the restore while the first is frozen. Then its walker wakes, and does what it can."""
    late, _ = start_and_freeze(repo, out, *options)
    repo("restore", "latest", out, *options)
    meanwhile()
    [walker] = late.pids("walker")
    os.kill(walker, signal.SIGCONT)
    time.sleep(1)


@pytest.mark.parametrize("overwrite", ["never", "always"])
def test_a_walker_that_wakes_after_the_end_changes_nothing_in_simfs(repo, simfs_up, overwrite):
    source = simfs_up("--files", 10000, "--sizes", "tiny")
    target = simfs_up("--preset", "empty", "--slots", 1)  # slow enough to be caught at work
    repo.backup(source)
    overtake(repo, target, "--overwrite", overwrite)
    simfs("diff", source, target)


def test_a_walker_that_wakes_after_the_end_changes_nothing_in_a_path(repo, tmp_path):
    source = make_many(tmp_path / "source", 40, 200)
    repo.backup(source)
    overtake(repo, tmp_path / "out")
    assert_same(source, tmp_path / "out")


def test_a_walker_that_wakes_after_the_end_changes_nothing_in_directories_that_were_there(repo, tmp_path):
    source, out = make_many(tmp_path / "source", 40, 200), tmp_path / "out"
    repo.backup(source)
    for directory in source.iterdir():
        (out / directory.name).mkdir(parents=True)
    overtake(repo, out, "--overwrite", "always", meanwhile=lambda: [path.unlink() for path in files_in(out)])
    assert paths_below(out) == sorted(os.listdir(os.fsencode(source)))


def test_another_machine_helps_through_a_shared_scratch(repo, simfs_up, tmp_path):
    source = simfs_up("--files", 20000, "--sizes", "tiny")
    target = simfs_up("--preset", "empty", "--slots", 1)  # slow enough to be caught at work
    repo.backup(source)
    options = ("--scratch", tmp_path / "scratch", "--jobs", 1, "--walkers", 1)
    helper = repo.start("join", "--wait", *options)
    checkpoints = repo("restore", "latest", target, "--json", *options).lines("checkpoint")
    assert len({line["job"] for line in checkpoints if line["phase"] == "files"}) == 2
    helper.wait()
    simfs("diff", source, target)


def test_a_scratch_on_s3_shows_only_its_own_runs(repo, simfs_up, minio):
    repo.backup(simfs_up("--files", 10000, "--sizes", "tiny"))
    repo.env.update(minio.env)
    target = simfs_up("--preset", "empty", "--slots", 1)  # slow enough to be caught at work
    start_and_freeze(repo, target, "--scratch", minio.location("a"))[0].kill()
    for place, verdict in (("a", "incomplete"), ("a/", "incomplete"), ("b", None)):
        assert repo.json("status", "--scratch", minio.location(place))[0]["verdict"] == verdict


def test_a_machine_that_waits_goes_on_to_a_restore_that_starts_anew(repo, tmp_path):
    source, out = make_many(tmp_path / "source", 40, 200), tmp_path / "out"
    scratch = ("--scratch", tmp_path / "scratch")
    repo.backup(source)
    start_and_freeze(repo, out, *scratch)[0].kill()
    helper = repo.start("join", "--wait", *scratch, "--jobs", 1, "--walkers", 1)
    helper.wait_for("joined")
    helper.signal_all(signal.SIGSTOP)
    shutil.rmtree(out)
    start_and_freeze(repo, out, *scratch)[0].kill()
    helper.signal_all(signal.SIGCONT)
    assert len({line["run"] for line in helper.wait().lines("joined")}) == 2
    assert_same(source, out)


def test_a_target_without_layouts_is_no_success_unless_they_are_waived(repo, simfs_up, tmp_path):
    repo.backup(simfs_up("--files", 300, "--sizes", "tiny"))
    file = next(line for line in repo.json("ls", "latest", "-R") if line["kind"] == "file")["path"]
    assert ("inexact", file) in remarks(repo("restore", "latest", tmp_path / "a", "--path", file, "--json", code=3))
    result = repo("restore", "latest", tmp_path / "b", "--path", file, "--no-layouts", code=None)
    assert "not supported" not in result.stderr  # a plain user still cannot set the owner
    assert (tmp_path / "b" / file).read_bytes() == repo("dump", "latest", file).out


def test_any_servers_keeps_the_striping_and_says_so(repo, simfs_up):
    source = simfs_up("--files", 500, "--sizes", "small", "--oss", 4)
    repo.backup(source)
    exact, free = (simfs_up("--preset", "empty", "--oss", 4) for _ in range(2))
    assert repo("restore", "latest", exact, "--json").summary["placed_anew"] == 0
    simfs("diff", source, exact)
    assert "servers that the target chose" in repo("restore", "latest", free, "--any-servers").stdout
    assert [line["type"] for line in repo.json("diff", "latest", free, "--read-data")] == ["summary"]


def test_repeating_a_finished_restore_changes_nothing(repo, simfs_up):
    source, target = simfs_up("--files", 3000, "--sizes", "tiny"), simfs_up("--preset", "empty")
    repo.backup(source)
    for _ in range(2):
        repo("restore", "latest", target)
        simfs("diff", source, target)
