"""The judge passes an honest run, and catches each kind of planted fault."""

import os
import shutil
import stat
from pathlib import Path

import pytest

from event_clock import on_clock
from programs import simfs
from simfs_tools import LAYOUT, findings, judge, mounted

LIAR = Path(__file__).parents[1] / "lying_sheaf.py"
UNIT = 65536


@pytest.fixture
def repo(sheaf):
    """Without a password, since the judge starts Sheaf many times, and each would derive the key."""
    sheaf.env["SHEAF_NO_ENCRYPTION"] = "1"
    sheaf("init", "--no-encryption")
    return sheaf


def mark(filesystem):
    return simfs("mark", filesystem).stdout.strip()


def test_lies_in_the_listing(repo, simfs_up):
    filesystem = simfs_up("--files", 5000, "--sizes", "tiny")
    repo.backup(filesystem, "--jobs", 1, "--walkers", 2)
    assert judge(repo, filesystem)["files"] == 5000
    assert sum(judge(repo, filesystem, "--part", f"{part}/2", "--threads", 4)["files"] for part in (1, 2)) == 5000
    for lie, kind in [("lose_file", "lost"), ("lose_link", "lost"), ("hide", "lost"), ("double_object", "doubled"),
                      ("double_name", "doubled"), ("misplace", "stray"), ("version", "torn"), ("mode", "attributes"),
                      ("layout", "layout"), ("excuse", "excuse"), ("outage", "excuse"), ("proof", "proof"),
                      ("bytes", "torn")]:
        caught = simfs("judge", filesystem, "--sheaf", LIAR, env={**repo.env, "LIE": lie}, code=1).summary
        assert findings(caught) - {"count", "verdict"} == {kind}, lie


def test_a_chain_that_is_longer_than_a_path_is_judged(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--sizes", "tiny", "--files", 1000, "--big-directory", 0, "--directory-files", 1,
                          "--fanout", 1)
    repo.backup(filesystem, "--jobs", 1, "--walkers", 2)
    (tmp_path / "scratch").mkdir()
    repo.env["TMPDIR"] = str(tmp_path / "scratch")
    assert judge(repo, filesystem)["sampled_files"] > 100
    assert os.listdir(tmp_path / "scratch") == []


def test_a_snapshot_without_its_packs_fails(repo, simfs_up):
    filesystem = simfs_up("--files", 100, "--sizes", "small")
    repo.backup(filesystem, "--jobs", 1, "--walkers", 2)
    assert judge(repo, filesystem)["sampled_files"] > 90
    shutil.rmtree(Path(repo.env["SHEAF_REPOSITORY"]) / "packs")
    assert findings(judge(repo, filesystem, code=1)) == {"unrestored"}


def test_a_partial_snapshot_may_keep_what_it_could_not_see(repo, simfs_up, tmp_path):
    filesystem, target = simfs_up("--preset", "empty"), simfs_up("--preset", "empty")
    with mounted(filesystem, tmp_path / "mount") as root:
        (root / "closed").mkdir()
        (root / "closed" / "file").write_text("first")
        repo.backup(filesystem, "--jobs", 1, "--walkers", 1)
        (root / "closed" / "draft").write_text("second")
        (root / "closed" / "draft").rename(root / "closed" / "file")
    simfs("set", filesystem, "--fail-directory", "closed")
    repo("backup", filesystem, "--jobs", 1, "--walkers", 1, code=3)
    repo("restore", "latest", target, code=None)
    assert judge(repo, filesystem, "--restored", target)["restored_files"] == 1
    # The same excuse does not serve for a time at which nothing was wrong.
    simfs("set", filesystem, "--heal")
    assert "excuse" in findings(judge(repo, filesystem, "--from", mark(filesystem), "--to", mark(filesystem), code=1))


@pytest.mark.parametrize("lie", ["lose_file", "hide"])
def test_an_error_does_not_excuse_the_loss_of_a_last_copy(repo, simfs_up, tmp_path, lie):
    filesystem = simfs_up("--preset", "empty")
    with mounted(filesystem, tmp_path / "mount") as root:
        (root / "closed").mkdir()
        (root / "closed" / "file").write_text("first")
    repo.backup(filesystem, "--jobs", 1, "--walkers", 1)
    simfs("set", filesystem, "--fail-directory", "closed")
    partial = repo.backup(filesystem, "--jobs", 1, "--walkers", 1, "--rescan", code=3)["snapshot"]
    simfs("set", filesystem, "--heal")
    caught = simfs("judge", filesystem, "--sheaf", LIAR, env={**repo.env, "LIE": lie, "LIE_ABOUT": partial}, code=1)
    assert "lost" in findings(caught.summary)


