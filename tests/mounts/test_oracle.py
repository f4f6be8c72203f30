"""The oracle passes what is right, and names each fault that is planted in it."""

import collections
import errno
import os
import random
import subprocess

import pytest

from oracle import Conditions, Ids, Judgement
from stored import DAY_NS, Entry, Snapshot, read_archive, read_directory
from truth import Place, Tree, held, record
from users import HARSH, Users

UNPROVED = {"verdict": "partial", "listed": {"a": "unproved"}}
SUNDAY, MONDAY, TUESDAY = (f"1970-01-0{day}T12:00:00.000000000Z" for day in (4, 5, 6))
GOES_ON = {"verdict": "partial", "listed": {"": "unproved"}, "time": MONDAY}


class Scene:
    """source/{a/{still,twin,changed,inner/deep},b/twin2}, at the start of a night."""

    def __init__(self, folder):
        self.tree = tree = Tree(folder)
        self.a, self.b = (tree.make(Place(tree.root, name), "directory") for name in "ab")
        self.inner = tree.make(Place(self.a, "inner"), "directory")
        self.still, self.twin, self.changed = (
            tree.make(Place(self.a, name), size=64) for name in ("still", "twin", "changed"))
        tree.make(Place(self.inner, "deep"), size=32)
        tree.link(self.twin, Place(self.b, "twin2"))
        tree.begin_night()
        self.last = None

    def look(self):
        return read_directory(self.tree.source)

    def judge(self, entries, proof="relisting", verdict="complete", listed=None, old=(), time=TUESDAY, lost=None,
              **conditions):
        skipped = [{"path": path, "reason": reason, "error": reason in ("unreadable", "unlisted", "unproved"),
                    "kept": "old" if path in old else "current", "name": path}
                   for path, reason in (listed or {}).items()]
        snapshot = Snapshot(entries, {"proof": proof, "verdict": verdict, "time": time}, skipped, lost or {})
        return Judgement(self.tree.night, snapshot, Conditions(**conditions), self.last)

    def kinds(self, entries, **options):
        return {fault.kind for fault in self.judge(entries, **options).faults}

    def next_night(self):
        self.last = self.judge(self.look())
        self.tree.begin_night()

    def end_monday(self, *unsaved, verdict="incomplete"):
        self.tree.night.began_ns = 4 * DAY_NS
        self.last = self.judge(without(self.look(), *unsaved), verdict=verdict, time=MONDAY)

    def begin_tuesday(self):
        self.tree.begin_night().began_ns = 5 * DAY_NS

    def move_inner(self, times):
        for number in range(times):
            self.tree.night.moment += 1
            self.tree.rename(self.inner.places[0], Place(self.a, f"inner{number}"))


@pytest.fixture
def scene(tmp_path):
    return Scene(tmp_path)


def without(entries, *stems):
    return {path: entry for path, entry in entries.items() if not path.startswith(stems)}


@pytest.mark.parametrize("seed", range(20))
def test_the_tree_of_any_instant_passes(tmp_path, monkeypatch, seed):
    if seed % 2:  # nothing then has a mark
        monkeypatch.setattr("os.geteuid", lambda: 1000)
    chance, tree, last = random.Random(seed), Tree(tmp_path), None
    users = Users(tree, chance)
    users.populate(8, 30)
    users.mix, users.renames_over_directories = HARSH, True
    for _ in range(2):
        night, instant = tree.begin_night(), chance.randrange(300)
        for night.moment in range(300):
            users.step()
            if night.moment == instant:
                entries = read_directory(tree.source)
        assert night.changes > 100
        last = Judgement(night, Snapshot(entries, {"proof": "log", "verdict": "complete"}), Conditions(), last)
        assert last.faults == []


def test_an_archive_reads_like_its_directory(scene):
    archive = subprocess.run(["tar", "-C", scene.tree.source, "-c", "--transform=s,^./,,", "."], capture_output=True)
    entries = read_archive(archive.stdout)
    assert scene.kinds(entries) == set() and entries.keys() == scene.look().keys()


