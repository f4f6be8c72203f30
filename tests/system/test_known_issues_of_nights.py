"""What nights still get wrong. The README's known issues say how to avoid each."""

import collections
import itertools
import os
import random
import shutil
import threading

import pytest

from mounts import Local, needs_root
from programs import run, wait_until
from sample_tree import make_many
from trees import write

JOBS = ("--jobs", 1, "--walkers", 2)
# It gives up the log, and opening by id, as a plain user must.
AS_ANY_USER = "--cross-mounts"


def known_issue(what, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=f"known issue: {what}")


def short_night(repo, source, *options):
    """The cap allows far fewer calls than the tree has files."""
    return repo("backup", source, *JOBS, "--json", "--max-ops", 20, "--stop-at", "5s", *options, code=None).summary


def published_short_night(repo, source, *options):
    return wait_until(lambda: (summary := short_night(repo, source, *options))["snapshot"] and summary, "a snapshot")


@known_issue("a rescan that is longer than the window leaves nights without a snapshot")
def test_each_short_night_of_a_long_rescan_has_a_snapshot(repo, tmp_path):
    make_many(tmp_path / "source", 20, 50)
    repo.backup(tmp_path / "source", *JOBS, AS_ANY_USER)
    published_short_night(repo, tmp_path / "source", AS_ANY_USER)
    assert any(short_night(repo, tmp_path / "source", AS_ANY_USER)["snapshot"] for _ in range(2))


@needs_root
@known_issue("a short first night on a new filesystem lacks what lies in its pending directories")
def test_a_short_night_on_a_new_filesystem_keeps_what_was_saved(repo, owned):
    old, new = owned(Local, "tmpfs").path, owned(Local, "tmpfs").path
    make_many(old / "tree", 20, 50)
    saved = repo.backup(old / "tree", *JOBS, "--name", "tree")["files"]
    shutil.copytree(old / "tree", new / "tree")
    assert published_short_night(repo, new / "tree", "--name", "tree", "--accept-new-filesystem")["files"] == saved


@known_issue("a plain user's night from a list lacks a file that was renamed after the list was made")
def test_a_file_that_is_renamed_after_the_list_is_in_the_snapshot(repo, tmp_path):
    source, changes = tmp_path / "source", write(tmp_path / "changes", b"from 1\nlook a\nend 1\n")
    file = write(source / "a" / "result", b"result")
    (source / "b").mkdir()
    repo.backup(source, *JOBS, AS_ANY_USER, "--changes", changes)
    assert repo.backup(source, *JOBS, AS_ANY_USER, "--changes", changes)["files"] == 1
    file.rename(source / "b" / "result")
    assert repo.backup(source, *JOBS, AS_ANY_USER, "--changes", changes)["files"] == 1


@known_issue("without a log, directories that keep moving hide untouched files under `complete`", strict=False)
def test_a_complete_snapshot_has_the_files_of_directories_that_keep_moving(repo, tmp_path):
    parents = [tmp_path / "source" / f"p{i}" for i in range(40)]
    for parent in parents:
        parent.mkdir(parents=True)
    moving = [write(parents[0] / f"d{i}" / "file", b"untouched").parent for i in range(40)]
    done = threading.Event()

    def move():
        dice = random.Random(1)
        while not done.wait(0.002):
            which = dice.randrange(len(moving))
            moving[which] = moving[which].rename(dice.choice(parents) / moving[which].name)

    mover = threading.Thread(target=move)
    mover.start()
    try:
        for attempt in range(12):
            summary = repo.backup(tmp_path / "source", *JOBS, AS_ANY_USER, "--max-ops", 500, "--name", f"try{attempt}",
                                  code=None)
            assert summary["verdict"] != "complete" or summary["files"] == len(moving)
    finally:
        done.set()
        mover.join()


@needs_root
@known_issue("a listing that ext4 cuts short without an error is taken for deletions")
def test_a_directory_whose_ctime_stands_loses_no_file(repo, owned):
    disk = owned(Local, "ext4")
    run("umount", disk.path)
    run("mkfs.ext4", "-qF", "-b", 4096, "-O", "^metadata_csum", disk.image)
    disk.mount()
    for number in range(2000):
        write(disk.path / "tree" / f"f{number}")
    repo.backup(disk.path / "tree", *JOBS)
    run("umount", disk.path)
    # The length of the first entry in one of the directory's blocks.
    with open(disk.image, "r+b") as image:
        image.seek(int(run("debugfs", "-R", "bmap /tree 2", disk.image).stdout) * 4096 + 5)
        image.write(b"\x55")
    disk.mount()
    assert repo.backup(disk.path / "tree", *JOBS, code=None)["files"] == 2000


@known_issue("without a log, a moved name of a file that has had two links can be stored twice", strict=False)
def test_a_name_that_moves_is_stored_once(repo, tmp_path):
    source, dice, done = tmp_path / "source", random.Random(1), threading.Event()
    make_many(source, 30, 5)
    numbers = itertools.count()
    files = [[write(source / f"d{dice.randrange(30)}" / f"r{i}.{next(numbers)}", b"x")] for i in range(200)]

    def change():
        while not done.wait(0.003):
            names, directory = dice.choice(files), source / f"d{dice.randrange(30)}"
            which = dice.randrange(len(names))
            if dice.random() < 0.5:
                names[which] = names[which].rename(directory / names[which].name)
            elif len(names) == 1:
                names.append(directory / f"{names[0].stem}.{next(numbers)}")
                os.link(names[0], names[1])
            else:
                names.pop(which).unlink()

    changer = threading.Thread(target=change)
    changer.start()
    try:
        for _ in range(15):
            repo.backup(source, *JOBS, AS_ANY_USER, "--max-ops", 2000, code=None)
            listed = repo("skipped", "latest").stdout
            stored = collections.Counter(os.path.basename(path).decode() for path in repo.paths() if b"/r" in path)
            twice = [name.split(".")[0] for name, count in stored.items() if count > 1]
            assert [file for file in twice if f"/{file}." not in listed] == []
    finally:
        done.set()
        changer.join()
