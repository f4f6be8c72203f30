"""A pull takes all that is sound, and a copy believes its origin no further than it must."""

import os
import shutil

import pytest

from conftest import require
from programs import wait_until
from trees import write

SMALL = ("--jobs", 1, "--walkers", 1)


def night(repo, folder, text, *options):
    write(folder / "file", text.encode())
    return repo.backup(folder, "--name", folder.name, *SMALL, *options)["snapshot"]


@pytest.mark.parametrize("spoil", [lambda entry: entry.write_bytes(b"junk"), os.unlink], ids=["junk", "gone"])
@pytest.mark.parametrize("has_arrived", [False, True])
def test_a_damaged_entry_costs_only_its_snapshot(repo, tmp_path, spoil, has_arrived):
    repo("-r", vault := tmp_path / "vault", "init")
    pull = ("copy", "--to", vault, "--vault", *SMALL)
    damaged = night(repo, tmp_path / "a", "text")
    if has_arrived:
        repo(*pull)
    sound = {night(repo, tmp_path / name, "text") for name in "ab"}
    for entry in list(repo.path.glob(f"**/snapshots/a/*{damaged}*")):
        spoil(entry)
    assert ("is damaged, and is not copied" in repo(*pull, code=0 if has_arrived else 3).stderr) != has_arrived
    assert {line["id"] for line in repo.json("-r", vault, "snapshots")} - {damaged} == sound


def test_a_damaged_newest_entry_fails_the_pull_until_the_next_night(repo, tmp_path):
    damaged, other = (night(repo, tmp_path / name, "text") for name in "ab")
    for entry in repo.path.glob(f"**/snapshots/a/*{damaged}*"):
        entry.write_bytes(b"junk")
    repo.new_copy(copy := tmp_path / "copy", *SMALL, code=1)
    repo("copy", "--to", copy, *SMALL, code=1)
    later = night(repo, tmp_path / "a", "text")
    repo("copy", "--to", copy, *SMALL, code=3)
    assert {line["id"] for line in repo.json("-r", copy, "snapshots")} == {other, later}


