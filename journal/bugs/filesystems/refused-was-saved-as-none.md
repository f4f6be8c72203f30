# What a mount would not show was saved as none

**Found by** a backup through GlusterFS's default mount, and by reading the kernel's client of CephFS. A file that was shared with one
user came back open to its whole group, and a project came back without its quota. Both restores exited with 0.

**Cause.** `ENOTSUP` was taken for "has none", also for an xattr that had just been listed. The kernel's client has no `ceph.quota` in
a snapshot.

**Fix.** An xattr that is listed and refused is a lack, so the file is listed and its restore gets a remark. With the kernel's client,
a directory in a snapshot gets the quota of the live one, at one more lookup; directories that release 0.7.0 saved are asked once
more. If the snapshot is mounted by itself, the summary says that quotas are not saved.

**Left.** A restore says nothing of what a whole filesystem hides, such as BeeGFS's layouts, and a crossed mount gets no caveat.

**Test:** `test_an_acl_that_the_mount_lists_and_refuses_is_a_lack`.
