# A full SeaweedFS was waited for without end

**Found by** a tester of sources, who filled its disk during a backup.

**Cause.** It says only `InternalError`, which counts as an outage.

**Fix.** If uploads get that answer for 90 s while reads are answered, the run stops with exit code 4, and names a full store as the likely cause.

**A wrong guess.** At first only parts counted, and an empty object was the witness. That passed behind a proxy, and in two of about eight runs on the real server:
when its own metadata no longer fits, it refuses to begin an upload, and takes no empty object either.

**Test.** `test_a_server_that_keeps_failing…`.

**Open again.** The part of this fix for a server that begins no upload was undone: with it, the test's backup had not ended after ten minutes in one run of CI. The cause was not traced,
and may lie in the part that stays. A real full SeaweedFS can therefore still be waited for without end.
