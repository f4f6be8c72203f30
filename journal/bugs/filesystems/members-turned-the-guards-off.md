# A pool's members turned the older guards off

**Found by** a tester who read [the fix for absent disks](a-pools-absent-disk.md), and tried it on a real mergerfs and GlusterFS.

| How it showed | Cause | Fix |
|---|---|---|
| A mergerfs that is a branch of another lost a disk, under `complete`. | Once there were members, the size was ignored. | A branch that is a pool brings its members along. Where members may hide a loss (bricks, exports, other FUSE), the size counts too. |
| A brick that was replaced by an empty one counted as deleted files. | Bricks counted by their order, so standing times were put down to a slow client. | The bricks' addresses are part of each member. When they change, standing times count again. |
| A frozen mount cost the night its snapshot. | `seal/pools` asked it even after the wind-down. | That call winds down like a lookup. No name counts as deleted without its answer. |
| A healthy mergerfs was `partial` in a sandbox. | A branch that gave ENOENT was down. | It is no member, so it is missed only if it has been one. The size counts instead. |
| A disk that died while mounted counted as deleted files. | Only its top was listed, from the cache. | The directory that misses a name is listed on each local branch, with the status of up to 1,000 names. |
| A file that was moved over another during the walk vanished. | The hash of a union's names had no inode numbers. | It has those of mergerfs. |

**Cost.** Up to 1,000 status calls on each branch, for each directory with a deletion. A night that winds down does not ask after the
walk, so it misses a disk that goes meanwhile and has only new files.

**Rejected.** A brick's `-client-N` name: by our reading of how it is counted, the highest number may be used again. To call a changed
address a replaced disk: each snapshot of a volume has its own. To end a doubt once all bricks are up: one may have come back empty.

**Still open,** each with a test that is expected to fail. Nothing that was tried tells which disk a brick has. So one that is emptied
under its old address looks like a slow client, and a doubt that only a deleted file has raised does not end by itself. A mergerfs is
known by its last branch, and another name would change the ids in existing snapshots.

**Tests:** `test_mergerfs.py`, `test_gluster.py`, and `DeniedNames.APoolIsNotAskedOnceTheRunHasLetGoOfTheSource`.

**Which of the two to believe.** A brick that is emptied under its old address and a removal by a slow client answer the client's calls alike. We first believed the slow client, since that is likelier. But that guess loses files which 0.7.0 kept, and the other only makes nights `partial` until `--accept-missing`. So standing times count on GlusterFS as they did, and it is the slow client's test that is expected to fail.
