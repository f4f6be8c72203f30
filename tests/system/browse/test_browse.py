"""The commands that read snapshots: ls, find, du, versions, diff, dump and mount."""

import os
import shutil
import signal

import pytest

from programs import run, wait_until
from sample_tree import MIB, ODD_NAME, assert_same, make_tree, paths_below

NEEDS_FUSE = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="there is no FUSE here")


@pytest.fixture
def source(repo, tmp_path):
    tree = make_tree(tmp_path / "source")
    repo.backup(tree)
    return tree


def found(repo, *arguments):
    return sorted(repo("find", "latest", "-0", *arguments).stdout.split("\0")[:-1])


def changes(repo, *arguments):
    return sorted((line["change"], line["path"]) for line in repo("diff", *arguments, "--json").lines("difference"))


def test_ls_keeps_odd_names_exact_and_harmless(repo, source):
    assert repo.paths() == paths_below(source)
    assert repo("ls", "latest", "/docs/").stdout == "docs/a.txt\ndocs/deep\ndocs/naïve.TXT\n"
    assert "\x1b" not in repo("ls", "latest", "-lR").stdout
    assert os.fsencode(ODD_NAME).hex() in [line.get("path_hex") for line in repo.json("ls", "latest")]
    assert repo("ls", "latest", "large", "-l").stdout.startswith("-rwsr-x--- ")
    assert "has no" in repo("ls", "latest", "nothing", code=1).stderr
    assert repo("ls", "latest", "--by-id").stdout.endswith("end\t13\t13\n")
    assert len(repo.json("ls", "latest", "--by-id")) == 26
    repo("ls", "latest", "--by-id", "--part", "3/2", code=2)


def test_find_takes_names_owners_sizes_and_times(repo, source):
    assert found(repo, "--name", "*.txt") == ["docs/a.txt", "docs/deep/b.txt"]
    assert found(repo, "docs", "-i", "--name", "na?ve.txt", "--name", "DEEP") == ["docs/deep", "docs/naïve.TXT"]
    assert found(repo, "--min-size", "1M", "--max-size", "9.5MiB") == ["hole", "large"]
    assert found(repo, "--type", "lp", "--owner", os.getuid(), "--group", os.getgid()) == ["link", "pipe"]
    assert found(repo, "--owner", os.getuid() + 1) == []
    assert found(repo, "--older", "7d") == ["docs/deep/b.txt"]
    assert found(repo, "--newer", "2001-09-09T03:46:40+02:00", "--older", "2001-09-09T01:46:41Z") == ["docs/deep/b.txt"]
    for option, value in [("--newer", "2026-02-30"), ("--min-size", "-1"), ("--owner", "no such"), ("--type", "x")]:
        repo("find", "latest", option, value, code=2)


def test_du_counts_a_linked_file_once(repo, source):
    usage = {line["path"]: (line["bytes"], line["files"], line["directories"]) for line in repo.json("du", "latest")}
    assert usage[""] == (40 * MIB + 19, 10, 3)
    assert (set(usage), usage["empty"]) == ({"", "docs", "empty"}, (0, 0, 0))
    [line] = repo.json("du", "latest", "docs", "--by", "owner")
    assert (line["uid"], line["bytes"], line["files"]) == (os.getuid(), 11, 3)


def test_scans_by_id_agree_with_the_walk(repo, simfs_up):
    repo.backup(simfs_up("--files", 60000, "--sizes", "tiny"))
    entries = repo.json("ls", "latest", "-R")
    for entry in entries:
        entry["path"] = os.fsdecode(bytes.fromhex(entry["path_hex"])) if "path_hex" in entry else entry["path"]
    names = [os.fsencode(entry["path"]).split(b"/") for entry in entries]
    assert names == sorted(names)
    assert found(repo, "--min-size", 200) == sorted(entry["path"] for entry in entries if entry["size"] >= 200)
    [total] = repo.json("du", "latest", "--depth", 0)
    assert total["files"] + total["directories"] == len(entries)
    assert total["bytes"] == sum({entry["id"]: entry["size"] for entry in entries}.values())
    for line in repo.json("du", "latest", "--depth", 2)[1:20]:
        below = [entry for entry in entries if entry["path"].startswith(line["path"] + "/")]
        assert line["files"] + line["directories"] == len(below)

    # Many threads make the archive.
    archive = repo("dump", "latest").out
    members = [os.fsencode(entry["path"]) + b"/" * (entry["kind"] == "directory") for entry in entries
               if entry["kind"] != "socket"]
    assert run("tar", "--quoting-style=literal", "-t", input=archive).out == b"\n".join([b"./", *members, b""])
    assert len(run("tar", "-xO", input=archive).out) == total["bytes"]


