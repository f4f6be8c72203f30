"""More faults to plant, as in `storm_plants.py`: in targets, and in how long a night waits."""

from typing import TYPE_CHECKING, Any, Callable

from storm_plants import brings
from storm_target_check import Target
from storm_waits import may_be_new, night_of, summary_of

if TYPE_CHECKING:
    from storm_check import Checker


def target_of(checker: "Checker", accept: Callable[[Target], Any]) -> tuple[Target, Any]:
    """The first judged one for which `accept` finds something, and that."""
    targets = (Target(checker, line) for line in checker.of["target"])
    return next((target, found) for target in targets if target.is_known and (found := accept(target)))


def take_from(target: Target, path: str) -> None:
    target.line["files"] = [row for row in target.line["files"] if row[0] != path]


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
def delete_a_stranger(checker: "Checker") -> None:
    take_from(*target_of(checker, lambda target: next(iter(target.strangers()), None)))


@brings("removed")
def delete_through_a_link(checker: "Checker") -> None:
    target_of(checker, lambda target: target.line["beside"])[1].clear()


@brings("deadline")
def overrun_a_deadline(checker: "Checker") -> None:
    asked = next(asked for asked in checker.requests("backup") if "--stop-at" in asked["words"]
                 and not checker.met({**asked, "ended": asked["began"] + 70}, "pause", "slow machine"))
    asked["ended"] = asked["began"] + night_of(asked) + 31


@brings("gave up")
def give_up_at_the_start(checker: "Checker") -> None:
    next(asked for asked in reversed(checker.requests("backup"))
         if asked.get("starts_in_an_outage") and not may_be_new(checker, asked) and not asked["struck"]
         and not checker.met(asked, "ledger", "abort")).update(code=4, lines=[])


@brings("haste")
def push_without_a_deadline(checker: "Checker") -> None:
    summary_of(next(asked for asked in checker.requests("backup") if asked["code"] == 0
                    and "--stop-at" not in asked["words"] and checker.has_own_run(asked)))["haste"] = 1


@brings("sent twice")
def complete_an_upload_twice(checker: "Checker") -> None:
    next(row for line in checker.of["uploads"] for row in line["sent"] if row[0] == "POST")[2] = 2
