# `complete` rested on a pack that the store had lost

**Found by** a reader of this journal. With 65 nights, the last one's bundle could be deleted, and the next night was `complete`.

**Cause.** The seal looked for the packs of the rows that it had changed, and for a sample of 64 others.

**Fix.** Whenever the seal finds a pack, it notes the object in which it did, in a table that the snapshot carries. The next night checks that table
against a listing, and asks for whatever the listing lacks. If an object has gone, it reads the objects table for the packs of that run, and looks
for those that lay in it: they have moved, and their new object is noted, or they are lost, and their files are read again. A snapshot without the
table, as of an older release, has all of its packs looked for once. A run's pack table is one more row.

**What lost.** Reading the catalog every night costs as much with no change as with many. A digest of each run's listing cannot say which object
went, so every prune would cost a request for each of 190 million packs at 3 PB. Carrying the listing itself misses a copy that prune makes
while the listing runs.

**Cost**, reasoned: a request for each 1,000 bundles on S3, a read for each in a directory, and one scan after a prune, which has made one too.

**A trap.** A young file below 2 KiB is stored again each night, so the first system tests lost a bundle that nothing needed.

Also: a bucket that was emptied in a run's first seconds took all writes, and got a `complete` snapshot. The config is now read after the manifest is written.

**Tests.** `LostPacks.*`, `tests/system/nights/test_never_complete.py`.