def test_a_join_expects_only_its_own_snapshots_whatever_the_origins_clock_says(repo, tmp_path):
    require("faketime", "it is in Debian's faketime")
    night(repo, tmp_path / "a", "text")
    write(tmp_path / "a/large", os.urandom(999_999))
    night(repo, tmp_path / "a", "text")
    repo("-r", copy := tmp_path / "copy", "init")
    pull = repo.start("copy", "--to", copy, "--max-rate", "1K", *SMALL)
    wait_until(lambda: '"contents"' in repo("-r", copy, "status", "--json", code=None).stdout, "the pull's plan")
    pull.kill()
    repo.prefix = ["env", "DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "faketime", "-f", "-1d"]
    (tmp_path / "b").mkdir()
    repo.backup(tmp_path / "b", *SMALL)
    repo.prefix = []
    repo("-r", copy, "limit", "--max-rate", "0")
    assert repo("-r", copy, "join", *SMALL, "--json").summary["snapshots"] == 2


def test_a_date_in_a_copy_finds_imported_history(repo, tmp_path):
    night(repo, tmp_path / "home", "today")
    repo.new_copy(tmp_path / "copy", *SMALL)
    for day in ("2020-01-31", "2020-03-31"):
        night(repo, tmp_path / "home", day, "--time", day)
    repo("copy", "--to", tmp_path / "copy", *SMALL)
    assert repo("-r", tmp_path / "copy", "dump", day, "file").stdout == day


def test_harmless_snapshots_neither_hide_scrambled_files_nor_get_the_blame(repo, tmp_path):
    files = [write(tmp_path / f"home/{number}", os.urandom(99)) for number in range(30)]
    night(repo, tmp_path / "home", "")
    repo.new_copy(tmp_path / "vault", "--vault", *SMALL)
    for file in files:
        file.chmod(0o600)
    night(repo, tmp_path / "home", "")
    for file in files[:5]:
        status = file.stat()
        os.utime(write(file, os.urandom(99)), ns=(status.st_atime_ns, status.st_mtime_ns))
    scrambled = night(repo, tmp_path / "home", "")
    repo("copy", "--to", tmp_path / "vault", *SMALL, code=3)
    assert f"in snapshot {scrambled}" in repo("-r", tmp_path / "vault", "hold").stdout


def test_a_plain_copy_asks_no_server_that_its_origin_has_named(repo, simfs_up, tmp_path):
    repo.backup(simfs_up("--files", 20), *SMALL)
    repo.new_copy(tmp_path / "copy", *SMALL)
    assert repo.json("-r", tmp_path / "copy", "verify", "latest")[-1]["pieces_compared"] == 0
    assert "sheaf_log_gap" in repo("metrics").stdout
    assert "sheaf_log_gap" not in repo("-r", tmp_path / "copy", "metrics").stdout


@pytest.mark.parametrize("link", range(1, 9))
def test_a_first_pull_that_is_killed_goes_on_into_the_same_vault(repo, tmp_path, link):
    require("strace", "it is in Debian's strace")
    night(repo, tmp_path / "home", "text")
    vault = ("-r", tmp_path / "vault")
    repo(*vault, "init")
    repo(*vault, "set", "vault", "on")
    killer = ["strace", "-f", "-o", os.devnull, "-e", "trace=linkat", "-e", f"inject=linkat:signal=KILL:when={link}"]
    repo.start("copy", "--to", vault[1], *SMALL, prefix=killer).wait(code=None)
    repo("copy", "--to", vault[1], *SMALL)
    assert "vault is on" in repo(*vault, "set").stdout
    assert (vault[1] / "config").read_bytes() == (vault[1] / "twin/config").read_bytes()


def test_files_that_are_scrambled_a_few_each_night_raise_the_alarm(repo, tmp_path):
    files = [write(tmp_path / f"home/{number}", os.urandom(99)) for number in range(11)]
    night(repo, tmp_path / "home", "")
    repo.new_copy(tmp_path / "vault", "--vault", *SMALL)
    for file in files[:6]:
        write(file, os.urandom(99))
        night(repo, tmp_path / "home", "")
        repo("copy", "--to", tmp_path / "vault", *SMALL, code=None)
    assert repo.json("-r", tmp_path / "vault", "hold")


def test_a_vaults_pull_passes_over_what_its_origin_prunes_meanwhile(repo, tmp_path):
    for _ in range(2):
        for number in range(4):
            write(tmp_path / f"home/{number}", os.urandom(9 << 20))
        newest = night(repo, tmp_path / "home", "")
    vault = ("-r", tmp_path / "vault")
    repo(*vault, "init")
    pull = repo.start("copy", "--to", vault[1], "--vault", *SMALL, "--max-rate", "10K")
    pull.wait_for("progress", lambda line: line["phase"] == "contents")
    repo("forget", "--keep-last", 1, "--prune", *SMALL)
    # The run that replaces it begins with the same cap.
    while pull.running():
        repo(*vault, "limit", "--max-rate", 0, code=None)
    pull.wait()
    assert repo.json(*vault, "snapshots")[-1]["id"] == newest


def test_a_first_pull_that_has_published_only_its_extracts_goes_on_after_a_prune(repo, tmp_path):
    night(repo, tmp_path / "first", "text")
    vault = ("-r", tmp_path / "vault")
    repo.new_copy(vault[1], "--vault", *SMALL)
    write(tmp_path / "home/kept/file", b"text")
    for day in ("2020-01-31", "2020-02-28"):
        newest = night(repo, tmp_path / "home", "the same" * 999, "--time", day)
    rules = (f'[[source]]\nname = "home"\npath = "{tmp_path}/home"\nkeep-last = 1\n'
             '[[source.class]]\nname = "long"\nprojects = ["/kept"]\nkeep-monthly = 9\n')
    repo("-c", write(tmp_path / "sheaf.toml", rules.encode()), "forget", *SMALL)
    obstacle = write(vault[1] / "manifests" / newest)
    repo("copy", "--to", vault[1], *SMALL, code=None)
    obstacle.unlink()
    assert {line["source"] for line in repo.json(*vault, "snapshots")} == {"first", "home.long"}
    shutil.rmtree(vault[1] / "ledger")
    repo(*vault, "rebuild-ledger")
    repo(*vault, "prune", "--max-unused", 0, *SMALL)
    repo("copy", "--to", vault[1], *SMALL)
    repo(*vault, "prune", "--max-unused", 0, *SMALL)
    repo(*vault, "check", "--read-data", *SMALL)
    assert repo(*vault, "dump", newest, "file").stdout == "the same" * 999


def test_empty_files_do_not_hide_scrambled_small_ones_from_the_alarm(repo, tmp_path):
    files = [write(tmp_path / f"home/{number}", b"text" * (number < 3)) for number in range(40)]
    night(repo, tmp_path / "home", "large" * 999)
    repo.new_copy(tmp_path / "vault", "--vault", *SMALL)
    for file in files[:3]:
        write(file, b"scrambled")
    night(repo, tmp_path / "home", "large" * 999)
    repo("copy", "--to", tmp_path / "vault", *SMALL, code=3)


def test_what_a_backup_could_not_read_raises_no_alarm(repo, tmp_path):
    write(tmp_path / "home/file", b"text")
    write(tmp_path / "home/private", b"text").chmod(0)
    write(tmp_path / "home/closed/file", b"text").parent.chmod(0)
    repo.prefix = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    repo("-r", tmp_path / "vault", "init")
    for _ in range(2):
        repo.backup(tmp_path / "home", *SMALL, code=3)
        repo("copy", "--to", tmp_path / "vault", "--vault", *SMALL)
