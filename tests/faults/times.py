#!/usr/bin/env python3
"""Compares the rounds of one series.sh with the fault-free rounds nearest to them, and prints a line for each fault.

One job of N may cost its share: N/(N-1) of the fault-free time. A lost job or a stuck walker may cost 15 s more.
A fault misses its aim if the median of its rounds does.
"""

import argparse
import json
import re
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median

import check
from record import Line

GRACE_SECONDS = {"none": 0, "lost": 15, "stuck": 15, "slow": 0, "slow-lead": 0}


@dataclass
class Round:
    number: int
    fault: str
    host: str
    seconds: float
    jobs: int
    findings: list[str]
    recoveries: list[float]


def host_of(job: str) -> str:
    return job.rpartition("-")[0]


def read_round(number: int, paths: list[Path]) -> Round:
    record = check.read([path for path in paths if path.suffix == ".json"])
    result = check.check(record)
    findings = result["findings"]
    if [path.read_text().splitlines()[-1:] for path in paths if path.suffix == ".judge"] != [["exit code 0"]]:
        findings.append("the judge did not pass it")
    note = next(line for line in check.of(record, "fault") if line["fault"] in GRACE_SECONDS)
    case, host = note["fault"], host_of(note["job"])
    healthy = {host_of(line["job"]) for line in check.of(record, "slow")} - ({host} if case != "none" else set())
    findings += [f"{other} was called slow" for other in sorted(healthy)]
    if case in ("lost", "stuck") and not result["recoveries"]:
        findings.append("the fault missed it")
    leads = [host_of(line["lead"]) for line in check.open_statuses(record) if line["lead"]]
    if case == "slow-lead" and leads[:1] != [host]:
        findings.append("the slow job was not seen to lead")
    seconds = next((line["seconds"] for line in check.of(record, "summary")), float("inf"))
    if not check.of(record, "summary"):
        findings.append("the record has no summary")
    return Round(number, case, host, seconds, len(check.of(record, "start")),
                 [f"round {number}: {finding}" for finding in findings], [pair[1] for pair in result["recoveries"]])


def share(struck: Round, healthy: list[Round]) -> float:
    nearest = min(abs(other.number - struck.number) for other in healthy)
    beside = [other for other in healthy if abs(other.number - struck.number) == nearest]
    return mean(other.seconds * other.jobs / (other.jobs - 1) for other in beside)


def compare(rounds: list[Round], healthy: list[Round]) -> Line:
    first = rounds[0]
    line: Line = {"fault": first.fault, "host": first.host, "seconds": [round(each.seconds, 1) for each in rounds]}
    findings = [finding for each in rounds for finding in each.findings]
    if first.fault != "none":
        beyond = [round(each.seconds - share(each, healthy), 1) for each in rounds]
        line |= {"beyond_share": beyond, "recoveries": [seconds for each in rounds for seconds in each.recoveries]}
        if median(beyond) > GRACE_SECONDS[first.fault]:
            findings.append(f"it cost {median(beyond):.1f} s beyond its share")
    return {"passed": not findings, **line, "findings": findings}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="the records, backupN.*")
    by_number: dict[int, list[Path]] = defaultdict(list)
    for path in parser.parse_args().files:
        by_number[int(re.findall(r"\d+", path.name)[0])].append(path)
    by_fault: dict[tuple[str, str], list[Round]] = defaultdict(list)
    for number, paths in sorted(by_number.items()):
        each = read_round(number, paths)
        by_fault[each.fault, each.host].append(each)
    healthy = next(rounds for (fault, _), rounds in by_fault.items() if fault == "none")
    lines = [compare(rounds, healthy) for rounds in by_fault.values()]
    print(*map(json.dumps, lines), sep="\n")
    return 0 if all(line["passed"] for line in lines) else 1


if __name__ == "__main__":
    sys.exit(main())
