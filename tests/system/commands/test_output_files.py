"""The files that `metrics --output` and `report` write."""

import os
import stat

import pytest

from programs import run
from trees import write

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
OTHER = 1003
both = pytest.mark.parametrize("command", [("metrics",), ("report", "latest")], ids=["metrics", "report"])


@pytest.fixture
def saved(repo, tmp_path):
    repo.backup(write(tmp_path / "tree/file", b"x").parent, "--jobs", 1, "--walkers", 1)
    return repo


@both
@pytest.mark.parametrize("link, leads_to, typed", [("out", "own/file", "out"), ("folder", "own", "folder/file")])
def test_another_users_link_is_not_followed(saved, tmp_path, command, link, leads_to, typed):
    precious = write(tmp_path / "own/file", b"precious", 0o600)
    (tmp_path / link).symlink_to(leads_to)
    os.lchown(tmp_path / link, OTHER, OTHER)
    assert "is not followed" in saved(*command, "--output", tmp_path / typed, code=2).stderr
    assert precious.read_bytes() == b"precious"

    os.lchown(tmp_path / link, 0, 0)
    saved(*command, "--output", tmp_path / typed)
    assert (tmp_path / link).is_symlink() and b"heaf" in precious.read_bytes()


@both
def test_a_replaced_file_keeps_its_rights(saved, tmp_path, command):
    file = write(tmp_path / "folder/out", b"old", 0o600)
    os.chown(file, OTHER, OTHER + 1)
    run("setfacl", "-d", "-m", "u:1007:r", file.parent)
    for change in ("g::-", "u:1005:r"):
        run("setfacl", "-m", change, file)
        rights = run("getfacl", "-n", file).stdout
        saved(*command, "--output", file)
        assert run("getfacl", "-n", file).stdout == rights and b"heaf" in file.read_bytes()
    assert os.listdir(file.parent) == ["out"]


def test_a_new_report_is_private_and_new_metrics_are_not(saved, tmp_path):
    saved("report", "latest", "--output", tmp_path / "report", umask=0o022)
    saved("metrics", "--output", tmp_path / "metrics", umask=0o022)
    assert [stat.S_IMODE((tmp_path / name).stat().st_mode) for name in ("report", "metrics")] == [0o600, 0o644]


@pytest.mark.parametrize("make, mode", [(os.mkfifo, 0o1777), (os.mknod, 0o1777), (os.mknod, 0o3775)])
def test_what_another_user_has_put_in_the_way_does_not_get_the_report(saved, tmp_path, make, mode):
    file = tmp_path / "public/report"
    file.parent.mkdir()
    file.parent.chmod(mode)
    make(file)
    os.chown(file, OTHER, OTHER)
    reader = os.open(file, os.O_RDONLY | os.O_NONBLOCK)
    saved("report", "latest", "--output", file)
    assert (os.read(reader, 1), file.stat().st_uid, file.stat().st_mode) == (b"", 0, stat.S_IFREG | 0o600)
    os.close(reader)


@both
def test_devices_are_written_to(saved, command):
    assert "heaf" in saved(*command, "--output", "/dev/stdout").stdout
    assert "No space" in saved(*command, "--output", "/dev/full", code=None).stderr
