# An erasure left a lost file of a directory that had moved

**Found by** a review. A file goes to `~lost` on the night when its home is renamed, and the snapshot before is forgotten. `erase --path NEW --everywhere` then left the file, and its receipt said nothing.

**Cause.** The directories of `~lost` have ids of their own, and the erasure paired them with the tree by their paths. That needs some snapshot which has the real directory at the old path. It also erred the other way: it took what another directory had once left at a chosen one's present path.

| Option | Why not, or why |
|---|---|
| Work the made-up id out again, for each chosen directory and each night | It is a hash, so it leads only one way. A directory that is in `~lost` alone, under two paths, stays half erased. |
| Keep the real id in the directory's record | Two spare fields would do for a directory, but a file with a stand-in has none |
| **A third table, from each made-up id to the real one** | No reader of a tree meets it. The pairing by paths is gone. |

**The rule.** A name in `~lost` is one more name of the object that it stands for. So without a choice the erasure is refused and shows that name, just as if the forgotten snapshot were still there.

**Tests.** The model had copied the pairing by paths, and so agreed with the bug. It now goes by the table, and `LostOracle` holds the table against the snapshots before it. In `simulate erasures`, one seed of 120 met an old path in `~lost` by chance, so it now hides files as their directories move: 7 seeds of 60 meet one.

**A second fault.** A cut night keeps every name at which it has seen a moving file, and marks it as old. `~lost` dropped that mark and kept the count of links. The erasure's audit then called a sound snapshot damaged, and erased nothing. The count now covers the names, and the oracle requires that of every `~lost`.
