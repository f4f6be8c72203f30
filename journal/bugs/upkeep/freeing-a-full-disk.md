# A full disk that could not be freed

**Found.** Testers of upkeep and of stores. With no inode left, or in format 1, `forget` could not write a tombstone.
Prune filled a disk with copies of a bundle that it could not finish.

**Cause.** The reserve was one file, a tombstone needed a folder of drafts and a twin, and bundles were split whatever
the room.

**Fix.** The reserve also holds 32 empty files. On a full disk an empty object is made in place, a tombstone's twin may
wait, and snapshots are forgotten one by one. Prune compacts in rounds, the smallest needs first, and begins no more
than there is room to finish.

**What did not work, and what is left.** Removing the copies of a bundle that stays is unsafe: a second prune may just
then delete the bundle on their strength. A bucket over its quota takes not even an empty object, so the message says to
raise it.

**Tests.** `test_forget_and_prune_free_a_disk_that_has_no_inodes_left`, `test_the_old_format_can_forget_on_a_full_disk`,
`test_prune_begins_no_bundle_that_it_has_no_room_to_finish`.
