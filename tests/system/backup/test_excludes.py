"""What a backup leaves out, and what it says of things that were saved and are hidden now."""

import os
import random

from mounts import needs_root
from programs import run
from trees import write

CACHE_TAG = "Signature: 8a477f597d28d172789f06886806bc55\n"
NAMES = ["a", "b", "ab", "a-", "1", "[", "*"]
PIECES = r"a b 1 * * ** *** ? / / / [ab] [!a] [a-] [[:digit:]] \* [ .".split()


def files_of(repo):
    return sorted(repo("find", "latest", "--type", "f").out.splitlines())


def reasons(repo):
    return {line["path"]: line["reason"] for line in repo.json("skipped", "latest")}


def test_patterns_mean_what_they_mean_to_git_or_are_refused(repo, tmp_path):
    source = tmp_path / "source"
    for folder in ("", "ba", "ba/a1", "ba/a1/bb", "b1/ba"):
        (source / folder).mkdir(parents=True)
        for name in NAMES:
            (source / folder / name).touch()
    run("git", "init", "-q", "--bare", tmp_path / "git")
    rules = tmp_path / "rules"
    draw = random.Random(1)
    codes = []
    for _ in range(int(os.environ.get("SHEAF_SEEDS", 40))):
        patterns = [prefix + "".join(draw.choices(PIECES, k=draw.randint(1, 4))) for prefix in ("", "!", "")]
        rules.write_text("\n".join(patterns))
        result = repo("backup", source, "--exclude-file", rules, "--walkers", 1, code=None)
        codes.append(result.code)
        if result.code != 0:
            assert "the exclude pattern" in result.stderr, patterns
            continue
        kept = run("git", "--git-dir", tmp_path / "git", "--work-tree", ".", "ls-files", "--others", "--exclude-from",
                   rules, cwd=source).out.splitlines()
        assert files_of(repo) == sorted(kept), patterns
    assert codes.count(0) > len(codes) / 4


@needs_root
def test_an_empty_marker_leaves_out_its_directory_and_explains_that(repo, tmp_path):
    source = write(tmp_path / "source/kept", b"x").parent
    write(source / "out/deep/file", b"x")
    write(source / "out/.nobackup", b"")
    repo.backup(source, "--exclude-if-present", ".nobackup")
    assert files_of(repo) == [b"kept", b"out/.nobackup"]
    assert "marked by .nobackup" in repo("explain", source / "out/deep/file").stdout
    assert "name of a file" in repo("backup", source, "--exclude-if-present", "a/b", code=2).stderr


def test_a_cache_tag_counts_only_from_the_owner_and_is_listed_when_it_hides_saved_files(repo, tmp_path):
    source = tmp_path / "source"
    for name, owner in (("shared", 0), ("own", 5002)):
        (source / name).mkdir(parents=True)
        (source / name / "data").touch()
        os.chown(source / name, owner, owner)
    repo.backup(source, "--exclude-caches")
    for name in ("shared", "own"):
        (source / name / "CACHEDIR.TAG").write_text(CACHE_TAG)
        os.chown(source / name / "CACHEDIR.TAG", 5002, 5002)
    repo.backup(source, "--exclude-caches")
    assert files_of(repo) == [b"own/CACHEDIR.TAG", b"shared/CACHEDIR.TAG", b"shared/data"]
    assert reasons(repo) == {"own": "hidden"}
    assert repo.backup(source, "--exclude-caches")["skipped"] == 0


@needs_root
def test_what_a_mount_covers_keeps_its_last_version(repo, tmp_path):
    source = tmp_path / "source"
    for name in ("full", "empty"):
        (source / name).mkdir(parents=True)
    (source / "full" / "data").write_text("saved")
    repo.backup(source)
    for name in ("full", "empty"):
        run("mount", "-t", "tmpfs", "cover", source / name)
    try:
        for _ in range(2):
            repo.backup(source, code=3)
            assert reasons(repo) == {"full": "hidden", "empty": "mount_point"}
            assert repo("dump", "latest", "full/data", code=3).out == b"saved"
    finally:
        run("umount", source / "full", source / "empty")
    (source / "full" / "data").rename(source / "full" / "renamed")
    assert repo.backup(source)["skipped"] == 0
    assert files_of(repo) == [b"full/renamed"]


def test_the_unfinished_files_of_a_restore_are_left_out(repo, tmp_path):
    for name in (".sheaf-0123456789abcdef", ".sheaf-notes"):
        (tmp_path / "source" / name).mkdir(parents=True)
        (tmp_path / "source" / name / "file").touch()
    repo.backup(tmp_path / "source")
    assert files_of(repo) == [b".sheaf-notes/file"]


def test_files_beside_a_ledger_in_the_source_are_saved(sheaf, tmp_path):
    admin = tmp_path / "tree/admin"
    admin.mkdir(parents=True)
    (admin / "notes").write_text("of a user")
    sheaf.init(admin)
    sheaf.backup(admin.parent)
    assert sheaf.paths() == [b"admin", b"admin/notes"]


def test_a_caret_negates_whatever_the_environment_says(repo, tmp_path):
    (tmp_path / "tree").mkdir()
    for name in ("keep.dat", "other.dat"):
        (tmp_path / "tree" / name).touch()
    repo.backup(tmp_path / "tree", "--exclude", "[^k]*.dat", env={"POSIXLY_CORRECT": "1"})
    assert repo.paths() == [b"keep.dat"]


@needs_root
def test_a_tag_of_an_unmapped_owner_does_not_count(repo, tmp_path):
    shared = tmp_path / "source" / "shared"
    write(shared / "work", b"work", 0o644)
    os.chown(write(shared / "CACHEDIR.TAG", CACHE_TAG.encode(), 0o644), 2002, 2002)
    os.chown(shared, 2001, 2001)
    repo.start("backup", tmp_path / "source", "--exclude-caches", prefix=["unshare", "--map-root-user"]).wait(code=None)
    assert b"shared/work" in repo.paths()
