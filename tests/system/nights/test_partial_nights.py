"""Nights under churn while files and directories give I/O errors. The judge passes each, partial or not."""

import os
import random

import pytest

from programs import simfs
from simfs_tools import churning, judge

JOBS = ("--jobs", 1, "--walkers", 2)


def break_something(filesystem, paths, dice):
    """What was drawn may have moved, or lie below an earlier fault."""
    path = dice.choice(paths)
    option, victim = dice.choice([("--fail-file", path), ("--fail-directory", os.path.dirname(path) or b"big")])
    simfs("set", filesystem, option, victim, code=None)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SHEAF_SEEDS", 3))))
def test_the_judge_passes_partial_nights(seed, repo, simfs_up):
    dice = random.Random(seed)
    filesystem = simfs_up("--files", 600, "--sizes", "tiny", "--seed", seed, "--mds", 2, "--oss", 2)
    repo.backup(filesystem, *JOBS)
    verdicts = []
    for night in range(4):
        paths = repo.paths()
        for _ in range(8):
            break_something(filesystem, paths, dice)
        with churning(filesystem, "--rate", 400, "--seed", seed * 10 + night):
            mode = dice.choice([(), (), ("--rescan",), ("--full",)]) if night else ("--rescan",)
            verdicts.append(repo.backup(filesystem, *JOBS, *mode, code=None)["verdict"])
        judge(repo, filesystem)
        if dice.random() < 0.5:
            simfs("set", filesystem, "--heal")
    assert "partial" in verdicts
    simfs("set", filesystem, "--heal")
    repo.backup(filesystem, *JOBS)
    assert judge(repo, filesystem)["skipped"] == 0
