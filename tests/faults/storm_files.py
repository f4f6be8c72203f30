"""Holds the files of one restore against what the users of a storm did."""

import bisect
import collections
import functools
from datetime import datetime
from operator import itemgetter
from typing import Iterator

from programs import Line
from storm_users import Found, mode_of

CLASS = ["p/p0", "p/p2", "p/p4"]
LOST = "~lost"


@functools.cache
def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def start_of(snapshot: Line) -> float:
    return min(seconds(snapshot["started"]), seconds(snapshot["time"]))


def lies_in(path: str, directory: str) -> bool:
    return directory in ("", ".") or f"{path}/".startswith(f"{directory}/")


def old_path(path: str) -> str:
    return path.split("/", 2)[-1] if lies_in(path, LOST) else path


class History:
    def __init__(self, changes: list[Line]) -> None:
        self.changes: dict[int, list[Line]] = collections.defaultdict(list)
        for change in changes:
            self.changes[change["serial"]].append(change)
        self.files = [serial for serial, own in self.changes.items() if own[0]["change"] == "create"]

    def states(self, serial: int, start: float, end: float) -> list[Line]:
        """The changes whose result may have stood at some instant between the two."""
        own = self.changes[serial]
        first = max(bisect.bisect_left(own, start, key=itemgetter("ended")) - 1, 0)
        return own[first:bisect.bisect_right(own, end, key=itemgetter("began"))]

    def lived(self, serial: int, start: float, end: float) -> bool:
        born: float = self.changes[serial][0]["ended"]
        return born < start and self.states(serial, start, end)[-1]["change"] != "delete"

    def was_replaced(self, serial: int, start: float, end: float) -> bool:
        """Saving by rename makes another file, so both may be met, or neither."""
        return any(change["change"] == "replace" for change in self.states(serial, start, end)[1:])

    @functools.lru_cache(1 << 14)
    def fixed_path(self, serial: int, start: float, end: float) -> str | None:
        """Its path, if nothing on that has moved."""
        places = {(change["parent"], change["name"]) for change in self.states(serial, start, end)}
        if len(places) != 1:
            return None
        parent, name = places.pop()
        above = self.fixed_path(parent, start, end) if parent else ""
        return None if above is None else f"{above}/{name}".lstrip("/")

    def directories_of_class(self, end: float) -> set[str]:
        """The names of all that may have been in one of its projects by then."""
        files = set(self.files)
        changes = [change for serial, own in self.changes.items() if serial not in files
                   for change in own if change["began"] <= end]
        members = {change["serial"] for change in changes if f"p/{change['name']}" in CLASS}
        while more := {change["serial"] for change in changes if change["parent"] in members} - members:
            members |= more
        return {change["name"] for change in changes if change["serial"] in members}

    def stayed_in(self, serial: int, project: str, start: float, end: float) -> bool:
        """Whether every way up that it may have had leads into the project."""
        met, left = {serial}, [serial]
        while left:
            if path := self.fixed_path(serial := left.pop(), start, end):
                if not lies_in(path, project):
                    return False
                continue
            parents = {change["parent"] for change in self.states(serial, start, end)} - met
            met |= parents
            left += parents
        return True


