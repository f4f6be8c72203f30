#!/usr/bin/env python3
"""Checks the record of one run, as record.py wrote it on every machine, against the promises.

Whether the snapshot holds the right entries is for `simfs judge` to say. A machine that was lost for
good is noted in the record as {"at": TIME, "type": "fault", "fault": "lose-machine", "job": "HOST-"}.
"""

import argparse
import json
import math
import sys
from collections.abc import Iterator
from pathlib import Path

from record import Line

RECOVERY_SECONDS = 10
CLOCK_SLACK_SECONDS = 0.25  # between the recorders of different machines
EXIT_CODES = {"complete": 0, "partial": 3, "incomplete": 4}


def of(record: list[Line], kind: str) -> list[Line]:
    return [line for line in record if line["type"] == kind]


def open_statuses(record: list[Line]) -> list[Line]:
    return [line for line in of(record, "status") if line["run"]]


def lost_acknowledgements(record: list[Line]) -> Iterator[str]:
    statuses = open_statuses(record)
    claims = of(record, "checkpoint") + statuses
    for status in statuses:
        before = [claim["saved"] for claim in claims if claim["at"] < status["asked"] - CLOCK_SLACK_SECONDS]
        if status["saved"] < max(before, default=0):
            yield f"{max(before)} files were acknowledged, but at {status['at']} status says {status['saved']}"
    if len({status["run"] for status in statuses}) > 1:
        yield "the run started over"


def early_successes(record: list[Line]) -> Iterator[str]:
    successes = [line["at"] for line in of(record, "summary") if line["verdict"] != "incomplete"]
    successes += [line["at"] for line in of(record, "left") if line["finished"]]
    for status in open_statuses(record):
        if status["verdict"] != "incomplete":
            yield f"at {status['at']} an open run is called {status['verdict']}"
        if status["shards_open"] or status["phase"] != "publish":
            if status["run"] in (status["snapshots"] or []):
                yield f"at {status['at']} the snapshot is listed with work left"
            if any(at < status["asked"] - CLOCK_SLACK_SECONDS for at in successes):
                yield f"at {status['at']} work is left, after a command reported the end"


def bad_endings(record: list[Line]) -> Iterator[str]:
    for line in of(record, "error"):
        yield f"{line['file']}: {line['message']}"
    verdicts = {}
    was_stopped = any(line["verdict"] == "incomplete" for line in of(record, "summary"))
    of_join = (0, 4) if was_stopped else (0,)
    for line in record:
        if line["type"] == "summary":
            verdicts[line["file"]] = line["verdict"]
        elif line["type"] == "exit":
            allowed = of_join if line["command"] == "join" else (EXIT_CODES.get(verdicts.pop(line["file"], "")),)
            if line["code"] not in allowed:
                yield f"{line['file']}: {line['command']} ended with exit code {line['code']}"
    ends = of(record, "snapshot") or of(record, "summary")
    if not ends or ends[-1]["verdict"] != "complete":
        yield "the run did not end complete"
    for snapshot in of(record, "snapshot"):
        for summary in of(record, "summary"):
            if summary["snapshot"] == snapshot["id"] and summary["verdict"] != "incomplete":
                if any(summary[key] != snapshot[key] for key in ("verdict", "files", "directories", "skipped")):
                    yield "the summary and the listed snapshot differ"


def released(record: list[Line], fault: Line) -> float:
    """When status first showed the lost job as neither the lead nor an owner, and none of its shards waiting."""
    held = set()
    for status in of(record, "status"):
        owned = {shard for shard, job in status["shards"].items() if job.startswith(fault["job"])}
        held |= owned
        waiting = owned or any(status["shards"].get(shard) == "" for shard in held)
        # An answer that the run is closed holds for later too, whenever it was asked for.
        current = status["asked" if status["run"] else "at"] > fault["at"]
        if current and not waiting and not (status.get("lead") or "").startswith(fault["job"]):
            return float(status["at"])
    return math.inf


def next_line(record: list[Line], kind: str, after: Line, same: str) -> float:
    later = (line for line in of(record, kind) if line["at"] > after["at"] and line[same] == after[same])
    return next((float(line["at"]) for line in later), math.inf)


def first_commit(record: list[Line], takeover: Line, fault: Line) -> float:
    """When the successor's first checkpoint showed. Status counts too: whoever prints those may be paused."""
    later = (line for line in open_statuses(record) if line["asked"] > takeover["at"])
    owners = ((float(line["at"]), line["shards"].get(takeover["shard"])) for line in later)
    shown = next((at for at, job in owners if job and not job.startswith(fault["job"])), math.inf)
    # A speculative copy that wins has its checkpoint in the same instant as its takeover.
    after = record[record.index(takeover):]
    commits = (float(line["at"]) for line in of(after, "checkpoint") if line["shard"] == takeover["shard"])
    return min(shown, next(commits, math.inf))


def is_newer(record: list[Line], takeover: Line, fault: Line) -> bool:
    """Whether status showed, after the fault, that the shard did not exist yet. Then a later fault cost it."""
    between = (line for line in open_statuses(record) if fault["at"] < line["asked"] and line["at"] < takeover["at"])
    return any(takeover["shard"] not in status["shards"] for status in between)


def recovery(record: list[Line], fault: Line) -> float:
    """Seconds until the fault's walker, or its job's shards and role, had a successor."""
    if fault["fault"] == "stop-walker":
        return next_line(record, "replaced", fault, "file") - float(fault["at"])
    ends = [released(record, fault)]
    # Status names no owner for a shard without a checkpoint, so only a takeover shows that it was lost.
    for takeover in of(record, "takeover"):
        if 0 < takeover["at"] - fault["at"] < RECOVERY_SECONDS:
            if takeover["job"].startswith(fault["job"]) or not (takeover["job"] or is_newer(record, takeover, fault)):
                ends.append(first_commit(record, takeover, fault))
    return max(ends) - float(fault["at"])


def check(record: list[Line]) -> Line:
    findings = [*lost_acknowledgements(record), *early_successes(record), *bad_endings(record)]
    if of(record, "snapshot") and not open_statuses(record):
        findings.append("the run was never seen open, so nothing was checked")
    recoveries = []
    for fault in of(record, "fault"):
        if fault["fault"] in ("stop-walker", "kill-lead", "lose-machine"):
            seconds = recovery(record, fault)
            name = f"{fault['fault']} {fault.get('phase', '')}".strip()
            recoveries.append([name, round(seconds, 1) if seconds < math.inf else None])
            if seconds > RECOVERY_SECONDS:
                findings.append(f"{name} at {fault['at']}: no successor within {RECOVERY_SECONDS} s")
    counts = {kind: len(of(record, kind)) for kind in ("checkpoint", "status", "takeover", "fault")}
    return {"passed": not findings, **counts, "recoveries": recoveries, "findings": findings}


def read(paths: list[Path]) -> list[Line]:
    """A last line without its end is that of a recorder that was killed."""
    lines: list[Line] = [
        {**json.loads(text), "file": path.name} for path in paths for text in path.read_text().split("\n")[:-1]
    ]
    return sorted(lines, key=lambda line: float(line["at"]))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    result = check(read(parser.parse_args().files))
    print(json.dumps(result))
    return 0 if result["passed"] else 1


if __name__ == "__main__":
    sys.exit(main())
