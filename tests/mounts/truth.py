"""A real directory tree, and the record of all that was ever done to it.

Every change goes through `Tree`, which makes it on disk and in memory. `Night` notes what happened during one run.
Files are made of records that name the file and the write, so stored bytes show by themselves whose they are.
"""

import bisect
import collections
import contextlib
import copy
import ctypes
import errno
import os
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Callable, Iterator, Literal, NamedTuple

RECORD_BYTES = 32
RENAME_EXCHANGE = 2
FIRST_GROUP = 100_000  # root gives each object this plus its serial number as its group
MOST_TRACE_LINES = 200_000
Kind = Literal["directory", "file", "symlink"]


def record(serial: int, write: int) -> bytes:
    return b"%015d %015d\n" % (serial, write)


def unless_not_empty(change: Callable[[], None]) -> bool:
    """NFS keeps a removed file that Sheaf has open, as .nfsNNNN, so a directory may not be as empty as it should."""
    try:
        change()
    except OSError as error:
        if error.errno != errno.ENOTEMPTY:
            raise
        return False
    return True


class Write(NamedTuple):
    """A length of zero cuts the file off at the offset."""
    offset: int
    length: int


@dataclass(eq=False, slots=True)
class Node:
    serial: int
    kind: Kind
    mode: int
    inode: int = 0
    places: list["Place"] = field(default_factory=list)  # none once it is dead
    children: dict[str, "Node"] = field(default_factory=dict)
    writes: list[Write] = field(default_factory=list)  # version N is what the first N of them leave
    size: int = 0

    def __repr__(self) -> str:
        return f"{self.kind} {self.serial}"

    def chain(self) -> Iterator["Node"]:
        """A directory and those above it."""
        node = self
        while True:
            yield node
            if not node.places:
                return
            node = node.places[0].directory

    def directories(self) -> Iterator["Node"]:
        """A directory and those below it."""
        todo = [self]
        while todo:
            yield (node := todo.pop())
            todo += [child for child in node.children.values() if child.kind == "directory"]


class Place(NamedTuple):
    directory: Node
    name: str

    def holder(self) -> Node | None:
        return self.directory.children.get(self.name)


class Night:
    """What happened between the start of a run and its end. A moment is a gap between two of Sheaf's calls.

    The record goes on through the day, until the next night begins.
    """

    def __init__(self, tree: "Tree") -> None:
        self.root, self.nodes = tree.root, tree.nodes
        self.began_ns = 0  # by Sheaf's clock
        self.moment = 0
        self.changes = 0
        self.first_newborn = len(tree.nodes)
        self.holders: dict[Place, list[Node]] = collections.defaultdict(list)
        self.places: dict[Node, list[Place]] = collections.defaultdict(list)  # the inverse
        for directory in tree.top.directories():
            for name, child in directory.children.items():
                self.holders[place := Place(directory, name)].append(child)
                self.places[child].append(place)
        self.always_inside = set(tree.root.directories())
        self.not_always_filled: set[Place] = set()
        self.touched: set[Node] = set()
        self.moves: dict[Node, set[int]] = collections.defaultdict(set)  # the moments; of a directory, also from above
        self.carried: dict[Node, set[int]] = collections.defaultdict(set)  # of a file: those of a directory above it
        self.looks: dict[Node, list[int]] = collections.defaultdict(list)  # of Sheaf's calls on it, where they are seen
        self.most_links: dict[Node, int] = {}
        self.first_version: dict[Node, int] = {}
        self.old_modes: dict[Node, set[int]] = collections.defaultdict(set)
        self.not_only_appended: set[Node] = set()
        self.removed_directories = 0

    def touch(self, node: Node) -> None:
        """Comes before each change, and after each new name."""
        self.touched.add(node)
        self.most_links[node] = max(self.most_links.get(node, 0), len(node.places))
        self.first_version.setdefault(node, len(node.writes))

    def arrive(self, node: Node, place: Place) -> None:
        if not self.holders[place]:
            self.not_always_filled.add(place)
        if node not in self.holders[place]:
            self.holders[place].append(node)
            self.places[node].append(place)
        self.touch(node)
        self.move(node)

    def move(self, node: Node) -> None:
        carried = list(node.directories()) if node.kind == "directory" else [node]
        for each in carried:
            self.moves[each].add(self.moment)
            for child in each.children.values():
                self.carried[child].add(self.moment)
        if node.kind == "directory" and self.root not in node.chain():
            self.always_inside.difference_update(carried)

    def is_newborn(self, node: Node) -> bool:
        return node.serial >= self.first_newborn

    def followed_by(self, later: "Night") -> "Night":
        """Both as one run, with the day between them."""
        both, offset = copy.copy(self), self.moment + 1
        both.moment, both.changes = offset + later.moment, self.changes + later.changes
        both.removed_directories += later.removed_directories
        both.always_inside = self.always_inside & later.always_inside
        both.not_always_filled = self.not_always_filled | later.not_always_filled
        both.touched = self.touched | later.touched
        both.not_only_appended = self.not_only_appended | later.not_only_appended
        both.first_version = later.first_version | self.first_version
        both.most_links = {node: max(self.most_links.get(node, 0), later.most_links.get(node, 0))
                           for node in both.touched}
        for name in ("holders", "places", "old_modes", "moves", "carried", "looks"):
            setattr(both, name, table := copy.copy(getattr(self, name)))
            for key, values in getattr(later, name).items():
                added = [offset + moment for moment in values] if name in ("moves", "carried", "looks") else values
                table[key] = type(values)(dict.fromkeys([*table[key], *added]))
        return both


