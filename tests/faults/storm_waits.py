"""Holds a storm's record against the promises about waiting: deadlines, servers that are away, and late requests."""

from typing import TYPE_CHECKING, Iterator

from programs import Line

if TYPE_CHECKING:
    from storm_check import Checker

MOST_SECONDS_LATE = 30


def summary_of(asked: Line) -> Line:
    return next((line for line in reversed(asked["lines"]) if line["type"] == "summary"), {})


def night_of(asked: Line) -> float:
    """The seconds to its deadline."""
    words = asked["words"]
    return float(words[words.index("--stop-at") + 1].rstrip("s") if "--stop-at" in words else "inf")


def may_be_new(checker: "Checker", asked: Line) -> bool:
    """Whether its machine may not remember that the servers have ever answered."""
    since = max((line["at"] for line in checker.of["cache lost"]
                 if line["host"] == asked["host"] and line["at"] < asked["ended"]), default=0)
    return not any(other["host"] == asked["host"] and since < other["began"] and other["ended"] < asked["began"]
                   and other["source"] == asked["source"] and summary_of(other).get("snapshot")
                   for other in checker.requests("backup"))


def check_night(checker: "Checker", asked: Line) -> Iterator[str]:
    took, night, summary = asked["ended"] - asked["began"], night_of(asked), summary_of(asked)
    paused = sum(fault["ended"] - fault["began"] for fault in checker.of["fault"]
                 if fault["fault"] in ("pause", "slow machine") and fault["host"] == asked["host"]
                 and fault["began"] < asked["ended"] and asked["began"] < fault["ended"])
    if took - paused > night + MOST_SECONDS_LATE:
        yield f"deadline: it took {took:.0f} s, of {night:.0f}"
    if asked["code"] == 4 and not asked["struck"] and not summary.get("snapshot"):
        checker.counts["nights that ended without a snapshot"] += 1
        if took < night - 1 and not checker.met(asked, "ledger", "abort") and not (
                may_be_new(checker, asked) and checker.met(asked, "cut", "server", "pause server", "source")):
            yield f"gave up: it ended after {took:.0f} s without a snapshot: {asked['said'].strip()[-200:]}"
    if asked.get("starts_in_an_outage"):
        checker.counts[f"nights that began in an outage, with{'' if summary.get('snapshot') else 'out'} snapshot"] += 1
    checker.counts["nights that pushed harder"] += bool(summary.get("haste"))
    may_push = night < float("inf") and "--no-greedy" not in asked["words"]
    if summary.get("haste") and not may_push and checker.has_own_run(asked):
        yield f"haste: it has pushed harder by {summary['haste']} steps"


def check_waits(checker: "Checker") -> Iterator[str]:
    for asked in checker.requests("backup"):
        yield from (f"{text} (request {asked['number']})" for text in check_night(checker, asked))
    for method, path, count in (row for line in checker.of["uploads"] for row in line["sent"]):
        checker.counts["completions" if method == "POST" else "parts that were sent again"] += (
            method == "POST" or count > 1)
        if method == "POST" and count > 1:
            yield f"sent twice: the completion of {path}"
