# A new tree is built under a veil

**The problem.** A restore of small files to a disk took 1.1 to 1.3 times as long as sharded tar, and made 10.4 (v3) and 16.0 (v4.2) requests a file on NFS, where a bare program makes 4.3.
Each file was made in a staging directory, waited for a sync, was opened again, linked, unlinked and looked up twice. That keeps two promises: no name leads to unsynced
bytes, and a [late walker](late-walkers.md) changes nothing. In a bare program, on ext4, that way costs 63 µs a file. Real names below a private top, one sync and one rename cost 34.
So no tuning of the old way could get ahead of tar.

**The open question** was the fence. A rename does not shut out a walker that holds a directory open, as the removal of a staging directory does.

| Option | Verdict |
|---|---|
| Real names in the real directories, which are closed to others anyway | Not built. After a crash half a file has its name, and nothing tells it from root's edit. |
| Rename each leaf directory, once one task has filled it | Not built. Files go in the order of their blocks, many lie in inner directories, and a rename between directories locks the whole filesystem. |
| A private top, and `O_EXCL` in the open directory | Not built. A late walker brings back a name that a user has removed, perhaps half written. |
| **A private top, and each file is made by its whole path from there** | Chosen. Once the tree has been moved, that path leads nowhere, and the kernel checks it in the call that makes the file. |

**The rules that follow.**

- A name that is taken belongs to an earlier run of the task, which may still hold it open. It is never written to or unlinked: a new file replaces it by way of the staging area, which is fenced.
- The staging area is cleared before the move, so that no late replacement can land in sight.
- A file that fails is removed, by its whole path too, since an earlier run may have left half of it. If a late walker removes a good one that way, the listing after the move misses it, and the second pass brings it back.
- Handles keep the path below the veil. If that leads nowhere, the target tries it without the veil's part, and the id proves the object. So no table is rewritten at the move.
- An NFS client may know the old path for up to a minute. So the walker also looks at the staging area, at most every 100 ms. That is the one case that is weaker than before, and the manual lists it.
- A restore that starts anew renames the old veil to its own, which also fences the old attempt. Else a lost scratch would cost all that was restored.

**What went wrong on the way.**

- With the veil always on, three tests showed a cost to users: when the target fills, or `--overwrite` mends a tree in use, nothing new is in sight until the end. There is no veil now where the restore is known not to fit, or mends.
- If the top's name was taken meanwhile, the whole tree was thrown away and restored again. An urgent restore of one file does just that. The two are now merged.
- Every fiber made its own look at the staging area when the last had expired: 0.5 requests a file on a slow client. One look now serves all.

**Requests a file on kernel NFS**, ten files to a directory, each step on top of the last:

| | v3 | v4.2 |
|---|---|---|
| 0.4.0 | 10.4 | 16.0 |
| The veil, and one `statx` for the inspection | 6.4 | 13.9 |
| Ask for a new file's ACL, and set it only if it differs; do not list its xattrs | | 10.6 |
| List a directory before its names are inspected, which saves a LOOKUP for each | | 9.9 |
| The same with 2,000 files on a busy machine | 6.7 | 9.9 |
| One look for all fibers | 6.2 | 9.3 |

What is left over the bare program's 4.3: the inspection's GETATTR, which the verdict needs; the GETACL; and about 10 to 25 requests for each directory, for its mark and its attributes.
The goals of 5 and 6 would take dropping the first two, and so a weaker verdict.

**Time.** 125,000 tiny files to a new ext4, with the sync, on 32 cores, three runs in turn:

| Sheaf | 0.4.0 | Sharded tar | The bare program |
|---|---|---|---|
| 3.71, 3.75, 3.86 s | 4.57, 4.44, 4.29 | 3.35, 3.44, 3.19 | 2.48, 2.40, 2.37 |

That is 1.1 to 1.2 times tar, and misses the target of 0.9. The expectation was that the veil alone would reach it. Of the 1.35 s over the bare program, 0.35 is the password, and the rest was not profiled.
The likely parts are the stages before and after the files, each with a barrier and a sync, and that Sheaf syncs at checkpoints, where the bare program does so all along. A larger tree was not timed.

**Where the time went.** Of 3.4 s, the stage of the files took 2.5, the stages before it 0.37, and those after it 0.13. So the barriers were the wrong suspect. Into memory, that stage makes more files in 0.4 s.
The rest is the disk, which takes 730 MB for these files, and idled until the first walker reported.

| Option | The stage of the files | Writes at the disk | Verdict |
|---|---|---|---|
| A sync at each report | 2.79, 2.96 s | 8,000 to 9,000 | |
| `sync_file_range` on each file | Two to three times as long, on a crowded machine | 133,000: nothing is merged | Lost. It is in "Try two ways to keep a restore's disk busy". |
| **`syncfs` again and again, 30 ms apart, while a walker makes veiled files** | 2.08, 2.13 s | 10,000 to 12,000, with 6% more bytes | Chosen, in "Sync a veiled tree all along" |

The whole restore went from 3.72 and 3.97 s to 3.09 and 3.10, beside tar's 3.18 and 3.39. With 250,000 files it takes 5.77 s (5.40 to 6.07), and tar 6.26 (6.18 to 6.90). That is 0.92, and still just misses 0.9.
The stage now takes as long as the whole bare program. What is left is the password, and that no file is made until all directories are.

**Not done then.** Lustre kept the staging directories, since a file there gets its layout cheaply from the directory that it is made in. A restore in order had no veil, since its paths are handed over one by one.
[Both have one now](veil-on-parallel-filesystems.md).

**Tests.** `tests/restore/veil_test.cpp` pauses a task in each of its calls. The simulator draws the veil in six of ten restores.

**No early syncs on NFS.** The table of requests is from before the syncs at every 30 ms. In the guest they added 2,365 FSSTATs and 1,505 COMMITs to a slow restore of 2,000 files. NFS writes each file out as it is closed, so they are off there. A file then takes 6.3 requests on v3, and 9.3 on v4.2.
