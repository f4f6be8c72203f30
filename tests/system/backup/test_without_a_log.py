"""What moves while a run has neither a change log nor a view."""

import collections
import itertools
import os
import random
import threading

from event_clock import hurried
from mounts import needs_root
from odd_sources import Quirky, held_at
from sample_tree import make_many
from trees import write

JOBS = ("--jobs", 1, "--walkers", 2)
# It gives up the log, and opening by id, as a plain user must.
AS_ANY_USER = "--cross-mounts"


def test_a_file_that_is_renamed_after_the_list_is_in_the_snapshot(repo, tmp_path):
    source, changes = tmp_path / "source", write(tmp_path / "changes", b"from 1\nlook a\nend 1\n")
    file = write(source / "a" / "result", b"result")
    (source / "b").mkdir()
    repo.backup(source, *JOBS, AS_ANY_USER, "--changes", changes)
    assert repo.backup(source, *JOBS, AS_ANY_USER, "--changes", changes)["files"] == 1
    file.rename(source / "b" / "result")
    assert repo.backup(source, *JOBS, AS_ANY_USER, "--changes", changes)["files"] == 1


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


@hurried
@needs_root
def test_a_rename_that_the_cache_of_sshfs_hides_is_found(repo, owned):
    mock = owned(Quirky, "sshfs")
    moved = write(mock.shown / "above" / "below" / "moved" / "file", b"untouched").parent
    with held_at(moved.parent, repo, mock.path) as backup:
        moved.rename(mock.shown / "above" / "moved")
    assert backup.wait().summary["verdict"] == "complete"
    assert repo.paths() == [b"above", b"above/below", b"above/moved", b"above/moved/file"]
