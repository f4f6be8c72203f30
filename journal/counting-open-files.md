# Counting the files that are open for writing

**The problem.** A log shows an open and a close, and no write. So a night looks again at each file that the log has shown to be open, and hands that count on.
The count went with the place from which the *catalog* can follow the log. Whenever that place was given up, a rescan made good all that the skipped records said, but for this.
A later write through such a handle was then missed by `complete` nights, until the close or the rolling rescan. simfs hid it, since its servers tell which files are open; Lustre's cannot.

The manual stated one way to it as a limit: a rescan of several nights cleared the log unread. Building that scene showed five more, and each failed in `open_writers_test.cpp` or follows from the same code:

| The night | What it lost |
|---|---|
| Goes on with a rescan, without the log | All earlier counts, and the day's records |
| Follows a gap in *one* log | The day's records of all other logs |
| Starts over, after a gap, a missed name or a failed seal | The records up to its new opening, and those that its walk had copied and cleared |
| Closes without its log | All counts |
| Follows a list of changes, or has salvaged a task | All counts, and the next night skipped the records |

**The rule.** The count has a place of its own in each log. No record is passed over or cleared before the count has it. A catch-up counts as it always did. Any other night, and any new opening, first
reads from that place to where it goes on, for opens and closes alone, from the walk's copies and then from each log that is whole. The logs are cleared after the snapshot is published, up to the place that it holds.
A night from the log has nothing to read there, so it has no further stage and writes no further field.

**Not chosen.**
- *Not clearing during such a rescan.* It mends the first row alone, and fills the servers for as long as the rescan takes, which is why the clearing was there.
- *A set of open files in an object of its own, written before each clearing.* It would also cover an aborted walk. But it needs a new kind of object, with its own rules for `prune` and `copy`, and holds the set in the lead's memory.

**Missed at first.** The place was first noted by the stage that reads up to the opening. A run that lost its source before that stage handed on none, though it had registered, and one seed in 1,700 showed it.
The opening itself now notes it.

**What is left** is a real gap: a server that has dropped the records. An `abort` [no longer makes one](bugs/changing-trees/open-files-that-stayed-stale.md).

**The oracle** was too kind. The filesystem in memory closed *all* files at a gap in any log. It now closes only those of that log, so every seeded test with gaps checks the rule.
