"""Makes fixtures/release-0.6.0/closed: snapshots in which that release has altered rights, with their sources.

Run it as root, with SHEAF_BIN naming the programs of 0.6.0.
"""

import lzma
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import night_fixture
import simfs_tools
from programs import Sheaf, Simfs, run
from trees import write

CLOSED = Path(__file__).parents[1] / "fixtures" / "release-0.6.0" / "closed"
ONE = ("--jobs", 1, "--walkers", 1)
FILE_MODE, DIRECTORY_MODE, OWNER, FILES = 0o666, 0o755, 1001, 40


def fill(top: Path) -> None:
    for number in range(FILES):
        os.chown(write(top / f"project/d{number % 8}/f{number}", os.urandom(20), FILE_MODE), OWNER, OWNER)


def closed_paths(repo: Sheaf, name: str) -> set[str]:
    return {line["path"] for line in repo.json("skipped", "latest", "--source", name) if line["reason"] == "closed"}


def close_by_moves(repo: Sheaf, top: Path, source: object, name: str, *options: object) -> None:
    """A complete night, during which the project goes behind a private directory and is written there."""
    fill(top)
    (top / "private").mkdir(0o700)
    backup = repo.start("backup", source, "--name", name, "--max-ops", 40, *ONE, *options)
    while backup.running():
        hidden = (top / "project").rename(top / "private/project")
        for number in range(4):
            write(hidden / f"d0/f{8 * number}", os.urandom(20), FILE_MODE)
        hidden.rename(top / "project")
        time.sleep(0.3)
    backup.wait()
    assert closed_paths(repo, name), "the moves fell badly, so run it again"


def close_by_abort(repo: Sheaf, top: Path, source: object, name: str) -> None:
    """A rescan that is stopped and kept."""
    fill(top)
    repo.backup(source, "--name", name, *ONE)
    fill(top)
    backup = repo.start("backup", source, "--name", name, "--rescan", "--max-ops", 15, *ONE,
                        "--checkpoint-interval", 0.2)
    backup.wait_for("checkpoint", lambda line: int(line["saved"]) >= FILES // 3)
    backup.process.send_signal(signal.SIGINT)
    backup.wait(4)
    repo("abort", "--keep")
    assert closed_paths(repo, name)


def make(scratch: Path) -> None:
    repo = Sheaf(scratch, scratch / "repository")
    repo("init")
    source = Simfs(scratch / "simfs", "--host", "127.0.0.1", "--preset", "empty", "--mds", 1, "--oss", 1)
    try:
        with simfs_tools.mounted(source, scratch / "simfs-mount") as root:
            close_by_moves(repo, root / "moved", f"{source}/moved", "simfs-moved")
            close_by_abort(repo, root / "kept", f"{source}/kept", "simfs-kept")
    finally:
        source.stop()
    run("mkfs.ext4", "-q", "-O", "^has_journal", "-b", 1024, "-I", 256, image := scratch / "image", "2M")
    with night_fixture.mounted(image) as tree:
        changes = write(scratch / "changes", b"from 0\nend 1\n")
        close_by_moves(repo, tree / "moved", tree / "moved", "ext4-moved", "--changes", changes)
    repo("prune")
    shutil.copytree(repo.path, CLOSED / "repository", ignore=shutil.ignore_patterns("reserve*", "~drafts", "lock"))
    shutil.copytree(scratch / "simfs", CLOSED / "simfs", ignore=shutil.ignore_patterns("log", "pid", "lock"))
    (CLOSED / "ext4.xz").write_bytes(lzma.compress(image.read_bytes()))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        make(Path(temporary))
