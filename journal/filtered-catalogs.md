# Erasing and extracting write filtered catalogs

**The problem.** A leaver's files went only with everybody's snapshots, and a project with a longer retention had to be backed up twice. Both need a catalog with only some names, for many snapshots that share their segments, with no state for each file in memory.

## What the first design would have left

It was: resolve the path to ids, filter each segment that has such a row, and have prune compact the packs that held those files. It was given up on paper, since **what no snapshot shows has no owner**:

| Left behind | Why no list of ids finds it |
|---|---|
| The name of a file that was deleted last year | Its row lies in the largest layer, under a deletion whose key is that name too. Its directory may have no row left that leads to the path. |
| Last year's version of a file | Prune leaves up to 22% unused. The row that referred to it went with its snapshot. |
| What a killed task had stored | No row ever referred to it |

So the rule is about all that is left, and not about what goes: every stored row wins in some snapshot or hides one that does, and every stored byte of the source is used. A test can check that without knowing what was erased, and it is less code: there is no table of tainted packs, and no hidden set that each reader must obey.
The price is a whole rewrite of the catalogs, and one prune without a limit. To spare that prune, packs would have to keep owners apart, which would cost every night.

## Choosing

| Option | Why not, or why |
|---|---|
| One set of ids for all snapshots | It cannot say "at this path, and not where it has moved since". An id also means something else after the filesystem was replaced, and where ids go by path, another user's file. |
| A run for each snapshot | Forty snapshots of one catalog would be read, and then stored, forty times |
| **Each mark has a set of snapshots** | One descent serves all snapshots in which a directory is the same. Check's audit already had such sets. |

The descent needs no stage for each level, since it reads only what never changes. Only `--everywhere` has rounds: other names, what lies below those, and the files that share their contents.

The directories of `~lost` have ids of their own, so each round also pairs them with the real ones. The first version did not, and left the lost files of a home that had since been moved. The second went by their paths, which [was not enough](bugs/lost-and-kept/a-lost-file-of-a-moved-directory.md).

Other names are refused by default, and there are two ways on. With `--everywhere` alone, a leaver who had handed a directory to the group, or had linked a colleague's file, could not be erased without harm.

## Writing

One pass goes over the rows of all snapshots, in pieces of the key space. A row goes to the layer of the snapshots that held its segment, so what was shared stays shared, and stamps stay. Only a key that some snapshot loses is written for exactly the snapshots that keep each version, with no deletion: otherwise an older version would show through.
Writing every row for exactly the snapshots in which it wins would be simpler, but makes a layer for each pair of a first and a last night.

Notes, projects and carried tables are new each night, so they are filtered for each snapshot. A note that casts doubt on the whole tree moves to the root when its directory goes. The sums are worked out from what is cut, and check's audit then recounts the new catalogs before any manifest is stored. The directories' sums are dropped, since a night can count them anew.

An extract is the same program, which keeps what is chosen. It skips the pieces that have no chosen id. Extracts are made in the order of their snapshots, when a class's rules first keep them, and not when the source is about to drop them: a source does not forget in order, and a sequence must be in order.
Their source is `home.long`, since a key has no `@`.

## Evidence

[The manual](../docs/erase.md#what-it-costs) has the times. From 1 to 10 million files, the largest process grew from 61 to 156 MiB, as check's did from 47 to 137. Nothing larger was run.
After an erasure of a ninth, the catalogs of eight nights went from 372 MB to 318, so they are shared as before. But they went from 157 segments to 937, since each small layer is cut at every piece. Writing those in wider pieces was not tried.

A model with plain sets judges every snapshot: 800 seeds of `simulate erasures`, and 1,500 of erasures by path after nights with errors, deadlines and `~lost`. Both planted bugs are caught. An earlier sweep of 3,000 had one failure, of the test: it judged a night that ends an earlier one's look as of its own start.

A class first only warned of an extract that was wholly empty. With two patterns, a renamed project then lost its history with exit code 0. Now `forget` stops, and goes by the ids of what the last extract selected.
