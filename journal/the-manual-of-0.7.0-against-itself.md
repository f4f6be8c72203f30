# The manual of 0.7.0 against itself

A reader found 23 places where 0.7.0's documents disagreed. This is how each stands in 0.8.0, judged by reading the pages and the code. Nothing was run for it.
Where the product falls short, the promise stays and the row says **open**. A dagger means that no test expects that failure.

| | About | Outcome |
|---|---|---|
| X1 | A restore differs with no remark | **Open** in part. A restore now [repeats the backup's caveats](bugs/filesystems/refused-was-saved-as-none.md), but exits with 0 without the layouts of Storage Scale, BeeGFS and PanFS† (`cli/arguments/restore_request.cpp`). Nothing is said of a Lustre file's metadata server, of `nosync`†, of CephFS's subvolume marks†, or of a symlink's own project on ext4†. The page was wrong about Lustre's symlinks, which get their project or a remark. |
| X2 | An absent disk goes unnoticed | Mended by [asking pools for their members](bugs/filesystems/a-pools-absent-disk.md). **Open**† where the pool cannot be asked, and for a disk that has been absent since the first backup (`backup/walk/pools.cpp`). |
| X3 | A mixed file in a view | The promise holds as worded, since the file is listed and its restore has a remark. **Open**† against "never torn": the mixture takes the place of the last sound copy, under `complete` (`backup/walk/write_objects.cpp`). |
| X4 | Rights that an entry never had | **Open**†. A joiner's owners beyond the sample are saved unlisted (`runner/witnesses.h`). [The proof](all-machines-map-ids-alike.md) covers only a joiner that finishes alone. An ACL loses its unmapped entries, even one that shuts a user out; that file is listed (`posix/rights.cpp`). |
| X5 | One known issue, and a dozen among the limits | The README has its list again. The limits [below](#limits-that-are-bugs) belong there too. |
| X6 | Exit code 4 for any outage | The page was corrected: a command that can do without the server goes on, and warns or exits with 3. `status` exits with 0 for what it shows, and with 4 if it cannot read the store. |
| X7 | When a run pushes harder | The page on operations was corrected. Each step also comes at a fixed share of the night (`engine/deadline.cpp`). |
| X8 | Users' delay on quick servers | Gone. [A shorter queue](a-short-queue.md) took 36 times to under four, and the README has the figures. Users beside the servers of a far run are a known issue. |
| X9 | What a check on Lustre reads | The claim went with [the shorter manual](a-shorter-manual.md). The page now says one check in four. |
| X10 | Looking beneath mounts | Gone with the shorter manual. Root looks only whether a new mount covers anything (`source/posix/crossings.cpp`). |
| X11 | How long a file waits in `~lost` | The page was corrected. A file that leaves early keeps its snapshot, and the promise now names both places. |
| X12 | A last copy expires | **Open**†, for [a move beneath an old mount](what-moves-beneath-a-mount-has-left.md) (`source/posix/crossings.cpp`), and as in X2. |
| X13 | A removed CephFS snapshot read as zeros | Mended: [the server is asked](cephfs-snapshots.md) also where it is mounted by itself. |
| X14 | A fast clock makes a file `busy` | **Open**†. The shorter manual had dropped both sentences, but the guard still does so (`startOfRun` in `backup/catchup/guard.cpp`). The limit is back. The next night saves the file. |
| X15 | A view has no leaks | The limits claimed that too, and were corrected. **Open**† for [a live mount below a view](bugs/mounts-and-views/a-live-mount-below-a-views-old-rights.md), whose fix went in 0.7.0. |
| X16 | The deadline holds | Mended for a lost ledger: the command's first resume point has the deadline (`test_lost_ledger.py`). **Open**† for [records that come during the run](long-logs.md) (`readLateRecords` in `backup/catchup/catch_up.cpp`). |
| X17 | `latest` is never older | **Open**†, for 30 s beside [a ledger that was put back](bugs/changing-trees/readers-during-a-servers-trouble.md) (`repository/repository.cpp`). |
| X18 | Saved files survive any crash | That holds, since a lost ledger is no crash. **Open**† against "a failure costs no saved data": up to five minutes of counted files must be read again (`engine/resume_points.cpp`). |
| X19 | An inventory restores each snapshot | **Open**†. A first `lock` makes no check, and one without the password only warns. Both exit with 0 (`upkeep/lock/lock.cpp`). |
| X20 | Erased names are gone | **Open.** [A later backup records the pattern](bugs/erasing/erased-names-outside-the-tree.md), and [a pull that is killed](bugs/erasing/a-pull-left-erased-names-in-its-tables.md) at one step keeps names until the next prune†. |
| X21 | `older_rights` above what is unreadable | The manual is right: only pending entries cause it (`backup/night/older_rights.cpp`). simfs's judge allows more than Sheaf does. That an unreadable file's old copy gets the new rights above it is **open**†. |
| X22 | `--recall-command` | The page was corrected. It runs as the other site commands do, with a limit of 14 days. |
| X23 | 3 PB, and change logs | No disagreement is left. The README says that petabytes are projected, and which filesystems' logs are read. The 1.2 billion files were run again, with sparing. |

## Limits that are bugs

A limit is a bug if it loses data, answers wrongly, leaks or never ends, and has no [checked proof](limits-without-a-fix.md) that no fix is possible. A high price is no proof. Beside the open rows above, that holds for these, worst first. No fix was tried for this entry.

| Limit | A way to mend it |
|---|---|
| A file that moves during every rescan for a month [loses its last copy](when-a-lost-file-counts-as-deleted.md)†. | Keep it until a proof. The store of a busy site then never shrinks. |
| A change that leaves the status is never saved. | Read all contents again every few periods, as on GlusterFS. That bounds the time, and only `--full` each night ends it. |
| Nor is a write that outlasts Sheaf's bounds†, or one on a server whose clock is over a day behind†. | The same |
| False holes are saved as zeros†. | Read them, where the filesystem is not known to tell the truth. |
| With a log, the guard misses secrets written through an open handle or a hard link, and new xattrs†. The proof covers only directories that are closed in turn. | Count those as writes, and try each of a file's names. |
| An unreadable or busy file's old copy shows below a directory that was opened since†. | Leave that copy to the snapshot before. |
| `--overwrite` loses a file that is moved to the name in the last instant, on a network filesystem†. | Move the old name aside, and link the new file without replacing. |
| A move without a record leaves a `complete` snapshot without the file. | Look the id up before the name is dropped. |
| A list that names only a link which has gone misses the write. | Check every file's status in such a night. |
| Another change that a log or a list omits is stale under `complete` until the rolling rescan†. | Only a rescan each night would tell. |
| A balancer that repeats a PUT can leave an object without parity†. | Read it back, as a bundle's parts are. |
| A walker that is killed twenty times makes a sound file `unreadable`†. | Leave it pending, unless the walker crashed by itself. |
| An erasure misses the hold of a restore that has just begun. | The erasure waits out the lag. |
| A killed `--overwrite` calls an unchanged large file `kept`. | Note its status after the link too. |
| A listing of several nights starts over if its directory changes. | With a log, keep the pages, and look up the names that it touches. |
| A large file on tmpfs†, an image that is mounted anew, or a deep path† may outlast every night. | Keep the place across nights. For tmpfs no way is known. |
| Where ids go by path, an unreadable directory that changes every night keeps every snapshot†. | None is known, and the answer is safe. |
| A log that loses records in every rescan†, or a file that changes faster than it is read†, never ends `complete`. | None is known, and the verdict is true. |
