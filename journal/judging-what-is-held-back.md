# Judging what is held back

**Problem.** When runs began to [hold back](new-bytes-under-a-name-that-was-left.md) what is written behind a closed directory, the checks were eased until they
passed. A review against the promise found that each excused more than the promise does.

| Check | It excused | Now |
|---|---|---|
| `busy`, in `simfs judge` | Any file below any directory that moved, if it was written in the 13 s before the run | The way to it must have been closed, or have gone below a closed or unknown directory. It must have had a writer and a ctime in the run, by its server's own clock; or new xattrs; or another file's name. |
| `lacks_attributes` | Any directory that moved. It then also excused that directory's loss, and any earlier attributes. | The directory came from outside, or was made, in a hidden place; then it may be closed. Or it changed while hidden; then its xattrs, but not its ACL, may be earlier ones. It excuses nothing else. |
| A mode closed to others | Anything, once the root was pending; any skipped file | Only what has left a name, lies below something that has, or was written. In a first snapshot, being skipped is no excuse. |
| `Closing.Each*` | An untouched file that was `busy`, if a gap had once swallowed its close | Nothing. No seed of 8,000 needs it, nor does the one for which it was added, since no file is held back whose ctime is before the run. |

The 13 s were Sheaf's slack plus the largest skew of simfs's clocks. The truth has each write's time by its server, so no slack is needed.

**What it cannot see.** The truth has no opens. So a file that was once written and has new attributes passes as one that may be open.

**Evidence.** 120 snapshots under 2,000 and 5,000 changes a second, with 4,753 files listed as `busy`, pass. `test_judge.py` plants three false excuses, of which the
earlier judge passed all.
