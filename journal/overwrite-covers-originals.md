# `--overwrite` covers only what was there when the restore began

**The problem.** Release 0.4.0 listed four known issues of stopped restores, and a review found three more. Six kinds of edit were made during a stop, with seven ways to go on:
the same command, `join`, a newer `latest`, a lost scratch, no `--overwrite`, and two after `abort`. Six of the seven undid an edit, four of them with exit 0, and the seventh was refused.
A directory that its user had closed was opened again, with a new secret in it.

Two of the known issues were one history: a file was written during the stop. One test wanted it replaced, and another wanted it kept. Nothing tells garbage from work,
so [each fix for one](bugs/restores/a-restore-that-stood-still.md) had made the other.

| Option | Verdict |
|---|---|
| Keep no state, as restic, rsync and rclone do: a repeat is a new order | They overwrite the edit, with exit 0. And a restore of weeks must resume. |
| Bind an overwriting restore to one id, and refuse once `latest` has moved | It ends about three issues, and none where `latest` stands still |
| A second pass after each stop, as in 0.4.0 | It reads all bytes twice, and is what undid the edits |
| **Keep it, name it, exit 3** | The only answer that fits both tests |

## The two rules

**What has a later ctime than the restore's beginning is kept.** That time is the target's own, and lies in the run, the target's record, the receipts and the hold.
Each replacing rename follows a fresh look at the name.

**Whoever gives the verdict has looked at every name.** Each restored name gets a row with what was read back. A last stage looks them all up, and begins again if the lead changes.

These made much needless: two signs in the staging directory, the second pass after a stop, a rule of three days, two refusals, the special case for a repeated restore in order, and the check of
unfinished directories by a new process.

## What the first trial lacked

| Gap | What was tried | What stands |
|---|---|---|
| The restore itself moves ctimes: of each directory that it works in, and of a file of which it replaces one name | For directories, the rights in a checkpoint. They go with the scratch, and a task that runs twice takes its own traces for a user's. | One kind of note in the target for both: an id with the attributes that it had. Notes are spread over 256 directories, below one that only the command makes, so a late walker can leave none. |
| A directory is changed before the restore enters it | Keep its rights only if its ctime is later than its mtime. But `chmod 700` and then a new file, the natural order, leaves the two equal. | Any later ctime keeps its attributes. The price is exit 3 for a busy directory whose rights were also damaged. |
| A kill between `chown` and `chmod` looks like a user's change | | Each field may be as it was, or as it is to be |
| A write that keeps the size and puts the mtime back | Dating each row by the walker's clock costs no request. But with a few milliseconds of skew all files would be read again, so it was not built. | The row holds the real ctime, for one more lookup. A ctime that has moved calls for a comparison, and is no remark by itself: links and late walkers move it too. |
| A task that publishes a large file runs again after the stop, and gave it its saved attributes once more | | It goes back to be judged like any file, which reads it again |
| Lustre's ctimes are whole seconds, so an edit in the first second looked old | | An overwriting restore first waits for the target's clock to tick |
| A ctime in the future would never be replaced | Counting only those up to now. Then an edit from a client whose clock is a minute ahead is lost. | Only one that is over two days ahead counts as old |
| By its own handle, a directory that was moved away is still found on simfs | | Directories are looked up by name too |
| Going on by the snapshot's id, or with another rule, was a new restore. A tester lost all edits so. | | An open restore of the same snapshot over the same paths gives its beginning |

Where TARGET cannot be written there are no staging areas, and so no fence against a late walker. A restore with checkpoints is now refused there, and `SNAPSHOT:PATH` does the same work.
A small one has one process, and keeps its notes in memory.

## Cost

| | 0.4.0 | Now |
|---|---|---|
| Calls on files and descriptors, for 1,000 files of 500 bytes into tmpfs (`strace -f -c`) | 21,786 | 32,213 |
| Bytes read by a resumed `--overwrite` | All, twice | Once |

That is two lookups for each name, and one more for each that is replaced. The first trial had only the lookup before the verdict, and took 3.38 s for 100,000 such files, against 2.99 s.

## Tests

`test_restore_stop_matrix.py` has seven edits of three kinds of file and four of directories, under thirteen ways to go on, and a seeded kill. `meanwhile_test.cpp` draws a change before any stage,
while tasks run twice. In `simulate nights` the target is ruined first, and users edit it under all faults. Its first ten failures were the oracle's: a blackout took edits that the users had not synced.

What no program can do is in [the manual's limits](../docs/limits.md#restores).