def test_versions_follow_a_file_past_its_deletion(repo, tmp_path):
    (tmp_path / "source").mkdir()
    file = tmp_path / "source" / "file"
    for step in (lambda: None, lambda: file.write_text("one"), lambda: None, lambda: file.chmod(0o400),
                 file.unlink, lambda: file.write_text("three"), file.unlink):
        step()
        repo.backup(file.parent)
    lines = repo.json("versions", "file")
    assert [(line["change"], len(line["snapshots"]), line.get("size")) for line in lines] == [
        ("added", 2, 3), ("attributes", 1, 3), ("removed", 1, None), ("added", 1, 5), ("removed", 1, None)]
    assert repo("dump", lines[0]["snapshots"][0], "file").stdout == "one"
    repo("versions", "other", code=1)


def overwrite_keeping_the_time(path, offset):
    status = path.stat()
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"!")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_diff_with_the_source_and_with_the_next_snapshot(repo, source):
    first = repo.json("snapshots")[0]["id"]
    assert changes(repo, first, source) == []
    (source / "docs" / "deep").rename(source / "moved")
    (source / "new").write_text("new")
    (source / "saved").write_text("anew")
    (source / "saved").rename(source / "hole")
    (source / "pipe").unlink()
    (source / "twin").chmod(0o600)
    overwrite_keeping_the_time(source / "sparse", 20 * MIB)
    both = [("added", "new"), ("attributes", "docs/a.txt"), ("attributes", "twin"), ("modified", "hole"),
            ("modified", "sparse"), ("removed", "pipe")]
    by_path = [("added", "moved"), ("added", "moved/b.txt"), ("removed", "docs/deep"), ("removed", "docs/deep/b.txt")]
    assert changes(repo, first, source) == changes(repo, first, source, "--jobs", 2) == sorted(both + by_path)
    repo.backup(source)
    assert changes(repo, first, "latest") == sorted(both + [("moved", "moved")])
    assert "R docs/deep/ -> moved/\n" in repo("diff", first, "latest").stdout


def test_diff_reads_a_copy_when_asked(repo, source, tmp_path):
    repo("restore", "latest", tmp_path / "copy")
    overwrite_keeping_the_time(tmp_path / "copy" / "large", 9 * MIB)
    assert changes(repo, "latest", tmp_path / "copy", "--read-data") == [("modified", "large")]


def test_dump_writes_files_and_archives_that_tar_extracts(repo, tmp_path):
    source = make_tree(tmp_path / "source")
    os.setxattr(source / "large", "user.note", b"\0\xff")
    run("setfacl", "-m", "u:1234:r", source / "twin")
    run("setfacl", "-d", "-m", "g:99:rx", source / "empty")
    repo.backup(source)
    for name in ("large", "sparse", "hole", "twin"):
        assert repo("dump", "latest", name).out == (source / name).read_bytes()
    repo("dump", "latest", "pipe", code=2)

    archive = tmp_path / "all.tar"
    assert repo("dump", "latest", "--target", archive, "--json").summary["bytes"] == archive.stat().st_size < 10 * MIB
    assert "exists" in repo("dump", "latest", "--target", archive, code=1).stderr
    (tmp_path / "out").mkdir()
    run("tar", "-C", tmp_path / "out", "--acls", "--xattrs", "-xpf", archive)
    assert_same(source, tmp_path / "out")
    assert run("tar", "-xOf", "-", input=repo("dump", "latest", "twin", "--tar").out).stdout == "alpha\n"

    shutil.rmtree(repo.path / "packs")
    repo("dump", "latest", "--target", tmp_path / "damaged.tar", code=1)
    assert not (tmp_path / "damaged.tar").exists()


@pytest.fixture
def mount(repo, tmp_path):
    point = tmp_path / "mount"
    started = []

    def start(*options):
        point.mkdir()
        started.append(repo.start("mount", point, *options))
        started[0].wait_for("mounted")
        return point
    yield start
    for command in started:
        command.signal_all(signal.SIGINT)
        command.wait()
        assert not point.is_mount()


@NEEDS_FUSE
def test_a_mount_shows_every_snapshot_read_only(repo, source, mount):
    point = mount()
    assert_same(source, point / "latest")
    with pytest.raises(OSError, match="Read-only"):
        (point / "latest" / "twin").write_text("x")
    for number in range(2000):
        (source / "empty" / str(number)).touch()
    snapshot = repo.backup(source)["snapshot"]
    wait_until(lambda: os.readlink(point / "latest") == f"ids/{snapshot}", "the new snapshot")
    assert_same(source, point / "ids" / snapshot)
    [folder] = (point / "sources").iterdir()
    assert sorted(len(os.listdir(link / "empty")) for link in folder.iterdir()) == [0, 2000, 2000]
