# A pool's absent disk counted as deleted files

**Found by** a review of release 0.7.0 and by trials on a real mergerfs, GlusterFS and CephFS. Nights were `complete` without a disk's
files, and `forget` dropped the last copies, if the disk went during the run, was replaced by an empty one, was crossed, held only new
files, or left a bare mount point on a system disk of its size. The other way round, one `rm` by a client of CephFS with a slow clock
made every later night `partial`.

**Cause.** The evidence was one size, of the source's own mount, taken when it was opened, and looked at only once a saved name was
missing. Standing times counted as evidence on every known filesystem.

**Fix.** [Each pool is asked for its members](../../what-times-prove.md#asking-a-pool), on every mount: in the stages `open/pools` and
`seal/pools`, and by the walker that misses a name. CephFS and Lustre are never doubted. On a GlusterFS with all bricks up, standing
times count only if they were a day old.

**Cost.** Two small stages for a source with a pool or another FUSE mount, and none for others. After a disk has been replaced, a
deletion cannot be told from a loss, so it takes `--accept-missing` once. So does a branch that was removed on purpose.

**Wrong guesses.** A missed object first counted as back only with its old ctime. A seed wrote to all of them as the server returned,
and the doubt never ended; a lasting id is proof enough. A test that held the run at the opening of a directory held the command
instead, which looks into the tree before the run begins.

**Tests:** `test_mergerfs.py`, `test_gluster.py`, `test_a_removal_by_a_client_with_a_slow_clock_is_believed` in `test_cephfs.py`, and
`DeniedNames.AMemberMayGoOrBeReplacedAtAnyCall` and `AnEmptyDiskThatMakesUpTheSizeEndsNoDoubt`.