@pytest.mark.parametrize("gone", ["a/still", "b/twin2", "a/inner"])
def test_lost(scene, gone):
    scene.tree.write(scene.changed, 0, 32)
    assert scene.kinds(without(scene.look(), gone)) == {"lost"}
    assert scene.kinds(without(scene.look(), gone), listed={gone: "slipped"}) == {"lost"}


@pytest.mark.parametrize("moves, options, kinds", [
    (2, {}, {"lost"}), (3, {}, set()), (9, {"proof": "log"}, {"lost", "verdict"}), (1, {"ids": Ids.NONE}, set())])
def test_what_moves_may_hide(scene, moves, options, kinds):
    scene.move_inner(moves)
    assert scene.kinds(without(scene.look(), "a/inner"), **options, **UNPROVED) == kinds
    assert scene.kinds(without(scene.look(), "a/inner"), **options) == {"lost"}


@pytest.mark.parametrize("looks, kinds", [([0, 2, 9], set()), ([0, 8, 9], {"lost"})])
def test_moves_within_one_pass_hide_nothing(scene, looks, kinds):
    scene.move_inner(3)
    scene.tree.night.looks |= {scene.a: [0, 2, 9], scene.b: looks}
    assert scene.kinds(without(scene.look(), "a/inner"), **UNPROVED) == kinds


def test_a_directorys_moves_excuse_only_what_it_carried(scene):
    scene.move_inner(3)
    scene.tree.night.moment += 1
    scene.tree.rename(Place(scene.a, "changed"), Place(scene.inner, "late"))
    assert scene.kinds(without(scene.look(), "a/inner2/late"), **UNPROVED) == {"dropped"}


def test_a_directory_that_is_found_by_its_id_has_its_saved_name_in_its_new_parent(scene):
    scene.tree.rename(Place(scene.a, "inner"), Place(scene.b, "moved"))
    for above, kinds in (("b", set()), ("b/..", {"misplaced"})):
        found = os.path.normpath(f"{above}/inner~1f")
        entries = {path.replace("b/moved", found): entry for path, entry in scene.look().items()}
        assert scene.kinds(entries, listed={found: "renamed"}) == kinds
        assert "misplaced" in scene.kinds(entries)


def test_an_unproved_night_keeps_the_last_copy_of_what_may_hide(scene):
    before = scene.look()
    scene.next_night()
    scene.move_inner(9)
    assert scene.kinds(without(scene.look(), "a/inner"), **UNPROVED) == {"deleted"}
    assert scene.kinds(before, **UNPROVED) == set()


def test_a_removed_tree_is_kept_only_in_lost(scene):
    before = scene.look()
    lost = {"monday/a/inner/deep": before["a/inner/deep"]}
    scene.last = scene.judge(before)
    scene.tree.rename(Place(scene.a, "inner"), Place(scene.tree.outside, "inner"))
    for _ in range(3):
        scene.tree.begin_night()
        scene.tree.write(scene.changed, 0, 32)
        assert scene.kinds(before | scene.look(), **UNPROVED) == {"misplaced"}
        assert scene.kinds(scene.look(), lost=lost) == {"misplaced"}
        assert scene.kinds(scene.look(), lost={"monday/b/deep": before["a/inner/deep"]}, **UNPROVED) == {"misplaced"}
        assert scene.kinds(scene.look(), lost=lost, **UNPROVED) == set()
        scene.last = scene.judge(scene.look(), lost=lost, **UNPROVED)
    assert scene.kinds(scene.look(), lost=lost, time="2999-01-01T00:00:00Z", **UNPROVED) == {"misplaced"}


def test_a_file_that_hides_stays_in_lost(scene):
    lost = {"monday/a/inner/deep": scene.look()["a/inner/deep"]}
    scene.next_night()
    for _ in range(2):
        scene.move_inner(3)
        entries = without(scene.look(), "a/inner")
        assert scene.kinds(entries, **UNPROVED) == {"deleted"}
        assert scene.kinds(entries, lost=lost, **UNPROVED) == set()
        scene.last = scene.judge(entries, lost=lost, **UNPROVED)
        scene.tree.begin_night()


