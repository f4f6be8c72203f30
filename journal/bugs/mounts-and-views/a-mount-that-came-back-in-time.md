# A short remount failed files of a restore

**Found by** a tester of the cluster core.

A tester unmounted a mount below the target for a fraction of a second, and the files of that moment were `failed`: the mounts were compared only before
a report, and agreed again by then. A walker now looks at its mount table every 10 ms, and one that has seen a difference reports nothing more. Mount ids would not do, since the kernel uses them again, and holding each mount open would make `umount` fail.

A gap of 50 ms still fell between two looks now and then. But the kernel remembers that the table has changed, and since Linux 6.8 each mount also has an id that is never
used again. So a restore compares those after each change, and a walker that finds a new one reports nothing more. To give up the work at any change of the table would need no such id,
but a busy automounter would then starve the restore. [The target itself](entries-beneath-a-mount-point.md) notices a gap on any kernel.

**Tests.** `test_what_was_done_while_a_mount_was_away_is_done_again` and `test_a_mount_that_was_away_between_two_looks_is_noticed`.
