# A file's stamp was held against another machine's clock

The fix in the first row was **replaced** in 0.7.0 by [true rights and one guard](../../true-rights-and-one-guard.md).

**Found by** a reader of the project's own list of limits, who then showed each on the real programs, and by a tester of mounted filesystems.

| How it showed | Cause | Fix |
|---|---|---|
| A `complete` snapshot lacked 20 of 20 untouched files. They were open, had been written in the run's first second or under a fast clock, and their project got `chmod 750` late. | The guard held back what had a ctime "within the run". | It asks no clock. What may have been written is saved closed to others, and listed as `closed`. Only a record that proves a change holds a file back. |
| A rescan of several nights ended `complete` without a directory that had moved, and `forget` dropped its last copy. The server was 10 minutes behind. | A directory was still if its ctime was 10 s before the look began. | Each capture of a directory says by how much its server can at most be behind: the age of the newest stamp that it has shown. That takes the place of the 10 s. |
| After a server's clock had gone back, a second store under one stamp was never saved. | Stamps from before the step made each new one seem hours old. | A change that is dated before the last backup, or before the file's own last ctime, is young. |
| A cut night could drop an untouched hard link (from reading). | A count of one decided if its ctime was before the walk. | On a server without a log, the file must also be settled, which goes by that server's clock. |

**A wrong turn of the last release.** [It had weighed](../../new-bytes-under-a-name-that-was-left.md) "store it closed", and declined since an untouched file would come back with another mode. But an untouched open file and one written under a slow clock give the same answers. Any threshold loses the one or leaks the other. A mode that is narrower for one night, and listed, is the only outcome that is right for both.

Closing keeps nothing from a file's owner. If others may write to it and the new place shuts the owner out too, it is saved as root's, without any setuid bit. The first form held it back and made the night `partial`, which then befell all four tests under churn.

A tester of the first form found two more faults. Any record of new attributes had passed for proof, so one `chmod -R` left a day's files out. And a move into a new, open directory closed all that it carried. Such a directory is now asked for its rights.

| Not taken | Why |
|---|---|
| The log's own times | On Lustre the writing client stamps a file, and not the server that logs. |
| Every changed version is young | Each changed file on a server would be read three times. |
| Only equal records prove a directory still | No project that changed by day would be proved in a long rescan, even on a busy server whose clock is plain to see. |

**Costs.** On a quiet server, a directory that changed shortly before a long rescan can leave it unproved, and the next one proves it. On Lustre and with fanotify the guard looks up the place of each file of the last day that the catch-up has read.

**What it leaves.** A first backup has no records, so there a server is believed to within a day. A clock that steps back by less than the time since the last backup is not noticed.

**Tests.** `Guard.NoClockOpensASecretOrCostsAnUntouchedFile`, `ServerClocks.*`, `test_server_clocks.py`. The seeded oracle and `simfs judge` had excused `busy` by the same ctime. They now go by what truly happened to the file. The hard link has no test.
