# The cost of a stage

**The problem.** A night has 13 to 55 stages, and on real machines none got under 115 s without mending what each costs by itself. A log of every request showed the chain, at 30 ms for a read, 40 for a write and 12 for the ledger:

| In a row | Before, ms | Now |
|---|---|---|
| The lead reads the last stage's small tables, to cut them into tasks | 30 to 60 | From its job's cache |
| It stores the plan and the shards, asks for the last plan, reads the run's record and swaps it | 94 | Beside the tasks |
| The walkers read those tables again | 30 | From the cache |
| The job uploads the rows: begin, part, completion | 120 | 40, unless a snapshot may name them |
| It swaps its shard, and asks whether the stage still stands | 24 | 24 |

No timer is in that chain: a shard that runs dry commits at once. On a directory in memory a small stage takes 2 to 10 ms, and nothing was changed for that.

## What each change gains

500,000 tiny files on simfs, and MinIO and etcd behind those delays, with one job on four crowded cores. Each figure is of one run, so go by the requests.

| Each on top of the last | A night of 1%, s | Its requests; those that are no GET | Under churn, s (stages) | Requests |
|---|---|---|---|---|
| Before | 6.54 | 326; 149 | 8.39 (13) | 543; 208 |
| Tasks start early | 6.04 | 335; 149 | 7.17 (15) | 598; 205 |
| One PUT for working segments; no second resume point at once; the gate reads its runs together | 5.70 | 298; 125 | 7.21 (13) | 512; 172 |

The row `planning` fell from 1.09 s to 0.39, and from 1.86 to 0.39.

Last, a job keeps the working segments that it stores, and the lead's own job gets a stage's first shard. One job then reads none of them back. With four, the night read them 8 times for 16, and under churn 12 times for 26. The catalog is not kept so, since the audit is to read what the store has.

## Tasks start early

The lead draws the names of the plan and its shards, sends the assignments, and only then stores and swaps. The jobs work and upload, but swap nothing until the lead says that the stage is committed. A job that loses its lead before that drops the shard.

So a task may run in a stage that never counts. A backup's tasks bear that anyway, since its ledger may go back. Those of a restore or a prune act outside, and still wait. On a directory a commit is quick, and the order is as it was.

The first design let a job without a lead swap, and ask the ledger afterwards. That is safe, but leaves keys of stages that never were, which a checker cannot tell from real commits.

**Planted:** a job that does not wait. The simulator at first passed 1,200 seeds, because the job's own question to the ledger threw the work away. It now requires that no shard is committed before its stage, and fails 17 of 200 seeds.

## One PUT for working segments

About three quarters of a night's segments belong to scratch tables. They now [risk one PUT](fixed-costs.md#one-put), as the checkpoints that name them do. Their keys end in `.work`, and the simulator and the backup's tests fail a snapshot that names one.

A block is sealed for its key, so after a doubt the bytes cannot go elsewhere. The work since the last checkpoint is done again, and the job uploads for five minutes. That is the cost: one refusal by a busy store loses 2 s of a job's work, where an upload would be repeated.
A balancer that repeats PUTs, and passes MinIO's name on, could lose such a segment when a member crashes, as it could a checkpoint. The run then goes back or starts over.

The catalog, the bundles and the places of packs stay uploads.

## Steals

A job kept a new shard for twice the time that reading it took. Since checkpoints travel in messages, that was nothing, and every job was robbed after 30 ms. It now goes by its last commit, up to 0.4 s in all, and a thief gets its tasks with its assignment.
With 12 jobs the night made 383 requests for 462, and its names took 0.37 s and 8 writes for 0.62 s and 23. A stage that is dealt to few jobs and turns out large spreads up to 0.4 s later in each generation.

## Tidying

The run's unused segments were listed page by page, and each page waited for its deletions. Both now go in 16 parts. With 80 pages that is under 12 listings in a row. It has not been timed at full size, where it took 2 to 7 s.

## Not built

| Idea | Why not |
|---|---|
| Commit only the last of several small stages | With early starts it would save 4 requests and 24 ms a stage. Counts would be announced late, and a steal would need the commit after all. |
| Plans and checkpoints in the ledger | They hold names of files, and etcd keeps old values. |
| Larger segments inside checkpoints | The typical segment of a night has 90 KB. Each plan would carry them all to every walker. |
| One PUT for the catalog | Nothing shows that no balancer has sent it twice. |
| A twin's parts beside those of its object | 0.24 s of a run, for a second way to write each pair |

## What stands in the way

Opening takes about 1.3 s at these delays, and concluding 1.5 to 1.7 s: together 0.2 floors of the benchmark's night. They are about 100 round trips in a row. Nearly each is evidence for the next: the gate, the first resume point, the pack table, the manifest, the ballots and the entry, of which the lasting ones are uploads with twins.
Those that could plainly go side by side add up to about 0.3 s, in a dozen places.
