# What each filesystem's times prove

**The problem.** A rescan passes a file whose status is as before, a pass believes a listing whose directory's times stand, and a
missing name under standing times counts as hidden. All three assume that every change moves a time. Trials of release 0.7.0 on real
filesystems lost data or answered wrongly on each count, and thresholds of size had been added to make up for it.

## The trial

Each change was made through one client and watched through another: mergerfs 2.33.5, GlusterFS 10.3 and Ceph 16.2 with ceph-fuse.
"Stand" means that neither ctime nor mtime moved.

| Change | mergerfs | GlusterFS | CephFS |
|---|---|---|---|
| A name comes or goes | **Stand**, unless on the first disk | Move | Move |
| The same by a client whose clock is behind the stamp | | **Stand** | **Stand** |
| `chmod` | Move | Move | Move |
| An ACL or xattr is set | Move | **Stand** | Move |
| An xattr is removed | Move | Move | Move |
| A write | Move | Move; **stand** beyond the first shard | Move; **stand** for a slow client, while another has the file open |
| A hole is punched | Move | **Stand** | Move |
| A quota, pin or layout is set | | | Move |
| A directory's layout is removed | | | **Stand** |
| A server or disk is down | Names go, with no error | The same | Calls wait |

`Traits::Times` in `posix/traits.h` is this table. Lustre's clients stamp too, by its source. That was not tried.

A wrong result: 0.3 s after the change, the other client of CephFS showed the old ctime for quotas, pins and layouts, and a rule to
read them all every night was written. After 8 s, in a snapshot and on a fresh client, only the removed layout had moved none.

## What follows

| Where times miss | Rule | Cost |
|---|---|---|
| Names | A directory's stamp includes a hash of its names, so passes, pins and surveys compare those with no rule of their own. | One more listing for each look at the directory: always on a union, and for a day after a change where clients stamp. None in a view or with a log. |
| Attributes | No status vouches for them. | GlusterFS: an open and the xattrs of each entry in each rescan. CephFS: of directories with a layout, or a stamp under a day old. |
| Writes | A routine rereading begins every third period. | GlusterFS: all bytes. CephFS: each changed file once more. Equal bytes are not stored again. |

For a slow client's write, the simpler rule was to call no file settled until its stamp is a day old. That reads every changed file
twice too, but ahead of the night's own work, and keeps it out of a list's reach. The routine reading takes only spare time.

## Asking a pool

| Option | Why not, or why |
|---|---|
| The size, with a lower threshold | mergerfs counts the system disk for a bare mount point, and a new disk makes the size up. It stays only for pools that cannot be asked. |
| Device numbers of the branches | They change with a restart, and differ between machines. |
| GlusterFS's `glusterfs.pathinfo` | It works, but asks every brick, and its nested text must be parsed to tell a lost replica from a lost subvolume. |
| **`user.mergerfs.srcmounts`, and each branch's UUID and path in its filesystem** | It outlasts a restart. The depth of the mount point tells a bare one from a new disk. |
| **`subvolume_status` in the client's `.meta`** | It asks no server, and any user may read it. It was right with a subdirectory mounted, with a brick down at the mount, and with one replica down and both. |

**When a doubt ends.** To wait for every kept name would never end it, since users delete files during an outage too. So it ends when
the same disk is back, or when no saved name is missing. GlusterFS and a size do not tell which disk is there. For those the snapshot
hands on up to 64 of the missed objects, and one that is back under its id, or by path with its ctime, shows that the disk is.
