# The directories' sums, at any size

**The problem.** [The sums](a-row-for-each-project.md) were to cost a night at most a tenth. In 5 million files, a night with one change made 96 to 134 reads, of which 62 to 98 were theirs. The code showed worse for a table that no cache holds, which is so from about 20 million files:

- The last task took up to 262,144 postings. Those touch every page, so that one task read the whole table for each level of the tree.
- It looked up the top of every project each night, changed or not, and under 256 lookups waited for one another.
- A first backup left a layer for each walker and stage, and up to 24 stayed.

**What was built.**

| Change | What it gains |
|---|---|
| Tonight's layers are merged beside the last task. The table keeps 4 to 8. | With the next row, those 62 to 98 reads become 14 to 21. It costs a first backup of 5 million files 60 ms. |
| A project in which nothing has changed takes its sums from its last row | It was not measured by itself |
| One task finishes only what is cheaper than further stages, by the store's cost of a request: 512 postings in a large table on S3. The others' tasks each span a few requests' worth of the table. | A night of 1% spends 66 ms on the sums, not 121. It makes 1,100 reads for them, not 150. |
| If tonight's rows are too many for a cache, one more stage fetches those of the tops | No task makes a request for each project. This is tested with tiny segments, and was not timed. |
| The first backup's check for cycles shares the sums' stages | 153 and 211 ms become 258 |

**In turns,** three times each on 32 idle cores, with a directory store in memory (`project_rows`: 10 million files, nights by the log alone, not judged). The rows' stages include the check of the packs.

| Night | Seconds, before | After | Of that, the rows' stages | Their reads, before | After, of all |
|---|---|---|---|---|---|
| One file changes | 0.108, 0.100, 0.100 | 0.103, 0.093, 0.106 | 8% | 28 | 18 of 47 |
| A directory of ten is renamed | 0.119, 0.110, 0.104 | 0.123, 0.100, 0.115 | 6% | 24 | 11 of 47 |
| One of a million | 0.117, 0.104, 0.111 | 0.113, 0.099, 0.108 | 5% | 23 | 11 of 52 |
| 1% change | 1.20, 1.08, 1.18 | 1.25, 1.12, 1.16 | 6% | 147 | 1,110 of 18,700 |
| The first backup | 11.2, 10.6, 10.6 | 10.9, 10.5, 11.0 | 4% | | |

So at this size no whole night is measurably faster. That of 1% has become dearer: 15.7 s of CPU for 12.8, and 18,700 reads for 15,100. The sums' own stages explain a quarter of those reads, and the rest was not traced.
In a first backup of 5 million files, the stages from the audit to the packs take 336 ms for 382, which is 1% of the run. About 180 ms of that are still the sums'.

**What was not built.**

| Option | Why not |
|---|---|
| A nearly idle night within a tenth in requests too | It has three to spare. The last rows, the root's names and one directory's row already take more. |
| Give each directory its project, so that nothing climbs | A move between projects would rewrite every directory below it |
| Keep the upper directories in a table of their own | Each early stage of a large night still reads most of the table, which is about 2% of the catalog. But a page holds tens of thousands of rows, so a few lower directories keep that so. A guess is half of the reads. |
| Let the sums replace the check for cycles | Sharing the stages gains nearly as much, and a fault in the sums then still cannot fail a backup |

## A first backup looks nothing up

**The problem.** With 64 million files the sums took 7.5 s, and with 1.2 billion 52 s. Each stage passed sums up by one level, and looked the parents up among all of tonight's rows. The upper directories lie on every page of those, so each stage read the whole table, and a merge came before it.
Since the table was large, one task was allowed only 512 postings, which added stages.

**What was built.** Where all is counted anew, the audit also posts to each directory how many subdirectories it has. A directory stays among the postings until they have all reported. Then its row is written, once, and it reports in turn.
What is left shrinks with each level, nothing is looked up, and one task finishes the last 65,536 rows in memory. The counts only save work: a posting that comes to a finished directory is looked up as in a night, and the last task waits for nobody.

| Other option | Why not |
|---|---|
| A scratch table for the upper directories | It is the same problem at a tenth of the size. |
| A directory's row travels along with a posting to itself | Without the counts it is a guess when to stop, and rows are still written once for each level. |
| Each task reads its way up to the root, and one stage adds up | Two stages for a night's eight, but every task reads the upper levels, and a large store is short of requests. |

A night's new rows no longer get a merge stage after each level either. They go along with any merge of the postings, or are merged beside the climb.

With their merges, the sums of 16 million files now take 2.2 s for 3.1, and those of 64 million 4.5 for 7.5 ([the runs](merges-that-the-run-waits-for.md#measured)). Most of what is left is the merge of the audit's postings and parents.

**The audit's memory.** At full size a walker reached 877 MiB in the audit. We suspected the segments that it holds for their twins, but those are 24 MiB a task at most. Only the walkers that met directories grew: where their ids lie together, one segment holds
hundreds of thousands, and each of three tasks kept 200 bytes for every one in a hash table. A task now writes its postings at every 32,768.
That gained less than we expected: 280 MiB for 310, with 10 million files on one server. The rest is probably the rows that those tasks have written. With 64 million files no process passes 435 MiB, and the full size was not run again.

**A mistake.** The task that finds the projects' tops must finish the climb for itself, since the root has no row yet. It was not given the postings. The test passed as long as its tree happened to be finished by then.
