# The veil had weakened a promise, and a shorter manual had weakened more

**Who found it.** The developers' own note on the work after 0.7.0, and then a comparison of `promises.md`, `limits.md` and `restore.md` with 0.7.0's, sentence by sentence.

**The promise.** A walker that wakes after a restore has ended can add no file.

**On the mounts of parallel filesystems** it [had been mended](../../veil-on-parallel-filesystems.md#back-to-the-staging-area-on-mounts), and a trial confirms that. A joiner had a simfs mount of its own, whose client was stopped in the stage `files`, with calls in flight. The restore ended without it, all files were removed, and the client was woken. The same was done with a joiner of a restore to `simfs://`. In all runs the tree was identical at the end, and no name, mode or time changed afterwards.

**On NFS** it never held. 0.7.0 promised it, and admitted on another page that a client may know the veil's old path for a minute. The later manual put "except on NFS" into the promise. Now small files come by way of a staging area there too, as on every other network filesystem, and the exception is gone.

**The cost** was not measured, since it takes the guest. Before the veil, a file took [10.4 and 16.0 requests](../../veiled-trees.md) on v3 and v4.2, and with it 6.3 and 9.3. The staging area gives back about 4 of those. ext2, ext3 and f2fs go the same way, since Sheaf does not know them to be local.

**Sentences that had become weaker,** and stand again:

| Page | What had gone |
|---|---|
| Promises | A snapshot *shows* a file to nobody else, which covers its name. A guarded file keeps its last version. An unlogged change is found within a stated time. An unproved snapshot is `partial`, and its single files restore with 0. Another reader of Lustre's log is noticed. A lost ledger costs a backup only the work since its resume point. |
| Limits | A write just before a replacement can be lost only if a quota project forbids the move. It had become any write on a network filesystem. |
| Restores | Without `--overwrite` nothing is replaced, and no other name is ever deleted. |

**One new limit is no weaker promise.** A [move that the log omits](../changing-trees/an-unlogged-move-and-a-look-at-the-old-name.md) can leave a file out until the rolling rescan. The programs of 0.7.0 fail the same two histories of `test_unlogged_moves.py`, and pass the third. 0.7.0 assumed that every change of a name is logged, and said that a snapshot can lack a change which is not.

**The tests.** `Restoring.OnNfsEveryFileComesByWayOfAStagingArea` in `posix_test`, and `test_restore_seeded_simfs.py`.
