"""Holds what a restore of `storm_targets.py` has left in its target against its snapshot and the users' work there."""

from typing import TYPE_CHECKING, Any, Iterator

from programs import Line
from storm_files import LOST, lies_in
from storm_targets import FIRST_STRANGER
from storm_users import Found

if TYPE_CHECKING:
    from storm_check import Checker


def by_path(rows: list[list[Any]]) -> dict[str, Found]:
    return {file.path: file for file in (Found(*row) for row in rows)}


class Target:
    def __init__(self, checker: "Checker", line: Line) -> None:
        self.line, self.counts = line, checker.counts
        self.last = checker.numbered[line["requests"][-1]]
        self.snapshot = checker.snapshots[name := self.last["snapshot"]]
        self.erasable = checker.erasable(self.last, self.snapshot["source"])
        first = next((each["files"] for each in checker.of["restored"]
                      if checker.numbered[each["request"]]["snapshot"] == name), None)
        self.is_known = first is not None and self.last["code"] in (0, 3)
        self.saved = {path: file for path, file in by_path(first or []).items() if not lies_in(path, LOST)}
        self.before, self.files = by_path(line["before"]), by_path(line["files"])
        self.edits = {edit["path"]: edit for edit in line["edits"]}
        self.remarks = [each for each in self.last["lines"] if each["type"] == "remark"]
        self.kept = [each["path"] for each in self.remarks if each["kind"] == "kept"]
        self.has_lost_scratch = line["kind_of"] == "disk" and any(
            lost["host"] == self.last["host"] and checker.numbered[line["requests"][0]]["began"] < lost["at"]
            < self.last["began"] for lost in checker.of["cache lost"])

    def check_glimpses(self) -> Iterator[str]:
        """A new directory comes into sight with all of its files, whole. A restore in order that starts anew cannot
        know that the directory above is its own, and fills that in sight."""
        may_be_early = "--in-order" in self.last["words"] and self.has_lost_scratch
        for project, rows in self.line["glimpses"].items():
            self.counts["projects read as they came into sight"] += 1
            wanted = {file for path, file in self.saved.items() if lies_in(path, project)}
            seen = set(by_path(rows).values())
            amiss = seen - wanted if may_be_early else seen ^ wanted
            if differing := [file for file in amiss if file.serial not in self.erasable]:
                yield f"in sight: {project} came with {len(differing)} files amiss, such as {min(differing)}"

    def check_edits(self) -> Iterator[str]:
        """A repeat that comes after the end is a new restore, for which the earlier edits are old."""
        for path, edit in self.edits.items():
            if edit.get("run", "") in ("", self.line["last_run"]):
                self.counts["edits during a restore"] += 1
                if not any((file.serial, file.version) == (edit["serial"], edit["version"])
                           for name, file in self.files.items() if name.partition(".sheaf-kept-")[0] == path):
                    yield f"user's work: {path} was written after the restore began, and is {self.files.get(path)}"

    def is_excused(self, path: str) -> bool:
        """By a remark, and only if users have changed something."""
        return bool(self.edits) and any(lies_in(path, above) for above in self.kept)

    def check_saved(self) -> Iterator[str]:
        for path, file in self.saved.items():
            self.counts["files judged in a target"] += 1
            if self.files.get(path) != file and not (
                    file.serial in self.erasable or path in self.edits or self.is_excused(path)):
                yield f"target: {file} was saved, and the target has {self.files.get(path)}"
        rounds = self.snapshot["source"] == "disk" and self.line["kind_of"] != "disk"  # simfs keeps whole seconds
        odd = [each for each in self.remarks if each["kind"] in ("inexact", "not_found")
               and not (rounds and each["cause"] == "mtime")]
        if odd and not self.edits:
            yield f"target: {odd[0]}, though no user was there"
        if self.snapshot["verdict"] == "complete" and (self.last["code"] == 3) != bool(self.remarks):
            yield f"target: the restore exits with {self.last['code']}, and has {len(self.remarks)} remarks"
        if self.line["left"]:
            yield f"target: {self.line['left']} is left"

    def strangers(self) -> list[str]:
        """What was there before, is not in the snapshot, and no user has touched."""
        return sorted(self.before.keys() - self.saved.keys() - self.edits.keys())

    def check_strangers(self) -> Iterator[str]:
        for path in self.files.keys() - self.saved.keys() - self.before.keys() - self.edits.keys():
            if path.partition(".sheaf-kept-")[0] not in self.edits:
                yield f"target: {path} has come from nowhere"
        if self.before and [Found(*row)[1:3] for row in self.line["beside"]] != [(FIRST_STRANGER, 0)]:
            yield f"removed: the directory behind a link now has {self.line['beside']}"
        for path in self.strangers():
            self.counts["names that a restore must spare"] += 1
            if self.files.get(path) != self.before[path]:
                yield f"removed: {path} was to be spared"

    def findings(self) -> Iterator[str]:
        self.counts[f"restores with jobs to a {self.line['kind_of']}"] += 1
        self.counts["repeats of those"] += len(self.line["requests"]) - 1
        yield from self.check_edits()
        if self.is_known:
            yield from (*self.check_glimpses(), *self.check_saved(), *self.check_strangers())
        elif self.last["code"] not in (0, 3) and "forgotten" not in self.last["said"]:
            yield f"stuck: {len(self.line['requests'])} tries did not end the restore"


def check_targets(checker: "Checker") -> Iterator[str]:
    for line in checker.of["target"]:
        yield from (f"{text} (request {line['requests'][-1]}, to a {line['kind_of']})"
                    for text in Target(checker, line).findings())
