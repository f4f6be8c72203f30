# A mounted source is made of parts

**The problem.** Release 0.2.0 had one way to know a file, inode number and generation, and one way to know its bytes, a hash of the status. It
used both everywhere. Small mock filesystems showed what that costs, each under the verdict `complete`: a mount that numbers inodes as they are
looked up gave files of equal size and time each other's contents after a remount; a server 30 s behind hid a rewrite; a client's page cache answered the
second read. A real Lustre changed bytes and project ids with no change of ctime.

**The choice.** Each mount gets one `Identity` and one `Versions`, picked in `source/posix/parts.cpp`. A strong part needs a filesystem that is
known to honour it. We first meant to trust any filesystem that gives file handles. But the kernel makes up handles for every FUSE mount, and
FAT's change with each mount, so the list is by name.

Ids and versions of the local filesystems and of NFS are those of 0.2.0, bit for bit. Where they differ, the source says that an old snapshot is of the same
tree with other numbers, and the walk matches by path.

## Ids by path

The id is a hash of the path and the type, so the walk sees unique ids and needs no second mode. The version keeps the inode number. That reads everything again
after a remount that renumbers. But sshfs has no ctime, so without it two trees with equal sizes and mtimes that are swapped by rename
would then vouch for each other.

Hard links become separate files there. Giving names with one number and equal attributes one id would keep them, but a filesystem that repeats numbers would then swap
contents again. Only comparing all bytes is safe, and that needs a stage of its own after the reading, which was not built.

## A stale handle

`open_by_handle_at` turns every error into `ESTALE`, so an unreadable inode looks deleted. A handle now carries its last place (parent and name), which has the
last word. A path would do too, but costs quadratic space in a deep tree. Directories are opened by that name first: for one that is not cached, the kernel
otherwise searches the parent, 18 ms against 0.02 in a parent of 100,000. The seeded test of mounts then showed that a single passing `ESTALE`
on a bare id lost a subtree, so the call is also made twice.

## Whose fault an error is

After any failure the root is asked for its status, its `statfs` and an open. If that fails, the task is put back, and the tree is opened anew by path. The probe
first listed the root as well. A seed in which only the root's listing failed then waited for ever, where `partial` is right.

## The server's clock

A file's version vouches for it only if the server's clock had passed its ctime before we read it. A reader cannot ask for that clock.

| Way | Why not, or why |
|---|---|
| Our clock, with a margin | Any margin is too small for some server, and a large one reads each day's changes twice. |
| Touch a file | The source may be read-only, and a backup should not write to it. |
| Watch each file for one tick | A second for each file, where times are whole seconds. |
| The latest ctime seen, plus the time since | **Chosen.** It is a lower bound that needs no trust. Only a file that sets a new record waits, so about log n of them. |

Directories waited too at first. A run of 5,000 files on the simfs mount then took 9.6 s, and takes 3.0 without. An unsettled directory is only listed once more, which is cheaper.
Our own clock still counts in addition, for filesystems on which each writer stamps by its own.

## Mappings

- **With no `cachestat`** 0.2.0 mapped every page to see who else had it, and read a second time: 256 MiB for a quiet file of 128, past any cap. `mincore` would
  narrow that, but tells a plain user that all of another's file is in memory. `sync_file_range` works for anyone, does nothing to a clean file, and leaves every page
  protected, so that the next store moves the ctime. Now 128 MiB are read.
- **tmpfs** never protects a page. Hashing every file in every run is exact, but reads everything. Making a mapping moves the atime, so only files with an atime past their ctime are hashed.

## Lustre

The version is `LL_IOC_DATA_VERSION` with a read flush, and the size is taken after it: before, a write in between would be cut short. A released file's data version is 0,
so half of the number stands for size and mtime, by which a file that went to tape keeps its copy.

Requests on Lustre 2.17.0, metadata + data, from the client's statistics with its locks dropped:

| Step | Full run, a file | A directory |
|---|---|---|
| 0.2.0 | 4 + 2 | 30 |
| Data versions; passes that open by id | 4 + 4 | 19 |
| The project from `trusted.projid`, which the client has cached, and not by ioctl; no listing of xattrs if their length shows that there are none; passes take only the status | 3 + 4 | 7 |
| Directories by name or handle, and through `.lustre/fid` only where no name is known | 3 + 4 | 5 |

`listxattr` on a directory costs two hidden requests, for its default layout and the root's, and `getxattr` of the layout two more. Asking only for the list's length costs none.
We guessed that a project id adds its name to that length. It does not, and the guess would have hidden any xattr with a name of 14 letters.
`.lustre/fid` looked best for everything, since it needs no search of the parent. But its lookup cancels the lock that the name's lookup brought.

A rescan costs 3 + 2 a file, against 1 + 1 by `stat` alone. The data version needs an open file, and nothing cheaper sees a punched hole.

## Snapshots

A btrfs snapshot keeps inode numbers, generations and ctimes, so only the subvolume had to leave the id. We first let `frozen` count as exact. It is not, between two
nights: a file written just before a snapshot and again just after can show one ctime in both. So a file is settled only if it is a tick older than the snapshot.

## Costs

Each row is a full run with one job. The simfs rows were restored and judged.

| Work | Before | After | How |
|---|---|---|---|
| Bytes that simfs sends over those needed, 20,000 `small` files | 1.19 | 1.003 | A capture reads 64 KiB before it knows the size. For a larger file that is now kept for the second capture. Reading less at first would cost a fifth of the files a round trip. |
| Data requests for each extent, 20 `large` files on 8 servers | 330 | 65 | A chunk that ends in a hole skips it, and the rest is cut by the distance between extents. Cutting into 16 after an extent that straddles two chunks alone cost 150. |
| CPU for 2.1 GB of random bytes, from the page cache to a disk, on a crowded machine | 8.4 to 10.0 s (0.2.0) | 4.3 to 4.4 s | The gain is that of the digest, the cipher and the buffers. The source takes 13.5% of it, and `pread` alone 12.7%, so only direct I/O could save more. Not zeroing its buffer made no difference that could be measured. |