def test_a_file_that_is_met_and_not_read_may_have_its_copy_from_lost(scene):
    before = scene.look()
    scene.next_night()
    scene.tree.write(scene.changed, 0, 32)
    hidden = without(before, "a/changed")
    earlier = [scene.judge(hidden, lost=lost, **UNPROVED) for lost in ({}, {"monday/a/changed": before["a/changed"]})]
    scene.tree.begin_night()
    scene.tree.write(scene.changed, 0, 32)
    for scene.last, kinds in zip(earlier, ({"stale"}, set())):
        assert scene.kinds(before, listed={"a/changed": "vanished"}, old=["a/changed"]) == kinds


def test_a_still_tree_is_never_unproved(scene):
    assert scene.kinds(scene.look(), **UNPROVED) == {"verdict"}


def test_a_known_directory_cannot_hide_where_ids_can_be_opened(scene):
    scene.next_night()
    scene.move_inner(9)
    assert scene.kinds(without(scene.look(), "a/inner"), ids=Ids.OPENED, **UNPROVED) == {"lost"}


def test_dropped(scene):
    scene.tree.rename(Place(scene.a, "changed"), Place(scene.b, "moved"))
    entries = without(scene.look(), "b/moved")
    assert scene.kinds(entries) == {"dropped"}
    assert scene.kinds(entries, listed={"a/changed": "slipped"}) == set()
    assert scene.kinds(entries, listed={"b/changed": "slipped"}) == {"dropped"}


def test_a_name_that_was_saved_over_is_dropped(scene):
    scene.tree.make(Place(scene.a, "new"), size=32)
    scene.tree.rename(Place(scene.a, "new"), Place(scene.a, "changed"))
    entries = without(scene.look(), "a/changed")
    assert scene.kinds(entries, listed={"a": "still_changing"}) == {"dropped"}
    assert scene.kinds(entries, listed={"a": "still_changing"}, listings_miss_saves=True) == {"dropped"}
    assert scene.kinds(entries, listings_miss_saves=True, **UNPROVED) == set()


def test_doubled(scene):
    before = scene.look()
    scene.tree.rename(Place(scene.b, "twin2"), Place(scene.b, "twin3"))
    assert scene.kinds(before) == scene.kinds(scene.look()) == set()
    assert scene.kinds(before | scene.look()) == {"doubled"}


@pytest.mark.parametrize("name, old, kinds", [
    ("twin2", True, set()), ("twin2", False, {"doubled", "misplaced"}), ("other", True, {"doubled"})])
def test_an_unread_file_has_the_copy_of_its_name_also_in_a_renamed_directory(scene, name, old, kinds):
    scene.next_night()
    scene.tree.remove(Place(scene.b, "twin2"))
    new = scene.tree.make(Place(scene.b, name), size=32)
    scene.tree.rename(Place(scene.tree.root, "b"), Place(scene.tree.root, "c"))
    scene.tree.begin_night()
    scene.tree.write(new, 0, 32)
    entries, path = scene.look(), f"c/{name}"
    entries[path] = entries["a/twin"]
    assert scene.kinds(entries, listed={path: "busy"}, old=[path] * old) == kinds


def test_a_directory_is_doubled(scene):
    before = scene.look()
    scene.move_inner(1)
    assert scene.kinds(before | scene.look()) == {"doubled", "split"}
    assert scene.kinds(before | scene.look(), ids=Ids.NONE) == {"doubled"}
    assert scene.kinds(before | scene.look(), ids=Ids.NONE, **UNPROVED) == set()


def test_torn_and_stale(scene):
    old = scene.look()
    scene.tree.write(scene.changed, 0, 32)
    scene.tree.write(scene.changed, 32, 32)
    assert scene.kinds(old) == set()
    torn = Entry("file", 0o644, record(scene.changed.serial, 1) + record(scene.changed.serial, 3))
    assert scene.kinds(old | {"a/changed": torn}, listed={"a/changed": "busy"}) == {"torn"}
    scene.next_night()
    assert scene.kinds(old) == {"stale"}


