# Counting the store's requests by stage

## The problem

A study of 0.4.0 at scale found its worst limits only with a patched build that counted the store's requests by stage. A default night read a catalog of
3.5 GB more than 200 times over, and nothing that Sheaf printed showed it. The patch counted in a mapped file for each process, so it worked on one machine
only. Seconds on a shared machine vary by tens of percent, while counts hardly do. So the work on growth, its tests, and a site that pays for each
request all need the counts from the product itself.

## Where to count

| Option | Outcome |
|---|---|
| In the HTTP client | It would give the true number of S3's requests, but nothing for a directory, where most tests run. |
| A wrapper of `Store`, with a meter that is passed along | A walker's program opens repositories of its own: the origin of a copy, and the copy that a check repairs from. Each such place would have to be handed the meter. |
| **A wrapper that every opened repository gets, with one tally for each thread** | Chosen. The tally can only be taken, which empties it, so no request is told twice. The simulator makes its repositories over its own stores, and counts nothing. |

So the unit is a call of `Store`, and an object on S3 is one write although its upload takes three requests. Scratch places are left out. With them, what a
check reads could not be held against the size of the catalog.

## How the counts reach the summary

| Option | Outcome |
|---|---|
| As ordinary counters of the run | A command takes any change of those for progress, so a run that only repeats requests would never give way to another source. Every shard's record in etcd would grow. And the simulator holds counters to exact values, which requests are not. |
| New fields in checkpoints, plans and frames | The plainest code. But it raises the revision of every kind of run, and so throws away open checks, prunes and copies at the upgrade, for the sake of a report. |
| Only in messages to the lead | Nothing stored changes, but a new lead or a resumed run would lose all counts so far, which may be those of a night's walk. |
| **Among the counters of the records that travel anyway, under reserved names** | Chosen. They are taken out again before a shard's record is written, and before the lead sums a stage. `engine/costs.h` lists the places. |

A checkpoint cannot count itself, nor the uploads that it waits for. The next one does, but a shard's last has no next, and the job may never get another
shard. So a job tells the lead of that rest along with the shard's end. Without this, a full run of 20,000 files with 3 jobs told of 2.2 of the 3.8 MB
that it wrote. With it, the objects and bytes written equal those that a proxy before MinIO sees, but for the history.

The lead's planning has one row, and is not added to the stage that it plans. With `concluding` it is the run's serial time, which was one of the
study's limits. The history is now stored after the conclusion and no longer beside it, so that it can hold what publishing cost. That adds one serial
write to a run. The costs follow the timeline in the same object, which saves another; an object that ends after the timeline is an older release's.

## The benchmarks

They let days pass with `faketime`. On MinIO that failed at once, since S3 refuses a signature of another day. libcurl dates signatures by `time()`, and
Sheaf reads `clock_gettime()`, so a small library that is preloaded first gives `time()` the truth.

The study drew its changes by Zipf's law. `simfs churn --files` is uneven already, so the benchmarks use that, and their figures cannot be held against the
study's one for one. Only scattered deletions were missing. The first `--delete` cut the files into stretches and put the longer ones first, so
with just over half to delete it emptied the last directory. Its test found that, and the stretches are now cut by proportion.

**The names.** A stage's bytes were first called `bytes_read`, as the summary's own are. A script that takes that field out of the line with `grep` then got many. They are `read_bytes` and `written_bytes`.
