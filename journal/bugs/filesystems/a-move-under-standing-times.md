# A directory that moved under standing times vanished

**Found by** renames in the middle of a backup, on a real mergerfs and by a client of CephFS with a slow clock. The snapshot was
`complete` without the directory's untouched files, and listed nothing.

**Cause.** The passes took equal times for proof of a listing. A union shows only its first disk's, and a stamp never goes back.

**Fix.** Where [a change need not have moved them](../../what-times-prove.md), the source adds a hash of the names to a directory's
stamp. Whether a stamp is young goes by the start of the walk, so that it gets a hash either every time or never.

**Large directories.** At first one of over 100,000 names was judged by its times, since the hash is taken in one call, which a deadline cannot cut short. On unions and gateways that lost files in plain use, so there the limit is gone. Such a directory is listed at least three times in a rescan, as a small one is, and a night can overrun by one listing.

**Left.** Where only a slow clock can hide a rename, the limit stays: each huge directory of a CephFS that has changed within a day would pay for that. Nor is a slow client's change between the nights of a long rescan seen.

**Cost.** A rescan of several nights keeps no hashes, so on a union it ends unproved, even if the tree was still. That was first left
alone for the sake of still trees, until a test showed a `complete` snapshot with six files of nine.

**Tests:** the last two of `test_mergerfs.py`. The first of them passed without the fix until Sheaf's clock was put ahead, since a
directory that has just changed is listed again anyway.
