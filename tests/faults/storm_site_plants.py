"""More faults to plant, as in `storm_plants.py`: in targets, in reports, and in how long a night waits."""

from typing import TYPE_CHECKING, Any, Callable

from programs import Line
from storm_plants import brings
from storm_reports import summary_of
from storm_target_check import Target
from storm_targets import EXCLUDED
from storm_users import LINE_BYTES, Found
from storm_waits import may_be_new, night_of

if TYPE_CHECKING:
    from storm_check import Checker


def target_of(checker: "Checker", accept: Callable[[Target], Any]) -> tuple[Target, Any]:
    """The first judged one for which `accept` finds something, and that."""
    targets = (Target(checker, line) for line in checker.of["target"])
    return next((target, found) for target in targets if target.is_known and (found := accept(target)))


def take_from(target: Target, path: str) -> None:
    target.line["files"] = [row for row in target.line["files"] if row[0] != path]


def gone_strangers(target: Target) -> list[Found]:
    return [file for path, file in target.before.items() if path not in target.files and path not in target.saved]


@brings("in sight")
def show_a_project_before_its_last_file(checker: "Checker") -> None:
    target_of(checker, lambda target: not target.has_lost_scratch and target.line["glimpses"].get("p/p0"))[1].pop()


@brings("in sight")
def show_a_half_written_file(checker: "Checker") -> None:
    target_of(checker, lambda target: target.line["glimpses"].get("p/p0"))[1][0][1] = 0


@brings("target")
def leave_a_spoilt_file(checker: "Checker") -> None:
    target, spoilt = target_of(checker, lambda target: not target.edits and [
        file for path, file in target.before.items() if target.saved.get(path, file) != file
        and file.serial not in target.erasable])
    take_from(target, spoilt[0].path)
    target.line["files"].append(spoilt[0])


@brings("user's work")
def delete_what_a_user_wrote_meanwhile(checker: "Checker") -> None:
    take_from(*target_of(checker, lambda target: next(
        (path for path, edit in target.edits.items() if edit.get("run") == target.line["last_run"]), None)))


@brings("removed")
def delete_an_excluded_file(checker: "Checker") -> None:
    take_from(*target_of(checker, lambda target: next(
        (path for path in target.before if f"/{EXCLUDED}/" in path and path not in target.edits), None)))


@brings("removed")
def delete_in_an_unproved_project(checker: "Checker") -> None:
    target, _ = target_of(checker, gone_strangers)
    target.snapshot["verdict"] = "partial"
    for row in target.rows or ():
        row["proved"] = False


@brings("removed")
def delete_through_a_link(checker: "Checker") -> None:
    target_of(checker, lambda target: target.line["beside"])[1].clear()


@brings("not removed")
def leave_a_stranger(checker: "Checker") -> None:
    target, gone = target_of(checker, lambda target: target.snapshot["verdict"] == "complete" and not target.kept
                             and gone_strangers(target))
    target.line["files"].append(gone[0])


def calm_answer(checker: "Checker", command: str, number: int) -> Line:
    return [asked for asked in checker.requests(command) if asked["began"] > checker.calm][number]


def add_concern(asked: Line, kind: str) -> None:
    asked["lines"].append({"type": "concern", "kind": kind, "source": "sim", "message": "planted"})
    asked["code"] = 3


@brings("morning check")
def overlook_a_stopped_backup(checker: "Checker") -> None:
    calm_answer(checker, "status", 0).update(lines=[], code=0)


@brings("morning check")
def call_a_finished_backup_stopped(checker: "Checker") -> None:
    add_concern(calm_answer(checker, "status", 1), "stopped")


@brings("morning check")
def call_a_saved_source_unsaved(checker: "Checker") -> None:
    add_concern(calm_answer(checker, "status", 1), "unsaved")


@brings("morning check")
def overlook_a_late_project(checker: "Checker") -> None:
    asked = calm_answer(checker, "status", 1)
    for _, row in checker.answers("projects", "project"):
        row["saved"] = "2020-01-01T00:00:00Z"
    asked["lines"] = [line for line in asked["lines"] if line.get("kind") != "late"]


@brings("bill")
def bill_a_file_to_the_wrong_project(checker: "Checker") -> None:
    rows = {row.get("path"): row for row in calm_answer(checker, "stats", 0)["lines"] if row.get("source") == "sim"}
    for field in ("kept_bytes", "newest_bytes"):
        rows["p/p0"][field] -= LINE_BYTES
        rows["p/p1"][field] += LINE_BYTES


@brings("bill")
def bill_only_the_newest(checker: "Checker") -> None:
    for asked, summary in checker.answers("stats", "summary"):
        rows = [row for row in asked["lines"] if row["type"] == "project"]
        for row in rows:
            row["kept_bytes"] = row["newest_bytes"]
        summary["kept_bytes"] = sum(row["kept_bytes"] for row in rows)


@brings("bill")
def miscount_the_store(checker: "Checker") -> None:
    calm_answer(checker, "stats", 1)["stored_bytes"] += 1


@brings("deadline")
def overrun_a_deadline(checker: "Checker") -> None:
    asked = next(asked for asked in checker.requests("backup") if "--stop-at" in asked["words"]
                 and not checker.met({**asked, "ended": asked["began"] + 70}, "pause", "slow machine"))
    asked["ended"] = asked["began"] + night_of(asked) + 31


@brings("gave up")
def give_up_at_the_start(checker: "Checker") -> None:
    next(asked for asked in reversed(checker.requests("backup"))
         if asked.get("starts_in_an_outage") and not may_be_new(checker, asked)).update(code=4, lines=[])


@brings("haste")
def push_without_a_deadline(checker: "Checker") -> None:
    summary_of(next(asked for asked in checker.requests("backup") if asked["code"] == 0
                    and "--stop-at" not in asked["words"] and checker.has_own_run(asked)))["haste"] = 1


@brings("sent twice")
def complete_an_upload_twice(checker: "Checker") -> None:
    next(row for line in checker.of["uploads"] for row in line["sent"] if row[0] == "POST")[2] = 2
