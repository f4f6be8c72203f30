# A directory that moved under standing times vanished

**Found by** renames in the middle of a backup, on a real mergerfs and by a client of CephFS with a slow clock. The snapshot was
`complete` without the directory's untouched files, and listed nothing.

**Cause.** The passes took equal times for proof of a listing. A union shows only its first disk's, and a stamp never goes back.

**Fix.** Where [a change need not have moved them](../../what-times-prove.md), the source adds a hash of the names to a directory's
stamp. Whether a stamp is young goes by the start of the walk, so that it gets a hash either every time or never.

**Large directories.** At first one of over 100,000 names was judged by its times, since the hash is taken in one call, which a deadline cannot cut short. That lost files, so the limit is gone. Such a directory is listed at least three times in a rescan, as a small one is, and its parent waits for the first. If that outlasts the night, the first night of a rescan saves little; the later ones take no hashes. Where clients stamp, that is only within a day of its last change.

**Long rescans.** They keep no hashes, and prove a directory by a stamp from before their beginning. On a real CephFS a client with a slow clock moved a directory between two nights, and the `complete` snapshot had one file of two. So a directory whose stamp was under a day old at that beginning now leaves the rescan unproved, as any of a union does. That also holds for its first night, whose passes may be cut. A rescan that begins a day later is proved again. The first test of this passed without the fix: a new tree's stamps are in doubt anyway, until an earlier snapshot has them.

**Left.** A project that one night has listed whole still counts as proved by its times, even if that night had no time for passes. To doubt that would leave every active project of such a site unproved.

**Cost.** A rescan of several nights keeps no hashes, so on a union it ends unproved, even if the tree was still. That was first left
alone for the sake of still trees, until a test showed a `complete` snapshot with six files of nine.

**Tests:** `WhereClientsStampTheNamesOfAHugeDirectoryAreCompared`, that of a slow client's move in `test_cephfs.py`, and the last two of `test_mergerfs.py`. The first of those two passed without the fix until Sheaf's clock was put ahead, since a
directory that has just changed is listed again anyway.
