"""What one user can make must not spoil or hold up the nights of all."""

import os
import re

from mounts import Local, Overlay, needs_root
from programs import run
from trees import write, write_sparse

ONE = ("--jobs", 1, "--walkers", 1)


@needs_root
def test_a_file_of_the_largest_size_is_saved(repo, owned):
    disk = owned(Local, "xfs").path
    (disk / "source").mkdir()
    write_sparse(disk / "source/largest", 2**63 - 1, [0])
    assert repo.backup(disk / "source", *ONE)["skipped"] == 0
    repo("restore", "latest", disk / "out", *ONE)
    assert os.path.getsize(disk / "out/largest") == 2**63 - 1


@needs_root
def test_an_acl_on_an_overlay_of_xfs_restores_without_a_remark(repo, owned):
    disk = owned(Local, "xfs").path
    source = owned(Overlay, disk / "layers").path
    run("setfacl", "-m", "u:77:r", write(source / "file", b"text"))
    repo.backup(source, *ONE)
    repo("restore", "latest", disk / "out", *ONE)
    assert "user:77:r" in run("getfacl", "-n", disk / "out/file").stdout


def test_an_endless_id_map_is_refused(repo, tmp_path):
    repo.backup(write(tmp_path / "source/file").parent, *ONE)
    repo.prefix = ["sh", "-c", 'head -c 300M /dev/zero | "$@"', "sh"]
    assert "has over" in repo("restore", "latest", tmp_path / "out", "--map-uid", "/dev/stdin", code=2).stderr


def cpu_seconds(repo, *command):
    before = os.times()
    repo(*command, *ONE)
    return os.times().children_user - before.children_user


@needs_root
def test_a_chain_of_directories_costs_a_drill_and_an_erasure_no_more_than_as_many_side_by_side(repo, owned):
    costs = []
    for name in ("flat", "deep"):
        top = owned(Local, "tmpfs").path
        directory = os.open(write(top / "user/file").parent, os.O_RDONLY)
        for number in range(8000):
            os.mkdir(str(number), dir_fd=directory)
            inner = os.open(str(number), os.O_RDONLY, dir_fd=directory)
            with open(os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=inner), "w") as file:
                file.write("x")
            directory, done = (inner, directory) if name == "deep" else (directory, inner)
            os.close(done)
        os.close(directory)
        repo.backup(top, "--name", name, *ONE)
        costs.append([cpu_seconds(repo, "verify", "latest", "--source", name),
                      cpu_seconds(repo, "erase", "--source", name, "--path", "user", "--dry-run")])
    assert all(deep < 8 * flat + 2 for flat, deep in zip(*costs)), costs


def test_forget_reads_no_more_for_each_configured_source_beside_many(repo, tmp_path):
    reads, tables = [], ""
    for number in range(1, 25):
        repo.backup(path := write(tmp_path / f"s{number}/file").parent, "--name", path.name, *ONE)
        tables += f'[[source]]\nname = "{path.name}"\npath = "{path}"\nkeep-last = 1\n'
        if number in (4, 8, 16, 24):
            repo.prefix = ["sh", "-c", '"$@" && grep syscr /proc/$$/io; true', "sh"]
            told = repo("-c", write(tmp_path / "sheaf.toml", tables.encode()), "forget").stdout
            reads.append(int(re.search(r"syscr: (\d+)", told)[1]))
            repo.prefix = []
    assert reads[2] < 4 * reads[0]
    # Differences leave out the fixed cost, which would hide a square.
    assert (reads[3] - reads[2]) / 8 < 1.2 * (reads[1] - reads[0]) / 4, reads
