"""Faults to plant in the record of a storm, each with the kind of finding that it must bring.

One raises StopIteration if the record has no place for it.
"""

import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Any, Callable

from programs import Line
from storm_files import lies_in, seconds, start_of
from storm_users import LINE_BYTES, Found, contents, inventory

if TYPE_CHECKING:
    from storm_check import Checker

Plant = Callable[["Checker"], None]
PLANTS: list[tuple[str, Plant]] = []


def brings(kind: str) -> Callable[[Plant], None]:
    return lambda plant: PLANTS.append((kind, plant))


def restore_of(checker: "Checker", accept: Callable[[Line, Line], Any]) -> tuple[list[Any], Found]:
    """The files of the first restore whose request and snapshot are accepted, less one of a quiet project; that one."""
    for line in checker.of["restored"]:
        asked = checker.numbered[line["request"]]
        quiet = [row for row in line["files"] if row[0].startswith("p/p0/") and row[3] == 0o644]
        if quiet and accept(asked, checker.snapshots[asked["snapshot"]]):
            line["files"].remove(quiet[0])
            checker.only = checker.snapshots[asked["snapshot"]]
            return line["files"], Found(*quiet[0])
    raise StopIteration


def complete(checker: "Checker") -> tuple[list[Any], Found]:
    return restore_of(checker, lambda asked, snapshot: snapshot["verdict"] == "complete"
                      and checker.told_of(snapshot["id"], "projects"))


@brings("lost")
def drop_a_file(checker: "Checker") -> None:
    complete(checker)


@brings("lost")
def drop_a_file_that_has_moved_without_a_record(checker: "Checker") -> None:
    """Out of a directory that no night has skipped."""
    _, file = restore_of(checker, lambda asked, snapshot: snapshot["source"] == "sim"
                         and snapshot["verdict"] == "complete")
    assert checker.only
    changes = checker.histories["sim"].changes[file.serial]
    changes.append({**changes[0], "change": "move", "name": "other", "began": start_of(checker.only) - 1e-3,
                    "ended": float("inf")})
    checker.unlogged.append(changes[-1])
    for asked in checker.requests("skipped") + checker.requests("skipped", "vault"):
        asked["lines"] = [line for line in asked["lines"] if not lies_in(file.path, line.get("path") or "-")]


@brings("lost")
def drop_a_moved_file_after_its_turn(checker: "Checker") -> None:
    """Out of a directory that earlier nights have skipped."""
    file = restore_of(checker, lambda asked, snapshot: (snapshot["source"], snapshot["verdict"]) == ("sim", "complete")
                      and snapshot["sequence"] > 2)[1]
    assert checker.only
    changes = checker.histories["sim"].changes[file.serial]
    changes.append({**changes[0], "change": "move", "began": (then := changes[0]["ended"] + 1), "ended": then})
    checker.unlogged.append(changes[-1])
    for asked in checker.requests("skipped"):
        if asked["snapshot"] != checker.only["id"]:
            asked["lines"].append({"type": "skipped", "path": "p/p0", "reason": "unlisted"})


@brings("project")
def drop_a_saved_projects_file(checker: "Checker") -> None:
    restore_of(checker, lambda asked, snapshot: snapshot["verdict"] != "complete" and any(
        row["path"] == "p/p0" and row["saved"] and not row["errors"] and not row["pending"]
        for row in checker.told_of(snapshot["id"], "projects") or ()))


@brings("last copy")
def drop_a_last_copy(checker: "Checker") -> None:
    whole = {(each["source"], each["sequence"] + 1) for each in checker.snapshots.values()
             if each["verdict"] == "complete" and checker.told_of(each["id"], "projects")}
    restore_of(checker, lambda asked, snapshot: snapshot["verdict"] != "complete"
               and (snapshot["source"], snapshot["sequence"]) in whole)


@brings("doubled")
def double_a_file(checker: "Checker") -> None:
    files, file = complete(checker)
    files += [file, file._replace(path=f"f{file.serial}")]


@brings("misplaced")
def move_a_file(checker: "Checker") -> None:
    files, file = complete(checker)
    files.append(file._replace(path=f"f{file.serial}"))


