# Stretches side by side, and large directories in the sweep

**The problems.** A night's floor is nearly all the rolling rescan's. At 1.2 billion files that took 118 to 340 s, for a floor of 40.

- A task cut its stretch into pieces, and each piece into batches. The newest task runs first, so a walker stayed in one stretch, and so at one server, until that was done. 80 walkers fell on 32 servers by chance.
- Each batch was a task that held what the catalog has of 512 objects. Those that waited were stored with every checkpoint.
- Each night had a stage that looked for directories with over 65,536 names. If it found one, the walk listed, merged and compared it, in three more stages. They stood between the cuts and the late records, so they made more changes late.

The figures of the next two parts are of the nights of `bench/network.py`, with 12.5 million files, `--greedy` and a store without a limit, on a very crowded machine. Trust the counts, and not the times.

## One place for a stretch

A step checks one piece itself, for about 2 s at most, and spawns the rest of its stretch as one task. So a stretch takes one of a walker's twelve places, however large it is. With 15 walkers or more, all of a night's 180 stretches are under way from the start,
and each server is busy until its own work ends. A walker that has had room throughout a step halves the rest, which also feeds idle walkers.

| Option | Result |
|---|---|
| The lead deals out pieces of all stretches in turn | Not built. The lead would read every index, and each piece would fetch its upper layers by itself. |
| Pass over the tasks of a busy server | It was there already. But a walker's queue held one stretch, so there was nothing to pass to. |
| The rest of a piece is read again by the next step | 1,164 reads in the sweep, for 609. |
| **The walker keeps its cursors for the next step** | 807. What is left are steals. |
| Four batches of 192 calls for each stretch, from the walker's 3,072 | 170,000 to 190,000 operations a second, of 213,000. Only 16 batches fit, and they gather at one server. |
| **Four of 64** | About 200,000, as with the old tasks. At this size a stretch is one piece, so the old ones were even too. |
| Halve when fewer than twelve run at the step's end | A test showed that steps which end together all halve. |

Batches still become tasks if a server is down, since each try would otherwise read the catalog again, and if a piece has killed a walker, or a stage has many findings to store.

**By itself** this took the largest process from 215 MiB to 127, and the bytes that a quiet night writes from 54 MB to 44. Its aim, even servers at full size, is shown only by a test that counts the stretches under way.

## Large directories

The catalog has a directory's names in one order, and a listing in another. Background tasks have no second stage. But the findings are struck in one, so both sides now write 8 bytes a name, in 1,024 buckets by the name's hash, and that stage compares them.

| Option | Why not |
|---|---|
| Let one task hold a million names | It would do for the benchmark's directory, and not for one of 60 million. |
| Sums for each bucket | A logged name would hide a missed one. |
| Look for large directories in another stage | It saves one stage of four. |

The bucket adds 10 bits to the 32 of a name's hash. So among a million logged names of one directory, a missed one is struck by chance once in four million times, and found in the next lap.

**By itself** this saves one stage in every night. In the night of the large directory it saves four, with the judging, which took 3.4 s of 23, or 9 s of 92 with the store's limit. Striking takes 0.05 s more.

**The price.** A name that the log has missed in a large directory now takes a second backup, as in any other.

## With the run's cache

These are from the traces of default nights, with the store's limit. The machine was so crowded that one build took 28 to 37 s, so **none of these gains could be timed.**

| What the trace showed | Cause | Change | Seen afterwards |
|---|---|---|---|
| Three of eight walkers had 7 to 9 stretches, and then none for 3 s. | A job deals out an eighth of what it has, and a walker asked for more only after it had had a queue. The old batches had always made one. | A walker with room asks again after any gift of several tasks. | No walker is idle before the last 3 s. |
| The servers had no work until the fourth second. | The store answers in turn, and all 96 pieces were asked for at once. | A walker opens three at a time. | They begin about 1 s sooner. |
| The refresh made 40,000 operations a second. | Its joins were dealt in the order of their keys, so all walkers came to one server together. And a batch of 128 weighed as much as 384 calls. | The joins are spread by the golden ratio, and a batch weighs what it has. | Up to 56,000, which is within the noise. In a test, a walker has over 1,536 calls in flight for 937. |
| It asked the source almost nothing in its first 4 s, and waited 2 s for its last join. | A join took 8 MB, and captures follow it. | It takes 2 MB. The cache shares the pages at its ends. | The store is asked no more often: 971 reads for 994. |

**A false lead.** During the refresh the job's thread never slept, and the store was half idle. But that thread ran for 1.1 s of 7, and waited for a core in the rest. All reads pass through it, so a crowded machine stretches a night there.

## What was not built

A small stage now costs 0.2 to 0.3 s, which is 0.02 floors, and these would each save one.

| Idea | Why not |
|---|---|
| A file that nobody contests gets its name in the first round of claims. | Among some thousand late changes a few are always contested, so the second round would stay. |
| No second round of following if the first has only read files | The guard needs the records since those readings, and a first round nearly always looks up a successor too. |
| Guard and tidy in one stage | A record that the guard puts would beat the erasure of a directory that has no name. |
| Fold and write twins before the wait for the sweep | The check of the packs must follow that wait, and come before the fold. |
| Strike beside the check of the packs; check and arbitrate few directories in one task | Both are sound. There was no time. |

**What stands in the way.** In one quieter run with default settings and all of that day's changes, the quiet night took 1.74 floors and the one under churn 1.91, and the judge agreed with both. The refresh of objects took the store's 8 s,
and the seal then waited 5 and 4 s for the sweep. So saving stages would gain nothing there.
The sweep starts only once the lead has read every index of the objects, to cut the stretches: 0.7 s. Its servers have 14.3 s of work for the floor's 13.2, and about 3.5 s follow its end.

## Tests

The seeded nights and the simulator draw pieces of 1 to 3 rows, batches of 1 or 2, steps of one batch, and directories that are large from 2 to 4 names on.

| Planted mistake | Seeded nights that fail | Seeds of the simulator |
|---|---|---|
| A step drops the rest of its piece | 12 of 100 | 8 of 500 |
| A large directory's differences all count as logged | 5 of 100 | None of 600 |
| A large directory's listing drops its later ranges | 50 of 200 take a logged change for a miss | None of 150: it only costs a second backup |

**Wrong guess:** that small batches were enough. Four at once took all of a small stretch, so no seed left a rest, and 600 seeds passed with the first mistake. They now draw one or two.
