# Ids and attributes that a user namespace does not show

**Found by** testers of mounts and of sources.

- A namespace that maps all ids was taken for the first one, so `trusted.` attributes that it cannot see were dropped for good. The first namespace has a fixed inode number, which is now compared.
- An ACL entry for an unmapped user shows the id -1. It was saved so, unlisted, and no restore could set the ACL. The entry is now left out, and the file is listed until a run can see it.

Also from those testers: a mount point deeper than 4,096 bytes, and a name of over 255 bytes in a list, made every night `partial`. The first is now found in the table of mounts, and the second is absent.

**Tests:** the last four of `tests/system/sources/test_odd_sources.py`.