@brings("torn")
def tear_a_file_on_disk(checker: "Checker") -> None:
    files, file = complete(checker)
    with tempfile.TemporaryDirectory() as folder:
        (path := Path(folder, file.path)).parent.mkdir(parents=True)
        path.write_bytes(contents(file.serial, 0)[:-LINE_BYTES] + contents(file.serial, 1)[:LINE_BYTES])
        files += inventory(Path(folder))


@brings("stale")
def miss_a_write(checker: "Checker") -> None:
    files, file = complete(checker)
    files.append(file)
    for history in checker.histories.values():
        history.changes[file.serial].append({**history.changes[file.serial][0], "change": "write", "version": 1})


@brings("stale")
def sweep_past_an_unlogged_write(checker: "Checker") -> None:
    for line in checker.of["restored"]:
        snapshot = checker.snapshots[checker.numbered[line["request"]]["snapshot"]]
        owed = {change["serial"] for change in checker.unlogged if change["ended"] < start_of(snapshot)}
        if (snapshot["source"], snapshot["verdict"]) == ("sim", "complete") and (
                rows := [row for row in line["files"] if row[1] in owed and row[2] == 1]):
            rows[0][2], checker.only = 0, snapshot
            return
    raise StopIteration


@brings("missed")
def find_a_miss_that_there_never_was(checker: "Checker") -> None:
    checker.unlogged.clear()
    next(line for _, line in checker.answers("backup", "summary") if line["source"] == "sim")["missed_changes"] = 1


@brings("mode")
def close_a_quiet_file_in_a_short_night(checker: "Checker") -> None:
    files, file = restore_of(checker, lambda asked, snapshot: snapshot["verdict"] != "complete"
                             and "." not in snapshot["source"])
    files.append(file._replace(mode=0o600))


@brings("mode")
def close_and_list_a_file_that_is_written_in_an_open_directory(checker: "Checker") -> None:
    files, file = restore_of(checker, lambda asked, snapshot: (snapshot["verdict"], snapshot["proof"]) == (
        "complete", "log") and "." not in snapshot["source"] and checker.told_of(snapshot["id"], "skipped") is not None)
    files.append(file._replace(mode=0o600))
    assert checker.only
    for asked in checker.requests("skipped"):
        if asked["snapshot"] == checker.only["id"]:
            asked["lines"].append({"type": "skipped", "path": file.path, "reason": "closed", "error": False})
    changes, now = checker.histories[checker.only["source"]].changes[file.serial], seconds(checker.only["finished"])
    changes.append({**changes[0], "change": "write", "began": now, "ended": now})


@brings("mode")
def close_a_file_in_lost(checker: "Checker") -> None:
    files, file = restore_of(checker, lambda asked, snapshot: snapshot["verdict"] != "complete")
    files.append(file._replace(path=f"~lost/night/{file.path}", mode=0o600))


@brings("altered")
def drop_a_file_from_the_vault(checker: "Checker") -> None:
    restore_of(checker, lambda asked, snapshot: asked["repo"] == "vault"
               and checker.told_of(snapshot["id"], "projects"))


@brings("altered")
def drop_a_file_from_an_inventory(checker: "Checker") -> None:
    compared = {checker.snapshots[asked["snapshot"]]["started"] for line in checker.of["restored"]
                if not (asked := checker.numbered[line["request"]])["lock"]}
    restore_of(checker, lambda asked, snapshot: asked["lock"] and snapshot["started"] in compared)


@brings("altered")
def drop_a_file_from_an_extract(checker: "Checker") -> None:
    restore_of(checker, lambda asked, snapshot: "." in snapshot["source"])


@brings("extract")
def drop_a_file_of_its_period_from_an_extract(checker: "Checker") -> None:
    whole = {each["started"] for line in checker.of["restored"]
             if "." not in (each := checker.snapshots[checker.numbered[line["request"]]["snapshot"]])["source"]}
    restore_of(checker, lambda asked, snapshot: "." in snapshot["source"] and snapshot["started"] in whole)


