# Views that were not frozen

**Found by** testers of field use, of contents and of sources. A read-only mount of a live tree, a snapshot that rotated while the run was stopped, one that was made
writable, and an empty directory were all stored as `frozen` and `complete`. Mounts below the source were left out unlisted. The subvolumes of a recursive snapshot were merged.

**Cause.** A read-only mount counted as proof, only btrfs had an instance, and nothing looked at the view again.

**Fix**, in `source/posix/views.cpp`. When the command has made a view, `describeView` records its instance, if anything proves that it cannot change, and what the live
source has: mounts, and any entries. Each process checks the instance when it opens the view, and the lead does again before it publishes. With no instance the view is read as live, which
is slower and as right. Subvolumes in a snapshot get volumes from their origin and path.

**A guess that was wrong.** A ctime after the making looked like a cheap sign of a live tree. A server whose clock is ahead would trip it every night.

**btrfs is no instant for a file that is being written.** Skipping such files as busy would take from a site the very files that it makes views for. So the copy is saved, and listed
under a new reason, which 0.3.0 shows as "unknown". The reason `busy` did not do: the seal drops it from a file that has a current copy. Without `--make-view` nothing tells when the making began.

**A regression, found by a tester of the fixes.** Every place of a live mount counted as left out, also where the view holds its files, as with a bind mount. Only an empty place did then.
Another tester found that one stray file beneath a mount point therefore hid the whole mount, unlisted, also from `--cross-mounts`. Now the view holds a mount only if that is bound to its own place, or a subvolume was put there
(`test_a_stray_file_beneath_a_mount_does_not_stand_for_it`). A view that is a plain copy is read as the live tree would be: a mount's place is listed, or crossed.

**Costs.** A snapshot of an NFS server that is reached through a mount with `ro` is now read as live. A run on a device other than LVM's begins again after a restart.

**Not tried:** LVM, ZFS, NFS and Storage Scale. **Tests:** `tests/system/sources/test_view_proofs.py`.