@on_clock
def test_a_lookup_may_fail_only_if_the_name_leads_to_a_server_that_is_down(repo, simfs_up):
    filesystem = simfs_up("--files", 3000, "--sizes", "tiny", "--mds", 4, "--oss", 1, "--big-directory", 0)
    repo.backup(filesystem, "--jobs", 1, "--walkers", 1)
    root = repo("ls", "latest", "--by-id").stdout.split("\t")[1]
    names = {int(line["id"], 16) >> 45 & 0xff: line["path"] for line in repo.json("ls", "latest")}
    simfs("down", filesystem.folder, "mds2")
    repo.backup(filesystem, "--jobs", 1, "--walkers", 1, "--stop-at", "40s", code=4)
    simfs("up", filesystem.folder)
    for server in (0, 2):
        env = {**repo.env, "LIE": "lookup", "LIE_ABOUT": root, "LIE_NAME": names[server]}
        caught = simfs("judge", filesystem, "--sheaf", LIAR, env=env, code=None).summary
        assert ("excuse" in findings(caught)) == (server != 2)


def test_the_parts_together_miss_each_lost_object_once(repo, simfs_up):
    filesystem = simfs_up("--files", 3000, "--sizes", "tiny")
    simfs("churn", filesystem, "--files", 500)
    repo.backup(filesystem, "--jobs", 1, "--walkers", 2)
    objects = int(repo("ls", "latest", "--by-id").stdout.splitlines()[-1].split()[1])
    parts = [simfs("judge", filesystem, "--sheaf", LIAR, "--part", f"{part}/3", "--threads", 4,
                   env={**repo.env, "LIE": "lose_all"}, code=None) for part in (1, 2, 3)]
    assert sum(part.summary["findings"].get("lost", 0) for part in parts) == objects


@on_clock
def test_a_sample_is_restored_and_judged(repo, simfs_up):
    filesystem, target = simfs_up("--files", 20000, "--sizes", "tiny"), simfs_up("--preset", "empty")
    simfs("churn", filesystem, "--seconds", 0.5, "--rate", 2000)
    repo.backup(filesystem, "--jobs", 1, "--walkers", 2)
    paths = simfs("sample", filesystem, "--files", 1000, env=repo.env).out
    assert 1200 < paths.count(b"\0") < 2500
    repo("restore", "latest", target, "--paths-from", "-", "--jobs", 1, "--walkers", 2, input=paths)
    assert judge(repo, filesystem, "--restored", target, "--sample")["restored_files"] == paths.count(b"\0")
    assert "lost" in findings(judge(repo, filesystem, "--restored", target, code=1))


def test_the_parts_of_a_restore_are_each_judged_once(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--files", 3000, "--sizes", "tiny", "--big-directory", 1000, "--directory-files", 2,
                          "--fanout", 2)
    target = simfs_up("--preset", "empty")
    saved = repo.backup(filesystem, "--jobs", 1, "--walkers", 2)
    repo("restore", "latest", target, "--jobs", 1, "--walkers", 2)

    def parts(code=0):
        return [judge(repo, filesystem, "--restored", target, "--restored-only", "--part", f"{part}/3", code=code)
                for part in (1, 2, 3)]

    sound = parts()
    for what in ("files", "directories"):
        assert sum(part[f"restored_{what}"] for part in sound) == saved[what]
    assert all(part["restored_files"] > 500 for part in sound)
    with mounted(target, tmp_path / "mount") as root:
        (root / "stray").touch()
        (root / "big" / "stray").touch()
    assert sum(part["findings"].get("stray", 0) for part in parts(code=None)) == 2


