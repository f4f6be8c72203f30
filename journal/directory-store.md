# Writing objects to a directory

All figures are for 1 GiB of objects put through the store, syncs included, on ext4 on a virtio disk of a shared
32-core machine.

## Direct or buffered

A plain test had shown the disk to be faster with direct writes, so the store copied each object through an aligned
2 MiB buffer with `O_DIRECT`. With several writers that was **slower** than the page cache, and stuck near one figure
whatever the number of writers. The disk takes 254 segments in a request, and the buffer was 512 scattered pages. With
the buffer on one huge page it won everywhere. Objects of 32 MiB, three runs each:

| | 1 writer, MiB/s | 8 writers, MiB/s | CPU s/GiB, 8 writers |
|---|---|---|---|
| Buffered | 232 to 439 | 1,749 to 2,090 | 2.2 to 2.4 |
| Direct, small pages (2475a65, "Add the memory and directory stores and ledgers") | 1,420 to 1,564 | 1,620 to 1,681 | 0.4 to 0.5 |
| Direct, one huge page | 2,149 to 2,240 | 2,367 to 3,025 | 0.4 |

Buffered writes varied most: an earlier pair of runs gave 480 and 1,048 MiB/s for one writer. At 1 MiB and 8 writers
the two were level (674 to 800 MiB/s), so objects under 4 MiB stay buffered; those are catalog segments and
checkpoints, which are soon read again.

A ranged read opens, reads and closes on a pool thread: 56,000 reads of 4 KiB a second, at 49 µs of CPU. No descriptors
are cached, since a long-lived `sheaf mount` would then hold the space of pruned packs.

## Visible is not durable

The first version renamed a synced draft to its key, and then synced the directory. The fault simulator lost a
published snapshot with that: one lead's put ended between the two steps, the next lead saw the entry listed and took it
as written, and then the power failed. Prune reasons the same way when it deletes the older copy of a pack.

Repeating the put in `publish` would have mended one caller, and syncing in every listing would cost a flush for each
directory. Now the draft is linked, and removed only after the sync. A listing reads each file's link count anyway, and
syncs only where it finds a second link. What a store lists is durable, by contract.
