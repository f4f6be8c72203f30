# Rows were counted, and not weighed

**Found by** a tester who made the largest paths and attributes that a user can.

Each of these held a fixed number of things, and a path or a record may have a megabyte.

| How it showed | Now |
|---|---|
| One task took up 512 deferred files, and a walker 4 GiB. Under a limit of 1 GiB, no backup ended. | `takeSomeBytes` ends a task at 2 MiB. So do the tasks for rounds, postponed work and the queue of large files. |
| `diff` and `find --deleted` held 2.4 and 1.2 GiB of lines for sorting. | They stop sorting at 64 and 32 MiB. |
| Each open directory of a mount kept a page of 14 MiB. | Beyond 128 MiB in all, idle handles keep only their positions, and go on in small pages. |
| `diff` with a live tree took 547 MiB for 12,000 deep paths, and 1,010 MiB for 36,000. Its table's indexes held whole paths. | A key is at most 4 KiB of the path, and a hash: 408 MiB for 36,000. |
| One task held all directories that had moved late inside one another. | Each whose first choice is free is filed under the nameless directory above it, and tasks go down from those that have got names. Only those that lose their first choice, or form a cycle, are left to the one task. |
| A merge held one unpacked block of each layer: 2 GiB in a restore of 400 files with 8 MB of xattrs each. | A cursor keeps four blocks of over 256 KiB, and unpacks the others again in their turn. A large row has a block to itself. That restore takes 183 MiB. To note each segment's largest row would have changed the format of lists, and left old catalogs out. |

The rest of a range is spawned before the tasks for its start. The last one spawned runs first, so the other order would have put all tasks into the queue before any had run.

**Tests.** `heavy_rows_test.cpp`, `test_large_shapes.py`, and `ManyMoves`.

**At ten times the size.** Each shape went through two nights, both kinds of restore, `check`, `verify`, the commands that browse, `erase`, `forget` and `prune`, once, on ext4 and a busy machine. Root's shapes also went through `copy`.

| Shape | The largest process |
|---|---|
| 300,000 long names in one directory | 293 MiB, `dump`. A shared mount with 1,500 handles on it took 139 MiB. |
| 120,000 files below 400 long names | 399 MiB, `ls` |
| 30,000 sparse files below 1,000 long names, as a plain user | 370 MiB, `ls` |
| A chain of 20,000 directories | 350 MiB, `dump` |
| 20,000 files with 1 MB of xattrs | 452 MiB, `dump` |
| 4,000 files with 8 MB of xattrs | 698 MiB, a walker of `diff` with the live tree |

Two runs were cut off: the last shape's `dump` after 240 s, at 346 MiB, and a plain user's night after the chain was turned upside down, after two minutes. That user's first backup of the chain took 156 s, and root's 9 s.
