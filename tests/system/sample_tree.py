"""A small tree with every kind of entry, and a comparison that shares no code with Sheaf."""

import os
import random
from pathlib import Path

from programs import run

MIB = 1 << 20
ODD_NAME = os.fsdecode(b"odd\n\x1b[31m\xff name")


def make_tree(root: Path) -> Path:
    seeded = random.Random(1)
    (root / "docs" / "deep").mkdir(parents=True)
    (root / "empty").mkdir()
    (root / "docs" / "a.txt").write_text("alpha\n")
    (root / "docs" / "deep" / "b.txt").write_text("beta\n")
    (root / "docs" / "naïve.TXT").write_text("")
    (root / ODD_NAME).write_text("odd")
    (root / "large").write_bytes(seeded.randbytes(9 * MIB + 5))
    with (root / "sparse").open("wb") as file:
        file.seek(13 * MIB + 3)
        file.write(b"island")
        file.truncate(30 * MIB)
    with (root / "hole").open("wb") as file:
        file.truncate(MIB)
    os.link(root / "docs" / "a.txt", root / "twin")
    os.symlink("docs/a.txt", root / "link")
    os.mkfifo(root / "pipe")
    os.chmod(root / "large", 0o4750)
    os.utime(root / "docs" / "deep" / "b.txt", ns=(0, 10**18 + 123))
    return root


def make_many(root: Path, directories: int, files: int) -> Path:
    for number in range(directories):
        (root / f"d{number}").mkdir(parents=True)
        for file in range(files):
            (root / f"d{number}" / f"f{file}").write_text(f"{number} {file}")
    return root


def paths_below(root: Path) -> list[bytes]:
    return sorted(run("find", root, "-mindepth", 1, "-printf", "%P\\0").out.split(b"\0")[:-1])


def assert_same(source: Path, copy: Path) -> None:
    rsync = ["rsync", "-aHAX", "--checksum", "--numeric-ids", "--modify-window=-1", "--delete", "--dry-run", "-i"]
    changes = run(*rsync, f"{source}/", f"{copy}/").stdout
    assert changes == "", changes
