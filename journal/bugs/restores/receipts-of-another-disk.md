# The receipts of another disk skipped a restore

**Found by** a tester of the cluster core.

**How it showed.** `restore --in-order` had finished on one ext4. On a new one at the same path, with one listed path already there, it said `complete` and restored nothing.

**The cause.** Receipts went by the root's id, which all ext4 share. And nothing looked for the rest, which has no path of its own.

**The fix.** A receipt names the filesystem, where that name is sure to last: on local disks and on Lustre. A name that changed by itself would void true
receipts, and the restore would then go over its users' work. A rest that had files must also still have one.

**Tests.** `test_the_receipts_of_another_disk_do_not_count` and `test_a_receipt_does_not_vouch_for_a_path_that_is_gone`.
