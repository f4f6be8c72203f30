# `erase --everywhere` missed the same bytes of a small file

**Found by** a tester of the operator's tools. A key of 400 bytes was replaced by an equal copy, and later moved. After its erasure, the first snapshot still had it.

**Cause.** An erasure gets from one id to another by the contents that they share. A backup shares none under 2 KiB between two ids.

**Fix.** For each small file that it takes, the erasure looks up what else has had its paths, also in directories that were replaced. Those with the same owner and bytes count as sharing its contents, and their paths count in turn.
It compares digests, or reads both where one has none. What cannot be read counts as equal.

Sharing small files in the backup too would be one line. But it would mend no snapshot that exists, and cost every night a search.

**Cost.** `erase --path` makes two more lookups for each small file. This was not measured at scale.

**Test.** `test_small_files_count_that_had_the_same_path_and_bytes`.
