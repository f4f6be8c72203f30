# A short remount failed files of a restore

**Found by** a tester of the cluster core.

A tester unmounted a mount below the target for a fraction of a second, and the files of that moment were `failed`: the mounts were compared only before
a report, and agreed again by then. A walker now looks at its mount table every 10 ms, and one that has seen a difference reports nothing more. Mount ids would not do, since the kernel uses them again, and holding each mount open would make `umount` fail.
A gap of 50 ms is still missed now and then. Its files are `failed`, and the same command brings them.

**Test.** `test_what_was_done_while_a_mount_was_away_is_done_again`.
