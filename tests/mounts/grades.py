"""Judges the projects' rows by the two grades of docs/projects.md. A project is a directory in the root.

Only a row that has tonight's time, or that of the open rescan, is judged: the record goes back no further.

saved   a file whose path and contents have not changed is at that path, with those contents
proved  so is, somewhere in the project and once, an untouched file that never left it
"""

from datetime import datetime
from typing import Iterator

from oracle import Fault, Judgement
from stored import Line
from truth import Night, Node, held


def files_below(directory: Node, path: str) -> Iterator[tuple[str, Node]]:
    for name, child in directory.children.items():
        if child.kind == "directory":
            yield from files_below(child, f"{path}/{name}")
        else:
            yield f"{path}/{name}", child


def stayed_in(night: Night, top: Node) -> set[Node]:
    """The directories that were below `top` at every moment."""
    inside = set(top.directories())
    while left := {node for node in inside - {top} if any(at.directory not in inside for at in night.places[node])}:
        inside -= left
    return inside


def check_project(judged: Judgement, row: Line, top: Node) -> Iterator[Fault]:
    night, name = judged.night, row["path"]
    inside = stayed_in(night, top) if row["proved"] else set()
    for path, node in files_below(top, name):
        if node in night.touched or row["errors"] and judged.behind_error(node) or node.kind != "file":
            continue
        is_at_path = not night.carried.get(node)
        if not is_at_path and not all(place.directory in inside for place in node.places):
            continue
        stored = [each for each in judged.paths.get(node, ()) if each.startswith(f"{name}/")]
        current = [each for each in stored if held(node, judged.snapshot.entries[each].data, len(node.writes))]
        judged.tally["names judged as saved" if is_at_path else "moved names judged as proved"] += 1
        # An empty file may be told from no other, so it needs only to be there.
        if is_at_path and path not in (current if node.size else judged.snapshot.entries):
            yield Fault("grade", f"{name} is saved, and lacks {path}, which is {judged.describe(node)}")
        elif not is_at_path and node.size and len(current) != len(node.places):
            yield Fault("grade", f"{name} is proved, and has {judged.describe(node)} as {stored}")


def check_grades(judged: Judgement, rows: list[Line]) -> Iterator[Fault]:
    """The tree must still be as the run has left it."""
    for row in rows:
        top = judged.night.root.children.get(row["path"])
        if not top or top.kind != "directory" or judged.night.moves.get(top) or not row["saved"]:
            continue
        if datetime.fromisoformat(row["saved"]).timestamp() >= judged.night.began_ns / 1e9:
            yield from check_project(judged, row, top)
