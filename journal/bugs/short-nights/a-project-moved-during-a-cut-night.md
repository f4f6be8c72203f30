# A project that moved during a cut night lost its files

**Found by** a tester of short nights, on ext4 with fanotify: one `mv` during the rescan, and the snapshot had 370 of 2,000 untouched files. The others were listed as pending.

**Cause.** The project dodged the walk, which dropped it. The catch-up met it as a new directory, and closed before it had read it back.

**With a log; mended since.** No copy is lost, since `forget` keeps the night before.

**What failed.** In `backup/keep/last_entries.cpp`, such a directory inherited from itself, as one with a new id does from its path. If not even its new name was looked up, it was
inherited at the old one, which was pending too. That passed the test below and the sweeps of short nights. But a tester then deleted deep subtrees before a cut rescan, and the audit
failed and listed errors that never were. By reading, a pending name can lie in a directory that has since been dropped, and the subtree was inherited there. The change was undone.
A next try must ask that the root reaches that directory, and should leave out what its id has shown to be deleted.

Not dropping the directory until the catch-up ends would be wrong: the walk has not seen what changed in it.

**Test.** `MovedInACutNight.ADirectoryThatDodgesTheWalkKeepsItsFiles` now passes. It closes after each number of calls, and 33 of those lacked files.

## Without a log it is fixed

Seed 590 of `tests/mounts/seeds.py` met the same thing in a pass. A directory dodged the walk and was dropped, a pass found it at the root, and a kill and `abort --keep` came before its listing.
The snapshot had it empty and pending. Had no pass found it, it would have been kept whole, so finding it made the snapshot worse.

The passes already keep the last entries of a directory that leaves its path before it has been listed (`backup/keep/kept.cpp`). A first listing that a pass cannot finish, because the run closes,
is now owed in the same way. Unlike the try above, that code asks that the root reaches the directory. The cost is that a file which was deleted from it can stay for that night.
A catch-up has no such stage, so with a log the limit stands.

**Test.** `MovedInACutNight.ADirectoryThatAPassFindsAgainKeepsItsFiles` closes after each number of calls. Without the rule, 60 of those nights lack files.
