#!/usr/bin/python3
"""Holds the record of storm.py against the promises. Exit code 0: it holds; 1: findings; 2: a planted fault passed."""

import argparse
import collections
import functools
import itertools
import json
import re
import sys
from operator import itemgetter
from pathlib import Path
from typing import Iterator

import storm_site_plants  # noqa: F401 (it adds to PLANTS)
from programs import Line
from storm_files import Files, History, lies_in, seconds, start_of
from storm_plants import PLANTS
from storm_target_check import check_targets
from storm_users import Found
from storm_waits import check_waits, night_of, summary_of

KEPT = 3
LOST_LEDGER = "rebuild-ledger`|rebuilding the ledger|ledger has lost the run|ledger.* is no longer the directory"
NEVER = float("inf")


def overlap(one: Line, other: Line) -> bool:
    return bool(one["began"] < other["ended"] and other["began"] < one["ended"])


def has_concluded(asked: Line) -> bool:
    return asked["code"] in (0, 3) or any(line["type"] == "summary" and line.get("snapshot")
                                          for line in asked["lines"] if asked["words"][0] == "backup")


def has_ended(asked: Line) -> bool:
    """A deadline or a signal can come between a backup's publishing and its end. Its summary then has no stages."""
    if asked["words"][0] != "backup" or not has_concluded(asked):
        return has_concluded(asked)
    was_cut = asked["struck"] or asked["ended"] - asked["began"] >= night_of(asked)
    return not was_cut or all(line.get("stages") != 0 for line in asked["lines"] if line["type"] == "summary")


def may_be_open(attempts: list[Line], during: Line) -> bool:
    """Whether one of these requests for a run was at work, or the last before had left it unfinished."""
    begun = sorted((asked for asked in attempts if asked["began"] < during["ended"]), key=itemgetter("ended"))
    return bool(begun) and (overlap(begun[-1], during) or not has_ended(begun[-1]))