def test_a_sample_takes_what_a_silent_client_opened_last(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--preset", "empty")
    with mounted(filesystem, tmp_path / "mount") as root:
        for name in ("read", "unread"):
            (root / name).write_bytes(b"contents")
        repo.backup(filesystem, "--jobs", 1, "--walkers", 1)
    with mounted(filesystem, tmp_path / "again") as root:
        (root / "read").read_bytes()
        assert simfs("last-opens", filesystem, "--silent", 3600).out == b""
        (tmp_path / "ids").write_bytes(simfs("last-opens", filesystem, "--silent", 0).out)
    paths = simfs("sample", filesystem, "--files", 0, "--changed", 0, "--ids", tmp_path / "ids", env=repo.env).out
    assert paths == b"read\0"


@pytest.mark.parametrize("kind, change", [
    ("stale", lambda tree: (tree / "file").write_bytes(b"newer")),
    ("stale", lambda tree: os.chmod(tree / "file", 0o600)),
    ("stale", lambda tree: os.utime(tree, (5, 5))),
    ("stale", lambda tree: os.unlink(tree / "file")),
    ("stale", lambda tree: os.rename(tree / "file", tree / "renamed")),
    ("lost", lambda tree: os.rename(tree.parent / "outside", tree / "inside")),
])
def test_an_old_snapshot_does_not_pass_for_a_later_run(kind, change, repo, simfs_up, tmp_path):
    filesystem = simfs_up("--preset", "empty")
    source = f"{filesystem}/tree"
    with mounted(filesystem, tmp_path / "mnt") as mount:
        for directory in ("tree", "outside"):
            (mount / directory).mkdir()
            (mount / directory / "file").write_bytes(b"older")
        start = mark(filesystem)
        repo.backup(source, "--jobs", 1, "--walkers", 1)
        change(mount / "tree")
    judge(repo, source, "--from", start, "--to", mark(filesystem))
    assert kind in findings(judge(repo, source, "--from", mark(filesystem), "--to", mark(filesystem), code=1))


def test_only_what_was_written_may_be_held_back_and_nothing_may_be_closed(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--preset", "empty")
    with mounted(filesystem, tmp_path / "mnt") as root:
        (root / "vault").mkdir(0o700)
        (root / "project").mkdir(0o755)
        for name in ("idle", "opened", "renamed", "written"):
            (root / "project" / name).write_text("old")
    start = mark(filesystem)
    with mounted(filesystem, tmp_path / "again") as root:
        project = (root / "project").rename(root / "vault/project")
        (project / "opened").open("a").close()
        (project / "renamed").rename(project / "moved")
        (project / "written").write_text("secret")
        (project / "made").open("x").close()
        (project / "directory").mkdir()
        (root / "made in the open").open("x").close()
    repo.backup(filesystem, "--jobs", 1, "--walkers", 1)
    ids = {line["path"].rpartition("/")[2]: line["id"] for line in repo.json("ls", "-R", "latest")}

    def caught(lie, about):
        env = {**repo.env, "LIE": lie, "LIE_ABOUT": about}
        return findings(simfs("judge", filesystem, "--from", start, "--sheaf", LIAR, env=env, code=None).summary)

    for name in ("idle", "opened", "moved", "directory", "made in the open"):
        assert caught("busy", ids[name]) == {"excuse"}, name
    for name in ("written", "made"):
        assert caught("busy", ids[name]) == set(), name
    assert caught("lacks_attributes", ids["written"]) == {"excuse"}
    assert caught("listed_closed", ids["written"]) == {"excuse", "attributes"}


def test_only_an_opened_directory_above_pending_work_may_keep_its_older_mode(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--preset", "empty")
    with mounted(filesystem, tmp_path / "mnt") as root:
        for name, older in {"opened": 0o700, "half-opened": 0o750, "open": 0o755}.items():
            (root / name).mkdir(older)
            (root / name / "file").write_text("old")
            (root / name).chmod(0o755)
    start = mark(filesystem)
    repo.backup(filesystem, "--jobs", 1, "--walkers", 1)
    ids = {line["path"]: line["id"] for line in repo.json("ls", "-R", "latest")}

    def caught(directory, pending):
        """The directory is said to be 0700."""
        env = {**repo.env, "LIE": "older_rights", "LIE_ABOUT": ids[directory], "LIE_PENDING": ids[pending]}
        summary = simfs("judge", filesystem, "--from", start, "--sheaf", LIAR, env=env, code=None).summary
        return findings(summary) - {"verdict"}

    assert caught("opened", "opened/file") == set()
    assert caught("opened", "open/file") == {"excuse", "stale"}
    assert caught("half-opened", "half-opened/file") == {"attributes"}
    assert caught("open", "open/file") == {"excuse", "attributes"}


def write_striped(path, contents, layout):
    """Makes the file anew, and leaves its own times and its directory's as they were."""
    times = {item: item.stat().st_mtime for item in (path, path.parent) if item.exists()}
    path.unlink(missing_ok=True)
    os.mknod(path, stat.S_IFREG | 0o644)
    os.setxattr(path, LAYOUT, layout)
    path.write_bytes(contents)
    for item, time in times.items():
        os.utime(item, (time, time))


def test_faults_in_a_restored_tree(repo, simfs_up, tmp_path):
    filesystem = simfs_up("--preset", "empty")
    source, restored = f"{filesystem}/tree", f"{filesystem}/restored"
    layout = b"extent=eof:65536:2::0,1"
    with mounted(filesystem, tmp_path / "mnt") as mount:
        def overwrite(letter):
            with open(mount / "tree" / "file", "r+b", buffering=0) as file:
                for _ in range(2):
                    file.write(letter * UNIT)

        (mount / "tree").mkdir()
        write_striped(mount / "tree" / "file", b"a" * 2 * UNIT, layout)
        overwrite(b"b")
        start = mark(filesystem)
        overwrite(b"c")
        repo.backup(source, "--jobs", 1, "--walkers", 1)
        repo("restore", "latest", restored)
        options = ("--from", start, "--to", mark(filesystem), "--restored", restored, "--restored-only")
        copy = mount / "restored" / "file"

        def verdict(first, second, layout=layout):
            write_striped(copy, first * UNIT + second * UNIT, layout)
            return findings(judge(repo, source, *options, code=None))

        assert judge(repo, source, *options)["restored_files"] == 1
        assert verdict(b"b", b"b") == set()
        assert verdict(b"c", b"b") == set()
        assert verdict(b"b", b"c") == {"torn"}
        assert verdict(b"a", b"a") == {"stale"}
        assert verdict(b"c", b"c", b"extent=eof:131072:2::0,1") == {"layout"}
        assert verdict(b"c", b"c", b"extent=eof:65536:2::1,0") == {"layout"}
        assert verdict(b"c", b"c") == set()
        os.link(copy, copy.with_name("again"))
        assert "stray" in findings(judge(repo, source, *options, code=1))
        os.unlink(copy)
        assert "lost" in findings(judge(repo, source, *options, code=1))


@pytest.mark.parametrize("ever_saved", [False, True])
def test_only_a_file_that_was_never_saved_may_have_the_copy_of_another(repo, simfs_up, tmp_path, ever_saved):
    """A file takes another's name, and then cannot be read."""
    filesystem = simfs_up("--preset", "empty")
    source, restored = f"{filesystem}/tree", f"{filesystem}/restored"
    layout, then = b"extent=eof:65536:2::0,1", (10**9, 10**9)
    with mounted(filesystem, tmp_path / "mnt") as mount:
        def put(path, first, second):
            write_striped(path, first * UNIT + second * UNIT, layout)
            os.utime(path, then)

        (mount / "tree").mkdir()
        file, copy = mount / "tree" / "file", mount / "restored" / "file"
        put(file, b"a", b"a")
        repo.backup(source, "--jobs", 1, "--walkers", 1)
        put(file, b"b", b"b")
        if ever_saved:
            repo.backup(source, "--jobs", 1, "--walkers", 1)
            file.write_bytes(b"c" * 2 * UNIT)
        simfs("set", source, "--fail-file", "file")
        repo.backup(source, "--jobs", 1, "--walkers", 1, code=3)
        repo("restore", "latest", restored, code=3)

        def verdict(first, second):
            put(copy, first, second)
            return findings(judge(repo, source, "--restored", restored, "--restored-only", code=None))

        kept = b"b" if ever_saved else b"a"
        assert copy.read_bytes() == kept * 2 * UNIT
        assert judge(repo, source, "--restored", restored)["restored_files"] == 1
        assert verdict(kept, kept) == set()
        assert verdict(b"a", b"b") == {"torn"}
        assert verdict(b"a", b"a") == ({"torn"} if ever_saved else set())
