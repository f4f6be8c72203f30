# An old ledger showed a published run as open

**Found by** `simulate old-ledger` and `simulate late-publisher`.

**How it showed.** A job that had slept through its run's end failed with a missing object under `runs/`. And a backup resumed such a run, and reported its old snapshot as that night's.

**Cause.** An open run whose snapshot is listed was ended only while it had resume points, and those go when it ends.

**Fix.** `endIfPublished` needs no points. A backup asks it before it resumes a run, and a job when an object is missing.

**Cost.** One listing of the snapshots when a backup resumes.

**Test.** `OpenOrResume.APublishedRunThatAnOldLedgerShowsAsOpenIsNotResumed`, `test_a_joiner_ends_a_published_run_that_an_old_ledger_shows_as_open`.
