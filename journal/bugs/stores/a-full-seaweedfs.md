# A full SeaweedFS was waited for without end

**Found by** a tester of sources, who filled its disk during a backup; and again by CI, where the first fix's test hung once.

**Cause.** It says only `InternalError`, which counts as an outage.

**Fix.** `RefusedWrites` adds up the time for which one step of the uploads into one folder gets that answer while the server answers. After 90 s, or 15 minutes if it takes no empty object either, the run stops with
exit code 4, and names a full store as the likely cause. The same clock serves the `SlowDownWrite` of a full MinIO.

**What failed.**

| Attempt | Why it went on waiting |
|---|---|
| Only parts counted, and an empty object was the witness | When its own metadata no longer fits, SeaweedFS begins no upload and takes no empty object. Two of about eight runs on the real server ended. |
| Every step counted, on one clock that any write of at least the refused size set back | A request that begins an upload has no size. On a busy disk the copy of the change log is written every few seconds, and each of those writes set the clock back. That was the hang in CI, where other tests keep the disk busy: beside other work, 30 of 30 such backups still ran after 7 minutes. |

In both, the witness also had to win a turn from the repeats of the refused writes, and a long pause set the clock back. Now the witness is a single try, and only a
like write that succeeds sets the clock back. An outage merely stops it.

With 90 s for both cases, 6 of 6 runs on the real server ended, and 20 of 20 behind a proxy that refused beginnings, parts, completions or all writes.
But a tester of the fix showed that an outage of all writes of three minutes then cost the night, so that case has the longer limit.

**Tests.** `RefusedWritesTest.*`, and `test_a_server_that_keeps_failing…`.