def test_old_bytes_must_be_listed_as_such_and_be_the_last_copy(scene):
    older = scene.look()
    scene.tree.write(scene.changed, 0, 32)
    last = scene.look()
    scene.next_night()
    scene.tree.write(scene.changed, 0, 32)
    scene.tree.begin_night()
    scene.tree.write(scene.changed, 0, 32)
    busy = {"listed": {"a/changed": "busy"}, "old": ["a/changed"]}
    assert scene.kinds(last, **busy) == set()
    assert scene.kinds(last, listed={"a/changed": "slipped"}) == {"stale"}
    assert scene.kinds(last, **UNPROVED) == {"stale"}
    assert scene.kinds(older, **busy) == {"stale"}


def test_a_line_in_a_directory_that_is_not_stored_excuses_no_other(scene):
    scene.tree.rename(Place(scene.a, "changed"), Place(scene.b, "moved"))
    assert scene.kinds(without(scene.look(), "b/moved"), listed={"gone/moved": "slipped"}) == {"dropped"}


def test_a_mode_is_stale(scene):
    old = scene.look()
    scene.tree.chmod(scene.still, 0o600)
    scene.next_night()
    assert scene.kinds(old) == {"stale"}


def test_a_write_may_be_half_done_but_not_from_its_end(scene):
    scene.tree.write(scene.changed, 0, 64)
    old, new = (record(scene.changed.serial, version) for version in (1, 2))
    assert held(scene.changed, new + old, 1) and not held(scene.changed, old + new, 1)
    assert held(scene.changed, new, 1, prefix=True) and not held(scene.changed, new, 1)


def test_another_files_bytes(scene):
    entries = scene.look()
    entries["a/still"], entries["a/changed"] = entries["a/changed"], entries["a/still"]
    assert scene.kinds(entries) == {"lost", "misplaced"}


def test_what_was_deleted_by_day_is_misplaced(scene):
    old = scene.look()
    scene.tree.remove(Place(scene.a, "changed"))
    scene.next_night()
    assert scene.kinds(old) == {"misplaced"}


def test_split(scene):
    entries = scene.look()
    assert scene.kinds(entries | {"b/twin2": Entry("file", 0o644, entries["a/twin"].data)}) == {"split"}


def test_unsaved(scene):
    scene.tree.write(scene.changed, 64, 32)
    assert scene.kinds(without(scene.look(), "a/changed"), listed={"a/changed": "busy"}) == {"unsaved"}


def test_an_error_is_partial_and_never_a_deletion(scene):
    entries, options = without(scene.look(), "a/inner/"), {"listed": {"a/inner": "unlisted"}, "errors": True}
    assert scene.kinds(entries, verdict="partial", **options) == set()
    assert scene.kinds(entries, **options) == {"lost", "verdict"}
    assert scene.kinds(without(entries, "b/"), verdict="partial", **options) == {"lost"}
    scene.next_night()
    assert scene.kinds(entries, verdict="partial", **options) == {"deleted"}


def test_a_run_that_was_cut_short_owns_up_to_what_it_lacks(scene):
    entries = without(scene.look(), "a/inner/")
    assert scene.kinds(entries, verdict="incomplete", listed={"a/inner": "pending"}) == set()
    assert scene.kinds(entries, verdict="incomplete", listed={"b": "pending"}) == {"lost"}


@pytest.mark.parametrize("monday, options, kinds", [
    ("incomplete", {"time": MONDAY}, set()),
    ("incomplete", {"time": TUESDAY}, {"lost"}),
    ("incomplete", {"time": SUNDAY}, {"verdict"}),
    ("incomplete", {"time": MONDAY, "proof": "log"}, {"lost", "verdict"}),
    ("complete", {"time": MONDAY}, {"lost", "verdict"})])
