# One urgent file spoiled a whole restore

**Found by** a tester of the cluster core.

**How it showed.** While a whole restore was open, `restore --path` fetched one file into the same target. The whole one then ended with wrong directory times, and
as a plain user with read-only directories it failed every file.

**The cause.** Any restore took any marked directory for its own, and finished it, also one that was only on its way.

**The fix.** The mark's value names the restore. A directory on the way that has another's mark is left as it is. Looking for another restore's staging area
instead would not tell whose a directory is: a task that runs twice meets its own.

The first fix did so whether or not the other restore was still open, and a tester found the way left closed for good after `abort`. Now the other must have an open run in
the same scratch, or a hold that names the target.

**What it costs.** The file's users cannot reach it before the whole restore has finished those directories, so they are `inexact`. Restore it elsewhere for them.

**Tests.** `test_one_urgent_file_leaves_the_directories_of_an_open_restore_unfinished`, `test_the_way_that_a_given_up_restore_has_made_is_finished`.
