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

**An open that has no record,** since it came before the registration or the mask, or fell into a gap, stayed stale after those fixes. With `OPEN` in the mask, `mdd_close` does not even log its close. These ways to learn of it were held against Lustre's source:

| Way | Verdict |
|---|---|
| A read lease | It was the first guess. 2.12 refuses it if anybody has the file open. 2.15 to 2.17 refuse only if the count of writers is over 1 (`mdt_object_open_lock`), so one writer passes. |
| A write lease | That would tell, but the backup must open each file for writing. A user's `exec` then fails, and a read-only mount refuses. |
| An open for execution, which fails beside a writer | Only `exec` asks for one, and only of a file with an `x` bit. |
| `exports.*.open_files` | Only on the servers. [A site's command can now fetch it](../../open-files-command.md), and then nothing below is needed. |
| **A new start of the server** | Taken. Clients replay their opens, which pass through `mdd_open` and are logged. The client sees the start by the server's instance. |

So the snapshot keeps each server's instance from the first night that showed opens, for as long as no gap follows (`rolling/unlogged_opens.h`). Until all have changed, and each file has had one more look after that, the rolling rescan owes every file.
**The cost** is that of a mask without `OPEN`, until one failover of each MDT, and again after each gap. It assumes that the mask lasts through the start, and that a client which is evicted then writes no more.

**Tests.** `OpenWriters.AreKnownFromWhatWalksHaveCleared*`, `OpenWriters.AreKnownFromWhatFollowsAGap`, and those about opens and handles in `test_lustre_mock.py`. `simulate nights` now holds files open from the registration on, across aborts and outages, and from the start where the servers can name them. None of this ran on a real Lustre.
