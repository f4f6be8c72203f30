# A cut `--full`, or a resumed short night, published less than was saved

**Found by** a tester of short nights, a reviewer, and a tester of reports.

**How it showed.** `--full --stop-at` on an unchanged tree gave a newest snapshot with 20 of 120 files. `--full` dropped the copy of a file that could not be
read. A first backup that was resumed near its deadline published 1,297 of 5,300 acknowledged files.

**Cause.** Both began from an empty catalog, and kept the old one in a scratch table. Closing publishes only what the new walk has met.

**Fix.**

- `--full` builds on the last snapshot, once it has verified that catalog. A file is owed a reading while its record's stamp is no higher than that
  snapshot's, and the number is carried from night to night.
- After a gap in the log, a run that has only walked rescans its own catalog. Listings that it gave up are pending, as on a short night.

**What I dropped.** Reading again inside the walk on short nights too. The night after a cut rescan does not close until its walk is done, so that walk
would have been the whole backup, without a snapshot. The readings are a stage of their own, after the names are settled.

**Cost.** `--full` walks like a rescan, which is slower than a first walk, and reads the catalog once more. It no longer drops what a mount hides: `--exclude`
does. A gap that shows only after the catch-up has begun to change the catalog has [an entry of its own](gaps-on-short-nights.md). After `--accept-new-filesystem`, a
directory that the first night leaves pending is stored again.

**Tests.** `Full.*` and `Resumed.*` in `backup_test`.
