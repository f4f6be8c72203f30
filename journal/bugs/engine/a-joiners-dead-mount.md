# A joiner's dead mount spoiled the run

**Found by** a tester of the cluster core.

A mount that has died stays in the table, and one joiner's `ENOTCONN` was charged to the files. A joiner now asks its lower mounts before each report, and reports
nothing while one fails that worked for the opener. If it fails everywhere, the driving machine does the work alone, and lists what it cannot read.

**Test.** `test_a_machine_whose_crossed_mount_has_died_spoils_no_file`.
