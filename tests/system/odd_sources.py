"""Sources that misbehave, and ways to act on a source at a chosen point of a backup."""

import contextlib
import ctypes
import fcntl
import itertools
import os
import select
import struct
from pathlib import Path
from typing import Iterator

from mounts import Local, unmount
from programs import BIN, Background, Sheaf, run, wait_until
from trees import write

FEW = ("--jobs", 1, "--walkers", 2)
# Like a plain user's, such a run opens nothing by its handle.
BY_PATHS = ["setpriv", "--bounding-set=-dac_read_search,-sys_admin"]


class Quirky:
    """Shows `shown` at `path`: see tests/posix/mocks/quirky_fs.cpp."""

    def __init__(self, folder: Path, *quirks: str) -> None:
        self.folder, self.shown, self.path, self.quirks = folder, folder / "shown", folder / "mount", quirks
        self.shown.mkdir(parents=True)
        self.path.mkdir()
        self.mount()

    def mount(self) -> None:
        self.daemon = Background([BIN / "quirky_fs", self.shown, self.path, *self.quirks], self.folder / "log")
        wait_until(self.path.is_mount, "the mock filesystem")

    def stop(self) -> None:
        self.daemon.kill()
        unmount(self.path)


class Encrypted(Local):
    """An ext4 whose directory `home` is encrypted, by a policy of either version."""

    def __init__(self, folder: Path, version: int) -> None:
        super().__init__(folder, "ext4")
        unmount(self.path)
        run("tune2fs", "-O", "encrypt", self.image)
        assert self.mount() is None
        self.version, self.name = version, b"12345678"
        self.home = self.path / "tree/home"
        self.home.mkdir(parents=True)
        self.unlock()
        if version == 1:
            policy = bytes([0, 1, 4, 0]) + self.name
        else:
            policy = bytes([2, 1, 4, 0, 0, 0, 0, 0]) + self.name
        self.control(self.home, 0x800C6613, policy)  # FS_IOC_SET_ENCRYPTION_POLICY

    def control(self, path: Path, request: int, argument: bytes) -> bytes:
        descriptor, answer = os.open(path, os.O_RDONLY), bytearray(argument)
        try:
            fcntl.ioctl(descriptor, request, answer)
        finally:
            os.close(descriptor)
        return bytes(answer)

    def key(self) -> bytes:
        return struct.pack("I4x32s", self.version, self.name)

    def unlock(self) -> None:
        answer = self.control(self.path, 0xC0506617, self.key() + struct.pack("I36x", 64) + bytes(range(64)))
        self.name = answer[8:8 + 8 * self.version]

    def lock(self) -> None:
        self.control(self.path, 0xC0406618, self.key() + bytes(24))


def saved(repo: Sheaf, name: str, code: int = 0) -> bytes:
    """`code` is 3 for a copy that is old, or lacks something."""
    return repo("dump", "latest", name, code=code).out


def listed(repo: Sheaf) -> set[bytes]:
    return set(repo("skipped", "latest", "-0").out.split(b"\0")[:-1])


def assert_restores_as(repo: Sheaf, original: Path, split_links: int = 0) -> None:
    """`split_links` names are of files with several, and come back as files of their own."""
    copy = repo.folder / "copy"
    remarks = repo("restore", "latest", copy, *FEW, "--json", code=3 if split_links else 0).lines("remark")
    assert [(line["kind"], line["cause"].split()[0]) for line in remarks] == [("inexact", "link")] * split_links
    run("diff", "-r", original, copy)
    run("rm", "-r", copy)


def fill(directory: Path, files: int = 3) -> Path:
    for number in range(files):
        write(directory / f"f{number}", f"{directory.name} {number}".encode())
    return directory


@contextlib.contextmanager
def held_at(path: Path, repo: Sheaf, *arguments: object, reads: int | None = None,
            inside: bool = False, in_lone_walker: bool = False) -> Iterator[Background]:
    """Starts a backup, and holds it while the body runs: in its first open of `path`, or after `reads` of it.

    With `inside`, it is held in every open of a file in that directory. With `in_lone_walker`, the run
    has one walker, and no other process is held.
    """
    class_content, close_on_exec, mark_add, at_cwd, allow = 4, 1, 1, -100, 1
    on_open, on_read, on_object = 0x10000, 0x20000, 0x8000000 if inside else 0x40000000
    libc = ctypes.CDLL(None)
    group = libc.fanotify_init(class_content | close_on_exec, os.O_RDONLY | os.O_CLOEXEC)

    def await_event() -> None:
        wait_until(lambda: select.select([group], [], [], 0)[0] or not backup.running(), f"a use of {path}", 120)
        assert backup.running(), backup.err.read_text()

    try:
        mask = ctypes.c_uint64(on_open | on_object if reads is None else on_read)
        assert libc.fanotify_mark(group, mark_add, mask, at_cwd, bytes(path)) == 0
        backup = repo.start("backup", *arguments, "--jobs", 1, "--walkers", 1 if in_lone_walker else 2)
        for passed in itertools.count():
            await_event()
            opened, process = struct.unpack("16xii", os.read(group, 24))
            holds = process in backup.pids("walker") if in_lone_walker else passed == (reads or 0)
            if not holds:
                os.write(group, struct.pack("iI", opened, allow))
            os.close(opened)
            if holds:
                break
        yield backup
    finally:
        os.close(group)
