# Reading CephFS from its snapshots

**The problem.** On a real CephFS 16.2 with users at work, none of seven live nights was `complete`. The advised cure, a view in `.snap`, was refused from the second night: "not the same filesystem". A trial that masked inode numbers got five of five, but still asked every directory, since it took the view for a live tree, and listed up to 195 entries a night as having left their names.

All trials here used ceph-fuse 16.2.15 with two clients, on a crowded machine. The kernel's client was only read (`fs/ceph/export.c`, `inode.c`, `xattr.c`).

## Ids

ceph-fuse puts a tag for the snapshot into the top 16 bits of an inode number (`make_fake_ino` in `client/fuse_ll.cc`). Each client counts tags by itself, and newer releases count them for each inode. A lookup's answer lacks the tag, while a status and a listing have it. The kernel's client has no tag, but its file handle grows beyond the inode number.

| Where to take the tag off | |
|---|---|
| In the id and the version alone | The trial. Listed numbers then differ from ids, hence its 195 entries. |
| In every status of such a mount | A source that is `.snap` itself would show many versions of a file under one id. |
| In the snapshot's `Identity`, for ids and listed numbers; in versions; and where a view's places are compared with live ones | Chosen |

A file gets the id that it has in the live tree, so a change between the two costs nothing. The exception is the top of a ceph-fuse mount, which is 1 in the live tree and has its true number in a snapshot. Such a pair is matched by path, as is a view that 0.6.0 saved. No file handle of a snapshot is kept: another client would take its tag for another snapshot, and the id would not show that.

## Frozen, and dated

`ceph.snap.btime` is on everything in a snapshot, also in an ancestor's `_name_inode`, and on nothing else. It proves the view frozen, tells it from the next, and dates it. The older test, a refusal to write, fails: ceph-fuse grants `W_OK`.

**A snapshot can tear a file.** Two clients wrote a counter in turn, 8 MiB apart. One of 60 snapshots had the later write without the earlier. The file's ctime was after the snapshot's time in all 60. So such a file is `written_in_view`, as on btrfs. Nothing tells one writer from several. At 20 changes a second that listed a sound file in the very first night, and its restore exited with 3. So a small file is compared with the live one, and is cleared if that still has its bytes.

## A removed snapshot reads as zeros

After one client removed a snapshot, another still found it by its path, and a file of 9 MiB that was already open read as zeros with no error. A new open fails on ceph-fuse; the kernel's client was not tried. A new snapshot under the same name even showed the old time. Only a listing of `.snap` asks the server. So each process lists that when it opens the view, as does the check before publishing. That is not enough for `abort --keep`, which has no source. So a range with a whole stripe unit of zeros is also checked at once. It costs sparse files one listing for each such chunk. The test passes without this last check too, since there some call fails with ENOENT.

A snapshot that is mounted by itself has no `.snap` to list, and the manual called it a limit that its removal could not be told. A trial on a bind mount showed otherwise. Once it is removed, a status and a new open still succeed, **a listing is empty with no error**, and an open file reads as zeros after some seconds. But each of Ceph's own xattrs fails with ENOENT. So there the check asks the root for `ceph.dir.rctime`, which neither client answers from its cache. The test of such a mount passes without that too, since asking for the snapshot's time fails before publishing. ceph-fuse did not mount a snapshot as its root within 20 s.

## Five seconds for each file

The first backup of 34,000 files, which another client had copied in 25 minutes before, saved 40 of them in three minutes. Each lookup waited with "failed to rdlock", and FUSE allows one at a time in a directory. The earlier trials had not shown it, and the tests' shorter tick hid most of it.

| On a file that its writer's client still has to itself | Time |
|---|---|
| `lstat` in the snapshot | 5 to 9 s |
| The same after listing the snapshot's directory | 5 s |
| `lstat` in the live tree, and then in the snapshot | 3 ms and 1 ms |

The waits end at the server's tick of 5 s. Presumably the writer's answer that it has nothing to flush then lies in the journal until that is next flushed, which a busy server does sooner. To ask the live tree always would double the lookups of every rescan. So a process begins that after its first lookup of over 0.5 s. The backup then took 72 s.

## Left as it is

Listing `x/.snap` makes ceph-fuse move its entry for `x` in each snapshot. A lookup of `.snap/NAME/x` then says ENOENT, until `.snap/NAME` is listed again. Listings stay whole, so a night meets a listed name that it cannot find, which is an error and no deletion. The guide says so.

With `--cross-mounts`, the passes wait 35 s for the top of a view to grow older than a tick. Making a snapshot stamps that directory, so it never does.
