# A btrfs whose metadata is full cannot be freed

**Open. Found by** a tester of sources, who filled a store's btrfs with other small files. `forget` gave the reserve up, and still could not write its tombstone. `abort` failed too,
and `prune` freed nothing. Nothing is lost. Deleting some other files, or adding a device, leads on.

**Cause.** [The reserve](freeing-a-full-disk.md) is 448 KiB of data and 33 empty files, which give back next to no metadata.

**What was tried.** Spare files of 1,900 bytes, which btrfs keeps in its metadata, were made before the backups and removed before `forget`. That was done by a script, once for each count:

| Spare files | 0 | 32 | 256 | 2,048 |
|---|---|---|---|---|
| `forget` on 110 MiB with mixed block groups | fails | fails | works | works |

On 256 MiB with the default layout it worked in that trial even with none, though it had failed for the tester.

So filling the present spare files does not help. Hundreds more would each cost a synced write in every new repository and after every use of the reserve, also on S3, and nothing tells how
many a large btrfs needs. It was not built.

**Test.** `test_forget_frees_a_disk_to_which_the_reserve_gives_nothing_back` is expected to fail. Since btrfs does not refuse every time, it uses an ext4 on which other links keep the reserve's inodes.

**A second try.** 4 MiB of xattrs on the reserve would hold metadata at the cost of one synced write. But in four runs, two on each of those disks, `forget` worked without them as it did with them, so nothing could show that they help. That was not built either.
