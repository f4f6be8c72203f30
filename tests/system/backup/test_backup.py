"""The backup command on real directories: its options, its refusals and what it reads again."""

import os
import random
import shutil

import pytest

from event_clock import on_clock
from programs import run
from sample_tree import MIB, assert_same, make_many, make_tree, paths_below
from trees import settle

CACHE_TAG = "Signature: 8a477f597d28d172789f06886806bc55\n"


@pytest.fixture
def source(tmp_path):
    return make_tree(tmp_path / "source")


@on_clock
def test_a_rescan_reads_and_stores_only_what_changed(repo, source, tmp_path):
    make_many(source / "many", 5, 40)
    settle(source)
    full = repo.backup(source)
    assert (full["verdict"], full["mode"], full["skipped"], full["errors"]) == ("complete", "full", 0, 0)
    assert full["files"] + full["directories"] == len(paths_below(source))
    assert full["bytes_read"] < 19 * MIB  # no holes, and the large file twice at most

    (source / "many").rename(source / "docs" / "moved")
    (source / "twin").unlink()
    shutil.rmtree(source / "docs" / "moved" / "d3")
    with (source / "large").open("r+b") as file:
        file.seek(9 * MIB)
        file.write(b"changed")
    before = repo.kept_bytes()
    night = repo.backup(source)
    assert night["mode"] == "rescan"
    assert night["files_read"] <= 2  # the large file, and the one that lost a link
    assert repo.kept_bytes() - before < 1.2 * MIB  # of three chunks, the last
    assert night["files"] == full["files"] - 41
    repo("restore", "latest", tmp_path / "copy")
    assert_same(source, tmp_path / "copy")


def test_a_hole_of_a_terabyte_costs_nothing(repo, tmp_path):
    (tmp_path / "source").mkdir()
    with (tmp_path / "source" / "sparse").open("wb") as file:
        file.seek(1 << 39)
        file.write(b"island")
        file.truncate(1 << 40)
    summary = repo.backup(tmp_path / "source")
    assert summary["bytes_read"] <= 2 * 65536 and summary["source_operations"] < 1000


def test_excludes_from_options_and_files(repo, source, tmp_path):
    (tmp_path / "rules").write_bytes(b"\xef\xbb\xbf*.txt\r\n\r\n# a comment\r\n!b.txt\r\n")
    (source / "cache" / "below").mkdir(parents=True)
    (source / "cache" / "CACHEDIR.TAG").write_text(CACHE_TAG)
    (source / "empty" / "CACHEDIR.TAG").write_text("not the signature")
    (source / "empty" / "kept").write_text("")
    options = ["--exclude-file", tmp_path / "rules", "--exclude", "/large", "--exclude", "unused", "--exclude-caches"]
    left_out = {b"docs/a.txt", b"large", b"cache/below"}

    dry = repo("backup", source, "--dry-run", "--json", *options)
    assert {os.fsencode(line["path"]) for line in dry.lines("excluded")} == left_out
    rules = {line["rule"]: (line["files"], line["directories"], line["bytes"]) for line in dry.lines("rule")}
    assert rules["/large"] == (1, 0, 9 * MIB + 5) and rules["unused"] == (0, 0, 0)
    assert rules["--exclude-caches"] == (0, 1, 0)
    assert not repo("snapshots", "--json").lines("snapshot")

    summary = repo.backup(source, *options)
    assert repo.paths() == sorted(set(paths_below(source)) - left_out)
    assert (summary["files"], summary["directories"]) == (dry.summary["files"], dry.summary["directories"])
    repo.backup(source)
    assert repo.paths() == paths_below(source)


def test_the_repository_is_never_backed_up_into_itself(repo, tmp_path):
    (tmp_path / "file").write_text("kept")
    repo.backup(tmp_path)
    assert b"file" in repo.paths() and not [path for path in repo.paths() if path.startswith(b"repo")]
    assert "into itself" in repo("backup", repo.path, code=2).stderr


def test_another_directory_in_the_sources_place_is_refused(repo, source):
    repo.backup(source)
    source.rename(source.with_name("unmounted"))
    source.mkdir()
    for options in ([], ["--full"]):
        assert "--accept-new-filesystem" in repo("backup", source, *options, code=1).stderr
    summary = repo.backup(source, "--accept-new-filesystem")
    assert (summary["mode"], summary["files"]) == ("full", 0)


def test_each_source_has_its_own_runs(repo, tmp_path):
    one, two = (make_many(tmp_path / name / "data", 1, files) for name, files in (("one", 1), ("two", 2)))
    assert [repo.backup(path)["mode"] for path in (one, two, f"{one}/", two)] == ["full", "full", "rescan", "rescan"]
    assert repo.backup(one, "--name", "first")["mode"] == "full"
    one.rename(one.with_name("elsewhere"))
    summary = repo.backup(one.with_name("elsewhere"), "--name", "first")
    assert (summary["source"], summary["mode"]) == ("first", "rescan")


@pytest.mark.parametrize("arguments, code, cause", [
    (["missing"], 1, "No such file"),
    (["source/large"], 1, "directory"),
    (["source", "--name", "No/Name"], 2, "--name"),
    (["source", "--time", "2026-02-30"], 2, "not a time"),
    (["source", "--time", "2999-01-01"], 2, "in the future"),
    (["source", "--exclude-file", "missing"], None, "missing"),
])
def test_bad_input_is_named(repo, source, arguments, code, cause):
    result = repo("backup", *arguments, code=code, cwd=source.parent)
    assert result.code != 0 and cause in result.stderr


@on_clock
def test_damaged_files_are_stored_again(repo, tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    (source / "small").write_text("small")
    (source / "large").write_bytes(random.Random(2).randbytes(5 * MIB))
    settle(source)
    repo.backup(source)
    for pack in (repo.path / "packs").rglob("*"):
        if pack.is_file():
            pack.unlink()
    assert repo("check", "--read-data", code=None).code != 0
    assert repo.backup(source)["files_read"] == 2
    repo("restore", "latest", tmp_path / "copy")
    run("diff", "-r", source, tmp_path / "copy")
    assert repo.backup(source)["files_read"] == 0
