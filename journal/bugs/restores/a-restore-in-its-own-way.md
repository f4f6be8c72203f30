# A restore never ended

**Found by** a tester of restores, and by a reader of the manual's limits.

| How it showed | Cause | Fix |
|---|---|---|
| A repair said "the target is full" each time. | A dead walker's temporary files stayed until their stage had ended. Live walkers took each other's room too. | Tasks list where they stage. One that finds no room waits for the others, and removes the files of those that make no progress. A new attempt removes those of the last. |
| So did a restore whose hidden tree was of no use any more. | The tree got a fresh name before it was deleted, or was taken over and passed by. | The name is the same in each run of the task, and a tree whose name is taken goes at once. |
| The last look began again after each stop. | Any change of the lead repeated it. Under a cap, one of its tasks also outlasted the time between two stops. | An orderly stop leaves word for the next lead. Capped tasks end after a quarter of a second. |
| After a kill, a directory with an ACL stayed unfinished. | Its mark went first, and its ACL changed the mode by which it is known. | The mark goes last, and the ACL is set closed. Where the mark must go early, the saved time shows whose the directory is. |
| A directory that its user had made read-only took no files. | It was reopened only if it had the saved mode. | The mode that it has is noted, and given back. |

After a single stop the look is still repeated, since it may well fit, and its verdict is then fresher. After more, the summary says since when the verdict holds.

The seeded test of privacy then showed two more kills that cost exit code 3: between two attributes of a directory that is overwritten, and at TARGET's own mode. The usual steps in between are now noted, and TARGET gets its rights before the notes go.

A stage that sweeps between two rounds of files was the other design for the room. On a target that is really full it would have gone through all remaining files first.

**Cost.** One small file for each batch in directories that were there. A full target is reported up to two seconds later. A temporary file that has gone brings a second pass.

**Tests.** `test_restore_endings.py`.
