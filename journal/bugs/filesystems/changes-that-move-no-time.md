# Changes that move no time were never saved

**Found by** nights on a real GlusterFS and CephFS. A user who was taken out of an ACL could read the restore. A write beyond a file's
first shard, a punched hole, a slow client's write and the removal of a directory's layout were missed by every rescan.

**Cause.** On each known filesystem, an equal status vouched for all attributes and all bytes, for ever.

**Fix.** [One table](../../what-times-prove.md) says which times prove what, and has the costs. Attributes that they do not date are
read in each rescan. Contents are read again by the rereading that `--full` and upgrades use, which can now be narrowed by stamp and
ctime. The first night after release 0.7.0 begins one on GlusterFS. On CephFS it would be of the whole tree for a rare fault, so there
only `--full` mends what that release has missed.

**A crossed CephFS** at first got no routine rereading, since only the source's own mount and pools were known to the next night. Now the
walk counts the mounts whose clients stamp, which also finds those of an automounter, and the snapshot hands them on. Their young files
are read once more, and those of other crossed mounts are not.

**Left.** A slow client's `setfacl` on a file waits for a routine rereading.

**Tests:** `test_gluster.py` and `test_cephfs.py`.
