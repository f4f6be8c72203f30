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

## A mergerfs was known by its last branch

Its default name is a list of its branches, which Sheaf took for servers and an export. Mounted without the last one, it was refused as the source. If it was crossed it got new ids, and the `partial` snapshot had five files of eight.

**Fix.** A source with another name is the same if it has the same root and one of the last snapshot's disks. A crossed one is numbered without its branches, and its members tell what it lacks. To take the branches out of the source's identity too was simpler, but would have let another pool pass, for a joiner as well.

**Cost.** A crossed mergerfs without `fsname` gets new ids once, and is read again. At first that night called it hidden, and `forget` kept the night before for good; a tester found that. Now its old number is known too, and those of the mounts in it. A snapshot of 0.7.0 knows no disks, so the source must keep its name for one night. A run that is open across such a mount is refused once, as after any change of mounts.

## A doubt that only a deleted file had raised never ended

While a brick is down, a removed file is missed like that brick's own. The doubt ends when one of those is back, so it lasted for good if the brick had none.

**Fix.** The client tells to which subvolume a name belongs (`dht.file.hashed-subvol.NAME`). If that one is up and lacks the name, the file is kept for the night but not waited for. In a trial, a renamed file that lay on the other brick gave `ENOTCONN` there, and not `ENOENT`. Standing times count as before. To note each file's brick would cost a request for each, and be out of date after a rebalance.

**Left.** A brick that is being drained has files whose names belong elsewhere. If it comes back empty, only standing times show that. And if all of the missed names belong to the brick that was down, the doubt stays.

**Tests:** `test_mergerfs.py`, `test_gluster.py`, and `DeniedNames.APoolIsNotAskedOnceTheRunHasLetGoOfTheSource`.

## Open: a removal by a slow client

**Which of the two to believe.** A brick that is emptied under its old address and a removal by a slow client answer the client's calls alike. We first believed the slow client, since that is likelier. But that guess loses files which 0.7.0 kept, and the other only makes nights `partial` until `--accept-missing`. So standing times count on GlusterFS as they did, and it is the slow client's test that is expected to fail.

The two histories are: a slow client removes a brick's only saved file; or that brick loses the file, to `fsck` or a new disk. Afterwards all bricks are up, the name gives `ENOENT`, and the directory has its old times, since the stamp that the mount shows never goes back. The brick's own ctime is not passed on, nor is any birth time, and the volume's and the node's ids are the same on a new disk. A file that is still on that brick would rule out a new disk, but not a loss of some files, which standing times catch today.
