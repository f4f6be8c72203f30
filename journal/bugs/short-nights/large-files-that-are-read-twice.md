# A large file on sshfs never ended in short nights

**Found by** a tester of short nights: a still file of 12 MiB on a FUSE mount, and nights that read 4 MiB. Each read its start again.

**Cause.** On an unknown filesystem a second reading must match the first, and a night went on from another's chunks only if a version alone vouched for them. A young file on any filesystem lost its first night that way.

**Fix** (`backup/walk/attempts.cpp`). Such chunks are taken up too, and each gets a mark once its second reading has matched. A later night reads the gaps, and then confirms what has no mark. If the file has
only been young, what is read from then on is marked at once.

- A file can change with no new time just after it was stamped. So marks are made only if the version is settled, or has stood since an earlier night. In the second case the saved file is not settled, and is read once more.
- sshfs numbers inodes anew at each mount, and half of a version stands for that number. That half is left out here.
- Release 0.3.0 would go on from such chunks and never read them again. So the stored version is disguised, and it starts afresh. It passes over the marks.

**What lost.** To store how far the second reading has come: sixteen parts are read at once, so little of a night's work is a prefix. A new flag in the record: 0.3.0 would refuse the snapshot.

**On tmpfs** a file of over 256 MiB has a random half in its version, since its bytes can change with no time at all. So each night began it anew. Now nights share its first reading by the other half.
They cannot share the second: a chunk that last night confirmed may have changed since, and the `complete` snapshot would be stale. So it gets no marks, and the last night compares all of it, outside the cap like the hashes
of smaller files. No `complete` night can do with less. To hash larger files in one call lost: each walker would repeat it, and stand still meanwhile.

A tester also saw nights of 5 s gain nothing on sshfs. That is the one wait of 21 s for its cache, and no wait for each directory: a night of 30 s saved 450 files in 60 directories.

**Cost.** A second reading writes each chunk's row again.

**Tests:** `Unfinished.*`.
