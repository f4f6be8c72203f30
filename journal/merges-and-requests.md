# Merges must be cheap in requests, not in rewrites

**The problem.** Every walker writes a sorted segment every two seconds, and each overlaps all others. A large run leaves
tens of thousands, which must become a table that a lookup can read.

**The first answer was wrong.** It minimised the rewrites of each row: 512-way merges, in pieces of 8 MiB, with readahead
that began at one block. On a directory store that was fine. With 100 million files on 18 machines and a six-node
erasure-coded MinIO, the walk took 65 s and the merges over 90 s, with the store saturated and the walkers at 8% of their
CPU. A piece asked each input for 16 KiB, and such a store serves only some thousand requests a second, whatever their
size. We had reckoned a request at its latency, which concurrency hides, and not at its cost to the server. A rewrite
costs 0.6 µs a file; it was the wrong thing to save.

**What changed** ("Make merges and scans cheap in requests", then "Bound a walker's memory in merges, and compare the
year side by side"):

- Merges are 64-way, and a piece takes from each input as much as a request is worth, up to 48 MiB in all.
- A small segment is fetched with one request, index and data together. A group that fits one step is not divided, so
  it costs one request for each input.
- Lookups and short scans share a cache of pages, each half a request's worth: 512 KiB on S3, 32 KiB in a directory.

One MinIO on loopback, 20 million `tiny` files, six walkers with a checkpoint every 0.4 s to make the segments many. One
run each, on a machine too busy for the times to mean much; other changes landed between the two.

| GET requests, and bytes read | Before | After |
|---|---|---|
| Full backup | 137,464; 2.3 GB | 10,788; 3.7 GB |
| A night with 1% changed | 36,170; 1.3 GB | 8,149; 3.5 GB |
| `check` | 36,040; 2.7 GB | 11,247; 4.7 GB |
| The largest walker | 238 MiB | 223 MiB |

The price is bytes: a night whose changes touch every page reads the catalog once for each of its stages.

Two large pieces at once took a walker to 272 MiB, so large pieces now take turns, and segments are 8 MiB and not 16.

**Memory that was not ours.** With 60 KiB of attributes on each file, a walker grew steadily through the merge, to 509 MiB
after 1.9 GB. We suspected buffers that double in size, reserved them once, and saw no change. The cause was glibc: a
directory store's reads allocate on pool threads, and each thread's arena keeps what is freed. With one arena it stayed
between 116 and 152 MiB.

## Nights

A night's merge takes the smallest layers that bring the table down to its depth, and then each further layer that is no
larger than all below it. Layers therefore grow geometrically, and the base is rewritten only once the changes have
grown as large. Merging everything each night would cost the whole table, and merging a fixed number of layers would
rewrite a growing one every few nights; neither was built. `AYearOfNightsCostsAFewRewritesOfItsChanges` holds the total to
under seven times the changes.

A merge of a whole table may drop deletions, and at first it dropped the open run's too. The seal audits a night by that
night's rows, so it would have miscounted. It was found by reading, while reusing the audit for `check`.
