# A dry run did not say that its snapshot was partial

**Found by** a tester of the operator's tools. Only the restore itself gave the warning that leads to `sheaf skipped`. Now both do. The dry run still does not name the files.

**Test.** `test_a_dry_run_says_that_the_snapshot_is_partial`.
