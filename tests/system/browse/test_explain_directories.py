"""An answer about a directory counts what is lacking below it."""

import os
import shutil

from mounts import Local, needs_root
from nights.test_long_rescans import short_night
from programs import wait_until
from trees import write

SMALL = ("--jobs", 1, "--walkers", 2)


@needs_root
def test_a_directory_is_saved_only_if_all_below_it_is(repo, owned, tmp_path):
    source = tmp_path / "source"
    for name in ("lab/deep/good", "lab/deep/bad", "lab-2/file", "lab-2/file.o", "all-bad/bad", "shut/closed/file"):
        write(source / name, b"x")
    for name in ("lab/deep/bad", "all-bad/bad", "shut/closed"):
        os.chown(source / name, 5001, 5001)
        (source / name).chmod(0o700)
    write(owned(Local, "tmpfs", source / "lab/disk").path / "file", b"x")
    (source / "empty").mkdir()
    repo.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    repo.backup(source, "--exclude", "*.o", *SMALL, code=3)

    def told(path):
        [line] = repo.json("explain", path)
        assert line["text"].startswith("is NOT backed up") == (line["state"] == "skipped")
        return line["state"], {kind: count for kind, count in line.get("below", {}).items() if count}
    assert told("") == ("in_part", {"errors": 3, "skipped": 1})
    assert told("lab") == ("in_part", {"errors": 1, "skipped": 1})
    assert told("lab/deep") == ("in_part", {"errors": 1})
    assert told("all-bad") == told("shut") == ("skipped", {"errors": 1})
    assert told("lab/disk") == told("shut/closed") == ("skipped", {})
    assert told("lab-2") == told("empty") == told("lab/deep/good") == ("saved", {})


def test_after_a_short_night_each_answer_agrees_with_what_is_saved(repo, tmp_path):
    for number in range(1200):
        write(tmp_path / f"source/p{number % 60}/{number}", b"x")
    wait_until(lambda: short_night(repo, tmp_path / "source")["snapshot"], "a snapshot", 300)
    files = repo("find", "latest", "--type", "f").stdout.split()
    by_count = {sum(path.startswith(f"p{number}/") for path in files): f"p{number}" for number in range(60)}
    assert 0 in by_count
    status = repo("status").stdout
    assert "of unknown size" in status and " 0 B" not in status
    for count, project in by_count.items():
        state = repo.json("explain", project)[0]["state"]
        assert (state == "skipped") == (count == 0) and (state != "saved" or count == 20)


def test_a_path_with_a_dot_starts_at_the_working_directory_if_that_is_in_a_source(repo, tmp_path):
    home = write(tmp_path / "home/ann/thesis", b"x").parent.parent
    draft = write(home / "ann/draft", b"x")
    repo.backup(home, *SMALL)
    draft.unlink()
    repo.backup(home, *SMALL)
    for folder, path in (("home/ann", "./thesis"), ("home/ann", "../ann/thesis"), ("home/ann", "ann/thesis"),
                         ("", "./home/ann/thesis"), ("", "./ann/thesis")):
        assert repo.json("explain", path, cwd=tmp_path / folder)[0]["state"] == "saved"
        assert len(repo.json("versions", path, cwd=tmp_path / folder)) == 1
    assert [line["path"] for line in repo.json("find", "--deleted", "./draft", cwd=home / "ann")] == ["ann/draft"]


def test_what_is_only_excluded_is_not_called_deleted(repo, tmp_path):
    source = tmp_path / "source"
    for name in ("gone", "gone.o", "left.o", "scratch/file", "cache/file"):
        write(source / name, b"x")
    repo.backup(source, *SMALL)
    for name in ("gone", "gone.o"):
        (source / name).unlink()
    write(source / "cache/CACHEDIR.TAG", b"Signature: 8a477f597d28d172789f06886806bc55")
    repo.backup(source, "--exclude", "*.o", "--exclude", "/scratch", "--exclude-caches", *SMALL)
    fates = {line.split()[3]: line.split()[2] for line in repo("find", "--deleted", "--type", "f").stdout.splitlines()}
    assert fates == {"gone": "deleted", "gone.o": "deleted", "left.o": "excluded", "scratch/file": "excluded",
                     "cache/file": "excluded"}
    lines = repo.json("find", "--deleted", "--type", "f")
    assert {line["path"]: [fate for fate in ("deleted", "excluded") if line[fate]] for line in lines} == {
        path: [fate] for path, fate in fates.items()}


def test_an_exclusion_counts_only_for_what_it_has_left_out(repo, tmp_path):
    source = tmp_path / "source"
    options = ("--exclude", "build/", "--exclude-if-present", ".nobackup", *SMALL)
    for name in ("a/build", "b/build/file", "c/file", "c/.nobackup", "d/file", "d/.nobackup"):
        write(source / name, b"x")
    repo.backup(source, *options)
    (source / "a/build").unlink()
    write(source / "a/build/file", b"x")
    repo.backup(source, *options)
    assert repo.json("explain", source / "a/build")[0]["state"] == "excluded"

    shutil.rmtree(source / "b/build")
    write(source / "b/build", b"precious")
    (source / "c/.nobackup").unlink()
    lines = repo("diff", "latest", source, code=None).stdout.splitlines()
    assert [line for line in lines if line.startswith("+")] == ["+ b/build", "+ c/file"]
