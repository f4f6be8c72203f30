# Shapes that filled memory

**Found by** a tester of stress, and one of users' reports.

| How it showed | The cause | The fix |
|---|---|---|
| One user's deep, wide tree stopped every backup with "a frame is over the limit", and a live `diff` too | Where ids cannot be opened, each task holds its whole path, and a step spawned thousands | A step takes only so many names as make 2 MiB of paths, and its rest runs after their subtrees. Few such tasks run at once. A long record goes in several frames. |
| A restore took 3 GiB for files with large xattrs | A batch was bounded by its names, and then fetched all records | It stops at 4 MiB of records, and spawns the rest |
| `ls -R` and `dump` of a deep tree took gigabytes | What waited at each level had its own copy of the path | They share their paths, and once 160 MiB wait, only the front is worked at. Sharing alone changed nothing: idle threads rendered what waited. |
| A mount over the repository hung for good | The server waited for its own answer | It is refused |

Halving a batch, as for a task that kills walkers, was the first idea. But its first half would claim the listing before the second was done.

**What is left.** Where ids cannot be opened, each task that waits still holds a whole path, so a tree could in principle keep one waiting at each of
thousands of levels. A trial with 3,000 levels and six more directories at each stayed under 1 GiB, since the siblings run beside the descent. The
catch-up settles late movers in rounds, one level in each, and hands them to one task once a round gains under 4,096. So that task is large only for
directories that are nested in one another (`ManyMoves.NoOneTaskSettlesAllNestedDirectories`); a round for each level of a long chain would take far longer than the memory costs. A walker that runs out of mappings for its fibers is now replaced, and
then runs one task at a time.

**Tests.** `test_large_shapes.py`, and `test_no_mount_covers_the_repository_that_it_reads`.