def test_only_a_rescan_that_goes_on_may_lack_what_is_newer_than_its_time(scene, monday, options, kinds):
    scene.end_monday(verdict=monday)
    scene.tree.make(Place(scene.a, "new"), size=32)
    scene.begin_tuesday()
    assert scene.kinds(without(scene.look(), "a/new"), **options) == kinds


@pytest.mark.parametrize("gone", ["a/still", "a/inner"])
def test_a_rescan_that_goes_on_has_all_that_stayed_put_since_its_time(scene, gone):
    scene.end_monday(gone)
    scene.tree.make(Place(scene.a, "new"), size=32)
    scene.begin_tuesday()
    assert scene.kinds(scene.look(), **GOES_ON) == set()
    assert scene.kinds(without(scene.look(), gone), **GOES_ON) == {"lost"}


def test_one_move_hides_a_directory_from_a_rescan_that_goes_on_but_does_not_empty_it(scene):
    scene.end_monday("a/inner")
    scene.move_inner(1)
    scene.begin_tuesday()
    missing, empty = without(scene.look(), "a/inner0"), without(scene.look(), "a/inner0/")
    assert scene.kinds(missing, **GOES_ON) == set()
    assert scene.kinds(missing, time=MONDAY) == scene.kinds(empty, **GOES_ON) == {"lost"}
    assert scene.kinds(empty, **GOES_ON | {"listed": {"a": "unproved"}}) == {"lost"}
    assert scene.kinds(empty, **GOES_ON | {"listed": {"a/inner0": "unproved"}}) == set()
    for gone, kinds in (("a/inner0/deep", set()), ("a/still", {"lost", "deleted"})):
        listed = {"": "unproved", gone: "vanished"}
        assert scene.kinds(without(scene.look(), gone), **GOES_ON | {"listed": listed}) == kinds


@pytest.mark.parametrize("path, error, time, kinds", [
    ("a/inner0", False, MONDAY, set()), ("a/inner0", True, MONDAY, {"verdict"}),
    ("a/inner0", False, TUESDAY, {"verdict"}), ("b", False, MONDAY, {"verdict"})])
def test_a_rescan_that_goes_on_may_miss_only_a_directory_that_has_moved(scene, path, error, time, kinds):
    scene.end_monday()
    scene.begin_tuesday()
    scene.move_inner(1)
    snapshot = scene.judge(scene.look(), **GOES_ON | {"time": time}).snapshot
    snapshot.skipped.append({"path": path, "reason": "unlisted", "error": error, "errno": errno.ENOENT})
    faults = Judgement(scene.tree.night, snapshot, Conditions(errors=True), scene.last).faults
    assert {fault.kind for fault in faults} == kinds


@pytest.mark.parametrize("last_id, verdict, accuses", [
    ("1", "incomplete", False), ("2", "incomplete", True), ("1", "complete", True)])
def test_a_cut_night_may_repeat_that_a_directory_was_missed_at_its_new_path(scene, last_id, verdict, accuses):
    line = {"id": "1", "name": "inner", "path": "a/inner", "reason": "unlisted", "error": False, "errno": errno.ENOENT}
    scene.next_night()
    scene.last.snapshot.skipped.append(line | {"id": last_id, "path": "former/inner"})
    snapshot = scene.judge(scene.look(), verdict=verdict).snapshot
    snapshot.skipped.append(line)
    faults = Judgement(scene.tree.night, snapshot, Conditions(), scene.last).faults
    assert any(fault.kind == "verdict" for fault in faults) == accuses


@pytest.mark.parametrize("pending, moves, doubted, kinds", [
    ("a/inner/deep", 1, "a/inner", set()), ("b", 1, "a/inner", {"stale"}),
    ("a/inner/deep", 0, "a/inner", {"stale"}), ("a/inner/deep", 1, "a", {"stale"})])