class Files:
    def __init__(self, history: History, snapshot: Line, files: list[Found], erasable: set[int],
                 skipped: list[Line], counts: collections.Counter[str]) -> None:
        self.history, self.snapshot, self.files, self.erasable = history, snapshot, files, erasable
        self.skipped, self.counts = skipped, counts
        self.taken_for_deleted: set[int] = set()
        self.start = start_of(snapshot)
        self.end, self.complete = seconds(snapshot["finished"]), snapshot["verdict"] == "complete"
        self.in_tree: dict[int, list[Found]] = collections.defaultdict(list)
        for file in files:
            if not lies_in(file.path, LOST):
                self.in_tree[file.serial].append(file)
        self.listed_names = {line["path"].rpartition("/")[2].partition("~")[0] for line in skipped
                             if line["reason"] != "closed"}

    def is_listed(self, serial: int) -> bool:
        return f"f{serial}" in self.listed_names

    def living(self, start: float) -> Iterator[tuple[int, list[Line]]]:
        return ((serial, self.history.states(serial, start, self.end)) for serial in self.history.files
                if serial not in self.erasable and self.history.lived(serial, start, self.end)
                and (self.in_tree[serial] or serial not in self.taken_for_deleted))

    def check_bytes(self, erased: set[int]) -> Iterator[str]:
        for file in self.files:
            versions = {change["version"] for change in self.history.states(file.serial, 0, self.end)}
            if file.version not in versions or file.path.rpartition("/")[2].partition("~")[0] != f"f{file.serial}":
                yield f"torn: {file.path} has bytes that it never had by then"
            if file.serial and file.mode != mode_of(file.serial):
                yield f"mode: {file.path} has {file.mode:o}, which it never had"
            if file.serial in erased:
                yield f"not erased: {file.path}"
        self.counts["restores after an erasure"] += bool(erased)

    def check_equal(self, earlier: "Files", is_extract: bool) -> Iterator[str]:
        wanted = {file for file in earlier.files
                  if not is_extract or any(lies_in(old_path(file.path), project) for project in CLASS)}
        # So may be a directory that has left the class, if a part of it was not listed.
        ways = [line["path"].split("/") for line in earlier.skipped
                if is_extract and line["reason"] in ("pending", "unlisted", "lookup_failed")]
        # Or if `~lost` has files of it.
        lost = {file for file in earlier.files if is_extract and lies_in(file.path, LOST)}
        members = self.history.directories_of_class(self.end) if ways or lost else set()
        stale = {"/".join(way[:depth + 1]) for way in ways for depth, name in enumerate(way)
                 if name.partition("~")[0] in members}
        wanted |= {file for file in set(self.files) & set(earlier.files)
                   if any(lies_in(old_path(file.path), directory) for directory in stale)}
        wanted |= {file for file in set(self.files) & lost
                   if any(name.partition("~")[0] in members for name in old_path(file.path).split("/")[:-1])}
        erasable = self.erasable | earlier.erasable
        self.counts["extracts compared" if is_extract else "restores compared"] += 1
        if differing := sorted(file for file in wanted ^ set(self.files) if file.serial not in erasable):
            yield f"altered: {len(differing)} files are not as in its first restore, such as {differing[0]}"

    def is_of_a_replaced_file(self, copy: Found, night: "Files") -> bool:
        """A short night may keep the copy of one that was saved over before it began."""
        return self.history.was_replaced(copy.serial, night.start, self.end) or not night.complete and any(
            change["change"] == "replace" and change["version"] > copy.version
            for change in self.history.states(copy.serial, 0, self.end))

    def check_extract(self, nights: list["Files"]) -> Iterator[str]:
        """It has each file of its projects that a night up to its own had saved, and that has lived since."""
        present = {file.serial for file in self.files}
        for night in nights:
            for serial, _ in self.living(night.start):
                if night.in_tree[serial] and not self.is_of_a_replaced_file(night.in_tree[serial][0], night) and any(
                        self.history.stayed_in(serial, project, night.start, self.end)
                        and lies_in(night.in_tree[serial][0].path, project) for project in CLASS):
                    self.counts["files owed to an extract"] += 1
                    if serial not in present:
                        present.add(serial)
                        yield f"extract: it lacks {night.in_tree[serial][0]}, which an earlier night had"

    def check_night(self, last: "Files | None", rows: list[Line]) -> Iterator[str]:
        self.counts[f"nights {self.snapshot['verdict']}"] += 1
        self.counts["files in ~lost"] += (lost := sum(lies_in(file.path, LOST) for file in self.files))
        if self.complete and lost:
            yield f"verdict: it is complete, and has {LOST}"
        yield from self.check_complete() if self.complete else self.check_copies(last) if last else ()
        for row in rows:
            yield from self.check_project(row)

    def check_complete(self) -> Iterator[str]:
        for serial, states in self.living(self.start):
            self.counts["files judged"] += 1
            found, path = self.in_tree[serial], self.history.fixed_path(serial, self.start, self.end)
            replaced = self.history.was_replaced(serial, self.start, self.end)
            if not found and (len(states) == 1 or not self.is_listed(serial) and (path or not replaced)):
                yield f"lost: f{serial} is neither there nor excused"
            if len(found) > 1 and not replaced:
                yield f"doubled: f{serial} is at {[file.path for file in found]}"
            if path and not replaced and any(file.path != path for file in found):
                yield f"misplaced: {path} is at {found[0].path}"
        for file in self.files:
            states = self.history.states(file.serial, self.start, self.end)
            if not any(change["version"] == file.version and change["change"] != "delete" for change in states) and (
                    len(states) == 1 or not self.is_listed(file.serial)):
                yield f"stale: {file.path} had changed or gone before the run"

    def check_copies(self, last: "Files") -> Iterator[str]:
        """What the last night had, also in ~lost, and lives, has a copy that is no older."""
        newest = {file.serial: file.version for file in sorted(self.files, key=lambda file: file.version)}
        lost = {file.serial: [file] for file in sorted(last.files, key=lambda file: -file.version)}
        for serial, states in self.living(last.start):
            had = last.in_tree[serial] or lost.get(serial)
            if had and not self.history.was_replaced(serial, 0, self.end):
                self.counts["last copies judged"] += 1
                if newest.get(serial, -1) < had[0].version:
                    yield f"last copy: the night before had {had[0]}"
            if len(self.history.states(serial, 0, self.end)) == 1 and len(self.in_tree[serial]) > 1:
                yield f"doubled: f{serial} is at {[file.path for file in self.in_tree[serial]]}"

    def check_project(self, row: Line) -> Iterator[str]:
        if not row["path"] or not row["saved"]:
            return
        since, project = seconds(row["saved"]), row["path"]
        self.counts["rows proved" if row["proved"] else "rows saved"] += 1
        failed = [line["path"] for line in self.skipped if line["reason"] in ("unlisted", "lookup_failed")
                  or line["reason"] == "unreadable"]
        for serial, states in self.living(since):
            path = self.history.fixed_path(serial, since, self.end)
            if len(states) > 1 or not (path or row["proved"] and not failed):
                continue
            if not self.history.stayed_in(serial, project, since, self.end):
                continue
            self.counts["files judged by a row"] += 1
            found = [file for file in self.in_tree[serial] if path in (None, file.path)]
            if [file.version for file in found] != [states[0]["version"]] and not (
                    self.is_listed(serial) or any(lies_in(path or "", above) for above in failed)):
                yield f"project: {project} is {row['state']} as of {row['saved']}, and lacks {path or f'f{serial}'}"
        files = sum(lies_in(file.path, project) for file in self.files)
        if self.complete and self.skipped == [] and files != row["files"]:
            yield f"sums: {project} has {files} files, and its row says {row['files']}"
