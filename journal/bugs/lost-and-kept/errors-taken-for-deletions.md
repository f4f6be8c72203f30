# An error, a mount or a lock was taken for a deletion

**Found by** testers of mounts, of field use, of outside systems and of failing disks, and by a reading of the design. Untouched files left a `complete`
snapshot after a disk failed for 3 s, a mount came or went during the run, a directory was locked, a view was deleted, or a directory was moved below its former child.

**Cause.** `Tree` answered "absent" whenever a way did not lead to the object, and the walk takes an absent directory for an empty one.

**Fix.** `source/posix/tree.cpp` decides it in one place.

- A handle carries its trail: the path from the root, and its mount. When neither an id nor its parent's opens, `follow` goes name by name. Only a directory
  that lacks the name, on the object's mount and not locked, makes it absent. Another mount or a lock makes it hidden; any error is an error.
- An id with no hint gets its place from the catalog (`backup/walk/by_place.cpp`).
- A root that was unmounted lazily, and had mounts below it, is an outage. A root that was deleted is no longer well, though `statx` answers.
- Nothing that a frozen view has listed is gone.
- ELOOP means that the name is a cached *ancestor* of the directory. The listing gives its number, and `..` leads to it.
- An inode that the kernel has cached opens by handle, and only its `statx` is stale. That was a failure, and is now judged by the name too. By reading, this is
  the "could not be read (Stale file handle)" that churn gave now and then through `simfs mount`. It was not reproduced.
- sshfs answers listings from a cache of 20 s. Nothing gets past it, and the mount does not tell whether it is on, so the run waits it out.

**What I tried in thought and dropped.** Refreshing the cached ancestry for ELOOP: it lasts while any task holds the directory open. Calling every absent directory
unlisted where there is a log: each removal after the cut would make the night `partial`.

**Costs.** A path in each handle, of at most 1 KiB: beyond that a trail starts from an ancestor, and if that one's handle is stale too, that is an error (`StaleHandles.ProveNoDeletionFarFromTheRoot`).
At first it was taken for absence. Removing such a deep tree during a run can now make that night `partial`.
A `poll` for each directory. 21 s a night on sshfs.

**Tests:** `tests/system/backup/test_gone_or_hidden.py`.
