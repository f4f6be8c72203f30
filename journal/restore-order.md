# The order of a restore

**The problem.** Names are kept by directory, records by id, and bytes by the night and the walker that read them. No one
order is cheap for all three, a directory may hold 40 million names, and nothing may be held in memory for each file. So each
stage sorts its output for the next: names by id, then files by block.

All figures are from a shared 32-core machine at a load of 50 to 160, so CPU seconds and requests are the ones to trust.

## Files in block order, or in name order

100,000 `small` files, half of them in one directory, restored to simfs by 4 walkers:

| Order | Sheaf's CPU |
|---|---|
| By name (61974f0, "Try making files in name order") | 32.9 s |
| **By block** | 6.8 s |

A backup reads a large directory in hash order, so in name order nearly every file opens a block of its own. That gets worse
with the directory's size and the snapshot's age. The extra sort is cheap: in a restore of 4 million `tiny` files, the planning
tasks, sealing and reading the sorted rows were each about 2 to 3% of Sheaf's CPU. The largest part is the simfs client.

## A task for each directory, or a stage for each level

The first version made each directory in a task of its own, which looked up its record and its names. That was a wrong guess
that the local disk hid. On eight machines with MinIO it made 70,000 directories in 33 s: a thousand tasks at different places
in two tables of many layers leave nothing in a cache of 512 KiB pages. Selected paths were resolved in the same way.

Now both go down level by level in id order (aae2700, "Go down the tree level by level, in id order"; its parent is the
loser). Ranged reads of the catalog, counted in a directory store that was told to use S3's page size, with 8 walkers and a
snapshot of 20 million files (716 MB of segments):

| Restore | A task for each | A stage for each level |
|---|---|---|
| A subtree of 1,073,556 files | 43,201 (21 GB) | 3,178 (1.3 GB) |
| 76,890 scattered files | 146,979 (74 GB) | 7,019 (3.1 GB) |

A tree 10,000 levels deep must not cost 10,000 stages. So the top of the tree, while it is narrow, and everything below level
24 are done by tasks within one stage.

Left alone: the subtree's 136 MB of contents took 2,621 reads of packs and 763 MB. Whether that is blocks shared with other
subtrees, or walkers reading the same block, was not found out.

## Smaller decisions

- **Hard links.** The first name in id order gets the contents, and a later stage links the rest. If the first is taken by
  another file, the link stage makes the next name itself. Going round the stages again would cost a round for each name.
- **Directories' attributes** go in one stage, in any order. Only those that their owner may not enter need children first,
  and they are rare enough for one chain of tasks.
- **Which directories are ours** must survive a crash, or a restore into `/tmp` would give it the snapshot's mode. The mark
  is the mode 1700, on the directory itself.
- **Batches** went from 4,096 names to 1,024 on a wrong diagnosis: a test saw no steal, and the cause was that stages start
  already split. They stayed small, since a running task cannot be stolen; the two sizes were not compared.
- **The name of a run** comes from the command as typed, so that it resumes after `latest` has moved. Temporary files have
  [names that are used once](late-walkers.md).

## The rate

The aim was 500,000 `tiny` files a second into simfs on 32 cores. Three restores of 4 million, into 16 metadata servers, took 15.8,
17.8 and 24 s at a load of about 70: 253,000 a second at best. Sheaf used 117 to 123 s of CPU and simfs 81 to 86 s, which 32 idle
cores would have to spend 6.3 s on; the busiest server's floor was 3.9 s, for 3.3 operations a file. No run on a quiet machine was made.

Fewer calls in flight were expected to save cache misses, and cost system calls instead. The same restore, at a load of 45 to 85,
took 11.6 to 13.0 s with 256 calls for each walker, 9.5 and 10.8 s with 512, 8.4 to 10.5 s with 1,024, 9.0 to 10.5 s with 2,048 and 8.1 to
10.6 s with 4,096. The last three are within the noise; the servers' CPU time was lower with 2,048 than with 1,024 in three pairs of three, so it got that.
It has 1,024 [since](restore-speed.md).

On ext4, 476,216 files of 2.3 GiB took 15 s at a load of 85, and 51 s of CPU. Of that, 78% was in system calls: 25% creating,
21% writing, and 18% renaming the temporary to its real name. Renaming takes the directory's lock a second time.
