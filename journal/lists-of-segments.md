# A large table names lists, and not segments

**The problem.** A table was a flat list of its segments, and that went into every plan, checkpoint and manifest. Ten billion files have about 150,000 segments, and their walk leaves 250,000 to 350,000. A probe of release 0.4.0
made that many from a few files, by writing tiny segments:

| Segments | What happened |
|---|---|
| 234,000; 348,000 | The merge never began. Planning it took 6 to 16 CPU s without a pause, another job took the lead after 4.5 s, and met the same plan. |
| 286,000 | A walker held 958 MiB, a plan 39 MB. |
| 71,000 | A night with no change took 250 s at 20 ms a request, since the lead asked twice for each segment. An idle walker held 216 MiB. |

## The design

An entry of a table is a segment, or a **list**: an object that names up to 256 segments, and whose entry sums up their keys, sizes, stamps and depth. So a list looks like a large segment, and `Table` kept its type. Whatever goes by
sizes and keys works on entries unchanged, and only the few places that need a table's objects call `forEachObject`. [The engine's page](../docs/engine.md#tables) says who writes lists, and when.

**The first plan was one list for each key range, with all of that range's layers.** It was given up on paper, for three reasons:

- A night's changes are 1% of the table, and lie all over it. Dealt to 3,000 ranges they are either 3,000 tiny segments, or each range names the same few wide ones. Both write 3,000 lists and their twins every night.
- So no range would be unchanged, and snapshots would share no list. With a list for each range **of each layer**, the largest layer's lists stay until a fold comes to them.
- A walk's first segments each span all keys. Every range would name all of them.

Both designs have about the same number of entries. A lookup in ours reads one list for each large layer, where it would read one in all. Ranges still plan their own merges: a task opens the lists of its range, and the lead
sees only their sums. [Folds](folding-by-ranges.md) rewrite the largest layer one range at a time.

**A list of lists** would make the entries constant. At 256 to one, a million segments are 4,000 entries, so it was not built.

## What each part does

| Part | Why |
|---|---|
| A shard gathers its segments at 2,048, by layer, or by size where layers are small | Its checkpoints stay small, and the lead can still merge the small layers and leave the large. A threshold of 16 would have put lists into every run of middling size. So the lead gathers too, what many shards hand in. |
| Such a list may be deep. A reader takes it as that many chains. | Reading is right for any bag of entries. Only its cost depends on how they were made. |
| Depth is counted by layers | The lists that several shards make of one merge's output overlap, though their segments do not. Counted by entries, a flat layer would be merged for ever. A stage of tasks sorts them into new lists. |
| Planning sorts the entries once | Each step of its two binary searches had copied and sorted the table. |
| An entry can say "only those newer than" | The seal reads a night's own rows by leaving out older segments, and one list may hold both. |
| Publishing lists folders, in 16 parts each, and keeps a hash of 8 bytes for an object | A join of names would need memory for each name. What a listing lacks is asked for, so a lagging listing costs only time. |
| A directory store takes a large folder's sizes 16 at a time | One by one, a listing on a network filesystem would have been slower than the requests that it replaces. This was reasoned, not measured. |
| The lapse doubles while nothing is committed | It is no longer needed for planning, but a lead can be slow for other reasons. `simulate stalling-lead` holds it. A commit resets it, so a lost machine still costs 1.5 s. |

## Traps

- **A shard deletes what its merges replaced, once no checkpoint names it.** A segment that a merge passed on, and that then went into a list, would have looked unused. So gathering spares it. Likewise one that came from an earlier
  stage may be named by a list of another table, so a shard deletes only what its own stage wrote. The lead deletes the rest, after reading the lists that may have inherited it.
- **Lists that differ name the same segments.** Check and prune would have read the largest layer once for each fold. Their tasks open the lists of a range, and regroup by segment.
- **A hostile origin could name an honest list with "newer than".** A scan that took the two entries for one would have missed rows, and the copy's prune would have deleted their contents. The stamp is part of an entry's identity there.
- A struct named `Stretch` already existed in another folder. The linker chose its destructor, and every run crashed.

## Figures

`./dev bench lead`, with 8 jobs on a directory in memory. One run each, built at `-O1`, on a machine with twice as much work as cores, so the seconds are upper bounds.

| Segments in the snapshot | 357,000 | 1,061,000 |
|---|---|---|
| The full run: leads; seconds | 1; 72 | 1; 178 |
| Its largest job, which is the lead; its largest walker, MiB | 80; 195 | 115; 256 |
| A night with no change: reads; seconds | 1,509; 4.2 | 4,225; 16 |
| Its job; its walker, MiB | 42; 32 | 71; 40 |
| The largest process of `prune`; of `check`, MiB | 73; 65 | 122; 134 |

`./dev bench segments`, on a quiet machine of 32 cores, with MinIO in memory behind 20 ms. The idle night is the worst of three. The figures of 0.4.0 are the probe's, on a delayed directory: that release cannot write tiny segments.

| Segments | 11 | 8,000 | 74,000 |
|---|---|---|---|
| A night with no change, s; 0.4.0 | 1.4; 1.5 | 2.8; 30 | **7.2**; 250 |
| Its reads and listings; 0.4.0's by the lead | 40; 74 | 129; 15,600 | 529; 142,600 |
| Its largest walker, MiB; 0.4.0 | 25; 26 | 24; 46 | **24**; 216 |
| A night with 1,000 changes, s; reads | 3.6; 151 | 15; 1,203 | 25; 2,390 |

The last row is probably the price of the stand-in: tasks are sized by bytes, so with tiny segments a few tasks make all those requests in turn.

`./dev bench most_jobs`, there, once: with 1,000 jobs and 10 million files the largest job held 91 MiB and the largest walker 124, over a full run, a night and a prune. The full run took 26 s, and had two leads, with 2,000 processes
on 32 cores. The night and the prune took 4 and 2.5 s, so some of their jobs may not have joined.

**The goal of no growth with the catalog is missed.** An idle night still proves that each segment and twin is there. That takes one read for 256 segments, and two listings for 1,000. MinIO spends 90 µs of CPU on each object that it
lists, with or without continuation tokens, and 16 parts at once were 1.7 times as fast as one on the busy machine. Checking a share each night would end the growth, but a snapshot could then be published over a lost segment.

The simulator draws small segments and lists in 40% of its nights' seeds, and `list-loses-segment` fails 263 of 1,000 seeds of `tally`.
