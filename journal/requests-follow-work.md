# More walkers, the same requests

On 87 machines, 0.2.0 grew slower past 64 jobs, and 1,024 killed the store's servers. On one machine, with MinIO and 3 million tiny files, 8 walkers made
2,100 requests and 256 made 18,200. Each report sealed a pack and a segment for each table, and each steal or idle moment made a report. Merges then read those crumbs.

| Change | Why |
|---|---|
| A report's few rows go to the daemon unsealed, and it seals all walkers' rows at a checkpoint | Segments follow checkpoints and rows. Large reports are still sealed by walkers, so the daemon's one thread stays idle in a full run. |
| Packs go into [bundles](path-of-a-byte.md) | Likewise for packs |
| A stage is dealt to only as many jobs as it has tasks for | A shard costs five requests, however little it holds |
| A victim feeds three thieves at most | A short stage ends before it has spread to a thousand jobs, and a long one gets there in five steps |
| A job keeps its work for twice the time of its last steal, up to 2 s | A store that slows down is asked less |

Without bundles, 8 walkers made 1,283 requests and 256 made 4,429, of which 2,253 were packs. With them, on 1.2 million files, it was 438 and 1,186: 2.7 times, where 0.2.0 had 8.7
and the aim is 2. What is left are the checkpoints of 32 jobs, and the merge of their segments. The steps were not measured apart, and nothing ran on several machines.

We did not try segments that share an object. It would change the format, and what removes merged segments would have to count references.

## One merge in place of two

A merge reads a slice of each input, so its fan-in is bounded by what a request costs. It was 64 for every store. It is now 1,024 on a directory, and
still 64 on S3. With 3,072 captures in flight in place of 1,024, 20 million tiny files write a fifth fewer bytes.
The second look at a file's version stays: dropping it trusts two clocks.
