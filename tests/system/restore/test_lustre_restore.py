"""Restores onto a real Lustre, judged by Lustre's own tools.

SHEAF_LUSTRE names a directory on one with at least two metadata servers and four data servers. It needs root.
"""

import os
import re
import tempfile
from pathlib import Path

import pytest

from programs import run
from trees import MIB, write

pytestmark = pytest.mark.skipif("SHEAF_LUSTRE" not in os.environ, reason="set SHEAF_LUSTRE to a directory on Lustre")
FEW = ("--jobs", 1, "--walkers", 2)


@pytest.fixture
def folder():
    made = Path(tempfile.mkdtemp(dir=os.environ["SHEAF_LUSTRE"]))
    (made / "source").mkdir()
    yield made
    run("rm", "-rf", made)


def lfs(*arguments):
    return run("lfs", *arguments).stdout


def describe(path):
    """What `lfs` says of it, less the names of its objects."""
    project, passes_it_on = lfs("project", "-d", path).split()[:2]
    if path.is_dir():
        text = lfs("getstripe", "-d", path) + lfs("getdirstripe", "--yaml", path) + lfs("getdirstripe", "-D", path)
        text += f"project {project} {passes_it_on}"
    else:
        text = lfs("getstripe", "--yaml", path) + f"project {project}, server {lfs('getstripe', '-m', path)}"
    return [line for line in text.splitlines() if not re.search(r"fid|_gen:|lcme_id|timestamp|mirror_id|^/", line)]


def assert_identical(source, copy):
    """But for the xattrs in which Lustre keeps its own affairs."""
    filters = ("--filter=-x trusted.*", "--filter=-x lustre.*")
    assert run("rsync", "-naicHAX", "--delete", *filters, f"{source}/", copy).stdout == ""


def assert_laid_out_alike(source, copy):
    assert_identical(source, copy)
    for path in (source, *source.rglob("*")):
        assert describe(path) == describe(copy / path.relative_to(source)), path


def test_directories_get_their_striping_their_server_and_their_defaults(repo, folder):
    source = folder / "source"
    for name, options in {"striped": ("-c", 2), "from-1": ("-c", 2, "-i", 1, "-H", "fnv_1a_64"), "on-0": ("-i", 0),
                          "on-1": ("-i", 1), "on-1/on-0": ("-i", 0), "striped/on-1": ("-i", 1)}.items():
        lfs("mkdir", *options, source / name)
        for number in range(6):
            write(source / name / f"file{number}", b"x")
    for name, options in {"pinned": ("-c", 1, "-i", 1), "spread": ("-c", 1, "-i", -1, "--max-inherit-rr", 2),
                          "wide": ("-c", 2, "--max-inherit", 5)}.items():
        (source / name).mkdir()
        lfs("setdirstripe", "-D", *options, source / name)
        (source / name / "below").mkdir()
    for first in (0, 3):
        (source / f"first-{first}").mkdir()
        lfs("setstripe", "-i", first, source / f"first-{first}")
    lfs("project", "-s", "-p", 7, source / "on-1")
    write(source / "on-1/in-project", b"x")
    repo.backup(source, *FEW)
    for _ in range(2):
        repo("restore", "latest", folder / "copy", *FEW)
        assert_laid_out_alike(source, folder / "copy")


def test_files_get_their_layouts(repo, folder):
    source = folder / "source"
    lfs("setstripe", "-E", "1M", "-c", 1, "-E", "4M", "-c", 2, "-E", -1, "-c", -1, source)
    write(source / "inherited", b"x")
    for name, options in {"listed": ("-o", "3,1"), "overstriped": ("-o", "0,0,1,1"), "small": ("-c", 2, "-S", "128K"),
                          "on-mdt": ("-E", "1M", "-L", "mdt", "-E", -1, "-c", 1)}.items():
        for size in (2000, 5 * MIB):
            lfs("setstripe", *options, source / f"{name}-{size}")
            write(source / f"{name}-{size}", os.urandom(size))
    repo.backup(source, *FEW)
    assert repo("restore", "latest", folder / "copy", *FEW, "--json").summary["placed_anew"] == 0
    assert_laid_out_alike(source, folder / "copy")
    # Lustre does not overstripe a file while it has servers to spare.
    anywhere = repo("restore", "latest", folder / "anywhere", *FEW, "--any-servers", "--json", code=3)
    assert {line["path"] for line in anywhere.lines("remark")} == {"overstriped-2000", f"overstriped-{5 * MIB}"}


def test_every_mirror_holds_the_contents(repo, folder):
    source = folder / "source"
    for name, size, options in (("small", 70001, ()), ("large", 9 * MIB + 1, ()),
                                ("parts", 3 * MIB, ("-E", "1M", "-c", 1, "-E", -1, "-c", 2))):
        lfs("mirror", "create", "-N2", *options, source / name)
        write(source / name, os.urandom(size))
        lfs("mirror", "resync", source / name)
    repo.backup(source, *FEW)
    repo("restore", "latest", folder / "copy", *FEW)
    assert_identical(source, folder / "copy")
    for path in (folder / "copy").iterdir():
        assert "stale" not in lfs("getstripe", path)
        for mirror in (1, 2):
            assert run("lfs", "mirror", "read", "-N", mirror, path).out == path.read_bytes()


def test_what_is_foreign_comes_back(repo, folder):
    lfs("mkdir", "--foreign=none", "--xattr=far", folder / "source/directory")
    lfs("setstripe", "--foreign=none", "--xattr=elsewhere", folder / "source/file")
    repo.backup(folder / "source", *FEW)
    repo("restore", "latest", folder / "copy", *FEW)
    assert "elsewhere" in lfs("getstripe", "-v", folder / "copy/file")
    assert "far" in lfs("getdirstripe", "-v", folder / "copy/directory")


def test_fractions_of_a_second_are_remarked_on_and_can_be_restored_again(repo, folder, tmp_path):
    for name, size in (("small", 1), ("large", 5 * MIB)):
        os.utime(write(tmp_path / "local" / name, b"x" * size), (0, 1000.5))
    os.utime(tmp_path / "local", (0, 1000))
    repo.backup(tmp_path / "local", *FEW)
    for written in (2, 0):
        result = repo("restore", "latest", folder / "copy", *FEW, "--json", code=3)
        assert [(line["kind"], line["cause"]) for line in result.lines("remark")] == [("inexact", "mtime")] * 2
        assert result.summary["files_written"] == written


def requests(kind):
    """Those of all of this machine's mounts since the counts were cleared, by name."""
    counts = {}
    for name, count in re.findall(r"^(\w+) +(\d+) samples", run("lctl", "get_param", f"{kind}.stats").stdout, re.M):
        counts[name] = counts.get(name, 0) + int(count)
    return counts


def test_a_restore_commits_each_server_and_costs_few_requests(repo, folder):
    files = 200
    for number in range(files):
        path = write(folder / "source" / f"d{number % 2}" / str(number), os.urandom(2000))
        os.chown(path, 5001, 5001)
    repo.backup(folder / "source", *FEW)
    run("lctl", "set_param", "ldlm.namespaces.*.lru_size=clear", "mdc.*.stats=clear", "osc.*.stats=clear")
    repo("restore", "latest", folder / "copy")
    metadata, data = requests("mdc.*"), requests("osc.*-osc-[^M]*")
    print(metadata, data)
    assert metadata["mds_sync"] >= 2 and data["ost_sync"] >= files
    assert metadata["req_waittime"] <= 16 * files and data["req_waittime"] <= 5.1 * files
