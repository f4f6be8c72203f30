# A replaced directory that could not be read lost all below it

**Found by** a tester of sources.

**How it showed.** A directory was replaced by a copy, as deployments and checkouts do, and could not be listed or searched that night. The snapshot had it
empty, and so had every later one while the trouble lasted. The same happened to a locked directory in a crossed mount on the first night after the upgrade,
and to a nested btrfs subvolume on a source's first night from a view, both under `complete`.

**Cause.** A directory keeps its entries by its id. In all three cases the id was new, and only regular files got [a last copy by their path](../../last-copies.md).

**Fix.** In the same row before the seal, a new directory whose entries were not seen inherits those of its path, with all below them (`last_entries.cpp`).
They are marked as unseen, so nothing is read by their ids, and tonight's exclude rules apply. What has moved elsewhere is not taken. An object keeps its id
where that is free. It gets a stand-in where the ids are of another filesystem, or where another link of it lives on: one more name for the live file would
have exceeded its count of links, and the audit's repair would have cut it again.

**What went wrong on the way.** A name that could not be looked up first got its copy as if it were current, so `dump` exited 0. It is marked old now. And
the second night from a view emptied the subvolume again, since the walk kept what a mount hides only if the ids differed.

A crossed mount that is *away* on that night leaves an ordinary empty directory: see [crossed-mounts-that-come-and-go.md](../mounts-and-views/crossed-mounts-that-come-and-go.md).

**Cost.** A few lookups for each directory that is noted that night, and for each entry that is inherited.

**Tests.** `LastCopy.ANewDirectoryThatCannotBeListedHasTheEntriesOfItsPath`, `test_last_entries.py`.
