# A hole needs a second witness

**The problem.** Storage Scale and OpenZFS have both had faults in which `SEEK_DATA` passes over data. On a mock with that fault, a dense file of 9 MiB was saved as zeros. The night was
`complete`, a drill of "100%" passed, and no later rescan read the file. A server that refused the seek with anything but `EINVAL` made a readable file `unreadable`.

**The rule.** A file's holes are believed only if the data that seeking finds accounts for its blocks (`source/posix/holes.cpp`). Otherwise they are read, and their zeros are dropped as before.
A refused seek means data. A hole in a large file must also begin with a block of zeros, which catches a dense file on a server that counts no blocks.

| Option | Why not |
|---|---|
| Never seek | A sparse file of 8 TiB takes under a second with seeks, and hours without. Any user can make one. |
| Seek only if there are fewer blocks than bytes | It mends the dense file alone. A compressed or a truly sparse one still loses data. |
| Demand that blocks and data be equal | Blocks also hold xattrs and the map of extents, and compression makes them fewer. Most huge sparse files would be read whole. |
| A fixed allowance of spare blocks | A small file could lose that much, though reading its holes costs next to nothing. |
| Never seek within a chunk, only between chunks | Simple, and drills would need no switch. But each small extent would cost a read of 4 MiB in place of 128 KiB. |

So the allowance has two bounds: what bookkeeping can explain (64 KiB for each stretch of data, and 1/64 of the data), and 1/65,536 of the holes. One spare block has up to 256 MiB read.

**Blocks that are only reserved.** `fallocate` leaves blocks that count and hold no data. On a local disk `FIEMAP` tells them apart, and the holes are believed if no written extent lies in one. tmpfs has no such map,
and there holes of over 1 GiB are believed. On a server nothing tells, and the same goes for replicas and parity: such a file is read whole.

**Two wrong guesses, which tests of the first form showed.** Reading was thought to cost only time. But 10 MiB reserved in a file of 2 TiB held up the night, and any user can make a far larger one. Now holes
of over 16 GiB plus 64 times the blocks are skipped, and the file is saved and listed as out of reach, night after night. To refuse it would have taken the backup from a file that is almost surely sound.
And 64 KiB were allowed even to a file with no data, so one of 10 GiB lost its only page. It now gets less than a block.

**The survey** takes in the whole file, and each chunk would ask for it, so a process remembers the answer for each version. It is made only once a seek has claimed a hole, so a dense file pays nothing.

**A side effect.** `simfs mount` showed half of each file's size as its blocks, which now denies its holes. It shows at most 8 KiB.

**Drills** drew only stored pieces, and read the source through the same seeks. They now draw 4 MiB of each hole too, and read the source without seeking. That is the only guard where seeking and the
count are wrong together, or where compression hides the difference.

**Older snapshots.** A false hole looks like a true one in the catalog, so every file with a hole from release 0.4.0 or earlier is read once more. Doing that in the walk was dropped: where a filesystem hides holes,
any block of zeros was stored as one, so the first night could have spent itself on old files. It is done in the time that a night has left, as in [rescan-after-the-upgrade.md](bugs/changing-trees/rescan-after-the-upgrade.md).

**Tests:** `tests/system/sources/test_false_holes.py`, `Holes.*` and `OlderRelease.OnlyItsFilesWithHoles*`.
