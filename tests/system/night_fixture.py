"""Adds a release's backup of the filesystem in fixtures/nights: `night_fixture.py RELEASE`.

Run it as root, with SHEAF_BIN naming that release's programs. The image is made only if it is not there.
"""

import contextlib
import lzma
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from format_fixture import plant
from programs import Sheaf, run

NIGHTS = Path(__file__).parents[1] / "fixtures" / "nights"
IMAGE = NIGHTS / "ext4.xz"


@contextlib.contextmanager
def mounted(image: Path) -> Iterator[Path]:
    """Gives the tree, whose files have the same ids and times on every machine."""
    point = image.with_name("mount")
    point.mkdir(exist_ok=True)
    run("mount", "-o", "loop", image, point)
    try:
        yield point / "tree"
    finally:
        run("umount", "--lazy", point)


def unpacked(folder: Path) -> Path:
    (folder / "image").write_bytes(lzma.decompress(IMAGE.read_bytes()))
    return folder / "image"


def make_image(image: Path) -> None:
    run("mkfs.ext4", "-q", "-O", "^has_journal", "-b", 4096, image, "16M")
    with mounted(image) as tree:
        plant(tree)
    NIGHTS.mkdir()
    IMAGE.write_bytes(lzma.compress(image.read_bytes()))
    time.sleep(5)  # or the files would count as lately changed


def add_release(release: str, scratch: Path) -> None:
    if not IMAGE.exists():
        make_image(scratch / "image")
    repo = Sheaf(scratch, scratch / "repository")
    repo("init")
    with mounted(unpacked(scratch)) as tree:
        repo.backup(tree, "--name", "tree")
    shutil.copytree(repo.path, NIGHTS / release / "repository")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        add_release(sys.argv[1], Path(temporary))
