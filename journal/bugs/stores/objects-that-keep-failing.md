# An S3 server that kept failing one object was waited for without end

**Found by** a tester of stores, and by reading: only MinIO's ways of failing had a limit, and that one took a drive that was away for 30 s for rot.

**Cause.** No answer tells a lost object from one whose disk is away. On MinIO with four drives and one away, both health paths still say 200.

**Fix.** Other objects that answer are evidence enough to stop waiting, but not to give anything up. `/minio/admin/v3/storageinfo` names
the drives that are away, if the keys may ask. The wait is 30 s with all drives up, 30 minutes with one away, and 2 minutes without word.

**What went wrong on the way.**

- The unit tests passed, and a real restore still never ended: its walker was replaced as stuck after 50 s, and the next began the wait anew. A walker now says that it is in a wait with a limit.
- A tester of the fix took a manifest and its twin away for four minutes. `forget` then dropped the last snapshot of a filesystem, and after a `check` the next night
  started without its base and lost the kept files. To spare only the second of two twins was not enough, since format 1 has none. So without proof
  anything but a pack is `kUnreadable`: its twin is read, or the command stops, and no caller that tolerates damage sees it. A pack that counts as damaged is only ever
  named, stored again, or replaced by a copy that holds all that is in use. A policy also keeps a snapshot whose manifest is damaged.

**What is left.** Any limit is shorter than some outage, so contents whose disk is away for longer are named as damaged and stored again. The next `check` finds them sound.
Each process waits by itself: with a manifest that always failed, a restore took over eight minutes.

**Tests.** `UnreadableObjects.*` and `Twins.NothingIsDropped…`, in virtual time. `test_a_server_that_keeps_failing…` waits the two minutes out.
