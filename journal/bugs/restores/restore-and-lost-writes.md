# After a power cut or a failed write-back, a restore kept empty files and exited 0

**Found by** a tester of restores, with a filesystem's shutdown call and a thin pool that ran out.

**Cause.** A small file got its name, and replaced the old one, before its data were synced. A journal then keeps the name and the time, and not the bytes. The resumed restore took the
file for a user's. After a failed write-back Linux keeps the pages as clean ones, so the resumed restore compared the cache with the snapshot, and found them equal.

**Fix.** A task makes all its files in the staging area, syncs the target once, and then names them. That holds in the restore's own directories too, where a mode had been
trusted to tell torn files. Files are not held open meanwhile, since four tasks of 1,024 files would use up the descriptors. Where each file is synced as it is closed (Lustre, FUSE), nothing changes.
`syncfs` reports an error once, so calls take turns, and the error sticks. Every comparison first drops its range from the cache.

A file now waits between being judged and replacing another, so `if-newer` judges it again at the move.

A mount that has died fails the sync, so the errors that it gave to single names are never committed, and the exit code is 4. A small restore on a full target exited 1, and now exits 4 too.

**Cost.** One `syncfs` for each 1,024 files or 8 MiB, shared by the tasks that wait at once. Comparing reads the disk. With all other fixes, a restore takes [about a sixth longer](../../cost-of-the-fixes.md). A disk with slow flushes was not tried.

**Tests.** `RestoreOver.NoNameEverLeadsToContentsThatAreNotSynced`, and the first three of `test_restore_faults.py`.
