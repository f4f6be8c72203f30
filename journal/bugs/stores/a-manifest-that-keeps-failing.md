# A restore waited for a manifest whose twin was sound

**Found by** a tester of fixes: with one manifest failing in S3, a restore still ran after 8 minutes.

**Cause.** The wait had a limit, but the command, the job and the walkers each waited their own 2 minutes, one after another, and only then read the twin.
A restore of 20 files took 383 s, and a backup 518 s. With a drive of MinIO away, each would have waited 30 minutes.

**Fix.** `readEither` turns to the twin where the store would begin to wait. If that fails too, it waits as before, since only that can tell what is lost.

Segments are still waited for, with a warning. Their bytes are checked later than they are fetched, so a rotten twin of a segment that is merely away would pass for the loss of both.

**Tests.** `test_a_manifest_that_keeps_failing…`, `UnreadableObjects.AReadWithoutPatience…`.