def test_a_rescan_that_goes_on_may_leave_a_pending_name_old_if_its_directory_left(
        scene, pending, moves, doubted, kinds):
    old = scene.look()
    scene.tree.write(scene.inner.children["deep"], 0, 32)
    scene.tree.begin_night()
    scene.last = scene.judge(old, verdict="incomplete", listed={pending: "pending"}, time=MONDAY)
    scene.begin_tuesday()
    scene.tree.write(scene.changed, 0, 32)
    scene.move_inner(moves)
    assert scene.kinds(old, **GOES_ON | {"listed": {doubted: "unproved"}}) == kinds


@pytest.mark.parametrize("had_both, old", [(True, ["b/twin2"]), (True, []), (False, ["b/twin2"])])
def test_only_a_pending_file_may_have_a_name_too_many(scene, had_both, old):
    before = scene.look()
    scene.tree.rename(Place(scene.b, "twin2"), Place(scene.b, "twin3"))
    both = before | scene.look()
    scene.last = scene.judge(both if had_both else before, verdict="incomplete", time=MONDAY)
    scene.begin_tuesday()
    assert scene.kinds(both, old=old, **GOES_ON | {"listed": {"": "unproved", "b/twin2": "vanished"}}) == {"doubled"}
    pending = {"verdict": "incomplete", "listed": {"b/twin2": "pending"}}
    assert scene.kinds(both, old=old, **GOES_ON | pending) == set()


@pytest.mark.parametrize("is_heirs, kinds", [(True, set()), (False, {"doubled"})])
def test_an_unread_file_takes_its_predecessors_copy_to_its_own_names_alone(scene, is_heirs, kinds):
    scene.next_night()
    scene.tree.night.began_ns, before = 4 * DAY_NS, scene.look()
    heir = scene.tree.make(Place(scene.a, "tmp"), size=32)
    scene.tree.rename(Place(scene.a, "tmp"), Place(scene.a, "twin"))
    scene.last = scene.judge(before, verdict="incomplete", listed={"a/twin": "pending"}, old=["a/twin"], time=MONDAY)
    scene.begin_tuesday()
    for name in "xy":
        scene.tree.link(heir, Place(scene.b, name)) if is_heirs else scene.tree.make(Place(scene.b, name), size=32)
    kept = dict.fromkeys(["b/x", "b/y"], before["a/twin"])
    listed = GOES_ON["listed"] | dict.fromkeys(kept, "vanished")
    assert scene.kinds(scene.look() | kept, old=kept, **GOES_ON | {"listed": listed}) == kinds


@pytest.mark.parametrize("unsaved, misses, kinds", [
    (["a/changed"], True, set()), (["a/changed"], False, {"dropped"}), ([], True, {"dropped"})])
def test_a_rescan_that_goes_on_may_miss_a_save_only_over_an_unsaved_name(scene, unsaved, misses, kinds):
    scene.end_monday(*unsaved)
    scene.begin_tuesday()
    scene.tree.make(Place(scene.a, "tmp"), size=32)
    scene.tree.rename(Place(scene.a, "tmp"), Place(scene.a, "changed"))
    tuesday = GOES_ON | {"listed": GOES_ON["listed"] | {"a": "still_changing"}}
    assert scene.kinds(without(scene.look(), "a/changed"), listings_miss_saves=misses, **tuesday) == kinds


def test_a_rescan_that_goes_on_lists_the_directory_in_which_it_has_missed_a_save(scene):
    scene.end_monday("a/changed")
    scene.begin_tuesday()
    scene.tree.make(Place(scene.a, "tmp"), size=32)
    scene.tree.rename(Place(scene.a, "tmp"), Place(scene.a, "changed"))
    assert scene.kinds(without(scene.look(), "a/changed"), listings_miss_saves=True, **GOES_ON) == {"dropped"}


def test_a_rescan_that_goes_on_twice_is_judged_with_both_days(scene):
    scene.end_monday()
    scene.begin_tuesday()
    scene.last = scene.judge(scene.look(), verdict="incomplete", time=MONDAY)
    scene.move_inner(1)
    scene.tree.begin_night().began_ns = 6 * DAY_NS
    assert scene.kinds(scene.look(), **GOES_ON) == set()
    assert "lost" in scene.kinds(without(scene.look(), "a/still"), **GOES_ON)


