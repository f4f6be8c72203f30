# A tombstone that anybody could write

**Found.** A reader of this journal and of security.md: whoever may add objects, with no password and no right to
delete, writes an empty tombstone, and the next prune frees that snapshot.

**Cause.** A tombstone is empty, so that it fits on a full disk, and its key was random.

**Fix.** The key's last part is now a keyed digest of the repository's and the snapshot's ids, which 0.3.0 reads as any
other writer. A tombstone without it counts for prune only once the snapshot's entries are gone, as they are after every
finished `forget`. Until then prune keeps the data, says so and exits 3, and only `forget ID` finishes the removal.

**What did not work, and what is left.** Letting an entry outweigh every tombstone would bring a pruned snapshot back
after a late write or a repair. A forged tombstone still hides its snapshot from readers until it is deleted. Whoever
may delete or overwrite can destroy data directly.

**Tests.** `PruneProof.ATombstoneThatForgetDidNotWriteFreesNothing`.