@brings("not erased")
def keep_an_erased_file(checker: "Checker") -> None:
    erased = next(iter(checker.of["erased"]))
    files, file = restore_of(checker, lambda asked, snapshot: asked["began"] > checker.calm and (
        asked["repo"], snapshot["source"]) == (erased["repo"], erased["source"]))
    files += [file, Found(f"~lost/f{erased['serials'][0]}", erased["serials"][0], 0, 0o600)]


@brings("sums")
def miscount_every_project(checker: "Checker") -> None:
    files, file = restore_of(checker, lambda asked, snapshot: snapshot["verdict"] == "complete"
                             and checker.told_of(snapshot["id"], "skipped") == []
                             and checker.told_of(snapshot["id"], "projects"))
    files.append(file)
    for _, row in checker.answers("projects", "project"):
        row["files"] += 1


@brings("unlisted")
def lose_a_snapshot(checker: "Checker") -> None:
    next(listed.pop(asked["snapshot"]) for asked, listed in checker.listings("origin") if asked.get("snapshot"))


@brings("vault")
def lose_an_arrival(checker: "Checker") -> None:
    checker.listings("vault")[-1][1].popitem()


@brings("vault")
def lose_all_of_a_source_that_the_old_release_copied(checker: "Checker") -> None:
    upgraded = next(iter(checker.of["upgraded"]))
    for asked, listed in checker.listings("vault"):
        for name in [name for name in listed if listed[name]["source"] == "disk" and asked["began"] > upgraded["at"]]:
            del listed[name]


def refuse(checker: "Checker", command: str, said: str) -> Line:
    """Before anything else has happened."""
    asked = next(iter(checker.requests(command)))
    checker.of["request"].append(refused := {**asked, "code": 1, "said": said, "unchecked": False, "lines": [],
                                             "began": 1, "ended": 2})
    return refused


@brings("failure")
def call_a_listed_snapshot_forgotten(checker: "Checker") -> None:
    refuse(checker, "restore", "the snapshot has been forgotten")


@brings("failure")
def make_up_a_hold(checker: "Checker") -> None:
    refuse(checker, "erase", f"snapshot {next(iter(checker.snapshots))} is held, and has some of it")


@brings("failure")
def make_up_an_open_run(checker: "Checker") -> None:
    refuse(checker, "erase", "the run backup-sim is open")


@brings("failure")
def give_an_erasure_up_for_nobody(checker: "Checker") -> None:
    refuse(checker, "erase", "the run was given up")


@brings("failure")
def make_up_a_fall(checker: "Checker") -> None:
    name = next(iter(checker.snapshots))
    refuse(checker, "forget", f"sim.long has had a sharp fall, from 9999 in snapshot {name} to 1 in {name}")


@brings("failure")
def miss_a_project_after_complete_nights(checker: "Checker") -> None:
    said = 'nothing of sim is forgotten, since in its newest snapshot the pattern "/p/p0" selects no directory'
    refuse(checker, "forget", said).update(began=2 * checker.calm, ended=2 * checker.calm)


@brings("failure")
def fail_a_join_otherwise_as_the_ledger_is_lost(checker: "Checker") -> None:
    checker.of["fault"].append({**refuse(checker, "join", "a segment is damaged"), "fault": "ledger"})


@brings("retention")
def forget_all(checker: "Checker") -> None:
    for _, line in checker.answers("forget", "snapshot"):
        line["action"] = "forget"


@brings("verdict")
def exit_with_0_too_early(checker: "Checker") -> None:
    next(asked for asked in checker.requests("backup") if asked["code"] == 4)["code"] = 0


@brings("verdict")
def guess_without_an_erasure(checker: "Checker") -> None:
    refuse(checker, "copy", "a pull has chosen some").update(code=3, lines=[{"type": "summary", "verdict": "partial"}])


@brings("excuse")
def list_an_error_without_a_cause(checker: "Checker") -> None:
    next(line for _, line in checker.answers("backup", "summary")
         if line["source"] == "disk" and line["snapshot"] in checker.snapshots)["errors"] = 1


@brings("tape")
def read_an_offline_bundle(checker: "Checker") -> None:
    next(line for line in checker.of["tape"] if line["offline"])["read"] = ["large/0.bundle"]
