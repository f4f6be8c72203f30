# Torn copies where the status shows no write

**Found by** testers of contents and of sources: a file on tmpfs that was mapped during its reading, an old file rewritten behind sshfs's cached status, a large mapped file whose writer
stalled for 1 s, and a reconnect of sshfs that gave a descriptor another file's bytes.

**Cause.** Whether to read twice was decided by the file's age alone. For a file in chunks, the pause came before both readings.

**Fix.** An unknown filesystem is always read twice, through two opens. A small file on tmpfs is too. A large one there is hashed before its reading and, once its atime shows an access, after each chunk: a second reading
must fit into one night, so it would have kept such a file from being saved over several. The pause now lies between the readings (`RangeTask::pause_ms`).
Second readings and hashes count against `--max-rate`, but for hashes in memory: a tester found that paying for those used up each short night on what was saved already.

**Costs.** Twice the reading on sshfs, SMB and most of FUSE. A file of 256 MiB on tmpfs that has been accessed is hashed 65 times. Doing that for every file kept a sparse one from being saved in short nights.

**Left.** A mapping that moves no atime, and is first touched while a large file on tmpfs is read, can tear that night's copy; the next night mends it. Files that are a day old get no pause on an unknown filesystem. The `torn` tiny files that earlier branches met under churn on simfs were not looked for.

**Tests:** `test_a_file_on_tmpfs_that_is_mapped_while_it_is_read_is_not_torn`, `test_a_file_whose_status_is_cached_is_read_twice` and `test_a_second_reading_counts_against_the_cap`.
