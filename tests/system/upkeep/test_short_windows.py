"""A copy that has only short windows."""

import os

from event_clock import hurried
from runs.test_joiners import ONE
from trees import MIB, write


@hurried
def test_each_window_of_a_capped_copy_gains(repo, tmp_path):
    for number in range(12):
        write(tmp_path / f"tree/{number}", os.urandom(4 * MIB))
    repo.backup(tmp_path / "tree", *ONE)
    repo("-r", tmp_path / "second", "init")
    window = ("copy", "--to", tmp_path / "second", *ONE, "--max-rate", "4M", "--stop-at", "6s")
    codes = []
    while len(codes) < 4 and 0 not in codes:
        codes.append(repo(*window, code=None).code)
    assert set(codes) <= {0, 4}
    assert codes[0] == 4 and codes[-1] == 0
    repo("-r", tmp_path / "second", "check", "--read-data")
