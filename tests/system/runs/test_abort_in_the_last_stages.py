"""`abort --keep` publishes what a run has saved, however late that was stopped."""

import os

import pytest

from checkpoint_gate import HeldRun
from mounts import needs_root
from runs.test_joiners import ONE
from trees import MIB, write

pytestmark = needs_root
WITHOUT_PRIVILEGE = ["setpriv", "--bounding-set=-dac_read_search,-dac_override,-sys_admin"]


def stop_while_it_fills_lost(repo, tree):
    """Leaves a run that has saved tree/second/*, and was killed at its last checkpoint."""
    (tree / "closed").mkdir(0)

    def hold_night(name):
        for number in range(20):
            write(tree / f"{name}/{number}", os.urandom(100))
        (tree / f"goes-{name}").unlink()
        return HeldRun(repo, "backup", tree, *ONE, "--checkpoint-interval", 3600, phase="seal")
    night, steps = hold_night("first"), 0
    while night.go_on_until():
        steps += 1
    night = hold_night("second")
    for _ in range(steps):
        if not night.go_on_until():
            pytest.fail("the two nights differ in their checkpoints")
    night.kill()


def test_abort_keep_has_the_saved_files_though_an_old_file_was_found_damaged(repo, tmp_path):
    repo.prefix, tree = WITHOUT_PRIVILEGE, tmp_path / "tree"
    for name in ("goes-first", "goes-second"):
        write(tree / name, b"text")
    write(tree / "old", os.urandom(MIB))
    repo.backup(tree, *ONE)
    pack = max((path for path in (repo.path / "packs").rglob("*") if path.is_file()), key=os.path.getsize)
    stop_while_it_fills_lost(repo, tree)
    with pack.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(64), MIB // 2)
    repo("check", "--read-data", *ONE, code=None)
    repo("abort", "--keep", code=None)
    assert sum("second/" in name for name in repo("ls", "-R", "latest").stdout.split()) >= 20
