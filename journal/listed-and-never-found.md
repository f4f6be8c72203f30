# A name that is listed and never found

**The problem.** With a wrong character set on a share, a damaged index or a lost inode, a name stays in its directory's listing while every lookup says `ENOENT`. Sheaf took that for a deletion just after the listing.
On a mock, a saved file and a saved directory left a `complete` snapshot. On an ext4 with a wrong index, a first backup was `complete` with 137 of 278 files.

**The rule.** Such a name is asked for again: a listing, then a lookup, between two statuses of the directory (`backup/walk/unfound.cpp`). If it is listed and not found 32 times in a row, it is an error, and keeps its last copy. A directory that stands still is listed only once.

| Option | Why not |
|---|---|
| Compare the directory's ctime with the start of the walk | It needs no call, but a server whose clock is behind would turn each honest deletion into an error. |
| Only a directory that has not changed | One new file beside the name would cost it its copy. So rounds decide, with random pauses against a program that makes and removes the name. |
| One round, if the directory stands still | That was built first. A client that goes by paths then gave false errors while a directory above was moved to and fro. |
| A listing for each name, or a whole one for each batch | `rm` in a large directory would cost quadratic time. |
| In a changed directory, list only 16,384 entries, and let a walker's first answer go for all of its batches | That was built second, and lost data in two ways: a name beyond the limit counted as not listed, and one batch's honest deletions cleared the next batch's names. With 18,500 entries and one `rm`, a `complete` night dropped every such file. The other way round, it called honest deletions errors. |
| List again only around the name, by its cookie | NFS, Storage Scale and FUSE have no cookies that can be trusted, so it would take a second rule. |
| Keep one listing in each walker for all of its batches | A spool that loses names all night would be listed again and again by every walker. |

**Large directories.** Only a whole listing clears a name, whatever the size. A batch lists at most 4,096 entries for that. If those do not tell, its names go to the deferred table, where the names of all batches meet.
One listing then serves 16,384 of them or more. Deleting half of ten million names costs some 300 listed entries for each, which is about one request. A listing whose cookie goes stale starts again; it used to clear all names.

A night from a log or a list would look the name up once more, find nothing, and forget it. So where those are used, the directory counts as not listed, and every night lists it.

**Opening.** A client can have the status from a listing, and fail only at `open` or `getdents`. `ENOENT` there is now an error if the server still shows the object unchanged. One such answer was thought to do. But a client
that goes by paths gave it for a directory that was moved to and fro, so it takes 24 in a row. Through the cache of sshfs that proves nothing, and such a directory leaves the night unproved, as before.

**Names that a damaged directory denies.** [listings-cut-short.md](bugs/short-nights/listings-cut-short.md) held that these cannot be told from deletions once the directory has changed. That was wrong for root: all 222 lost files of a trial still
opened by their handles, with their old ctimes, and to lose a name moves a ctime. This costs one call for each saved name that has gone. It is limited to local disks, where a rename is known to move the ctime, and to names that
the last night is sure of. A btrfs subvolume is left out. A plain user has no such call.

**Tests:** `test_unfound_names.py` and `test_damaged_directories.py`, in `tests/system/sources`.