@pytest.mark.parametrize("failed, listed, time, kinds", [
    (True, ["a/inner"], MONDAY, set()), (False, ["a/inner"], MONDAY, {"verdict", "lost"}),
    (True, ["a/inner", "b"], MONDAY, {"verdict", "lost"}), (True, ["a/inner"], TUESDAY, {"verdict", "lost"}),
    (True, [], MONDAY, {"verdict", "lost"})])
def test_a_rescan_that_goes_on_may_repeat_only_its_true_errors(scene, failed, listed, time, kinds):
    scene.tree.night.began_ns = 4 * DAY_NS
    saved = without(scene.look(), "a/inner/")
    scene.last = scene.judge(saved, verdict="incomplete", listed={"a/inner": "unlisted"}, time=MONDAY, errors=failed)
    scene.begin_tuesday()
    assert scene.kinds(saved, verdict="partial", listed=dict.fromkeys(listed, "unlisted"), time=time) == kinds


@pytest.mark.parametrize("failed", [True, False])
def test_an_error_from_before_a_rescan_does_not_outlast_it_and_excuses_nothing(scene, failed):
    listed = {"a/inner": "unlisted"}
    scene.last = scene.judge(scene.look(), verdict="partial", listed=listed, time=SUNDAY, errors=failed)
    scene.tree.begin_night().began_ns = 4 * DAY_NS
    scene.last = scene.judge(scene.look(), verdict="incomplete", listed=listed, time=MONDAY)
    scene.begin_tuesday()
    scene.tree.make(Place(scene.b, "new"), size=32)
    tuesday = GOES_ON | {"listed": GOES_ON["listed"] | listed}
    assert scene.kinds(scene.look(), **tuesday) == {"verdict"}
    assert "lost" in scene.kinds(without(scene.look(), "a/inner/"), **tuesday)


def test_a_rescan_that_goes_on_keeps_what_it_has_gained(scene):
    older = scene.look()["a/changed"]
    scene.tree.write(scene.changed, 0, 32)
    scene.tree.make(Place(scene.a, "new"), size=32)
    scene.end_monday()
    saved = scene.look()
    scene.tree.write(scene.changed, 0, 32)
    scene.move_inner(1)
    scene.begin_tuesday()
    assert scene.kinds(saved, **GOES_ON) == set()
    assert scene.kinds(saved | {"a/changed": older}, **GOES_ON) == {"stale"}
    for gone in ("a/new", "a/inner"):
        assert scene.kinds(without(saved, gone), **GOES_ON) == {"deleted"}


def test_a_rescan_that_goes_on_has_nothing_from_before_its_time(scene):
    old = scene.look()
    scene.tree.write(scene.changed, 0, 32)
    scene.tree.remove(Place(scene.a, "still"))
    scene.next_night()
    scene.end_monday()
    scene.begin_tuesday()
    assert scene.kinds(old, time=MONDAY) == {"stale", "misplaced"}


def test_partial_needs_a_reason(scene):
    assert scene.kinds(scene.look(), verdict="partial", listed={"a/still": "unreadable"}) == {"verdict"}


def test_every_program_changes_something(tmp_path):
    users = Users(tree := Tree(tmp_path), random.Random(1))
    users.populate(8, 60)
    changes = collections.Counter()
    for name in HARSH:
        users.mix, users.running, night = {name: 1}, [], tree.begin_night()
        for _ in range(30):
            users.step()
        changes[name] = night.changes
    assert min(changes.values()) > 0, changes


@pytest.mark.parametrize("reason, kinds", [("slipped", set()), ("shared_id", {"verdict"})])
def test_no_move_and_no_error_excuses_a_shared_id(scene, reason, kinds):
    scene.move_inner(3)
    listed = {"a/inner2": reason, "b": "unlisted"}
    assert scene.kinds(scene.look(), verdict="partial", listed=listed, errors=True) == kinds


