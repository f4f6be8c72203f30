# A restore filled a mount point from beneath, and machines that may do less took work

**Found by** a tester of the cluster core.

| How it showed | The cause | The fix |
|---|---|---|
| The restore's own machine lost a mount below the target. Exit 0, with the files hidden under the mount point. | Only joiners compared their mounts. The second pass took the files for removed, and made them again. | Every process of a restore compares them, also a small one |
| A joiner with a read-only mount, or a low `ulimit -f`, called its files `failed` | Neither was part of what a machine must share | Both are, for restores |
| A joiner whose mount passes no xattrs on saved its files without them | `ENOTSUP` reads as "has none" | The root is asked for a `user.` xattr and both kinds of ACL |

Comparing all mounts would stop a restore into `/` whenever a user's or a container's mount went away. So the command notes which mounts get
anything, by the snapshot and the chosen paths, and the others may go.

**Tests.** `test_restore_mounts.py`, and `test_a_machine_whose_mount_shows_less_takes_no_work`.
