"""A new filesystem for each trial. Mounting needs root, and happens in a namespace that ends with the process."""

import contextlib
import ctypes
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator

CLONE_NEWNS = 0x20000
LOCAL = ("tmpfs", "ext4", "xfs", "btrfs", "subvolume")
KINDS = (*LOCAL, "simfs")
HASH_SEED = "0b5e55ed-0000-4000-8000-000000000000"  # so that ext4 lists in the same order each time


def call(*command: object) -> str:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def keep_mounts_private() -> None:
    if os.geteuid() == 0 and ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
        call("mount", "--make-rprivate", "/")


@contextlib.contextmanager
def volume(kind: str, scratch: Path, programs: Path) -> Iterator[Path]:
    """An empty directory on one of KINDS, or below the directory that `kind` names."""
    with contextlib.ExitStack() as stack:
        if kind not in KINDS:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=kind)))
            folder.chmod(0o755)
            yield folder
            return
        folder, image = scratch / "mount", scratch / "image"
        folder.mkdir()
        if kind == "simfs":
            stack.callback(call, programs / "simfs", "down", image)
            url = call(programs / "simfs", "up", image, "--preset", "empty", "--mds", 2, "--oss", 2,
                       "--change-log", "off").splitlines()[-1]
            call(programs / "simfs", "mount", url, folder, "--threads", 2)
        elif kind == "tmpfs":
            call("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", folder)
        else:
            options = {"ext4": ["-b", 4096, "-J", "size=4", "-E", f"hash_seed={HASH_SEED}"]}.get(kind, [])
            call("truncate", "--size=1G", image)
            call(f"mkfs.{'btrfs' if kind == 'subvolume' else kind}", "-q", *options, image)
            call("mount", "-o", "loop,noinit_itable" if kind == "ext4" else "loop", image, folder)
        stack.callback(call, "umount", "--lazy", folder)
        if kind == "subvolume":
            call("btrfs", "subvolume", "create", folder := folder / "subvolume")
        yield folder
