# One bad object ended every night

**Found by** a tester of mounts, and by reading the manual.

**How it showed.** After another disk at a crossed mount point, or a power cut of btrfs, a directory's id came back as a file's. The audit failed three times, and no
night had a snapshot again. The advice was `--full`.

**Cause.** The file's record replaced the directory's and left its entries. And the only answer to any defect was a new walk.

**Fix.** An id that changes its type drops its entries. The first defect still costs a walk, since that may end `complete`. After that, or while closing, the object is
salvaged: it becomes an error of a `partial` snapshot, a file with the copy that its path had, and the next night is a rescan. Lost contents are given up in the same way.

**What remains.** A catalog without a root, or with directories that only hold one another, is still refused after three walks. No trial has produced one.

**Tests.** `Audit.*` and `ReusedId.*` in `backup_test`.
