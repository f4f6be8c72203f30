# A project that moved during a cut night lost its files

**Found by** a tester of short nights, on ext4 with fanotify: one `mv` during the rescan, and the snapshot had 370 of 2,000 untouched files. The others were listed as pending.

**Cause.** The project dodged the walk, which dropped it. The catch-up met it as a new directory, and closed before it had read it back.

**Open.** No copy is lost, since `forget` keeps the night before.

**What failed.** In `backup/keep/last_entries.cpp`, such a directory inherited from itself, as one with a new id does from its path. If not even its new name was looked up, it was
inherited at the old one, which was pending too. That passed the test below and the sweeps of short nights. But a tester then deleted deep subtrees before a cut rescan, and the audit
failed and listed errors that never were. By reading, a pending name can lie in a directory that has since been dropped, and the subtree was inherited there. The change was undone.
A next try must ask that the root reaches that directory, and should leave out what its id has shown to be deleted.

Not dropping the directory until the catch-up ends would be wrong: the walk has not seen what changed in it.

**Test.** `MovedInACutNight.ADirectoryThatDodgesTheWalkKeepsItsFiles` is expected to fail. It closes after each number of calls, and 33 of those lack files.
