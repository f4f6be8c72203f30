# Whoever ends a run concludes it

**Found by** testers of the cluster core and of field cases.

**How it showed.** A restore that `join` finished held its snapshot for ever, and so did an aborted copy. A check that `join` finished told nobody of
its damage, and the next `complete` snapshot did not restore. Of two equal restores, the first to end deleted the other's remarks.

**The cause.** The command did what follows a run, though `join`, `abort` or a kill can end the run without it.

**The fix.** Releasing holds, noting damage, the next instalment's place and the records of checks and drills are all in `Program::conclude`. `abort`
releases holds too. The lead tells every job whether a command drives the run; if none does, `join` prints the findings and exits by the verdict.
With a driver it stays quiet, so that 31 helpers do not each report the night. Each driving command holds a shared lock on its run's tables, and the
last one removes them.

**What it costs.** A check reads the small records twice. On a filesystem whose locks do not reach other machines, two equal commands on two machines can
still meet the old error. The tables of a run that `join` has ended stay in the scratch until the next run of that name.

**Tests.** `test_conclusions.py`.
