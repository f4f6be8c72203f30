"""The lister of CephFS, on a local directory that is given the times which a metadata server would show."""

import os
import time
import types
from pathlib import Path

import pytest

from trees import write

LISTER = Path(__file__).parents[3] / "packaging/examples/cephfs_changes.py"


@pytest.mark.parametrize("is_held_open", [False, True])
def test_the_list_of_a_live_tree_names_a_file_that_was_written(tmp_path, monkeypatch, capsys, is_held_open):
    lister = types.ModuleType("lister")
    exec(compile(LISTER.read_text(), LISTER, "exec"), lister.__dict__)
    write(tmp_path / "job/results", b"today")
    last_night = time.time() - 86400
    rctime = last_night - 86400 if is_held_open else time.time()
    lister.time_in = lambda path, name: rctime if name == "ceph.dir.rctime" else None
    # A write changes no directory.
    lister.Finder.status_of = lambda self, path: os.stat_result(
        (*os.lstat(path)[:9], last_night - 86400)) if os.path.isdir(path) else os.lstat(path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("SHEAF_SOURCE", str(tmp_path))
    monkeypatch.setenv("SHEAF_CHANGES_FROM", repr(last_night))
    monkeypatch.setattr("sys.argv", ["lister", "--threads", "1"])
    lister.main()
    assert {"look ./job/results", "below .", "from"} & set(capsys.readouterr().out.splitlines())
