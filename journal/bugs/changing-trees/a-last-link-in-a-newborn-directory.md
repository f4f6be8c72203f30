# A file's last link lay in a newborn directory

**Found by** directed tests, after [a rare seed](../tests/two-rare-seeds-of-the-catch-up.md). With fanotify, a directory dodges the walk. During the catch-up comes `mkdir old; ln f old; mv new f`, and only then is the directory listed.
The first `f` was in the tree throughout, and the `complete` snapshot neither had it nor listed it.

**Cause.** The log does not say whom the rename replaced, and no listing ever showed the file under that name. Its only known place is in a newborn directory, and those wait for the next run.

**Fix** (`backup/catchup/stranded.cpp`). Before settling, the run looks for older objects that have no place but in a newborn directory of the tree. If there is one, it takes new cuts, as after a late migration.
The directory is then old, and is walked like any other. After three such cuts, or in a night that is closing, the directory is listed as `slipped`.

The same loss had three more forms: the new directory lies in the one that is listed late, so that the file is read and then dropped; the link comes inside a directory from outside; or an excluded link is let in by a move into the new directory.

**What lost.**

- To walk newborn directories: a busy job would keep the catch-up going for ever, and settling would need places for them.
- To have the recorder guess the victim, as it does for directories: a file with another link is alive either way.
- To take new cuts at every late rename into a directory that is listed late: any job that saves by renaming does that.

**Cost.** One more stage over the late marks. A job that links or moves old files from outside into new directories during the catch-up costs up to three short catch-ups.

**Tests:** `HiddenVictims.*`. 8,000 new seeds of `Churn.KeepsThemWithFanotifysLog` pass.
