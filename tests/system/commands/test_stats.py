"""How full the store is, and when it will be full."""

import os

import pytest

from mounts import Local, needs_root
from programs import Sheaf, run
from trees import MIB, write

SMALL = ("--jobs", 1, "--walkers", 2)


def stats(repo):
    return repo("stats", "--json").summary


def size_of(repo):
    files = (file for file in repo.path.rglob("*") if file.is_file())
    return sum(file.stat().st_size for file in files if file.relative_to(repo.path).parts[0] != "ledger")


def night(repo, tree, days_ago, size=MIB):
    write(tree / "ann/changing", os.urandom(size))
    repo.backup(tree, *SMALL, "--name", "home", "--time", f"{days_ago}d")


def test_growth_outlasts_forget_and_leaves_out_the_first_night(repo, tmp_path):
    night(repo, tmp_path / "home", 4, 20 * MIB)
    first = stats(repo)
    assert first["stored_bytes"] == size_of(repo) and not first["estimated"]
    assert first["added_bytes_per_day"] is first["days_left"] is first["unused_bytes"] is None
    for days_ago in (3, 2, 1, 0):
        night(repo, tmp_path / "home", days_ago)
    repo("forget", "--keep-last", 1)
    repo("set", "capacity", size_of(repo) + 10 * MIB + MIB // 2)
    found = stats(repo)
    assert found["stored_bytes"] == size_of(repo) and found["added_bytes_per_day"] == pytest.approx(MIB, rel=0.02)
    assert (found["free_bytes"], found["days_left"]) == (found["capacity"] - size_of(repo), 10)
    assert "sheaf_store_days_left 10\n" in repo("metrics").stdout and "of a capacity of" in repo("stats").stdout

    unused = repo("prune", "--json").summary["bytes_unused"]
    found = stats(repo)
    assert (found["stored_bytes"], found["unused_bytes"]) == (size_of(repo), unused) and found["days_left"] > 30
    # What the first prune has freed tells no rate.
    assert found["freed_bytes_per_day"] == 0
    night(repo, tmp_path / "home", 0)
    repo("forget", "--keep-last", 1, "--prune")
    assert stats(repo)["freed_bytes_per_day"] == pytest.approx(MIB / 7, rel=0.05)


def test_a_store_that_is_too_large_to_list_is_estimated(repo, tmp_path):
    night(repo, tmp_path / "home", 5)
    for number in range(30_001):
        (repo.path / "packs" / f"stray-{number}").touch()

    def is_near():
        found = stats(repo)
        contents = size_of(repo) - (repo.path / "reserve").stat().st_size
        return found["estimated"] and found["stored_bytes"] == pytest.approx(contents, rel=0.03)
    assert is_near()
    for days_ago in (4, 3):
        night(repo, tmp_path / "home", days_ago)
    repo("forget", "--keep-last", 2, "--prune")
    assert is_near()
    for days_ago in (2, 1):
        night(repo, tmp_path / "home", days_ago)
    repo("forget", "--keep-last", 1)
    assert is_near()


def test_growth_follows_a_rise_within_a_week(repo, tmp_path):
    for days_ago in reversed(range(12)):
        night(repo, tmp_path / "home", days_ago, MIB if days_ago < 7 else 0)
    assert stats(repo)["added_bytes_per_day"] == pytest.approx(MIB, rel=0.05)


def test_growth_has_the_twins_of_a_catalog(repo, tmp_path):
    night(repo, tmp_path / "home", 1)
    before = size_of(repo)
    for _ in range(3000):
        write(tmp_path / "home/ann" / os.urandom(50).hex(), b"")
    night(repo, tmp_path / "home", 0, size=0)
    assert stats(repo)["added_bytes_per_day"] == pytest.approx(size_of(repo) - before, rel=0.1)


def test_a_capacity_is_checked_and_outlasts_a_first_pull(repo, owned, tmp_path):
    for wrong in ("on", "-1", "much"):
        repo("set", "capacity", wrong, code=2)
    repo("set", "cold", "1T", code=2)
    copy = owned(Sheaf, tmp_path / "copy")
    copy.init()
    copy("set", "capacity", "1G")
    copy("prune")
    night(repo, tmp_path / "home", 0)
    repo("copy", "--to", copy.path)
    assert "capacity is 1.0 GiB" in copy("set").stdout and stats(copy)["stored_bytes"] == size_of(copy)
    copy("set", "capacity", "off")
    assert stats(copy)["capacity"] is None


@needs_root
@pytest.mark.parametrize("filled_by", ["the night", "others"])
def test_status_says_that_the_store_is_full(owned, tmp_path, filled_by):
    disk = owned(Local, "ext4", size="32M")
    repo = owned(Sheaf, disk.path / "repo")
    repo.init()
    night(repo, tmp_path / "home", 1)
    if filled_by == "others":
        run("dd", "if=/dev/zero", f"of={disk.path}/filler", "bs=4K", code=1)
    write(tmp_path / "home/big", os.urandom(40 * MIB))
    repo("backup", tmp_path / "home", "--name", "home", *SMALL, code=4)
    told = repo("status")
    assert "No space left" in told.stdout or "the store is full" in told.stderr
