# `find --deleted` missed what a rotated directory had held

**Found by** a tester's model of months of nights. After `mv results results.old; mkdir results`, neither `find --deleted results` nor `find --all results` printed anything of the old one.

**Cause.** The search visits only what has left its own place, so a moved directory's old name stands for all below it. That name was then dropped, since a later snapshot has the path.

**Fix.** If a moved directory's path is in use later, `walkCarriedEntries` lists what went along with it, and each is judged by its path. It leaves out what has left its own place, which the
scan reports, so that no path shows twice. It costs one walk of that directory, on one thread.

**Test.** `test_a_directory_that_was_moved_aside_and_made_anew_shows_what_it_had` failed before. The random test of searches excuses any path below a directory that was ever saved, and so did not see it.
