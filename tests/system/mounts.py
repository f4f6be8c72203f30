"""Real filesystems for the tests. Each has `path`, its mount point, and is made with the `owned` fixture."""

import os
from pathlib import Path

import pytest

from programs import Simfs, run, simfs

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
LOCAL_KINDS = ["ext4", "xfs", "btrfs", "tmpfs"]
NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


def unmount(path: Path) -> None:
    run("umount", "--recursive", "--lazy", path, code=None)


IN_MEMORY = ("tmpfs", "ramfs")


class Local:
    """A new ext4, XFS or btrfs in an image file, or a tmpfs or ramfs."""

    def __init__(self, folder: Path, kind: str, path: Path | None = None, size: str = "2G") -> None:
        self.kind, self.image, self.path = kind, folder / "image", path or folder / "mount"
        folder.mkdir(parents=True)
        self.path.mkdir(parents=True, exist_ok=True)
        if kind not in IN_MEMORY:
            run("truncate", f"--size={size}", self.image)
            run(f"mkfs.{kind}", "-q", self.image)
        if (refusal := self.mount()) is not None:
            pytest.skip(f"this machine cannot mount {kind}: {refusal}")

    def mount(self, device: object = None) -> str | None:
        """Returns why not, if it can't. Every read moves the atime here, unless the reader prevents it."""
        what: list[object] = ["-t", self.kind, self.kind] if self.kind in IN_MEMORY else [device or self.image]
        result = run("mount", "-o", "strictatime", *what, self.path, code=None)
        return result.stderr if result.code else None

    def stop(self) -> None:
        unmount(self.path)


class Overlay:
    """What a container's root is. All of its layers are in `layers`."""

    def __init__(self, folder: Path, layers: Path) -> None:
        self.path = folder
        for directory in (folder, layers / "lower", layers / "upper", layers / "work"):
            directory.mkdir(parents=True, exist_ok=True)
        options = ",".join(f"{name}dir={layers / name}" for name in ("lower", "upper", "work"))
        run("mount", "-t", "overlay", "-o", options, "overlay", folder)

    def stop(self) -> None:
        unmount(self.path)


class Bound:
    """A directory or a file, mounted again elsewhere."""

    def __init__(self, folder: Path, original: Path, path: Path) -> None:
        self.path = path
        run("mount", "--bind", original, path)

    def stop(self) -> None:
        unmount(self.path)


class SimfsMount:
    def __init__(self, folder: Path, cluster: Simfs) -> None:
        self.path = folder
        folder.mkdir(parents=True)
        if not os.access("/dev/fuse", os.W_OK):
            pytest.skip("this machine has no FUSE")
        simfs("mount", cluster, folder)

    def stop(self) -> None:
        run("fusermount3", "-uz", self.path, code=None)
