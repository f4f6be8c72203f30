# Check audits all snapshots in one pass

**The problem.** Check audited the snapshots of a source in turn, each against the one before, and so paid a night's reading for each. After 200 nights it read 32 times the stored catalog. The audit of changes also needed their
deletions to survive merges, and a second path in the lead for small snapshots.

**The roofline** is 2: each segment and its twin, once.

**What was built.** The scan that lists the contents in use already merges the layers of all snapshots, and says in which each row wins. The audit rides on it. The snapshots of one id are divided whenever a row wins in only
some, and each version is judged once, by the seal's own functions. Sums are kept for each set of snapshots. The names and the notes get the same scan.

What concerns two keys cannot be judged there: that a name's directory exists, that a skipped file has its note, and that the root reaches all. To look those up would be to read at random, once for each snapshot. So the scans write
*claims*, each an id with a set of snapshots, and the stages that peel off the leaves of the tree join them. The union of all nights' parents may have a cycle that no night has, so the climb carries its set of snapshots with it.

| Option | |
|---|---|
| The pass only acquits, and the old audit names the faults | Less to write at first, but two audits would stay |
| Names and objects of one id in one task | No claims for directories, but one task would hold a directory of any size |
| Let the pass stand in for verifying the first copy | Would give about 2.1. Not built: any damage would have to start the run again in a slower way, to tell which copy has it. |

On MinIO, in stored catalogs read:

| | Before | After |
|---|---|---|
| 11 nights of 3 million files; 13 nights of 1 million | 11.6 | 3.0 |
| 200 nights that change 1%, with 30 daily and 12 monthly snapshots: 2 million files; 200,000 | 32 | 3.0, as at night 100 |

The cost no longer depends on the number of nights: two for the verifying, one for the pass, and the claims. The second row's run of 200,000 files had 4 walkers, forgot and pruned every 25th night, and was judged.
Its night 200 made 215 requests against the first's 171, and took 2.1 CPU s against 1.8.
