"""Users who rename directories and rewrite files through a mount, and the check of a restore against them.

Every file is one line repeated: its serial number and its version. Files called still-N are never touched,
though their directories move. So a restore shows by itself what was lost, doubled or torn.
"""

import collections
import ctypes
import itertools
import multiprocessing
import os
import random
import time
from pathlib import Path

LINE_BYTES = 32
LINES = 512


def contents(serial: int, version: int = 0) -> bytes:
    return f"{serial:015d} {version:015d}\n".encode() * LINES


class Churn:
    """Fills `root`, and changes it about `rate` times a second between start() and stop()."""

    def __init__(self, folder: Path, root: Path, rate: float, directories: int = 150) -> None:
        self.root, self.rate = root, rate
        self.stopping = multiprocessing.Event()
        self.changes = multiprocessing.RawValue(ctypes.c_long, 0)
        self.process = multiprocessing.Process(target=self.work)
        self.chance = random.Random(1)
        self.serials = itertools.count()
        self.places: dict[int, tuple[int, str]] = {}  # of each directory; the root is -1
        self.files: list[tuple[int, str, int]] = []  # those that change: directory, name, serial
        self.still: set[int] = set()
        root.mkdir(exist_ok=True)
        for _ in range(directories):
            directory = self.make_directory()
            for serial in itertools.islice(self.serials, 4):
                (self.path(directory) / f"still-{serial}").write_bytes(contents(serial))
                self.still.add(serial)
            self.create()

    def ancestry(self, directory: int) -> list[int]:
        return [] if directory < 0 else [*self.ancestry(self.places[directory][0]), directory]

    def path(self, directory: int) -> Path:
        return self.root.joinpath(*(self.places[step][1] for step in self.ancestry(directory)))

    def any_directory(self) -> int:
        return self.chance.choice([-1, *self.places])

    def make_directory(self) -> int:
        directory = next(self.serials)
        self.places[directory] = (self.any_directory(), f"d{directory}")
        self.path(directory).mkdir()
        return directory

    def move_directory(self) -> None:
        directory, parent = self.chance.choice(list(self.places)), self.any_directory()
        if directory not in self.ancestry(parent) and len(self.ancestry(parent)) < 5:
            old = self.path(directory)
            self.places[directory] = (parent, f"d{next(self.serials)}")
            old.rename(self.path(directory))

    def create(self) -> None:
        directory, serial = self.any_directory(), next(self.serials)
        (self.path(directory) / f"f{serial}").write_bytes(contents(serial))
        self.files.append((directory, f"f{serial}", serial))

    def change_file(self) -> None:
        directory, name, serial = self.files.pop(self.chance.randrange(len(self.files)))
        path, how = self.path(directory) / name, self.chance.choice(["rewrite", "rewrite", "move", "replace", "delete"])
        if how == "rewrite":
            with path.open("r+b", buffering=0) as file:
                file.write(contents(serial, next(self.serials)))
        elif how == "move":
            directory, name = self.any_directory(), f"f{next(self.serials)}"
            path.rename(self.path(directory) / name)
        elif how == "replace":
            serial = next(self.serials)
            path.with_name("temporary").write_bytes(contents(serial))
            path.with_name("temporary").rename(path)
        else:
            path.unlink()
            return self.create()
        self.files.append((directory, name, serial))

    def work(self) -> None:
        while not self.stopping.is_set():
            self.chance.choice([self.move_directory, self.change_file, self.change_file])()
            self.changes.value += 1
            time.sleep(self.chance.expovariate(self.rate))

    def start(self) -> None:
        self.process.start()

    def stop(self) -> None:
        self.stopping.set()
        if self.process.pid is not None:
            self.process.join()
            assert self.process.exitcode == 0, "a user's call failed"

    def faults(self, restored: Path) -> dict[str, list[object]]:
        """What is wrong with a restored snapshot, by kind; empty if nothing is."""
        seen: collections.Counter[int] = collections.Counter()
        torn: list[object] = []
        for directory, _, names in os.walk(restored):
            for name in names:
                data = Path(directory, name).read_bytes()
                # A file is empty between its creation and its one write.
                if data and data != data[:LINE_BYTES] * LINES:
                    torn.append(name)
                elif data:
                    seen[int(data[:15])] += 1
        lost: list[object] = [*(self.still - set(seen))]
        doubled: list[object] = [serial for serial, times in seen.items() if times > 1]
        return {kind: found for kind, found in (("lost", lost), ("doubled", doubled), ("torn", torn)) if found}
