# Making `dump` and `mount` agree with `restore`

## The archive

Debian 12's libarchive got four things wrong, and its interface gives no way round any of them:

| Saved | In the archive |
|---|---|
| An ACL for user 4,000,000,000 | User 0: the id is an `int` |
| The xattr `user.two words` | `user.two%20words`, which no tar turns back |
| A time of -1.75 s | `-2.25` |
| A hole of 1 EiB | Right, but it must be fed every zero: no end in 15 s |

Patching its output, or giving it a second header before its own, would have meant knowing the format anyway. The writer in `browse/pax.cpp` is as long as the
glue that it replaced. GNU tar and Python's `tarfile` read its archives in the tests. GNU tar takes each part of a sparse file in whole blocks and others do not, so
parts are widened to 512 bytes, where all agree.

A file with a million names took 48 s, since each page of the listing searched all of them for the first. The first names of such files are now shared
between the pages.

## The shared mount

The kernel checks one set of permissions for an inode. Three count: the saved ones, those of the directories above the source, and today's.

| Option | Verdict |
|---|---|
| Show the newest permissions | It opens what was closed then: a file that held a secret, and was cleaned and then shared. |
| Close to all but the owner whatever has changed | One leaver would shut a whole team out of its old snapshots. |
| Show the directories above the source as real ones | Exact for those, and no help for access that was taken away. |
| **The kernel checks the saved ones, and the daemon the rest** | It needs its own reading of an ACL, of 20 lines. |

The kernel shares its cache of names among users, so below a directory with such further checks no name is cached. Elsewhere names last 5 s, so that a new
snapshot takes effect. A deleted file is held to its last permissions, which a binary search over the later snapshots finds.
