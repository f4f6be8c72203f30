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
