"""The users of a storm. Each change is one call, and is recorded with the state that it leaves.

Every file and directory has a serial number, and a file's bytes tell that and its version.
"""

import itertools
import os
import random
import re
import time
from pathlib import Path
from typing import Any, Callable, ContextManager, NamedTuple

LINE_BYTES = 32
QUIET_PROJECTS, PROJECTS, LEAVERS = 2, 6, 8


class Found(NamedTuple):
    """A restored file. Its serial is 0 if its bytes are no version of any file."""
    path: str
    serial: int
    version: int
    mode: int


class Place(NamedTuple):
    parent: int
    name: str


def is_large(serial: int) -> bool:
    return serial % 250 == 0


def size_of(serial: int) -> int:
    return 9 << 19 if is_large(serial) else LINE_BYTES * (1 + serial * 37 % 900)


def contents(serial: int, version: int) -> bytes:
    return f"{serial:015d} {version:015d}\n".encode() * (size_of(serial) // LINE_BYTES)


def mode_of(serial: int) -> int:
    return (0o644, 0o600, 0o755, 0o640)[serial % 4]


def inventory(root: Path) -> list[Found]:
    found = []
    for path in filter(Path.is_file, root.rglob("*")):
        try:
            data, mode = path.read_bytes(), path.stat().st_mode
        except FileNotFoundError:  # It counts as a file that belongs nowhere.
            data, mode = b"", 0
        numbers = re.match(rb"(\d{15}) (\d{15})\n", data)
        serial, version = map(int, numbers.groups()) if numbers else (0, 0)
        serial = serial if data == contents(serial, version) else 0
        found.append(Found(str(path.relative_to(root)), serial, version, mode & 0o7777))
    return sorted(found)


class Users:
    """They work in `top/site`, and make new files beside it, so that none is ever seen half written."""

    def __init__(self, source: str, top: Path, seed: int, note: Callable[..., None],
                 long_ago: ContextManager[None]) -> None:
        self.source, self.root, self.draft, self.note = source, top / "site", top / "draft", note
        self.chance, self.serials = random.Random(seed), itertools.count(1)
        self.places: dict[int, Place] = {}
        self.versions: dict[int, int] = {}
        self.is_unlogged = False
        self.root.mkdir()
        above = self.make_directory(0, "p")
        self.projects = [self.make_directory(above, f"p{number}") for number in range(PROJECTS)]
        with long_ago:  # Every night looks at a young file, which may be open since before the log.
            quiet = self.fill(self.projects[:QUIET_PROJECTS], 20, 300)
        self.untouched = [serial for serial in quiet
                          if self.projects[1] in self.ancestry(serial) and not is_large(serial)]
        self.busy = self.projects[QUIET_PROJECTS:]
        files = self.fill(self.busy, 80, 700)
        self.hot = files[:150] + [serial for serial in files[150:] if is_large(serial)]
        self.leavers = [self.make_directory(self.projects[-1]) for _ in range(LEAVERS)]
        self.belongings = {leaver: self.fill([leaver], 0, 25) for leaver in self.leavers}

    def fill(self, directories: list[int], more: int, files: int) -> list[int]:
        for _ in range(more):
            directories.append(self.make_directory(self.chance.choice(directories)))
        return [self.create(self.chance.choice(directories)) for _ in range(files)]

    def ancestry(self, serial: int) -> list[int]:
        return [*self.ancestry(self.places[serial].parent), serial] if serial else []

    def path(self, serial: int) -> Path:
        return self.root.joinpath(*(self.places[step].name for step in self.ancestry(serial)))

    def do(self, change: str, serial: int, call: Callable[[], Any]) -> None:
        began = time.time()
        call()
        self.note("change", source=self.source, change=change, serial=serial, began=began, ended=time.time(),
                  version=self.versions.get(serial), unlogged=self.is_unlogged, **self.places[serial]._asdict())

    def make_directory(self, parent: int, name: str = "") -> int:
        serial = next(self.serials)
        self.places[serial] = Place(parent, name or f"d{serial}")
        self.do("mkdir", serial, lambda: self.path(serial).mkdir(0o755))
        return serial

    def create(self, parent: int) -> int:
        serial = next(self.serials)
        self.places[serial] = Place(parent, f"f{serial}")
        self.save("create", serial, 0)
        return serial

    def save(self, change: str, serial: int, version: int) -> None:
        self.versions[serial] = version
        self.draft.write_bytes(contents(serial, version))
        self.draft.chmod(mode_of(serial))
        self.do(change, serial, lambda: self.draft.rename(self.path(serial)))

    def write(self, serial: int) -> None:
        def rewrite() -> None:
            with self.path(serial).open("r+b", buffering=0) as file:
                file.write(contents(serial, self.versions[serial]))
        self.versions[serial] += 1
        self.do("write", serial, rewrite)

    def move(self, serial: int, parent: int) -> None:
        old, name = self.path(serial), f"f{serial}" if serial in self.versions else f"d{next(self.serials)}"
        self.places[serial] = Place(parent, name)
        self.do("move", serial, lambda: old.rename(self.path(serial)))

    def delete(self, serial: int) -> None:
        self.do("delete", serial, lambda: (os.unlink if serial in self.versions else os.rmdir)(self.path(serial)))

    def step_unlogged(self) -> None:
        """For while the log is mute. No other change touches the file, so only a rescan can find this one."""
        serial, self.is_unlogged = self.untouched.pop(), True
        match self.chance.choice([*12 * ["write"], "move", "delete"]):
            case "write":
                self.write(serial)
            case "move":
                self.move(serial, self.places[self.chance.choice(self.untouched)].parent)
            case "delete":
                self.delete(serial)
        self.is_unlogged = False

    def step(self) -> None:
        chance, index = self.chance, self.chance.randrange(len(self.hot))
        serial, parent = self.hot[index], chance.choice(self.busy)
        match chance.choice([*4 * ["write"], *3 * ["move"], "replace", "delete", "directory", "directory"]):
            case "write" if not is_large(serial):
                self.write(serial)
            case "write" | "replace":
                self.save("replace", serial, self.versions[serial] + 1)
            case "move":
                self.move(serial, parent)
            case "delete":
                self.delete(serial)
                self.hot[index] = self.create(parent)
            case "directory":
                moved = chance.choice(self.busy[PROJECTS - QUIET_PROJECTS:])
                if moved not in self.ancestry(parent) and len(self.ancestry(parent)) < 5:
                    self.move(moved, parent)
