"""Whatever is done to a target during a stop is kept and named, and the restore then exits with 3.

Every kind of edit meets every kind of file, under each way to go on. The seeded test draws the moment of the stop too.
"""

import itertools
import os
import random
import shutil

import pytest

from checkpoint_gate import HeldRun
from mounts import Local, needs_root
from programs import run
from restore.test_restore_resuming import JOBS, give_room
from restore.test_restore_seeded import SEEDS, survey
from trees import MIB, write

pytestmark = needs_root
LARGE = 4 * MIB + 1


def overwrite_secretly(path):
    before = path.stat()
    with path.open("r+b") as file:
        file.write(b"june")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


FILE_EDITS = {
    "written": lambda path: path.write_bytes(b"june"),
    "copied": lambda path: os.utime(write(path, b"june"), (1, 1)),
    "secret": overwrite_secretly,
    "moved": lambda path: (path.parents[1] / "mine" / path.name).rename(path),
    "closed": lambda path: path.chmod(0o600),
    "given": lambda path: os.chown(path, 5001, -1),
    "shared": lambda path: run("setfacl", "-m", "u:5001:r", path),
}
DIRECTORY_EDITS = {
    "closed": lambda path: path.chmod(0o700),
    "closed and used": lambda path: (path.chmod(0o700), write(path / "secret")),
    "given": lambda path: os.chown(path, -1, 5001),
    "barred": lambda path: run("setfacl", "-m", "u:5001:-", path),
}
FILES = list(itertools.product(("small", "linked", "large"), (*FILE_EDITS, "still")))


def fill(top, text, directory_mode):
    for kind, edit in FILES:
        file = write(top / "d" / f"{kind}-{edit}", text, 0o644)
        if kind == "large":
            os.truncate(file, LARGE)
        if kind == "linked":
            os.link(file, f"{file}-too")
        os.utime(file, (0, 1000 * len(text)))
    for name in (*DIRECTORY_EDITS, "still"):
        write(top / "later" / name / "file", text).parent.chmod(directory_mode)
        os.utime(top / "later" / name / "file", (0, 1000 * len(text)))


class Scene:
    def __init__(self, repo, owned, tmp_path):
        self.repo, self.source, self.out = repo, tmp_path / "source", owned(Local, "tmpfs").path
        self.scratch = ("--scratch", tmp_path / "scratch")
        self.order = write(tmp_path / "order", b"first\nd")
        fill(self.source, b"in january", 0o755)
        write(self.source / "first", b"in january")
        write(self.source / "d/bulk", os.urandom(6 * MIB))
        self.snapshot = repo.backup(self.source)["snapshot"]
        self.out.chmod(self.source.stat().st_mode)
        for kind in ("small", "linked", "large"):
            write(self.out / "mine" / f"{kind}-moved", b"june")

    def command(self, rule, ordered):
        if rule:
            fill(self.out, b"garbage", 0o775)
        return ("restore", "latest", self.out, *self.scratch, *JOBS, *(("--overwrite", rule) if rule else ()),
                *(("--in-order", self.order) if ordered else ()))

    def edit(self, directories, skipped=()):
        """Returns the paths that show a change."""
        before = self.without_directory_times()
        for kind, edit in FILES:
            path = self.out / "d" / f"{kind}-{edit}"
            if edit in FILE_EDITS and path.exists() and path.name not in skipped:
                FILE_EDITS[edit](path)
        for name, edit in DIRECTORY_EDITS.items() if directories else ():
            edit(self.out / "later" / name)
        saved = survey(self.source)[0]
        return {path for path, now in self.without_directory_times().items() if path in saved and now != before[path]}

    def without_directory_times(self):
        return {path: entry._replace(mtime=None) if (self.out / path).is_dir() else entry
                for path, entry in survey(self.out)[0].items()}

    def go_on(self, command, ending, edited):
        if "abort" in ending:
            self.repo("abort", *self.scratch)
        if "newer" in ending:
            self.repo.backup(self.source)
        if "no scratch" in ending:
            shutil.rmtree(self.scratch[1])
        if "no record" in ending:
            shutil.rmtree(next(self.out.glob(".sheaf-*")))
        if "other words" in ending:
            command = [{"latest": self.snapshot, "always": "if-changed"}.get(word, word) for word in command]
        left = self.without_directory_times()
        planned = {line["path"]: line["action"] for line in self.repo(*command, "-n", "--json").lines("action")}
        assert {path: planned.get(path) for path in edited} == dict.fromkeys(edited, "keep")
        last = ("join", *self.scratch, *JOBS) if "join" in ending else (*command, "--max-ops", 0)
        result = self.repo(*last, "--json", code=3 if edited else 0)
        now = self.without_directory_times()
        assert [path for path in edited if now[path] != left[path]] == []
        told = {line["path"] for line in result.lines("remark") if line["kind"] == "kept"}
        found, inodes = survey(self.out)
        differing = {path for path, entry in survey(self.source)[0].items() if found[path] != entry}
        assert told <= differing and {inodes[path] for path in differing | edited} == {inodes[path] for path in told}
        return told


@pytest.fixture
def scene(repo, owned, tmp_path):
    return Scene(repo, owned, tmp_path)


@pytest.mark.parametrize("rule, ordered, ending", [
    ("if-changed", False, "same"), ("always", False, "join"), ("if-newer", False, "same"), (None, False, "same"),
    ("if-changed", False, "newer"), ("if-changed", False, "no scratch"), ("always", False, "abort"),
    ("if-changed", True, "newer, join"), ("if-changed", True, "no scratch"), ("if-changed", True, "abort"),
    ("if-changed", True, "abort, newer, no record"), ("always", False, "no scratch, no record"),
    ("always", False, "other words")])
def test_what_is_done_during_a_stop_is_kept_and_told(scene, rule, ordered, ending):
    """The target is full once the small files are in."""
    command = scene.command(rule, ordered)
    give_room(scene.out, 2)
    scene.repo(*command, code=4)
    give_room(scene.out, 64)
    edited = scene.edit(directories=rule)
    if "abort" in ending:
        edited.add(write(scene.out / "first", b"june").name)
    told = scene.go_on(command, ending, edited)
    assert len(edited) >= 2 * len(FILE_EDITS)
    # Without the notes that lie beside the record, it cannot tell its own traces from a user's.
    assert ending.endswith(("no record", "other words")) or not [path for path in told if "still" in path]


@pytest.mark.parametrize("seed", SEEDS)
def test_so_it_is_after_a_kill_in_any_phase(scene, seed):
    chance = random.Random(seed)
    rule = chance.choice([None, "if-changed", "always"])
    phase = chance.choice(["directories", "files", "publishing", "links", "checking"])
    command = scene.command(rule, ordered=False)
    HeldRun(scene.repo, *command, "--checkpoint-interval", 0.02, "--max-ops", 200, phase=phase).kill()
    scene.repo("limit", *scene.scratch, "--max-ops", 0)
    # Once one of its names is replaced, no ctime tells of this one.
    edited = scene.edit(directories=rule, skipped=["linked-secret"])
    told = scene.go_on(command, chance.choice(["same", "join", "newer", "no scratch"]), edited)
    assert not [path for path in told if "still" in path]
