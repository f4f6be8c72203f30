# A name that is listed and never found

**The problem.** With a wrong character set on a share, a damaged index or a lost inode, a name stays in its directory's listing while every lookup says `ENOENT`. Sheaf took that for a deletion just after the listing.
On a mock, a saved file and a saved directory left a `complete` snapshot. On an ext4 with a wrong index, a first backup was `complete` with 137 of 278 files.

**The rule.** Such a name is asked for again: a listing, then a lookup, between two statuses of the directory (`backup/walk/unfound.cpp`). If it is listed and not found 32 times in a row, it is an error, and keeps its last copy. A directory that stands still is listed only once.

| Option | Why not |
|---|---|
| Compare the directory's ctime with the start of the walk | It needs no call, but a server whose clock is behind would turn each honest deletion into an error. |
| Only a directory that has not changed | One new file beside the name would cost it its copy. So rounds decide, with random pauses against a program that makes and removes the name. |
| One round, if the directory stands still | That was built first. A client that goes by paths then gave false errors while a directory above was moved to and fro. |
| A listing for each name, in the source | `rm` in a large directory would cost quadratic time. The names of a batch share their rounds, and in a directory of over 16,384 entries a walker's first answer goes for all of its batches. |

A night from a log or a list would look the name up once more, find nothing, and forget it. So where those are used, the directory counts as not listed, and every night lists it.

**Opening.** A client can have the status from a listing, and fail only at `open` or `getdents`. `ENOENT` there is now an error if the server still shows the object unchanged. One such answer was thought to do. But a client
that goes by paths gave it for a directory that was moved to and fro, so it takes 24 in a row. Through the cache of sshfs that proves nothing, and such a directory leaves the night unproved, as before.

**Names that a damaged directory denies.** [listings-cut-short.md](bugs/listings-cut-short.md) held that these cannot be told from deletions once the directory has changed. That was wrong for root: all 222 lost files of a trial still
opened by their handles, with their old ctimes, and to lose a name moves a ctime. This costs one call for each saved name that has gone. It is limited to local disks, where a rename is known to move the ctime, and to names that
the last night is sure of. A btrfs subvolume is left out. A plain user has no such call.

**Left.** In a directory of over 16,384 entries that changes during the run, such a name can pass for deleted until a pass or a night finds the directory still.

**Tests:** `test_unfound_names.py` and `test_damaged_directories.py`, in `tests/system/sources`.
