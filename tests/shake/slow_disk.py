"""A disk that stands still again and again."""

import contextlib
import fcntl
import os
import random
import select
import subprocess
import time
from pathlib import Path
from typing import Iterator

from lags import SLICE_SECONDS

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
# The disk is slow for about half of the time.
DISK_SPELL_SECONDS, DISK_PAUSE_SECONDS = (1, 5), (0.05, 0.4)


@contextlib.contextmanager
def slow_disk(folder: Path) -> Iterator[Path]:
    """A filesystem that is frozen and thawed. The workers put the images of theirs on it, and so only syncs wait."""
    image = Path(f"{folder}.image")
    folder.mkdir()
    subprocess.check_call(["/sbin/mkfs.ext4", "-q", "-O^has_journal", "-N9999", image, "1T"], stdout=subprocess.DEVNULL)
    subprocess.check_call(["mount", "-o", "loop,discard,noinit_itable", image, folder])
    image.unlink()
    ended, running = os.pipe()
    if (freezer := os.fork()) == 0:
        # It outlasts a kill of shake, and leaves nothing frozen.
        os.setsid()
        os.close(running)
        disk = os.open(folder, os.O_RDONLY)
        while not select.select([ended], [], [], random.uniform(*DISK_SPELL_SECONDS))[0]:
            end = time.monotonic() + random.uniform(*DISK_SPELL_SECONDS)
            while time.monotonic() < end:
                fcntl.ioctl(disk, FIFREEZE)
                time.sleep(random.uniform(*DISK_PAUSE_SECONDS))
                fcntl.ioctl(disk, FITHAW)
                time.sleep(random.uniform(*SLICE_SECONDS))
        os._exit(0)
    try:
        yield folder
    finally:
        os.close(running)
        os.waitpid(freezer, 0)
        subprocess.check_call(["umount", "--lazy", folder])
