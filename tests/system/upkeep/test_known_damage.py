"""Whoever meets damage notes it, and it counts in every answer and in what `forget` keeps."""

import random
import shutil
import signal

import pytest

from mounts import needs_root
from trees import write

SMALL = ("--jobs", 1, "--walkers", 1)
MONTHS = ("--keep-monthly", 3)


@pytest.fixture
def days(repo, tmp_path):
    """The ids by day. Each night has its own thesis, and that of 28 February is lost."""
    ids = {}
    write(tmp_path / "site/bob/notes", b"still")
    for day in ("01-31", "02-26", "02-27", "02-28", "03-01", "03-02", "03-03"):
        write(tmp_path / "site/ann/thesis", day.encode())
        ids[day] = repo.backup(tmp_path / "site", "--time", f"2020-{day}", *SMALL)["snapshot"]
    (repo.path / "packs" / ids["02-28"]).rename(tmp_path / "lost")
    return ids


def kept(repo, days, *rules):
    repo("forget", *rules)
    left = {line["id"] for line in repo.json("snapshots")}
    return [day for day in days if days[day] in left]


@pytest.mark.parametrize("end", ["mended", "expired"])
def test_a_damaged_snapshot_keeps_its_sound_neighbours(repo, days, tmp_path, end):
    repo("check", *SMALL, code=1)
    for _ in range(2):
        assert kept(repo, days, *MONTHS) == ["01-31", "02-27", "02-28", "03-01", "03-03"]
    if end == "mended":
        (tmp_path / "lost").rename(repo.path / "packs" / days["02-28"])
        repo("check", *SMALL)
        assert kept(repo, days, *MONTHS) == ["01-31", "02-28", "03-03"]
    else:
        assert kept(repo, days, "--keep-last", 1) == ["03-03"]


def test_forget_heeds_damage_that_only_a_reader_has_met(repo, days):
    repo("dump", days["02-28"], "ann", code=1)
    assert kept(repo, days, *MONTHS) == ["01-31", "02-27", "02-28", "03-03"]


@pytest.mark.parametrize("reader", ["dump", "diff", pytest.param("mount", marks=needs_root)])
def test_a_plain_check_finds_the_rot_that_a_reader_has_met(repo, tmp_path, reader):
    site = write(tmp_path / "site/ann/thesis", random.Random(1).randbytes(100_000)).parents[1]
    repo.backup(site, *SMALL)
    with max(repo.path.glob("packs/*/*"), key=lambda pack: pack.stat().st_size).open("r+b") as pack:
        pack.seek(50_000)
        pack.write(b"rotten")
    repo("check", *SMALL)
    if reader == "dump":
        repo("dump", "latest", "ann", code=1)
    elif reader == "diff":
        repo("diff", "latest", site, "--read-data", *SMALL, code=None)
    else:
        (tmp_path / "mount").mkdir()
        mount = repo.start("mount", tmp_path / "mount")
        try:
            mount.wait_for("mounted")
            with pytest.raises(OSError, match="Input/output"):
                (tmp_path / "mount/latest/ann/thesis").read_bytes()
        finally:
            mount.signal_all(signal.SIGINT)
            mount.wait()
    assert "ann/thesis" in repo("check", *SMALL, code=1).stdout


@pytest.mark.parametrize("finder", [("check", *SMALL), ("dump", "latest", "ann")])
def test_a_damaged_project_is_neither_called_backed_up_nor_the_last_proved(repo, tmp_path, finder):
    site, ids = tmp_path / "site", []
    for projects in (("ann", "bob"), ("ann",), ("bob",)):
        for project in projects:
            write(site / project / "thesis", b"%d" % len(ids) * 4096)
        ids.append(repo.backup(site, "--projects", "/*", *SMALL)["snapshot"])
    shutil.rmtree(repo.path / "packs" / ids[1])
    repo(*finder, code=1)
    for project, state, night in (("ann", "in_part", b"0"), ("bob", "saved", b"2")):
        assert repo.json("explain", site / project)[0]["state"] == state
        told = repo("restore", "last-proved", tmp_path / project, "--project", project, *SMALL).stderr
        assert next((tmp_path / project).rglob("thesis")).read_bytes() == night * 4096
        assert ("passed over" in told) == (project == "ann")
