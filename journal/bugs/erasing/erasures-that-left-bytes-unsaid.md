# `erase` and `prune` exited with 0 while bytes or names stayed

**Found by** testers of vaults, of other programs' mishaps and of a MinIO cluster, and a reader of this journal.

| How it showed | Cause | Fix |
|---|---|---|
| A bundle for tape kept a version that only forgotten snapshots had, or one that a repair had replaced | The receipt named only the latest copies of what it had found | It names each such bundle of the source with any byte that no other file uses |
| A bucket kept old versions | Keys that may not ask for its versioning took that for "no" | Unknown counts, with exit code 3 |
| A home that was a link, or a path typed from `/`, gave a receipt | The path was taken as typed | It is refused, with the right one |
| Names stayed in the ledger | The last backup's list of changes, and the message of a failed one | Both are cleared |
| MinIO confirmed a removal and kept the object | Nobody looked again | After an erasure, prune waits for the listings and looks for what it has removed. `key remove` reads back, but does not wait first. |

**Tried in thought, and dropped.** Prune could tell of the bundles for tape. But it would then exit with 3 every night for years, or say so only once.

**Cost.** With such bundles, an erasure reads the catalogs once more, and exits with 3 wherever files have changed, since nothing tells whose the unused bytes were. That includes the padding of a bundle under 256 KiB. On S3 the prune after it waits 30 s longer. `--path` looks into each snapshot first.

**Tests.** `test_erase_reach.py`, and the last two of `test_denied_objects.py`.
