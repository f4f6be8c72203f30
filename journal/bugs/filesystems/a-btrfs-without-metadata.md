# A btrfs whose metadata is full could not be freed

**Found by** a tester of sources, who filled a store's btrfs with other small files. `forget` gave the reserve up, and still could not write its tombstone. `abort` failed too,
and `prune` freed nothing. Nothing is lost. Deleting some other files, or adding a device, leads on.

**Cause.** [The reserve](../upkeep/freeing-a-full-disk.md) is 448 KiB of data and 33 empty files, which give back next to no metadata.

**What was tried.** Spare files of 1,900 bytes, which btrfs keeps in its metadata, were made before the backups and removed before `forget`. That was done by a script, once for each count:

| Spare files | 0 | 32 | 256 | 2,048 |
|---|---|---|---|---|
| `forget` on 110 MiB with mixed block groups | fails | fails | works | works |

On 256 MiB with the default layout it worked in that trial even with none, though it had failed for the tester.

So filling the present spare files does not help. Hundreds more would each cost a synced write in every new repository and after every use of the reserve, also on S3, and nothing tells how
many a large btrfs needs. It was not built.

**Fix.** On a btrfs the reserve has 2,000 more such files, which are not synced. 4 MiB of xattrs on one file worked too, but a tester found that no ext4 takes a copy of that. At first that was not built, since `forget` had worked without them in four runs.
It fails reliably with mixed block groups once one large file has taken all that it can, and then works with them. With the default layout the failure could not be brought about again, so there the fix is not shown.

**Two more ways to a dead end,** from a tester of upkeep:

| How it showed | Cause | Fix |
|---|---|---|
| After a careful `forget`, another program took the free blocks, and no further one worked. | The first write gave up the whole reserve, and only a backup set it aside again. | `forget`, `abort` and `prune` end by taking back what fits. Prune gives it up when it needs the room. |
| Root's `prune` rewrote nothing on a full ext4, where 57 MiB were dead. | ext4 counts blocks as free that it gives to nobody. A round that found no room was given up. | It is planned again with two thirds of the room, until nothing fits. |

**Cost.** 4 MiB of a btrfs's metadata. A program that writes in the very moment after the reserve has gone can still take the room.

**Tests.** `test_reserve.py`. It replaces a test that stood in for btrfs with an ext4, on which other links kept the reserve's inodes.
