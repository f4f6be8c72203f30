#!/usr/bin/python3
"""Holds the record of storm.py against the promises. Exit code 0: it holds; 1: findings; 2: a planted fault passed."""

import argparse
import collections
import functools
import itertools
import json
import re
import sys
from pathlib import Path
from typing import Iterator

from programs import Line
from storm_files import Files, History, seconds
from storm_plants import PLANTS
from storm_users import Found

KEPT = 3
UNREACHABLE = "out of reach|cannot use the"
NEVER = float("inf")
# The failures that the manual gives for commands that run beside each other.
REFUSALS = {
    "restore": "has been forgotten",
    "erase": r"is held, and has some of it|the run (extract|backup|copy)\S* is open|the run was given up",
    "forget": r"no snapshot of \w+ yet|\.long has had a sharp fall",
}


class Checker:
    def __init__(self, record: list[Line]) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.of: dict[str, list[Line]] = collections.defaultdict(list)
        for line in record:
            self.of[line["type"]].append(line)
        self.numbered = {asked["number"]: asked for asked in self.of["request"]}
        self.histories = {source: History([line for line in self.of["change"] if line["source"] == source])
                          for source in {line["source"] for line in self.of["change"]}}
        # A vault numbers its snapshots anew, so the origin has the last word.
        self.snapshots = {line["id"]: line for repo in ("vault", "origin") for command in ("snapshots", "forget")
                          for _, line in self.answers(command, "snapshot", repo)}
        self.calm = min((line["at"] for line in self.of["calm"]), default=NEVER)
        self.only: Line | None = None  # the snapshot in which a fault is planted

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

    def may_fail(self, asked: Line) -> bool:
        said, command = asked["said"], asked["words"][0]
        if "anew: repeat the command" in said:
            return any(erasure["began"] < asked["ended"] and asked["began"] < erasure["ended"]
                       for erasure in self.requests("erase", asked["repo"]))
        return bool(asked.get("unchecked") or command in REFUSALS and re.search(REFUSALS[command], said)
                    or self.met(asked, "ledger") and ("ledger" in said or command == "join")
                    or self.met(asked, "abort") and "abort" in said
                    or self.met(asked, "cut", "server", "pause server", "pause") and re.search(UNREACHABLE, said))

    def endings(self) -> Iterator[str]:
        for asked in self.of["request"]:
            command, code, who = asked["words"][0], asked["code"], f"request {asked['number']} ({asked['words'][0]})"
            self.counts[f"{command} {'killed' if code < 0 else code}"] += 1
            summary: Line = next((line for line in reversed(asked["lines"]) if line["type"] == "summary"), {})
            if asked["left"] and command != "join":
                yield f"stuck: {who} did not end"
            elif code < 0 and not asked["struck"] and not asked["left"]:
                yield f"crash: {who} died of signal {-code}"
            elif command == "backup" and code >= 0 and (code == 0) != (summary.get("verdict") == "complete"):
                yield f"verdict: {who} exits with {code}, and is {summary.get('verdict')}"
            elif any(summary.get(kind) for kind in ("damaged", "failed", "unread", "overwritten")) or (
                    command == "check" and summary.get("problems")):
                yield f"damage: {who} says {asked['lines'][:2]}"
            elif summary.get("missed_changes"):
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

    def retention(self) -> Iterator[str]:
        """What was acknowledged stays listed as it was, also in an inventory, until the policy lets it go."""
        forgotten: dict[str, float] = {}  # the earliest time at which it may have gone
        expiries = {name: self.expiry(snapshot) for name, snapshot in self.snapshots.items()}
        for asked in self.requests("forget"):
            told = {line["id"]: line["action"] for line in asked["lines"] if line["type"] == "snapshot"}
            for name, expiry in expiries.items():
                is_due = expiry < asked["ended"]
                if told.get(name) == "forget" and not is_due and not asked.get("unchecked"):
                    yield f"retention: request {asked['number']} forgets {name}, one of the last {KEPT}"
                if told.get(name) == "forget" or name not in told and is_due and asked["code"] != 0:
                    forgotten.setdefault(name, asked["began"])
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
        arrived: set[str] = set()
        for asked, listed in self.listings("vault"):
            if arrived - listed.keys():
                yield f"vault: request {asked['number']} lacks {sorted(arrived - listed.keys())}"
            # Release 0.4.0 noted no time of arrival, so only the policy keeps what it has copied.
            arrived = set(listed) - {name for line in self.of["upgraded"] for name in line["copied"]}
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
        return next(([line for line in asked["lines"] if "path" in line] for asked in self.requests(command)
                     if asked["snapshot"] == snapshot and asked["code"] in (0, 3)), None)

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
                          self.erasable(asked, source), self.told_of(snapshot["id"], "skipped"), self.counts)
            began = self.numbered[asked["lock"]]["began"] if asked.get("lock") else restored["began"]
            erased = {serial for line in self.of["erased"] for serial in line["serials"]
                      if (line["repo"], line["source"]) == (asked["repo"], source) and line["at"] < began}
            found = [*files.check_bytes(erased)]
            if earlier := first.get((source, snapshot["started"])):
                found += files.check_equal(earlier, bool(is_extract))
            elif is_extract:  # its snapshot was never restored
                first[source, snapshot["started"]] = files
            else:
                first[source, snapshot["started"]] = by_sequence[source, snapshot["sequence"]] = files
                found += files.check_night(by_sequence.get((source, snapshot["sequence"] - 1)),
                                           self.last_start(source, snapshot["sequence"] - 1, "complete"),
                                           self.told_of(snapshot["id"], "projects") or [])
            yield from (f"{text} (request {asked['number']}: {snapshot['id']} of {snapshot['source']}, {place})"
                        for text in found)

    def findings(self) -> Iterator[str]:
        self.counts.update(f"faults: {line['fault']}" for line in self.of["fault"])
        self.counts.update({kind: len(self.of[kind]) for kind in ("fault", "change", "erased")})
        return itertools.chain(self.endings(), self.retention(), self.outages(), self.vault(), self.restores())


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
