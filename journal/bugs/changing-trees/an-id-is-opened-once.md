# An id is opened once, and a command reports what is stored

**Found by** a tester of the cluster core, with a proxy that lost one answer of etcd, and by pausing a command.

**How it showed.** `backup` called a `partial` snapshot `complete`. And a command that was paused while others finished its run, and opened the
next, called its complete run `incomplete`.

**The cause.** A swap whose answer is lost is repeated, and fails if the record has moved on. `openRun` took that for a lost race, and opened the
same id again once the run had ended. Publishing then found the id listed, and returned. The paused command knew a run's end only from the record
under its name, which the next run had replaced.

**The fix.** `openRun` offers an id to the ledger once. If the record then has that id, the run is the caller's, in whatever state; otherwise the
caller draws a new one. When a backup's run is over, the command reports the snapshot that the store lists under its id. That also covers a run
that an old copy of the ledger has revived, so `publish` need not refuse one.

**What it costs.** One listing at the end of a backup.

**Tests.** `OpenOrResume.OpensNoIdTwiceWhenTheLedgersAnswerIsLost`, and `test_a_command_that_was_paused_reports_the_snapshot_that_others_made`.
