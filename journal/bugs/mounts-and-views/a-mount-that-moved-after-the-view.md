# A mount that moved after the view was made was left out

**Found by** a tester of sources. A folder above a crossed mount, or above a btrfs subvolume, was renamed between the making of the view and the start of the backup. With a view that exists already, that can be hours. No file of the mount was saved, and the night was `complete`, with every project proved.

**Cause.** Mounts were taken by their live paths, and one whose path the view lacked was passed over. Its bare mount point was then saved as an empty directory. If the view had another directory at the live path, the mount took that one's place.

**Fix** (`source/posix/views.cpp`, `backup/night/unplaced_mounts.h`). Each mount or subvolume that would count has a place in the view, is excluded, or makes the tree unproved. No project advances on such a night, since nothing tells which one held it. The next view mends it.

**Not chosen.** Finding the old place by the inode number of the mount's parent. That needs a search of the whole view, and views that are copies have numbers of their own.

**Traps.** A filer mounts its snapshots in a folder that no listing shows, and no view has that. Such mounts do not count. And a note on the root did not end the projects' proofs, as I had assumed: the night's claim answers for the root.

**A tester of the fix** swapped two folders that each had a subvolume. I had let an empty directory serve as the place, since nothing is lost then. But each was saved with the other's files, and private ones came out in the open. Another parent now always means no place.

**A tester of connectors** made the same renames while the backup ran. The check had been made once, as the run opened, and later the view's path was simply followed in the live tree. A rotated folder lost its subvolume from a `complete` snapshot, and `forget` then took its last copy. Swapped folders got each other's.
Now the view notes an *anchor* for each: the inode of its live parent, and a subvolume's own id. Every way into the live tree goes through `LeftOut::open`, which opens the parent, compares, and goes on from that descriptor. A difference is an error of that entry, so it keeps its last version.
A second check before the seal would have missed a swap that is undone. Where inode numbers do not last, as on FUSE, there is no anchor. That costs three to five more calls for each path that is opened in such a mount.

**Cost.** A mount that is newer than the view also makes one night `partial`.

**Test.** `test_a_mount_that_moves_after_the_view_is_made_is_not_passed_over`, and the two after it.
