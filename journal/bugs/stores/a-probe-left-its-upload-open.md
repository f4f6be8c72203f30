# A probe left its upload open

**Found by** an older case, in which the store holds all writes for 25 s, and no upload may be open after a prune.

**Cause.** A write that stands still sends [a witness](../../late-requests.md#blocked-or-only-slow): one part of a new upload under `markers/`, which is then aborted. If the write is answered first, the witness is cut off before its abort. Prune drops the uploads of ended runs at once, but waited a day for any other, since a command might be completing it.

**Mend.** Markers are empty and never uploaded in parts, so prune drops any upload there at once. To let the witness finish would not have covered a process that is killed.

**Test.** `test_the_upload_of_a_probe_that_was_cut_off_holds_up_no_erasure`.