@pytest.mark.parametrize("size", [32, pytest.param(0, marks=pytest.mark.skipif(os.geteuid() != 0, reason="not root"))])
def test_a_file_that_no_snapshot_had_is_not_deleted(scene, size):
    tree, name, temporary = scene.tree, Place(scene.a, "name"), Place(scene.a, "new")
    saved = tree.make(name, size=size)
    tree.begin_night()
    entries = scene.look()
    tree.make(temporary, size=32)
    tree.link(saved, Place(scene.b, "old"))
    tree.rename(temporary, name)
    scene.last = scene.judge(entries)
    tree.begin_night()
    listed = {"a": "pending", "a/name": "slipped"}
    assert scene.kinds(without(scene.look(), "a/name"), verdict="incomplete", listed=listed) == set()


@pytest.mark.parametrize("size", [32, 0])
def test_a_saved_file_whose_only_name_slips_is_deleted(scene, size):
    scene.tree.make(Place(scene.a, "name"), size=size)
    scene.tree.begin_night()
    scene.next_night()
    listed = {"a": "pending", "a/name": "slipped"}
    assert "deleted" in scene.kinds(without(scene.look(), "a/name"), verdict="incomplete", listed=listed)


@pytest.mark.parametrize("path, mode", [("a/inner", 0o700), ("a/inner/deep", 0o600)])
@pytest.mark.parametrize("verdict, reason", [("complete", "closed"), ("complete", "busy"), ("partial", "unreadable")])
def test_nothing_excuses_a_mode_that_it_never_had(scene, path, mode, verdict, reason):
    scene.tree.chmod(scene.b, 0o700)
    scene.next_night()
    entries = scene.look()
    scene.tree.rename(scene.inner.places[0], Place(scene.b, "inner"))
    scene.tree.write(scene.inner.children["deep"], 0, 32)
    options = {"proof": "log", "verdict": verdict, "listed": {path: reason}, "old": [path], "errors": True}
    assert "stale" not in scene.kinds(entries, **options) or reason != "unreadable"
    entries[path].mode = mode
    is_never_read = path == "a/inner" and os.geteuid() != 0  # for all that an entry without a mark shows
    faults = scene.judge(entries, **options).faults
    assert any(f"{path} has the mode" in fault.text for fault in faults) != is_never_read


@pytest.mark.parametrize("is_removed, is_listed", [(True, True), (True, False), (False, True)])
def test_only_a_directory_that_was_removed_unread_and_is_listed_may_be_0700(scene, is_removed, is_listed):
    empty = scene.tree.make(Place(scene.b, "empty"), "directory")
    entries = {**scene.look(), "b/empty": Entry("directory", 0o700)}
    if is_removed:
        scene.tree.remove(empty.places[0])
    kinds = scene.kinds(entries, proof="log", listed={"b/empty": "vanished"} if is_listed else {})
    assert ("stale" in kinds) != (is_removed and is_listed)


@pytest.mark.parametrize("before, now, stored, listed, passes", [
    (0o700, 0o755, 0o700, {"a": "older_rights", "a/inner": "pending"}, True),
    (0o700, 0o755, 0o700, {"a/inner": "pending"}, False),
    (0o700, 0o755, 0o700, {"a": "older_rights", "b": "pending"}, False),
    (0o750, 0o755, 0o700, {"a": "older_rights", "a/inner": "pending"}, False),
    (0o755, 0o700, 0o755, {"a": "older_rights", "a/inner": "pending"}, False)])
def test_only_an_opened_directory_above_pending_work_keeps_its_older_mode(scene, before, now, stored, listed, passes):
    scene.tree.chmod(scene.a, before)
    scene.next_night()
    scene.tree.chmod(scene.a, now)
    scene.tree.begin_night()
    entries = scene.look()
    entries["a"].mode = stored
    assert scene.kinds(entries, proof="log", verdict="incomplete", listed=listed) == (set() if passes else {"stale"})


def test_what_was_not_read_gets_no_wider_mode(scene):
    entries = scene.look()
    entries["b"].mode = 0o777
    assert "stale" in scene.kinds(entries, verdict="partial", listed={"b": "unlisted"})
