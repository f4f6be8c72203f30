# Receipts of a forgotten snapshot barred a restore

**Found by** a tester of the operator's tools.

**How it showed.** Once retention had dropped the snapshot of an earlier restore in order, the same command exited 1 for good.

**The cause.** The command went on with the receipts' snapshot, and nothing voided receipts.

**The fix.** If that snapshot is gone, the restore says so and starts anew.

**Test.** `test_a_restore_in_order_whose_snapshot_is_forgotten_starts_anew`.
