# A copy from a read-only origin filled a mount point

**Found.** A tester of the operator's tools pulled a copy from an origin that was mounted read-only. With the copy's disk
unmounted, `copy` made a new repository beneath the mount point.

**Cause.** The note that a place has held a copy was kept only in the origin.

**Fix.** The account's cache keeps it too. If neither can be written, a new copy needs `init`.

**What is left.** A place that no note names cannot be told from a new one: in the first copy after the upgrade from 0.3.0, or
with a read-only origin and a cache that has been emptied.

**Test.** `test_a_copy_that_only_reads_its_origin_fills_no_mount_point`.
