# One user's deep folder or many links cost everybody's night from a list

**Found by** a tester who acted as an ordinary user with an extreme tree.

| Scene | Before | Cause | Fix | After |
|---|---|---|---|---|
| 20,000 nested folders, and a young file at the end | Walkers were replaced as stuck, and no night had a snapshot. | To see whether a hint above covers a path, a key was built for each of its directories: 50 GB. | It goes down from the root, and skips to where the next key leaves the path. | The other user's edit is saved. |
| A file with 60,000 links, all in the list, and `--exclude-caches` | `incomplete` after 38 s, without the edit | Each hint read all of the file's names, in case one is a cache tag. | A walker remembers the tags among the names of files with many links. | `complete` after 11 s, on a crowded machine |
| A young file in each of 1,000 nested folders | A job took 1,580 MiB, and the night had no snapshot. | What is tried again became a hint by its whole path: 128 MB of keys. | Beyond 4 KiB of path, one hint stands for all below. So that folder is rescanned whenever something in it is tried again. | 23 MiB |

**Tests.** `ChangeList.WhatIsTriedAgainInADeepFolderCostsInProportionToItsDepth`, `ADeepPathCostsInProportionToItsLength` (14 MB of keys without the fix, for a path of 14 kB), `AHintAboveAPathIsFoundWhateverSortsBetween`, and `AFilesNamesAreNotReadAgainForEachLinkThatItNames`.

**A young file at each of 20,000 levels.** A tester of these fixes joined the first scene and the third. Two nights of 45 s made no request and had no snapshot. The hints were bounded in bytes, but each file still looked up its whole way to the root: a task remembered only the directories above the files that it had done, and ids come shallow first. Now a way up ends at the first directory that the walker has met in that stage, and the night is `complete` after 4 s. A memory for each task would have left one whole way for each 256 files, which is still a square. The walker keeps about 16 MiB, and of a long way only its lower end and every 256th directory, so that one way cannot fill that. A directory with several names still takes the whole search. The task does not look at the wind-down, since it now makes little more than one way up. Test: `ChangeList.TheHintsForADeepFolderTakeReadsInProportionToItsDepth`, where 100 and 400 levels took 10,538 and 161,441 reads, and now 596 and 2,399.

**A tree that returned from `~lost`.** With half of 500,000 files, the night read 9.8 GB of tables. We blamed lookups in the order of the tree, but fetching blocks in place of pages left 6.2 GB, and 6.9 GB if the catalog did so too. A trace of the reads showed long runs instead. Each directory's join sought its ids with a cursor that hid deletions, and so read on through all that the dropped tree had left, up to the directory's last id. That cursor now shows deletions, and the stage reads 0.49 GB. Test: `ReturningTree.ReadsInProportionToItsSize`, where four times the tree cost 10.3 times the bytes, and now 2.6 times.

**Still open.**

- That first night is still `incomplete` after 45 s. What else is slow there was not traced.
- A walker had 821 MiB in the audit of 200 million files. A task has since come to hold [few postings](../../sums-at-any-size.md) and few rows, but that size has not been run again.
