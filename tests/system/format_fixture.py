"""Makes a small repository that every later version must be able to use: `format_fixture.py NEW_FOLDER`.

Run it once for each release that stores anything new, as root, with SHEAF_BIN naming that release's programs.
A fixture that has been committed is never made again.
"""

import hashlib
import json
import os
import random
import shutil
import signal
import stat
import sys
import tempfile
import time
from pathlib import Path

from programs import Line, Sheaf, Simfs, simfs
from trees import MIB, allocated, write

SOURCE = "tree"
SECOND_PASSWORD = "battery staple"


def inventory(root: Path) -> dict[str, Line]:
    """All that a plain user can restore of each entry."""
    entries = {}
    first_names: dict[int, str] = {}
    for path in sorted(root.rglob("*")):
        name, status = str(path.relative_to(root)), path.lstat()
        entry: Line = {"mode": stat.filemode(status.st_mode), "mtime_ns": status.st_mtime_ns}
        if path.is_symlink():
            entry["target"] = os.readlink(path)
        else:
            entry["xattrs"] = {key: os.getxattr(path, key).hex() for key in os.listxattr(path) if key[:5] == "user."}
        if stat.S_ISREG(status.st_mode):
            entry["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
            entry["sparse"] = allocated(path) < status.st_size // 2
            entry["same_as"] = first_names.setdefault(status.st_ino, name)
        entries[name] = entry
    return entries


def plant(root: Path) -> None:
    chance = random.Random(1)
    for number in range(40):
        write(root / "small" / f"f{number}", chance.randbytes(1500))
    write(root / "chunked", b"".join(b"%07d\n" % (line // 8192) for line in range(9 * MIB // 8 + 1)), 0o750)
    for name, size in (("sparse", 20 * MIB), ("small-sparse", MIB)):
        with (root / name).open("wb") as file:
            file.seek(size // 2 + 3)
            file.write(b"island")
            file.truncate(size)
    write(root / "docs" / "empty")
    write(root / "docs" / os.fsdecode(b"odd\n\xff"), b"odd")
    os.link(write(root / "docs" / "note", b"alpha\n", 0o640), root / "twin")
    os.setxattr(root / "twin", "user.colour", b"\0blue\xff")
    os.setxattr(root / "docs", "user.empty", b"")
    (root / "link").symlink_to("docs/note")
    (root / "nothing").mkdir()
    os.mkfifo(root / "pipe")


def thin(root: Path) -> None:
    for number in range(0, 40, 2):
        (root / "small" / f"f{number}").unlink()


def change(root: Path) -> None:
    (root / "docs").rename(root / "papers")
    (root / "small" / "f1").unlink()
    write(root / "small" / "new", b"beta\n")
    with (root / "chunked").open("r+b") as file:
        file.seek(5 * MIB)
        file.write(b"changed")


def back_up_simfs(repo: Sheaf, scratch: Path) -> dict[str, dict[str, Line]]:
    """Layouts, an incremental from the change logs, and a run that stays open."""
    expected = {}
    source = Simfs(scratch / "simfs", "--files", 60, "--sizes", "tiny")
    try:
        for mode in ("full", "log"):
            summary = repo.backup(source, "--name", "striped")
            assert summary["mode"] == mode
            repo("restore", summary["snapshot"], scratch / mode, "--no-layouts")
            expected[summary["snapshot"]] = inventory(scratch / mode)
            simfs("churn", source, "--seconds", 1, "--rate", 10)
        run = repo.start("backup", source, "--name", "open", "--max-ops", 12, "--checkpoint-interval", 0.5)
        run.wait_for("checkpoint", lambda line: int(line["saved"]) > 0)
        run.process.send_signal(signal.SIGINT)
        run.wait(4)
    finally:
        source.stop()
    return expected


def cut_short(repo: Sheaf, root: Path) -> None:
    """A held snapshot with a large file that is pending, and some of its chunks."""
    write(root / "saved", b"saved\n")
    write(root / "pending", b"pending\n" * (8 * MIB))
    summary = repo.backup(root, "--name", "short", "--jobs", 1, "--walkers", 1, "--max-rate", "2M", "--stop-at", "20s",
                          code=4)
    assert summary["pending"] == 1 and summary["bytes_read"] > 4 * MIB, summary
    repo("hold", summary["snapshot"])


def make(folder: Path, scratch: Path) -> None:
    repo, root = Sheaf(scratch, scratch / "repository"), scratch / SOURCE
    repo("init")
    repo("key", "add", "--new-password-file", write(scratch / "password", SECOND_PASSWORD.encode()))
    cut_short(repo, scratch / "short")
    striped = back_up_simfs(repo, scratch)
    expected = {}
    for night in (plant, thin, change):
        night(root)
        time.sleep(0.1)  # or the next run would read these files again, and share no pack with this one
        expected[repo.backup(root, "--name", SOURCE)["snapshot"]] = inventory(root)
    oldest = next(iter(expected))
    expected[repo.backup(root, "--name", SOURCE, "--full")["snapshot"]] = inventory(root)
    del expected[oldest]
    repo("forget", oldest, "--prune", "--max-unused", 0)
    repo("check", "--instalments", 3)
    expected = {**striped, **expected}
    shutil.copytree(repo.path, folder / "repository", ignore=shutil.ignore_patterns("reserve*"))
    (folder / "contents.json").write_text(json.dumps(expected, indent=0) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        make(Path(sys.argv[1]), Path(temporary))
