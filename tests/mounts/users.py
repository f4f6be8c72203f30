"""What people and their programs do to a `Tree`. A program yields between its steps, so that several interleave."""

import itertools
import random
from typing import Callable, Iterator

from truth import RECORD_BYTES, Node, Place, Tree

Program = Iterator[None]
CHUNK_BYTES = 4 << 20
MOST_DEPTH = 8
MOST_PROGRAMS = 4
MOST_FILE_BYTES = 6 * CHUNK_BYTES
SIZES: dict[int, float] = {0: 5, 1: 30, 9: 40, 300: 20, 2100: 4, 9000: 1}  # in records, and how often

# How often each program starts.
ORDINARY = {"create": 10, "delete": 10, "save": 20, "append": 25, "rewrite": 10, "rotate": 2, "scratch": 3, "link": 3,
            "move_file": 5, "chmod": 2, "move_directory": 0.2}
HARSH: dict[str, float] = {
    "create": 3, "delete": 3, "save": 6, "append": 4, "rewrite": 3, "rotate": 2, "scratch": 2, "link": 5,
    "move_file": 6, "chmod": 1, "move_directory": 8, "replace_directory": 1, "dissolve": 1, "exchange": 1,
    "leave_or_return": 1}


class Users:
    def __init__(self, tree: Tree, chance: random.Random) -> None:
        self.tree, self.chance = tree, chance
        self.mix = ORDINARY
        self.near: Node | None = None  # what Sheaf is about to look at, which the next program then prefers
        self.most_moves: int | None = None  # of any directory in one night, counting those above it
        self.sizes = SIZES
        self.renames_over_directories = False
        self.numbers = itertools.count()
        self.directories = [tree.root]
        self.files: list[Node] = []
        self.logs: list[Node] = []  # only ever appended to
        self.large: list[Node] = []
        self.rotations: list[Place] = []
        self.running: list[Program] = []

    def populate(self, directories: int, files: int, large: int = 0, crowd: int = 0) -> None:
        """`crowd` more files go into one directory."""
        for _ in range(directories):
            self.new_directory(self.new_place("d"))
        crowded = self.any_directory()
        for number in range(files + crowd):
            node = self.new_file(self.new_place("f", crowded if number >= files else None))
            if node and self.chance.random() < 0.12:
                self.tree.link(node, self.new_place("l"))
        for _ in range(1 + files // 100):
            self.rotations.append(base := self.new_place("log"))
            for age in range(self.chance.randint(2, 6)):
                self.new_file(Place(base.directory, f"{base.name}.{age}"))
            self.logs.append(self.tree.add(self.new_place("out"), "file"))
            self.tree.write(self.logs[-1], 0, self.any_size() + RECORD_BYTES)
        for _ in range(large):
            self.large.append(node := self.tree.add(self.new_place("large"), "file"))
            self.tree.write(node, 0, self.chance.choice([4096, CHUNK_BYTES + 4096]))
            self.tree.write(node, self.chance.choice([1, 2]) * CHUNK_BYTES - 4096, 16384)
            self.chance.choice([self.logs, self.files]).append(node)

    def step(self) -> None:
        if not self.running or len(self.running) < MOST_PROGRAMS and self.chance.random() < 0.5:
            name = self.chance.choices(list(self.mix), list(self.mix.values()))[0]
            start: Callable[[], Program | None] = getattr(self, name)
            if (program := start()) is None:
                return
            self.running.append(program)
        else:
            program = self.chance.choice(self.running)
        if next(program, "ended"):
            self.running.remove(program)

    def any_of(self, nodes: list[Node]) -> Node | None:
        while nodes:
            index = self.chance.randrange(len(nodes))
            if nodes[index].places:
                return nodes[index]
            nodes[index] = nodes[-1]
            nodes.pop()
        return None

    def any_directory(self) -> Node:
        return self.any_of(self.directories) or self.tree.root

    def new_place(self, stem: str, directory: Node | None = None) -> Place:
        directory = directory or self.any_directory()
        if stem == "d" and len(list(directory.chain())) > MOST_DEPTH:
            directory = self.tree.root
        return Place(directory, f"{stem}{next(self.numbers)}")

    def any_size(self) -> int:
        return RECORD_BYTES * self.chance.choices(list(self.sizes), list(self.sizes.values()))[0]

    def new_file(self, place: Place) -> Node | None:
        node = self.tree.make(place, "symlink" if self.chance.random() < 0.04 else "file", self.any_size())
        self.files += [node] if node else []
        return node

    def new_directory(self, place: Place) -> Node | None:
        node = self.tree.make(place, "directory")
        self.directories += [node] if node else []
        return node

    def pick_file(self) -> Node:
        """A dead one, to which nothing can be done, if there is none."""
        near = self.near
        if near and near.children:
            near = self.chance.choice(list(near.children.values()))
        if near and near.kind != "directory" and near not in self.logs:
            return near
        return self.any_of(self.files) or Node(-1, "file", 0)

    def place_of(self, node: Node) -> Place:
        return self.chance.choice(node.places) if node.places else Place(self.tree.top, "none")

    def pick_directory(self) -> Place:
        """Of one that may move."""
        choices = [self.any_directory()]
        if self.near and self.near.places:
            directory = self.near if self.near.kind == "directory" else self.place_of(self.near).directory
            choices = [*directory.chain(), *(node for node in directory.children.values() if node.kind == "directory")]
        node = self.chance.choice(choices)
        fixed = node in (self.tree.top, self.tree.root, self.tree.outside)
        return Place(self.tree.top, "none") if fixed else self.place_of(node)

    def may_move(self, place: Place) -> bool:
        node, moves = place.holder(), self.tree.night.moves
        if not node or self.most_moves is None:
            return bool(node)
        return all(len(moves.get(below, ())) < self.most_moves for below in node.directories())

    def create(self) -> Program:
        if node := self.tree.make(self.new_place("f")):
            self.files.append(node)
            yield
            self.tree.write(node, 0, self.any_size())

    def delete(self) -> None:
        self.tree.remove(self.place_of(self.pick_file()))

    def save(self) -> Program:
        """As an editor does, sometimes keeping the last version under another name."""
        if not (old := self.pick_file()).places:
            return
        place = self.place_of(old)
        self.new_file(temporary := self.new_place("tmp", place.directory))
        yield
        if self.chance.random() < 0.3:
            self.tree.link(old, self.new_place("old", self.chance.choice([place.directory, None])))
            yield
        self.tree.rename(temporary, place)

    def append(self) -> None:
        node = self.near if self.near in self.logs else self.any_of(self.chance.choice([self.logs, self.files]))
        if node and node.size < MOST_FILE_BYTES:
            records = self.chance.choice([1, 100, 30000] if node in self.large else [1, 100])
            self.tree.write(node, node.size, records * RECORD_BYTES)

    def rewrite(self) -> Program:
        """In place, so that the size tells nothing, or after emptying the file."""
        node = self.pick_file()
        if node not in self.large and self.chance.random() < 0.3:
            self.tree.write(node, 0, 0)
            yield
            self.tree.write(node, 0, self.any_size())
            return
        for end in self.chance.sample([0, 1], 2):
            if length := min(node.size, 2 * RECORD_BYTES):
                self.tree.write(node, end * (node.size - length), length)
                yield

    def rotate(self) -> Program:
        directory, stem = self.chance.choice(self.rotations)
        at_once = self.chance.random() < 0.5
        for age in reversed(range(6)):
            self.tree.rename(Place(directory, f"{stem}.{age}"), Place(directory, f"{stem}.{age + 1}"))
            if not at_once:
                yield
        self.new_file(Place(directory, f"{stem}.0"))

    def scratch(self) -> Program:
        """A job's directory, from which a result may be kept."""
        place = self.new_place("d", self.near if self.near and self.near.kind == "directory" else None)
        if not (directory := self.tree.make(place, "directory")):
            return
        for _ in range(self.chance.randrange(4)):
            yield
            self.new_file(self.new_place("f", directory))
        for name in list(directory.children):
            yield
            if self.chance.random() < 0.2:
                self.tree.rename(Place(directory, name), self.new_place("f"))
            self.tree.remove(Place(directory, name))
        yield
        self.tree.remove(place)

    def link(self) -> None:
        node = self.pick_file()
        if len(node.places) > 1 and self.chance.random() < 0.5:
            self.tree.remove(self.place_of(node))
        else:
            self.tree.link(node, self.new_place("l"))

    def move_file(self) -> None:
        place = self.place_of(self.pick_file())
        over = self.place_of(self.any_of(self.files) or self.pick_file())
        choices = [self.new_place("f"), self.new_place("f", place.directory), over]
        self.tree.rename(place, self.chance.choices(choices, [5, 3, 1])[0])

    def chmod(self) -> None:
        self.tree.chmod(self.pick_file(), self.chance.choice([0o644, 0o664, 0o755]))

    def move_directory(self) -> None:
        if self.may_move(place := self.pick_directory()):
            self.tree.rename(place, self.new_place("d", self.chance.choice([place.directory, None, None])))

    def replace_directory(self) -> Program:
        """Publishes a new tree with the same names: mv a old; mv new a."""
        if not (old := (place := self.pick_directory()).holder()):
            return
        if not (new := self.new_directory(beside := self.new_place("d", place.directory))):
            return
        for name, child in list(old.children.items())[:5]:
            (self.new_directory if child.kind == "directory" else self.new_file)(Place(new, name))
        yield
        if self.may_move(place):
            self.tree.rename(place, self.new_place("d", place.directory))
            yield
            self.tree.rename(beside, place)

    def dissolve(self) -> Program:
        """Moves what a directory holds elsewhere, and removes it or renames another over it."""
        if not (directory := (place := self.pick_directory()).holder()) or len(directory.children) > 20:
            return
        for name, child in list(directory.children.items()):
            if child.kind != "directory" or self.may_move(Place(directory, name)):
                self.tree.rename(Place(directory, name), self.new_place("d" if child.kind == "directory" else "f"))
            yield
        if self.renames_over_directories and self.may_move(other := self.pick_directory()):
            self.tree.rename(other, place)
        else:
            self.tree.remove(place)

    def exchange(self) -> None:
        if self.chance.random() < 0.5:
            self.tree.exchange(self.place_of(self.pick_file()), self.place_of(self.pick_file()))
        elif self.may_move(one := self.pick_directory()) and self.may_move(other := self.pick_directory()):
            self.tree.exchange(one, other)

    def leave_or_return(self) -> None:
        if (away := self.tree.outside.children) and self.chance.random() < 0.7:
            place = Place(self.tree.outside, self.chance.choice(list(away)))
            if self.may_move(place):
                self.tree.rename(place, self.new_place("d"))
        elif self.may_move(place := self.pick_directory()):
            self.tree.rename(place, self.new_place("d", self.tree.outside))
