# A renamed mount point gave up the last copy of its disk

**Found by** a tester of sources. A crossed mount went away, and its bare mount point was renamed. Where ids go by path, a rename above it did the same, and one on the server also detaches the mount. The night was `complete`, and `forget --prune` removed the disk's last copy unasked.

**Cause.** The seal took a mount point that had left its name for removed, and a removal for the operator's word that the disk was done with.

**Fix** (`seal/unproved_drops.cpp`). A saved mount that is seen nowhere puts the snapshot before in doubt, whatever has become of its mount point. Only a rule that excludes its place, or a directory above it, gives it up.

**What lost.** Telling a rename from a removal. The catalog never has the id of a covered directory, and a deleted parent proves nothing, since the mount point may have left it first. A removal is also nobody's word: automounters and container engines remove their own mount points.

**Cost.** A night on which a saved mount has gone for good keeps the snapshot before. After 30 days `forget` asks. Exclude the places where mounts come and go. Where ids go by path, a rename above a mount that stays costs the same, since the mount gets a new number. The night itself is still `complete`, since it has all that the tree shows.

**Tests.** `test_what_happens_to_a_bare_mount_point_does_not_give_up_the_disk`, `test_a_disk_that_moves_or_is_excluded_keeps_no_snapshot`.
