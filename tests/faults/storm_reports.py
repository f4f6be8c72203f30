"""Holds what `status --check` and `stats` have said in a storm against the rest of its record."""

import collections
from typing import TYPE_CHECKING, Iterator

from programs import Line
from storm_files import lies_in, seconds
from storm_users import Found, size_of

if TYPE_CHECKING:
    from storm_check import Checker

MAX_AGE_SECONDS = 40
SOURCES = ("sim", "disk")
# No storm gives a cause for any other.
POSSIBLE_CONCERNS = {"late", "unsaved", "in_part", "failed", "stopped", "mass_change", "lock"}


def summary_of(asked: Line) -> Line:
    return next((line for line in reversed(asked["lines"]) if line["type"] == "summary"), {})


def possibly_newest(checker: "Checker", source: str, start: float, end: float) -> list[Line]:
    """Empty if the source may have had no snapshot, or one that was never listed."""
    acknowledged = max((checker.snapshots[line["snapshot"]]["sequence"]
                        for night, line in checker.answers("backup", "summary") if line["source"] == source
                        and line["snapshot"] in checker.snapshots and night["ended"] < start), default=0)
    later = {each["sequence"]: each for each in checker.snapshots.values()
             if each["source"] == source and each["sequence"] >= acknowledged}
    begun = [number for number, each in later.items() if seconds(each["finished"]) < end]
    # The next that is known bounds those that are not.
    last = min(later.keys() - set(begun), default=max(begun, default=0) + 1)
    return [later[number] for number in begun] if sorted(begun) == list(range(acknowledged, last)) else []


def states_of(checker: "Checker", snapshot: Line, due: float) -> set[str] | None:
    if not (rows := checker.told_of(snapshot["id"], "projects")):
        return None
    return {"unsaved" if not row["saved"] else "late" if seconds(row["saved"]) < due else row["state"] for row in rows}


def check_source(checker: "Checker", asked: Line, source: str, kinds: set[str]) -> Iterator[str]:
    newest = possibly_newest(checker, source, asked["began"], asked["ended"])
    # Times are cut to seconds.
    sure, likely = ([states_of(checker, each, time - MAX_AGE_SECONDS) for each in newest]
                    for time in (asked["began"] - 1, asked["ended"] + 1))
    if newest and None not in sure:
        checker.counts["morning checks held against projects"] += 1
        for kind in ("late", "unsaved", "in_part"):
            had = [kind in (states or ()) for states in (*sure, *likely)]
            is_old = any(seconds(each["time"]) < asked["ended"] + 1 - MAX_AGE_SECONDS for each in newest)
            if all(had) and kind not in kinds:
                yield f"it does not say that a project of {source} is {kind}"
            if kind in kinds and not any(had) and not (kind == "late" and is_old):
                yield f"it calls {source} {kind} without a cause"
    nights = [night for night in checker.requests("backup") if night["source"] == source]
    last = next((night for night in reversed(nights) if night["began"] < asked["ended"]), None)
    if kinds & {"stopped", "failed"} and checker.calm < asked["began"] and last and last["code"] == 0:
        yield f"it says that {source} has stopped or failed, after a complete night"
    if "stopped" in kinds and any(night["began"] + 5 < asked["began"] and asked["ended"] < night["ended"]
                                  and not checker.met(night, *checker.fault_kinds) for night in nights):
        yield f"it says that {source} has stopped, while a backup ran undisturbed"
    if not kinds & {"stopped", "failed"} and any(
            line["source"] == source and last and last["ended"] < line["at"] < asked["began"]
            for line in checker.of["abandoned"]):
        yield f"it does not say that {source} has stopped"


def check_mornings(checker: "Checker") -> Iterator[str]:
    for asked in checker.requests("status"):
        if asked["code"] not in (0, 3):
            continue
        concerns = [line for line in asked["lines"] if line["type"] == "concern"]
        checker.counts.update(f"concerns: {line['kind']}" for line in concerns)
        found = [f"it says {line['message']}" for line in concerns if line["kind"] not in POSSIBLE_CONCERNS]
        if (asked["code"] == 3) != bool(concerns):
            found.append(f"it exits with {asked['code']}, and has {len(concerns)} concerns")
        for source in SOURCES:
            kinds = {line["kind"] for line in concerns if line["source"] == source}
            found += check_source(checker, asked, source, kinds)
        yield from (f"morning check: {text} (request {asked['number']})" for text in found)


def bytes_of(files: set[Found]) -> int:
    """Two names of one version may share its bytes."""
    return sum(size_of(serial) for serial, _ in {(file.serial, file.version) for file in files})


def check_bill(checker: "Checker", asked: Line, restored: dict[str, set[Found]]) -> Iterator[str]:
    rows, summary = [line for line in asked["lines"] if line["type"] == "project"], summary_of(asked)
    if summary["kept_bytes"] != sum(row["kept_bytes"] for row in rows):
        yield "its rows do not add up"
    yield from (f"{row} has more in the newest than in all" for row in rows if row["newest_bytes"] > row["kept_bytes"])
    start, forgotten = min(asked["began"], seconds(summary["as_of"])), checker.forgotten("origin")
    for source in SOURCES:
        own = [row for row in rows if row["source"].partition(".")[0] == source]
        erasable = checker.erasable(asked, source)
        kept = {file for night, line in checker.answers("backup", "summary")
                if line["source"] == source and night["ended"] < start
                and forgotten.get(line["snapshot"], asked["ended"]) >= asked["ended"]
                for file in restored.get(line["snapshot"], ()) if file.serial not in erasable}
        if (billed := sum(row["kept_bytes"] for row in own)) < bytes_of(kept):
            yield f"it has {billed} bytes of {source}, whose kept snapshots restore {bytes_of(kept)}"
        newest = possibly_newest(checker, source, start, asked["ended"])
        if not newest or any(each["id"] not in restored or each["verdict"] != "complete" for each in newest):
            continue
        checker.counts["bills held against a restore"] += 1
        told = collections.Counter({row["path"]: row["newest_bytes"] for row in own if row["source"] == source})
        for project in sorted({*told, *(f"p/p{number}" for number in range(6))} - {""}):
            files = [{file for file in restored[each["id"]] if lies_in(file.path, project)} for each in newest]
            if not any(bytes_of({file for file in each if file.serial not in erasable}) <= told[project]
                       <= bytes_of(each) for each in files):
                yield f"{project} of {source} has {told[project]} newest bytes, and restores {[*map(bytes_of, files)]}"


def check_bills(checker: "Checker") -> Iterator[str]:
    restored = {checker.numbered[line["request"]]["snapshot"]: {Found(*row) for row in line["files"]}
                for line in reversed(checker.of["restored"])}
    for asked in checker.requests("stats"):
        if asked["code"] == 0 and "--by" in asked["words"]:
            yield from (f"bill: {text} (request {asked['number']})" for text in check_bill(checker, asked, restored))
        elif "stored_bytes" in asked and asked["stored_bytes"] != (told := summary_of(asked).get("stored_bytes")):
            yield f"bill: the store has {asked['stored_bytes']} bytes, and `stats` says {told}"
