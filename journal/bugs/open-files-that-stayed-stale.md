# On Lustre, a file that stayed open was stale under `complete`

**Found by** a reader of the project's records, who held the manual's limits against the promises.

Lustre logs no write, and no client can list the open files. A file that had been idle for two days, and was then written through a handle that stayed open, was saved only by the rolling rescan.

| When | Cause | Fix |
|---|---|---|
| With the default mask, which logs no opens | The log was believed to be whole, with no evidence. | A night believes that only if it finds an open in the logs since the last cut, and no log with closes alone. A backup's own reading makes such records. Otherwise the rolling rescan owes the whole tree, and the snapshot is `partial` if it does not get through. |
| After `abort` | The walk had cleared the records, and its copies went with the run. | The opens and closes are first stored under the source's name (`catchup/kept_opens.h`). The next run counts them, and removes them once its snapshot is published. |
| After a gap, and between the registration and the first backup | The count skipped to the log's end, though the server still had most of those records. | It reads every record that is left, also past a hole. |

**Options.**
- *Letting `abort` count the copies.* A run also ends by a lost ledger, or is replaced by another command.
- *Not clearing during a walk.* With `OPEN` in the mask, a full backup logs two records for each file itself.
- *Dating such a snapshot by its oldest look.* Every project would be late every morning, and the file no fresher.

**Costs.** A Lustre without `OPEN` now has every file checked each night: five requests for each. A walk stores one more small object for each copy of a log that has an open for writing.

**Still open.** An open whose record never existed or was dropped by the server: before the registration, or in the gap itself. Nothing in the log ever shows that the last such handle is closed. A read lease might tell whether another client has a file open. Older servers' source refuses it then, but there was no Lustre to try it on, and a lease delays other openers.

**Tests.** `OpenWriters.AreKnownFromWhatWalksHaveCleared*`, `OpenWriters.AreKnownFromWhatFollowsAGap`, and three in `test_lustre_mock.py`. `simulate nights` now holds files open from the registration on, across aborts and outages, and from the start where the servers can name them. None of this ran on a real Lustre.
