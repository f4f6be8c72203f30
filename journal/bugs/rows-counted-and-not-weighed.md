# Rows were counted, and not weighed

**Found by** a tester who made the largest paths and attributes that a user can.

Each of these held a fixed number of things, and a path or a record may have a megabyte.

| How it showed | Now |
|---|---|
| One task took up 512 deferred files, and a walker 4 GiB. Under a limit of 1 GiB, no backup ended. | `takeSomeBytes` ends a task at 2 MiB. So do the tasks for rounds, postponed work and the queue of large files. |
| `diff` and `find --deleted` held 2.4 and 1.2 GiB of lines for sorting. | They stop sorting at 64 and 32 MiB. |
| Each open directory of a mount kept a page of 14 MiB. | Beyond 128 MiB in all, idle handles keep only their positions, and go on in small pages. |
| A merge held one unpacked block of each layer: 2 GiB in a restore of 400 files with 8 MB of xattrs each. | A cursor keeps four blocks of over 256 KiB, and unpacks the others again in their turn. A large row has a block to itself. That restore takes 183 MiB. To note each segment's largest row would have changed the format of lists, and left old catalogs out. |
| One task held all nested directories that moved late. | They are placed level by level if 64 rounds will do, and always while over half a million are left. |

The rest of a range is spawned before the tasks for its start. The last one spawned runs first, so the other order would have put all tasks into the queue before any had run.

**What remains.** `diff` with a live tree keys its rows by whole paths. One task holds the directories that move late and lose their first place.

**Tests.** `test_large_shapes.py` and `heavy_rows_test.cpp`.