class Tree:
    """Makes `folder`/source, which is backed up, and `folder`/outside.

    A change that the filesystem would refuse is not tried, so that programs can get in each other's way.
    """

    def __init__(self, folder: Path) -> None:
        self.folder = str(folder)
        self.top = Node(0, "directory", 0o755)
        self.nodes = [self.top]
        self.by_inode: dict[int, Node] = {}
        self.trace: collections.deque[str] = collections.deque(maxlen=MOST_TRACE_LINES)
        self.root = self.top
        self.night = Night(self)
        self.root, self.outside = (self.add(Place(self.top, name), "directory") for name in ("source", "outside"))
        self.source = folder / "source"

    def begin_night(self) -> Night:
        self.night = Night(self)
        return self.night

    def path(self, place: Place) -> str:
        names = [node.places[0].name for node in place.directory.chain() if node.places]
        return "/".join([self.folder, *reversed(names), place.name])

    def is_free(self, place: Place) -> bool:
        return bool(place.directory.places) and place.holder() is None

    def log(self, verb: str, node: Node, *places: Place, detail: object = "") -> None:
        self.night.changes += 1
        paths = " ".join(self.path(place).removeprefix(self.folder + "/") for place in places)
        self.trace.append(f"{verb} {node} {paths} {detail}")

    def attach(self, node: Node, place: Place) -> None:
        place.directory.children[place.name] = node
        node.places.append(place)
        self.night.arrive(node, place)

    def detach(self, place: Place) -> Node:
        node = place.directory.children.pop(place.name)
        self.night.touch(node)
        node.places.remove(place)
        return node

    def add(self, place: Place, kind: Kind) -> Node:
        node, path = Node(len(self.nodes), kind, {"directory": 0o755, "file": 0o644, "symlink": 0o777}[kind]), \
            self.path(place)
        if kind == "directory":
            os.mkdir(path, node.mode)
        elif kind == "symlink":
            os.symlink(record(node.serial, 0), path)
        else:
            os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, node.mode))
        if os.geteuid() == 0:
            os.lchown(path, -1, FIRST_GROUP + node.serial)
        node.inode = os.lstat(path).st_ino
        self.by_inode[node.inode] = node
        self.nodes.append(node)
        self.attach(node, place)
        self.log("make", node, place)
        return node

    def make(self, place: Place, kind: Kind = "file", size: int = 0) -> Node | None:
        if not self.is_free(place):
            return None
        node = self.add(place, kind)
        if size:
            self.write(node, 0, size)
        return node

    def write(self, node: Node, offset: int, length: int) -> None:
        """In whole records. Holes may be left anywhere but at the start."""
        if node.kind != "file" or not node.places or offset and not node.size:
            return
        self.night.touch(node)
        if offset != node.size or not length:
            self.night.not_only_appended.add(node)
        node.writes.append(Write(offset, length))
        fd = os.open(self.path(node.places[0]), os.O_WRONLY)
        try:
            before = os.fstat(fd)
            if length:
                assert os.pwrite(fd, record(node.serial, len(node.writes)) * (length // RECORD_BYTES), offset) == length
            else:
                os.ftruncate(fd, offset)
            if offset < node.size and node.serial % 3 == 0:  # as some programs do, which leaves only the ctime
                os.utime(fd, ns=(before.st_atime_ns, before.st_mtime_ns))
        finally:
            os.close(fd)
        node.size = max(node.size, offset + length) if length else offset
        self.log("write" if length else "cut", node, node.places[0], detail=f"{offset}+{length} v{len(node.writes)}")

    def evict(self, node: Node) -> None:
        """Takes it out of the page cache."""
        if node.places:
            with open(self.path(node.places[0]), "rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def chmod(self, node: Node, mode: int) -> None:
        if node.places and node.kind != "symlink":
            self.night.touch(node)
            self.night.old_modes[node].add(node.mode)
            self.night.not_only_appended.add(node)
            os.chmod(self.path(node.places[0]), mode)
            with contextlib.suppress(OSError):  # not every filesystem has them
                os.setxattr(self.path(node.places[0]), "user.changes", b"%d" % self.night.changes)
            node.mode = mode
            self.log("chmod", node, node.places[0], detail=oct(mode))

    def link(self, node: Node, place: Place) -> None:
        if node.kind != "directory" and node.places and self.is_free(place):
            os.link(self.path(node.places[0]), self.path(place), follow_symlinks=False)
            self.attach(node, place)
            self.log("link", node, place)

    def remove(self, place: Place) -> None:
        if (node := place.holder()) and not node.children:
            remove = os.rmdir if node.kind == "directory" else os.unlink
            if not unless_not_empty(lambda: remove(self.path(place))):
                return
            self.log("remove", node, place)
            self.night.move(self.detach(place))
            self.night.not_always_filled.add(place)
            self.night.removed_directories += node.kind == "directory"

    def rename(self, old: Place, new: Place) -> None:
        """May replace a file by a file, or an empty directory by a directory."""
        node, victim = old.holder(), new.holder()
        if not node or node is victim or not new.directory.places or node in new.directory.chain():
            return
        if victim and (victim.children or (node.kind == "directory") != (victim.kind == "directory")):
            return
        if not unless_not_empty(lambda: os.rename(self.path(old), self.path(new))):
            return
        self.log("rename", node, old, new, detail=f"over {victim}" if victim else "")
        if victim:
            self.night.move(self.detach(new))
            self.night.removed_directories += victim.kind == "directory"
        self.attach(self.detach(old), new)
        self.night.not_always_filled.add(old)

    def exchange(self, one: Place, other: Place) -> None:
        """Does nothing on a filesystem that cannot."""
        first, second = one.holder(), other.holder()
        if not first or not second or first is second or first.kind != second.kind:
            return
        if first in other.directory.chain() or second in one.directory.chain():
            return
        if ctypes.CDLL(None).renameat2(0, self.path(one).encode(), 0, self.path(other).encode(), RENAME_EXCHANGE) == 0:
            self.log("exchange", first, one, other, detail=f"with {second}")
            self.detach(one)
            self.attach(self.detach(other), one)
            self.attach(first, other)


def first_version_with(node: Node, data: bytes) -> int:
    """The first at which a file began with these bytes, or else its last."""
    return bisect.bisect_left(range(len(node.writes)), True, key=lambda version: held(
        replace(node, writes=node.writes[:version]), data, 0, prefix=True))


def held(node: Node, data: bytes, first: int, prefix: bool = False) -> bool:
    """Whether a file had these bytes, or began with them, at version `first` or later. A write may be half done."""
    state = bytearray()

    def matches() -> bool:
        return state.startswith(data) if prefix else state == data

    for version, (offset, length) in enumerate(node.writes, 1):
        counts = version > first
        if counts and matches():
            return True
        state += bytes(max(0, offset - len(state)))
        unit = record(node.serial, version)
        if not length:
            del state[offset:]
            continue
        if counts and data[offset:offset + RECORD_BYTES] == unit:
            done = data.count(unit, offset, offset + length)
            state[offset:offset + done * RECORD_BYTES] = unit * done
            if matches():
                return True
        state[offset:offset + length] = unit * (length // RECORD_BYTES)
    return matches()
