# Whoever ends a run concludes it

**Found by** testers of the cluster core and of field cases.

**How it showed.** A restore that `join` finished held its snapshot for ever, and so did an aborted copy. A check that `join` finished told nobody of
its damage, and the next `complete` snapshot did not restore. Of two equal restores, the first to end deleted the other's remarks.

**The cause.** The command did what follows a run, though `join`, `abort` or a kill can end the run without it.

**The fix.** Releasing holds, noting damage, the next instalment's place and the records of checks and drills are all in `Program::conclude`. `abort`
releases holds too. The lead tells every job whether a command drives the run; if none does, `join` prints the findings and exits by the verdict.
With a driver it stays quiet, so that 31 helpers do not each report the night. Each driving command holds a shared lock on its run's tables, and the
last one removes them.

**What it costs.** A check reads the small records twice. The tables of a run that `join` has ended stay in the scratch until the next run of that name.

**Where locks stay on one machine,** as on Lustre with `localflock`, two equal commands on two machines still met the old error. So each reader now has a file of its own, named after its machine,
and only that machine concludes from a free lock that the reader was killed. Elsewhere it counts until a day after the run's end, and the next run in that scratch then removes the tables.
A heartbeat would free them sooner, but a command that is paused, or waits for a pager, sends none. Two machines of one name still pass for one.

**Tests.** `test_conclusions.py`.