class Checker:
    def __init__(self, record: list[Line]) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.of: dict[str, list[Line]] = collections.defaultdict(list)
        for line in record:
            self.of[line["type"]].append(line)
        self.numbered = {asked["number"]: asked for asked in self.of["request"]}
        # A vault numbers its snapshots anew, so the origin has the last word.
        self.snapshots = {line["id"]: line for repo in ("vault", "origin") for command in ("snapshots", "forget")
                          for _, line in self.answers(command, "snapshot", repo)}
        changes = [self.as_owed(line) for line in self.of["change"]]
        self.unlogged = [change for change in changes if change.get("unlogged")]
        self.histories = {source: History([line for line in changes if line["source"] == source])
                          for source in {line["source"] for line in changes}}
        self.calm = min((line["at"] for line in self.of["calm"]), default=NEVER)
        self.fault_kinds = {fault["fault"] for fault in self.of["fault"]}
        self.only: Line | None = None  # the snapshot in which a fault is planted

    def as_owed(self, change: Line) -> Line:
        """A change without a record counts as under way until a night says that it has looked at everything since."""
        if not change.get("unlogged"):
            return change
        starts = [start_of(self.snapshots[line["snapshot"]]) for _, line in self.answers("backup", "summary")
                  if line["source"] == change["source"] and line["snapshot"] in self.snapshots
                  and line.get("oldest_look") and seconds(line["oldest_look"]) > change["ended"]]
        return {**change, "ended": max(change["ended"], min(starts, default=NEVER) - 1e-3)}

    def may_find_misses(self, asked: Line, summary: Line) -> bool:
        """Whether a change without a record may still have been waiting as the night began."""
        snapshot = self.snapshots.get(summary["snapshot"])
        since = start_of(snapshot) - 1 if snapshot else 0
        return summary["source"] == "sim" and any(
            change["began"] < asked["ended"] and change["ended"] > since for change in self.unlogged)

    @functools.lru_cache(32)
    def requests(self, command: str, repo: str = "origin") -> list[Line]:
        return [asked for asked in self.of["request"] if (asked["words"][0], asked["repo"]) == (command, repo)]

    def answers(self, command: str, kind: str, repo: str = "origin") -> list[tuple[Line, Line]]:
        return [(asked, line) for asked in self.requests(command, repo) for line in asked["lines"]
                if line["type"] == kind]

    @functools.lru_cache(2)
    def listings(self, repo: str) -> list[tuple[Line, dict[str, Line]]]:
        return [(asked, {line["id"]: line for line in asked["lines"] if line["type"] == "snapshot"})
                for asked in self.requests("snapshots", repo) if asked["code"] == 0]

    def met(self, asked: Line, *kinds: str) -> bool:
        """Whether such a fault fell into it. A server takes some seconds to answer again."""
        return any(fault["fault"] in kinds and fault["began"] < asked["ended"] and asked["began"] < fault["ended"] + 5
                   for fault in self.of["fault"])

    def has_own_run(self, night: Line) -> bool:
        earlier = [other for other in self.requests("backup")
                   if other["source"] == night["source"] and other["ended"] < night["began"]]
        return not may_be_open(earlier, night)

    def attempts(self, kind: str, erasure: Line) -> list[Line]:
        """The requests for a run that is in an erasure's way. Only a copy writes to the vault."""
        if (kind == "copy") != (erasure["repo"] == "vault"):
            return []
        return [asked for asked in self.requests("forget" if kind == "extract" else kind)
                if asked.get("source") in (None, erasure["source"])]

    def may_be_held(self, name: str, erasure: Line) -> bool:
        by_target: dict[str, list[Line]] = collections.defaultdict(list)
        for asked in self.requests("restore", erasure["repo"]):
            by_target[asked["words"][2]] += [asked] * (asked["snapshot"] == name)
        alarms = [asked for asked, line in self.answers("copy", "alarm") if line["snapshot"] == name]
        return bool(alarms and erasure["repo"] == "vault") or any(
            may_be_open(each, erasure) for each in [*by_target.values(), self.attempts("extract", erasure)])

    def file_counts(self, name: str) -> set[int]:
        """An erasure lowers it."""
        return {line["files"] for command in ("snapshots", "forget") for _, line in self.answers(command, "snapshot")
                if line["id"] == name}

    def has_cause_to_refuse(self, asked: Line) -> bool:
        """Whether it is a failure that the manual gives for commands beside each other, and the record bears it out."""
        def says(command: str, pattern: str) -> re.Match[str] | None:
            return re.search(pattern, asked["said"]) if asked["words"][0] == command else None

        if "anew: repeat the command" in asked["said"]:
            return any(overlap(erasure, asked) for erasure in self.requests("erase", asked["repo"]))
        if says("restore", "has been forgotten") or says("skipped", "has been forgotten"):
            return bool(self.forgotten(asked["repo"]).get(asked["snapshot"], NEVER) < asked["ended"])
        if found := says("join", r"snapshot (\w+) has been forgotten"):
            return bool(self.forgotten("origin").get(found[1], NEVER) < asked["ended"])
        if says("join", "the run was aborted") and "--scratch" in asked["words"]:
            return any("--scratch" in abort["words"] and overlap(abort, asked) for abort in self.requests("abort"))
        if found := says("erase", r"snapshot (\w+) is held, and has some of it"):
            return self.may_be_held(found[1], asked)
        if found := says("erase", r"the run (extract|backup|copy)\S* is open"):
            return may_be_open(self.attempts(found[1], asked), asked)
        if says("erase", "the run was lost, or given up"):
            return self.met(asked, "ledger") or any(
                overlap(other, asked) for kind in ("extract", "backup", "copy") for other in self.attempts(kind, asked))
        if found := says("forget", r"\.long has had a sharp fall, from (\d+) in snapshot (\w+) to (\d+) in (\w+)"):
            before, after = int(found[1]), int(found[3])
            return before > 2 * after and before in self.file_counts(found[2]) and after in self.file_counts(found[4])
        if found := says("forget", r"nothing of (\w+) is forgotten, since in its newest snapshot the pattern"):
            # The first nights may have been kept from the projects.
            return not any(night["source"] == found[1] and night["code"] == 0 and night["ended"] < asked["began"]
                           for night in self.requests("backup"))
        if found := says("forget", r"no snapshot of (\w+)"):
            return not any(night["source"] == found[1] and has_concluded(night) and night["ended"] < asked["began"]
                           for night in self.requests("backup"))
        return False

    def may_guess(self, pull: Line) -> bool:
        """Whether the vault has erased something that its origin may still have had."""
        return any(erasure["began"] < pull["ended"] and not any(
            (line["repo"], line["serials"]) == ("origin", erasure["serials"]) and line["at"] < erasure["began"]
            for line in self.of["erased"]) for erasure in self.requests("erase", "vault"))

    def may_fail(self, asked: Line) -> bool:
        said = asked["said"]
        return bool(asked.get("unchecked") or self.has_cause_to_refuse(asked)
                    or self.met(asked, "ledger") and re.search(LOST_LEDGER, said)
                    or self.met(asked, "abort") and "abort" in said)

    def endings(self) -> Iterator[str]:
        for asked in self.of["request"]:
            command, code, who = asked["words"][0], asked["code"], f"request {asked['number']} ({asked['words'][0]})"
            self.counts[f"{command} {'killed' if code < 0 else code}"] += 1
            summary = summary_of(asked)
            self.counts["nights with a sweep beside them"] += bool(asked.get("sweeps_beside"))
            self.counts["unlogged changes that a sweep found"] += summary.get("missed_changes") or 0
            if asked["left"] and command != "join":
                yield f"stuck: {who} did not end"
            elif code < 0 and not asked["struck"] and not asked["left"]:
                yield f"crash: {who} died of signal {-code}"
            elif command == "backup" and code >= 0 and (code == 0) != (
                    summary.get("verdict") == "complete" and not summary.get("missed_changes_left")):
                yield f"verdict: {who} exits with {code}, and is {summary.get('verdict')}"
            elif command == "copy" and code in (0, 3) and (code == 0) != (summary.get("verdict") == "complete"):
                yield f"verdict: {who} exits with {code}, and is {summary.get('verdict')}"
            elif "a pull has chosen" in asked["said"] and (code == 0 or not self.may_guess(asked)):
                yield f"verdict: {who} exits with {code}, and has guessed what to leave out"
            elif any(summary.get(kind) for kind in ("damaged", "failed", "unread", "overwritten")) or (
                    command == "check" and summary.get("problems")):
                yield f"damage: {who} says {asked['lines'][:2]}"
            elif summary.get("missed_changes") and not self.may_find_misses(asked, summary):
                yield f"missed: {who} says that the log left out {summary['missed_changes']} changes"
            elif code in (1, 2) and not self.may_fail(asked) or (
                    code == 4 and command != "backup" and asked["began"] > self.calm):
                yield f"failure: {who} exits with {code}: {asked['said'].strip()[-300:]}"
        yield from (f"stuck: no night of {line['source']} is complete after the faults"
                    for line in self.of["recovered"] if line["code"])
        yield from (f"tape: these were read while offline: {line['read']}" for line in self.of["tape"] if line["read"])
        yield from (f"the storm itself: {line['error']}" for line in self.of["broken"])

    def expiry(self, snapshot: Line) -> float:
        newer = sorted(seconds(other["finished"]) for other in self.snapshots.values()
                       if other["source"] == snapshot["source"] and other["sequence"] > snapshot["sequence"])
        return newer[KEPT - 1] if len(newer) >= KEPT else NEVER

    @functools.lru_cache(2)
    def forgotten(self, repo: str) -> dict[str, float]:
        """The earliest time at which each snapshot may have gone. A `forget` that fails may not tell."""
        times: dict[str, float] = {}
        expiries = {name: self.expiry(snapshot) for name, snapshot in self.snapshots.items()} if repo == "origin" else {
            name: line["at"] for line in self.of["upgraded"] for name in line["copied"]}
        for asked in self.requests("forget", repo):
            told = {line["id"]: line["action"] for line in asked["lines"] if line["type"] == "snapshot"}
            for name, expiry in expiries.items():
                if told.get(name) == "forget" or name not in told and expiry < asked["ended"] and asked["code"] != 0:
                    times.setdefault(name, asked["began"])
        return times

    def retention(self) -> Iterator[str]:
        """What was acknowledged stays listed as it was, also in an inventory, until the policy lets it go."""
        forgotten = self.forgotten("origin")
        for asked, line in self.answers("forget", "snapshot"):
            if line["action"] == "forget" and self.expiry(line) >= asked["ended"] and not asked.get("unchecked"):
                yield f"retention: request {asked['number']} forgets {line['id']}, one of the last {KEPT}"
        for asked, listed in self.listings("origin"):
            when = self.numbered[asked["lock"]] if asked.get("lock") else asked
            for night, summary in self.answers("backup", "summary"):
                if not (name := summary["snapshot"]) or night["ended"] > when["began"]:
                    continue
                if name not in listed and forgotten.get(name, NEVER) > when["ended"]:
                    yield f"unlisted: request {asked['number']} lacks the acknowledged {name}"
                elif name in listed and listed[name]["verdict"] != summary["verdict"]:
                    yield f"verdict: {name} is listed otherwise than it was reported"

    def last_start(self, source: str, sequence: int, *verdicts: str) -> float:
        return max((seconds(each["started"]) for each in self.snapshots.values() if each["source"] == source
                    and each["sequence"] <= sequence and each["verdict"] in verdicts), default=0)

    def outages(self) -> Iterator[str]:
        """Only a dead server explains an error, and it costs a night nothing that lies on a disk."""
        for asked, summary in self.answers("backup", "summary"):
            if not summary["errors"] or not (snapshot := self.snapshots.get(summary["snapshot"])):
                continue
            self.counts["nights with a dead server"] += 1
            # A short night may not get to the errors of the one before.
            since = self.last_start("sim", snapshot["sequence"], "complete", "partial")
            if snapshot["source"] != "sim" or not self.met({**asked, "began": since}, "source"):
                yield f"excuse: {snapshot['id']} has errors, though no server was down"

    def vault(self) -> Iterator[str]:
        """No arrival leaves. Release 0.4.0 noted no time of arrival, so only the policy keeps what it has copied:
        that takes a `forget`, and a newer snapshot of the source."""
        arrived: dict[str, Line] = {}
        for asked, listed in self.listings("vault"):
            newest = {each["source"]: each["time"] for each in sorted(listed.values(), key=itemgetter("time"))}
            for name in arrived.keys() - listed.keys():
                has_newer = newest.get(arrived[name]["source"], "") > arrived[name]["time"]
                if not has_newer or self.forgotten("vault").get(name, NEVER) > asked["ended"]:
                    yield f"vault: request {asked['number']} lacks {name}"
            arrived = listed
        self.counts["snapshots in the vault"] = len(arrived)

    def erasable(self, asked: Line, source: str) -> set[int]:
        """The files that an erasure may have taken from this restore. The origin's reach no lock and no vault."""
        until = {"origin": self.numbered[asked["lock"]]["ended"] if asked.get("lock") else asked["ended"], "vault": 0}
        if asked["repo"] == "vault":
            arrival = next(each["ended"] for each, listed in self.listings("vault") if asked["snapshot"] in listed)
            until = {"origin": arrival, "vault": asked["ended"]}
        return {serial for repo in until for erasure in self.requests("erase", repo)
                if erasure["source"] == source and erasure["began"] < until[repo] for serial in erasure["serials"]}

    def told_of(self, snapshot: str, command: str) -> list[Line] | None:
        """A storm asks only once, in the repository from which it first restores the snapshot."""
        return next(([line for line in asked["lines"] if "path" in line]
                     for repo in ("origin", "vault") for asked in self.requests(command, repo)
                     if asked["snapshot"] == snapshot and asked["code"] in (0, 3)), None)

    def taken_for_deleted(self, snapshot: Line) -> set[int]:
        """The files that have moved without a record, out of a directory that a night had yet to list again, and whose
        turn has not come. That is a stated limit."""
        found, history = set(), self.histories["sim"]
        nights = [each for each in self.snapshots.values() if each["source"] == "sim" == snapshot["source"].partition(
            ".")[0] and each["started"] < snapshot["started"]]
        for move in self.unlogged:
            if move["change"] == "move" and move["began"] < seconds(snapshot["finished"]) and (
                    move["ended"] > start_of(snapshot)):
                old = history.fixed_path(move["serial"], move["began"] - 1e-3, move["began"] - 1e-3) or ""
                last = max((each["sequence"] for each in nights
                            if each["verdict"] == "complete" and seconds(each["finished"]) < move["began"]), default=0)
                if any(line["path"] not in ("", ".") and lies_in(old, line["path"])
                       for each in nights if each["sequence"] > last
                       for line in self.told_of(each["id"], "skipped") or ()):
                    found.add(move["serial"])
        return found

    def restores(self) -> Iterator[str]:
        first: dict[tuple[str, str], Files] = {}  # by source and start, which an extract shares with its snapshot
        by_sequence: dict[tuple[str, int], Files] = {}
        seen = [(self.numbered[line["request"]], line) for line in self.of["restored"]]
        for asked, restored in sorted(seen, key=lambda each: "." in self.snapshots[each[0]["snapshot"]]["source"]):
            snapshot = self.snapshots[asked["snapshot"]]
            if self.only and snapshot["started"] != self.only["started"] and (
                    snapshot["sequence"] != self.only["sequence"] - 1):
                continue
            source, _, is_extract = snapshot["source"].partition(".")
            place = "inventory" if asked.get("lock") else asked["repo"]
            self.counts[f"restores from the {place}"] += 1
            files = Files(self.histories[source], snapshot, [Found(*row) for row in restored["files"]],
                          self.erasable(asked, source), self.told_of(snapshot["id"], "skipped") or [], self.counts)
            files.taken_for_deleted = self.taken_for_deleted(snapshot)
            began = self.numbered[asked["lock"]]["began"] if asked.get("lock") else restored["began"]
            erased = {serial for line in self.of["erased"] for serial in line["serials"]
                      if (line["repo"], line["source"]) == (asked["repo"], source) and line["at"] < began}
            found = [*files.check_bytes(erased)]
            if is_extract:
                found += files.check_extract([night for (name, _), night in by_sequence.items()
                                              if name == source and night.snapshot["started"] <= snapshot["started"]])
            if earlier := first.get((source, snapshot["started"])):
                found += files.check_equal(earlier, bool(is_extract))
            elif is_extract:  # its snapshot was never restored
                first[source, snapshot["started"]] = files
            else:
                first[source, snapshot["started"]] = by_sequence[source, snapshot["sequence"]] = files
                found += files.check_night(by_sequence.get((source, snapshot["sequence"] - 1)),
                                           self.told_of(snapshot["id"], "projects") or [])
            yield from (f"{text} (request {asked['number']}: {snapshot['id']} of {snapshot['source']}, {place})"
                        for text in found)

    def findings(self) -> Iterator[str]:
        self.counts.update(f"faults: {line['fault']}" for line in self.of["fault"])
        self.counts.update({kind: len(self.of[kind]) for kind in ("fault", "change", "erased")})
        self.counts["unlogged changes owed"] = sum(change["ended"] < NEVER for change in self.unlogged)
        others = () if self.only else (check_waits(self), check_targets(self))
        return itertools.chain(self.endings(), self.retention(), self.outages(), self.vault(), *others, self.restores())


def uncaught(text: str, true: list[str]) -> Iterator[str]:
    """Each planted fault must bring a new finding of its own kind."""
    for kind, plant in PLANTS:
        checker = Checker([json.loads(line) for line in text.splitlines()])
        try:
            plant(checker)
        except StopIteration:
            print(f"{plant.__name__}: this record has no place for it")
            continue
        if not any(found.startswith(kind) and found not in true for found in checker.findings()):
            yield plant.__name__


def judge(path: Path, plants: bool) -> int:
    text = path.read_text()
    checker = Checker([json.loads(line) for line in text.splitlines()])
    findings = list(checker.findings())
    print(json.dumps(dict(sorted(checker.counts.items()))))
    print("\n".join(findings) or "the record holds")
    missed = list(uncaught(text, findings)) if plants else []
    if plants:
        print(f"planted faults that passed: {missed}" if missed else "every planted fault was caught")
    return 2 if missed else 1 if findings else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--plant", action="store_true", help="also spoil the record, and require each fault to show")
    arguments = parser.parse_args()
    sys.exit(judge(arguments.record, arguments.plant))
