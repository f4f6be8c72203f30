# Attributes that no listing shows

**The problem.** On a real CephFS 16.2, a project lost its quota and its pin in a restore that said `complete`, and `diff` found no difference. Sheaf saved only the xattrs that `listxattr` names, and Ceph lists none of its own. On Storage Scale, BeeGFS and PanFS no layout was saved, and nothing said so.

**The rule.** A filesystem's traits name what it keeps beyond its listing. That is saved, or each summary says that it is not (`source/posix/caveats.cpp`).

## CephFS

Known from `handle_client_setvxattr` in Ceph's `mds/Server.cc`, the kernel's `fs/ceph/xattr.c`, and trials with ceph-fuse 16.2.15:

- `ceph.quota` has both limits in one value, and is absent if there is none. The three pins show `-1`, `0` and `0` where they are unset, and show nothing that is inherited.
- Setting any of them moves the ctime. So an unchanged directory is not asked, and a new or changed one takes four calls. The client has the quota and the pin with the inode. The two ephemeral pins cost a request each. A file costs nothing.
- `removexattr` of each answers ENODATA in 16.2, and changes nothing.
- A full quota refuses new names. Setting attributes below it still works. So quotas come with a directory's other attributes, after all files, and before its mark goes: a kill between would otherwise leave it finished without one. A rename into another quota gives EXDEV. Staging below a finished quota was built for `--in-order` and removed again: files get their names by a link, which Ceph allows.

| Where to keep them | |
|---|---|
| Among the xattrs, under their own names | Chosen. The format, `dump`, `mount` and the rules for users' changes need nothing new. |
| In `Layout::native` | The difference would be called "layout", and a directory with a quota but no layout needs a second grammar. |
| A field of their own | Older releases could not read the record. |

**A restore lifts none.** The first design removed what the snapshot lacks, as for other xattrs. But a restore from 0.6.0, or from another filesystem, would then have taken the quotas off a whole site, and any restore into a share would have taken the share's. One that only the target has now stays. It is remarked, except on the top and for a snapshot that could not know.

**Directories of 0.6.0** are taken over unread while their ctime stands. A new revision of the handover would have made every filesystem read all attributes once, and would have been forgotten by a night that is cut short or follows a list. Instead the record of such a directory has 1 as its version, where it had 0, and one with 0 is read again when it is met. A first try turned a bit over in the version that the source gives. No directory's record keeps that, so all were read every night, which the test that counts calls showed.

## What is only said

The layouts of Storage Scale, BeeGFS and PanFS need each maker's own calls, and none could be tried. BeeGFS's client registers a handler for `user.` xattrs only with `sysXAttrsEnabled`, and for ACLs only with `sysACLsEnabled` or `sysNFSv4ACLsEnabled` (`FhgfsOpsSuper.c` of 8.5.0). So asking the root gives ENOTSUP, while a listing is merely empty. Such a night does not count as having seen all xattrs, and the first that does compares them all. The verdict stays: a site that uses no ACLs would otherwise be `partial` for ever.

Not done: the mounts that `--cross-mounts` crosses get no sentence. Ceph's subvolume marks cannot be read in 16.2.

**Tests:** `tests/system/sources/test_parallel_mocks.py`, on mocks; `ADirectoryOfAnOlderReleaseGainsItsUnlistedXattrs`.
