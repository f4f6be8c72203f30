# A saved file lost its last copy

**Found by** testers of contents and of short nights, and by seed 5913 of the trial of mounts.

**How it showed.** A file that is saved by a rename, and could not be read that night, had no contents in the snapshot. Projects that had been moved were in
neither place after a short night. `forget` then took the older copies.

**Cause.** The last copy was looked for under the new file's id. And an object without a name was dropped at once, though its new name was still pending.

**Fix.**

- `last_copies.cpp`, one row before the seal: a regular file without contents gets the copy that its path had, marked old, under a version that no file has.
  I first meant to hand the old id along through the walk, the catch-up, the passes and the lists. One row that goes by tonight's notes serves all four,
  and also a new filesystem.
- `last_places.cpp`: while names are pending, an object that would be dropped keeps its last place, as pending, unless the log proves it deleted.
- Two cases remain in which a rescan takes a move for a removal. Such a snapshot does not *supersede* its predecessor, and `forget` keeps both until a
  later one has nothing pending. Incomplete snapshots of 0.3.0 count as such.

`Closing.Each*` now asks that each untouched file has the copy that it had, whatever is pending. That found, in one seed of 300, that directories which
*earlier* nights had left pending did not count as pending names.

For an unread file whose links have replaced *different* files, see [links-over-several-files.md](bugs/restores/links-over-several-files.md).

**Cost.** Two lookups for each file that a night skips. Without a log, deleted files stay while a directory is pending. More incomplete snapshots are kept.

**Tests.** `LastCopy.*`, `LastPlace.WhatMovesBelowAPendingDirectoryIsKeptAndNotReadAgain`, `Retention.KeepsWhatAShortNightMayLack`.

## A copy that doubled a file

Seed 37 of the trial of mounts then failed in about one run of four, with `doubled` or `split` under `complete`. A file had left a name and lived on
elsewhere; the file that took the name vanished unread, and was given the first one's copy, which was then in the snapshot twice. Now a name gets the
copy of its former file only if that file has no name left. With that, 0 of 60 repeats failed. The first guess, that the successor's other
links spread the copy, was wrong: with that closed, 15 of 60 still failed.

That rule was too wide, as a tester of sources showed: a name of a file with two links, saved by a rename, lost its copy because the other link lived on.
Only a file that has *moved* leaves no copy now: one that has a name which it did not have, or whose directory has gone along.
`LastCopy.OnlyAFileThatHasMovedLeavesNoneBehind` has both sides.

## The judge took such a copy for a torn one

`test_snapshots_of_a_frantic_filesystem_restore_as_it_once_was` failed once under load with `torn`. The snapshot was right: a file had taken a saved name and
vanished unread, and had that name's last copy, marked old and listed. The judge knew this rule for listings, but not for a restored tree. It now applies it
there too. The bytes must still be those of one instant of a file that had the name.

At first that served every regular file that the run lists as not read. A reader of the change saw that it was too wide: a file with an old copy *of its own* could then come back
with the bytes of any earlier holder of its name. It now serves only what the listing has as old and without a version.
**Test:** `test_only_a_file_that_was_never_saved_may_have_the_copy_of_another`.

## A damaged copy under its own id

The guard of the catch-up keeps a file's last version without asking whether that is damaged, while three other places that keep a copy do ask. That looked like a loss, and is none.
Damage is reported by id, and a report lasts while that id has older contents. So the night is `partial`, and the next stores the file again. The other places may give the copy another id, which would shed the report.
Dropping the copy in the guard would only lose its sound chunks. `guard_test.cpp` holds both this and the case in which the packs are gone.
