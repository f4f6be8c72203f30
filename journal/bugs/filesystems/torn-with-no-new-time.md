# Torn copies where the status shows no write

**Found by** testers of contents and of sources: a file on tmpfs that was mapped during its reading, an old file rewritten behind sshfs's cached status, a large mapped file whose writer
stalled for 1 s, and a reconnect of sshfs that gave a descriptor another file's bytes.

**Cause.** Whether to read twice was decided by the file's age alone. For a file in chunks, the pause came before both readings.

**Fix.** An unknown filesystem is always read twice, through two opens. A small file on tmpfs is too. A large one there is hashed before its reading, and each chunk must match its part of that: a second reading
must fit into one night, so it would have kept such a file from being saved over several. The pause now lies between the readings (`RangeTask::pause_ms`).
Second readings and hashes count against `--max-rate`, but for hashes in memory: a tester found that paying for those used up each short night on what was saved already.

**Costs.** Twice the reading on sshfs, SMB and most of FUSE. Each walker that reads a large file on tmpfs hashes it once more.

**Two earlier tries.** Hashing the whole file after each chunk took the square of its size, and kept a sparse one from being saved in short nights. Doing so only once its atime had moved missed a mapping with `O_NOATIME`.
A walker now keeps the hashes of the file's pieces, once their whole matches the version, and checks a chunk against its own pieces.

**A server's clock that is over a day behind.** No call tells a reader that clock. A file that has changed since the last run now counts as young by the server's own ctimes alone, whatever ours says. So does one that is new since the last snapshot, or that changed after a reading which
was not settled (`CaptureRequest::last_version`). Each is read on one more night.

What is left is a source's first run, and the nights that finish it. There a server that is days behind answers every call as one that has been idle for so long. To be right in both, a run must take each file for young that is the newest
so far, and that is all of a tree which was copied in in the order of the walk, or of any tree without true ctimes. The second night would be another full one. `test_a_young_file_of_a_server_that_is_days_behind_is_read_again[0]` was expected to fail, and now passes.

**Left.** Files that are a day old and unchanged get no pause on an unknown filesystem. A writer that stalls: see [torn copies](../../torn-copies.md#a-writer-that-stalls-for-longer).

**Tests:** `test_a_file_on_tmpfs_that_is_mapped_while_it_is_read_is_not_torn`, `test_a_file_whose_status_is_cached_is_read_twice`, `test_a_file_that_has_changed_is_young_however_far_its_server_is_behind` and `test_a_second_reading_counts_against_the_cap`.
