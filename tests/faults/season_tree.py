"""A tree that users change between nights, and exact inventories of it and of its restores."""

import collections
import contextlib
import hashlib
import itertools
import os
import random
import shutil
import stat
from pathlib import Path
from typing import Any, Collection

MIB = 1 << 20
CHUNK = 4 * MIB
MARKER = ".nobackup"
Inventory = dict[str, dict[str, Any]]


def is_marked(folder: Path) -> bool:
    marker = folder / MARKER
    return marker.is_file() and not marker.is_symlink() and marker.stat().st_uid in (0, folder.stat().st_uid)


def inventory(root: Path, excluded: Collection[str] = (), obeys_markers: bool = False) -> Inventory:
    """All that a restore must bring back of each path. Files and symlinks have `data`."""
    found: Inventory = {}
    links = collections.defaultdict(list)
    folders = [root]
    for folder in folders:
        for path in [folder / MARKER] if obeys_markers and is_marked(folder) else folder.iterdir():
            name, status = str(path.relative_to(root)), path.lstat()
            if name in excluded:
                continue
            entry = found[name] = {"mode": status.st_mode, "owner": (status.st_uid, status.st_gid),
                                   "mtime": status.st_mtime_ns}
            if stat.S_ISLNK(status.st_mode):
                entry["data"] = os.readlink(path)
                continue
            entry["xattrs"] = {key: hashlib.sha1(os.getxattr(path, key)).hexdigest() for key in os.listxattr(path)}
            if stat.S_ISDIR(status.st_mode):
                folders.append(path)
            else:
                entry["data"] = hashlib.sha1(path.read_bytes()).hexdigest()
                links[status.st_ino].append(name)
    for names in links.values():
        for name in names:
            found[name]["links"] = sorted(names)
    return found


def differences(one: Inventory, other: Inventory) -> list[str]:
    return [path for path in sorted(one.keys() | other.keys()) if one.get(path) != other.get(path)]


def with_new_rights(got: Inventory, trees: list[Inventory]) -> list[str]:
    """The entries whose mode and owner nothing with those contents has had. A directory may never have been read."""
    def rights(entry: dict[str, Any]) -> tuple[object, ...]:
        return entry.get("data"), entry["mode"], entry["owner"]
    ever = {rights(entry) for tree in trees for entry in tree.values()} | {(None, stat.S_IFDIR | 0o700, (0, 0))}
    return [path for path, entry in got.items() if rights(entry) not in ever]


class Tree:
    """Its sizes lie around those at which a file is stored or read in another way."""

    IN_PLACE = ["write", "append", "truncate", "chmod", "xattr"]
    OF_NAMES = [*3 * ["create"], *2 * ["remove", "move", "move directory"], "mkdir", "link", "save", "symlink", "swap",
                "remove directory", "chown", "utime", "close directory"]

    def __init__(self, root: Path, chance: random.Random) -> None:
        self.root, self.chance, self.serials = root, chance, itertools.count()
        for number in range(chance.choice([3, 8, 20])):
            (root / f"project{number}").mkdir()
        self.scan()
        for _ in range(60):
            self.make_directory()
        for _ in range(chance.choice([150, 500])):
            self.create(self.new_path())
        wide = self.make_directory()
        for number in range(chance.choice([0, 700])):
            (wide / f"b{number}").write_bytes(chance.randbytes(chance.randrange(300)))

    def scan(self) -> None:
        self.directories, self.files = [self.root], list[Path]()
        for folder in self.directories:
            paths = [path for path in sorted(folder.iterdir()) if not path.is_symlink()]
            self.directories += filter(Path.is_dir, paths)
            self.files += list(filter(Path.is_file, paths))[:40]

    def new_path(self) -> Path:
        return self.chance.choice(self.directories) / f"n{next(self.serials)}"

    def make_directory(self) -> Path:
        path = self.new_path()
        path.mkdir(self.chance.choice([0o755, 0o755, 0o750, 0o700]))
        self.directories.append(path)
        return path

    def data(self, size: int) -> bytes:
        if self.chance.random() < 0.7:
            return self.chance.randbytes(size)
        return (self.chance.randbytes(50) * (size // 50 + 1))[:size]

    def size(self) -> int:
        chance = self.chance
        large = chance.randint(1, 3) * CHUNK + chance.choice([-4097, -1, 0, 1, 511, 4096, 70001])
        medium = chance.choice([65535, 65536, 65537, MIB, chance.randrange(2 * MIB)])
        edge = chance.choice([0, 1, 2047, 2048, 4096])
        return chance.choices([large, medium, edge, chance.randrange(30000)], [2, 5, 8, 85])[0]

    def create(self, path: Path) -> Path:
        with path.open("wb") as file:
            if self.chance.random() < 0.015:
                for _ in range(3):
                    file.seek(self.chance.randrange(13 * MIB))
                    file.write(self.data(self.chance.randrange(1, 200000)))
                file.truncate(self.chance.randrange(9 * MIB, 15 * MIB))
            else:
                file.write(self.data(self.size()))
        self.files.append(path)
        return path

    def change(self, count: int, in_place: bool = False) -> None:
        self.scan()
        for _ in range(count):
            kind = self.chance.choice(self.IN_PLACE + ([] if in_place else self.OF_NAMES))
            with contextlib.suppress(FileNotFoundError):  # an earlier change has taken that file
                if kind.endswith(" directory"):
                    self.change_directory(kind.split()[0], self.chance.choice(self.directories[1:]))
                else:
                    self.change_file(kind, self.chance.choice(self.files))

    def change_file(self, kind: str, file: Path) -> None:
        chance, size = self.chance, file.stat().st_size
        other, temporary = chance.choice(self.files), file.with_name("temporary")
        match kind:
            case "write" | "append":
                with file.open("r+b") as opened:
                    opened.seek(size if kind == "append" else chance.randrange(size + 1))
                    opened.write(self.data(chance.randrange(1, 30000)))
            case "truncate":
                os.truncate(file, chance.randrange(2 * size + 1) % (20 * MIB))
            case "chmod":
                file.chmod(chance.choice([0o400, 0o600, 0o644, 0o755, 0o4755]))
            case "xattr":
                os.setxattr(file, f"user.{chance.choice('ab')}", chance.randbytes(chance.randrange(1, 300)))
            case "chown":
                os.chown(file, chance.randrange(5), chance.randrange(5))
            case "utime":
                os.utime(file, (10**9, 10**9 + chance.randrange(10**6)))
            case "create":
                self.create(self.new_path())
            case "mkdir":
                self.make_directory()
            case "remove":
                file.unlink()
            case "move":
                file.rename(self.new_path() if chance.random() < 0.8 else other)
            case "link":
                os.link(file, self.new_path())
            case "symlink":
                self.new_path().symlink_to(f"x{next(self.serials)}")
            case "save":
                self.create(temporary).rename(file)
            case "swap" if not file.samefile(other):
                file.rename(temporary)
                other.rename(file)
                temporary.rename(other)

    def change_directory(self, kind: str, directory: Path) -> None:
        place = self.new_path()
        if kind == "close":
            directory.chmod(self.chance.choice([0o700, 0o755]))
            os.setxattr(directory, "user.d", self.chance.randbytes(9))
        elif kind == "move" and directory not in place.parents:
            directory.rename(place)
        elif kind == "remove" and sum(directory in file.parents for file in self.files) < len(self.files) // 16:
            shutil.rmtree(directory)
        self.scan()
