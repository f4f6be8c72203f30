# A tombstone that anybody could write

**Found.** A reader of this journal and of security.md: whoever may add objects, with no password and no right to
delete, writes an empty tombstone, and the next prune frees that snapshot.

**Cause.** A tombstone is empty, so that it fits on a full disk, and its key was random.

**Fix.** The key's last part is now a keyed digest of the repository's and the snapshot's ids, which 0.3.0 reads as any
other writer. A tombstone without it counts for prune only once the snapshot's entries are gone, as they are after every
finished `forget`. Until then prune keeps the data, says so and exits 3, and only `forget ID` finishes the removal.

**What did not work, and what is left.** Letting an entry outweigh every tombstone would bring a pruned snapshot back
after a late write or a repair. Whoever may delete or overwrite can destroy data directly.

**It still hid its snapshot** from readers, copies and holds, since only prune asked for the proof. Now the listing itself does
(`repository/tombstones.cpp`). A `forget` of 0.3.0 that was killed between its tombstone and the entries is undone by that; it had
reported nothing, and the next one repeats it. A tombstone under another source with a living snapshot's id also had `check` pass over that snapshot's damage.
Release 0.3.0 still believes every tombstone.

**Tests.** `PruneProof.ATombstoneThatForgetDidNotWriteFreesNothing`, and the two on tombstones in `test_mending.py`.
