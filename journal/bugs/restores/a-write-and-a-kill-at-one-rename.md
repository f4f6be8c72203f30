# A write just before the rename was lost if the restore was killed just after it

**Found by** reading the fix for [writes close to a restore's steps](writes-close-to-a-restores-steps.md), which had called it impossible to mend.

**Cause.** Only the walker knew that it had yet to compare the file which it had replaced. After an exchange that file lay among the temporary ones, and the next attempt removed it with them. After a plain rename, only a descriptor kept it.

**Fix.** The replaced file goes into *limbo* (`restore/limbo.h`): to a staging directory, under a name that holds hashes of how it and its heir looked, and the place where it belongs. Whoever clears such a directory compares it first. Work gets its name back if the untouched heir has that, and otherwise goes beside it, with a warning.

| Target | How the file gets there |
|---|---|
| Local disks, simfs | The heir takes that name, and the two are exchanged |
| NFS, Lustre, FUSE, and a local filesystem that refuses the exchange | A hard link, before the rename |
| Any, if a directory takes the name | A move |

The link moves the old file's ctime. After a kill before the rename it would count as new work, so its place, looks and digest are noted first. That note goes with the rename.
At first the notes of linked files served. Removing them took those of a file that looked alike, on bindfs, for up to 47 false `kept` in a restore. Leaving them, or only their directories, filled a tester's tight target.
The same rule keeps a write to the heir, in the moment in which that is in sight before an exchange is taken back. The looks now include the xattrs, since a tester had lost two in that instant.

| Not taken | Why |
|---|---|
| A file beside it that tells the same | It needs room, a sync, and a clearer that lists it before the late walker's exchange. A name is there with the rename, or not at all. |
| Moving the old file out, and then the new one in | Readers would find no file for a moment, and after a kill until the restore is resumed. |

**Left then, and [mended in 0.7.0](replacing-without-links.md).** Without exchanges and links, a rename that keeps the name taken must drop the old file. There the descriptor is still all that keeps it.
A name of over 150 bytes does not fit into limbo's, so such work always goes beside it.

**Cost.** With exchanges, one more rename and one look for each replaced file, and a reading of xattrs in each look. With links, about fifteen more requests, and an old file of up to 1 MiB is read once unless it has a data version. At first any was read, outside all caps: a tester's 150 MiB on a slow mount took 79 s, against 0.1 s. So a larger one is falsely `kept`, with exit 3, after a kill between its link and its rename. The next restore replaces it.

**Tests.** `test_restore_last_instant.py`. The 15 cases with a write and the three with an xattr failed before, and so did the one without links.
