# Reading a file from simfs

## The problem

A million files a second leaves room for two metadata operations a file and very few round trips, and each copy
must be proved to be of one instant.

## Round trips

The plain order is: open, version, read, version, close, each waiting for the last. Two facts shorten it. Nothing
depends on the reply to a close. And one data server runs a client's requests in their order, so for a file of one
stripe the two versions and the read can travel together, before the size is known. The price is a wasted read of
up to 1 MiB for a larger file of one stripe. Files of several stripes keep the three steps, as servers have no order
between them.

One walker, 500,000 tiny files, three alternating runs, on a shared machine at a load of about 55. The second
row is the same code with `eagerBytes()` giving 0.

| Seconds | Data servers at 100 µs | At 2 ms |
|---|---|---|
| One trip to the data server | 8.5, 6.3, 7.7 | 7.7, 8.7, 7.9 |
| Three | 7.6, 6.6, 8.7 | 11.9, 13.1, 11.9 |

I had expected a gain at 100 µs too. There the width hides the trips, and any difference is lost in the noise.

Where a read is unlikely (a known version, or attributes alone) the capture starts with the attributes and not with an
open: one operation if nothing changed, three if it did. A full run of 5,000 quiet files in 484 directories takes 2.23
operations a file.

A range of a large file needs only one look at the version, after the read. The capture saw that version
earlier, and a version never comes back.

## What rests on a clock

The proof does not. Two precautions go by how lately a file's data changed, by the walker's clock:

- Within 30 s, it must keep its version for 50 ms, so that the other stripes of a write can land. Files under 64 KiB
  have one piece and skip this.
- Within two days, the next run looks at it again, if a walk found it. The log shows opens and closes, so this matters
  only for a handle that was opened before Sheaf first registered. Such a writer is missed until it closes, or until a
  rescan, if it was silent for that long when a run looked.

The second was at first 30 s too. With the servers' clocks 600 s behind, the judge then found a stale file in a
`complete` snapshot, and the test was wrongly changed to register before the churn began. A log file that gets a line
a minute would have been missed in the same way with true clocks. The wider window costs one operation a night for each
file that changed in the two days before a walk, until it is two days old.

The catch-up spared that operation for every file that it found by a name in the log, taking it for new. `test_main_job.py` failed once on
it: a file was open since before the first run, and was renamed behind the walk. Two `complete` snapshots then had it stale, while it grew five times
a second. Only a file whose birth is in the log is spared now. The seeds had missed it because their source called every file settled, and so they
opened no handle before the logs. They now do both.

## Gaps that no reader can see

A log without readers recorded nothing, so a reader that was dropped and registered again found its old position,
with the same hash, at the end of the log. A test of the source showed it. simfs now writes a mark when logging
starts.

A log that loses records before anyone has read them, while their changes survive, cannot be told from a quiet
one. Only a rescan repairs that. A lost tail that was read is noticed by its hash.

## Restoring

A file with contents costs a create under a temporary name, a close and a rename. An empty file, a link or a device
without xattrs is made whole by one operation, so it gets its real name at once. Calls may be repeated by a job that
was paused and has been replaced, so a temporary file that is already there is completed and never truncated.
