# Tests heard each other, and CI failed now and then

**Found by** a tester of the project's own tests, after CI had failed once in `posix_test` under a sanitizer, and once in `test_seeds[0]`.

**How it showed.** Three copies of `posix_test` side by side, as CI runs them, failed 17 to 24 of 900 runs of the `Watching` tests.

**Cause.** fanotify hears all of a filesystem. Those tests listened to `/tmp` and `/dev/shm`, where the other copies overflowed the kernel's queue on purpose.
The system tests' `open_folder` lay on the shared `/tmp` too, and all pytest workers shared the `/dev/shm` in which `faketime` names its semaphores by process id.

Seeds 3 and 5 of `test_seeds[0]` have a deadline of two seconds. It fell wherever the machine's speed put it, so a busy CI tried other nights than any run before.

**Fix.** As root, `posix_test` mounts an ext4 and a tmpfs in a namespace of its own, and each pytest worker gets its own `/dev/shm` and open folder.
All deadlines of CI's seeds go [by events](../../testing-mounts.md#deadlines-by-events).

**What failed.** The first form was a wrapper that ctest called. It left anybody who runs the program by hand with the same fault.

**What is not proved.** CI's log did not name the failing `posix_test`, so the cause is only the likeliest. Nor was the failing night of `test_seeds[0]` kept.
The order of Sheaf's threads still varies within a seed, so its oracle must hold for every course.

**Tests.** `test_copies_of_the_posix_tests_do_not_hear_each_other` and `test_no_deadline_of_those_seeds_goes_by_the_machines_clock`.
