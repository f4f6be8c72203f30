# A resumed restore took its target to be as it had left it

The fixes below have been replaced by [two rules](../../overwrite-covers-originals.md).

**Found by** a trial of the fixes for stopped restores, with variants of their cases.

| How it showed | Cause | Fix |
|---|---|---|
| A restore with `--overwrite` was stopped, and one with another scratch rewrote the target. Resumed, the first exited 0 with 661 of 3,000 files from the other snapshot. | The checking stage looks only for names | A resumed run does its second pass, which compares every file |
| A restore of `latest` was left open. Nights later the same command put the old snapshot over newer files, and exited 0. | The command had come to mean another snapshot, but its `--overwrite` went to the old one | Such a run keeps each file that has changed since the restore began, and exits 3 |

A run's parameters are fixed, so the command tells the walkers by a name in the staging directory. Starting anew would tell them too, but a restore that is stopped
each day would never end. Refusing the second case would break the promise that the same command resumes after a new night.

**Cost.** A resumed restore with `if-changed` or `always` reads the files in directories that were there before a second time, from the target and from the repository.

**What is left.**

- What is rewritten behind the second pass goes unseen, as it does behind a run that never stops. Each further pass would have the same gap.
- A run that only `join` resumes gets neither sign, nor does one whose user cannot write to TARGET. Without those two rules there is no second pass.
- A large file that was judged before the stop may be replaced after it without another look. Directories get their saved attributes in any case.
- After `abort`, the same restore in order of the same snapshot skips the paths that were handed over, and exits 0.
- The dry run shows as `replace` what the command would keep.

**Tests.** `test_restore_after_a_stop.py`. It also shows that a dry run no longer lists paths that are handed over. The expected failures for `join` and `abort` have gone since.
