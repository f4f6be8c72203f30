# Ids that did not last, or were not unique

**Found by** a tester of mounts. Files of a rebuilt squashfs got each other's bytes, an overlay of two images lost half of its files, two homes became one, and another disk at a mount point stopped every night.

| Cause | Fix |
|---|---|
| An image's numbers are positions, and its times can be equal | Its files are hashed, and the type is part of the id. A number that comes again is then a rename and a change. |
| An overlay of several filesystems has no lasting numbers without `xino` | By-path. The mount's options do not tell; the number that a directory lists for itself does. |
| A mount's volume was 31 bits of its path | 63 bits of its filesystem's name, its root, the id of the directory above, and its name there. On btrfs the subvolume goes into the inode number. |
| A version held an inode number that differs between machines | Only its low half does, and chunks compare the high half |
| A lookup finds a name in another case | A name that no listing gave must be in a listing, if the other case is found too |

**A slip on the way.** The filesystem's name was first asked of whichever object a walker met after the table of mounts had changed. A symlink cannot answer, so its ids differed. It is now asked of the mount's top.

A tester of the fixes found that the type also changed the id of an image's root, so that a source of 0.3.0 was refused. Directories now keep their ids; that was checked against 0.3.0's program, and has no test here.

**Why an image is not named by its superblock.** A plain user cannot read the device, and a reproducible build of other files can have the same one.

**An image that was too large to hash in a night** was never done: each night hashed what was saved already, and a file of over 256 MiB got a new version at each look, so its chunks never added up. But an image cannot change
while it is mounted. So for files of 2 KiB and more the mounting now stands for the bytes: the count of a loop device that goes with its mount, or else the mount's unique id, and the machine's boot. After a new mount they are read,
which costs what the hash did, and equal ones are not stored again. Smaller files would be, so they are still hashed. An image that is mounted anew each night must still fit into one.

**Hard links without lasting ids cannot be joined.** Take two names with equal bytes and times and two links each. They are one file, or two files whose other names lie outside the source, and without inode numbers
that agree every call answers alike. sshfs does not even show the count. Joining on a guess would let a later write to one name change the other, so they stay separate, with a remark.
The expected failure has such a mount, which gives each name its own number.
**Open:** a mount that goes by path may still show true numbers. There, names whose number, count, times and digest agree in one night could be joined. That was not built: a file there is known by its one path, by which each later night finds its record, so links need a table of their own, which every reader of a snapshot must heed.

**An overlay** is known by its upper layer alone, so one that was mounted without its lower disk gave an empty `complete` snapshot. Its top must now keep one of its names.

**Costs.** A rescan after a new mount reads all of an image. Crossed mounts get new ids once: their files are read again, and matched by path. Hard links on such an overlay are saved as separate files.

**Tests:** `tests/system/sources/test_lasting_ids.py`.
