# Finding a CephFS's changes by its recursive ctimes

**The problem.** CephFS has no change log, so each night asked every file. Its snapshot diffs need Reef and libcephfs. But each directory has `ceph.dir.rctime`, the latest ctime below it. `packaging/examples/cephfs_changes.py` makes a list from that.

## How far that time can be trusted

With two clients of ceph-fuse 16.2.15, four levels below the top:

| Change | Shows at the top |
|---|---|
| Names, modes, xattrs, ACLs, quotas, layouts | At once |
| A write, also to a file that stays open or is mapped | After 6 to 10 s. A snapshot that was made at once lacks it at first. |
| A write through a second link | Only above the first link |
| The same after the first link was removed | Above one of those that are left |
| Any change beside an mtime in the future | The value is pinned |
| A change after a snapshot was made | The snapshot's own value goes on moving |

So the script compares no two rctimes. It descends wherever the value is later than the last snapshot's time less a margin, which is right for a pinned one too. It begins when the snapshot is a minute old. Without that wait, a write in the last seconds would be in the view but not in its list.

It asks the live tree for the time, and descends in any case where the live path leads to another directory. The live value is never earlier than the snapshot's.

## Two new lines in a list

| Line | Without it |
|---|---|
| `exact` | Each list is followed twice, the second night is a rescan, and one removed directory has all others asked. The last is every night at a real site. |
| `links` | A write to a file whose first link is outside the source waits for the rolling rescan, under `complete`. |

For links, the script could have kept its own table of linked files. That is state which can be lost or stale. The catalog knows each file with more links than names, and a stage for excluded links already checks those. It reads through all records each night, which a count in the handover could spare.

## Requests

Requests to the metadata server for the list alone, with three changed files, and 335 directories beside the way to them:

| Version | Requests |
|---|---|
| Both rctimes, by absolute paths | Most of a night's 4,137 |
| Only the live rctime, after one listing of the live directory | 3,305 |
| And by paths from the snapshot's root | 412 |

The guess was that the second rctime cost most. But ceph-fuse never caches a name in `.snap`, so each call by an absolute path cost two requests more. What is left is one for each directory, since an rctime is never cached.

With 32 threads, a list of all 37,000 entries took 13.6 s, and 17.6 s with one. The servers, the clients and the script shared three crowded cores, so that says little of a network.

## Whole nights

Three files were written, one was made, one directory was removed and one moved. Each night had a new mount, and no rolling rescan.

| 86,177 files in 7,849 directories | Sheaf's requests | Requests to the metadata server, the script's included |
|---|---|---|
| A rescan of a snapshot | 109,734 | 100,556 |
| From the list | 348 | 1,187 |

With 33,871 files, a rescan made 43,609 and only 13,535, since the client's cache then held what each listing brought. The same list would be about an eleventh of the latter. A list's cost follows the width of the directories on the way to the changes, and not the size of the tree.

Seven nights were run on 8,000 files, with `--margin 5 --wait 20`. Through the other client, users renamed and rewrote about 20 times a second, and a job appended to an open log. Each night they also changed a quota, wrote a file with a layout, wrote through a second link whose first lay outside, and overwrote a file dated 2096. All seven were `complete` and followed their lists. Each restore exited with 0, and equalled its view in bytes, modes, owners, mtimes, layouts and quotas.
