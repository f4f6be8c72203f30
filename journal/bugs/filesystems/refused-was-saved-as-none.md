# What a mount would not show was saved as none

**Found by** a backup through GlusterFS's default mount, and by reading the kernel's client of CephFS. A file that was shared with one
user came back open to its whole group, and a project came back without its quota. Both restores exited with 0.

**Cause.** `ENOTSUP` was taken for "has none", also for an xattr that had just been listed. The kernel's client has no `ceph.quota` in
a snapshot.

**Fix.** An xattr that is listed and refused is a lack, so the file is listed and its restore gets a remark. With the kernel's client,
a directory in a snapshot gets the quota of the live one, at one more lookup; directories that release 0.7.0 saved are asked once
more. If the snapshot is mounted by itself, the summary says that quotas are not saved.

A client of BeeGFS that hides ACLs does not list them either. There the highest directory of the mount is listed, and stands for all.
A snapshot keeps the caveats of its summary, also those of crossed mounts' kinds, and a restore repeats them. Layouts that no release
can save do not change its exit code, or no restore from such a filesystem could end with 0.

**Tests:** `test_an_acl_that_the_mount_lists_and_refuses_is_a_lack`, and
`test_a_restore_tells_of_hidden_acls_and_of_layouts_that_were_not_saved`. The quota was tried only with a shim for the kernel's client.
