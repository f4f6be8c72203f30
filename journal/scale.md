# What broke at scale

All on virtual machines with a tunnelled network: about 2 ms a round trip, and one thread on each machine that carries
all of its packets. One run each.

## The rehearsal: 100 million files

18 machines: 8 of 8 cores for jobs, 4 for simfs (16 metadata servers), 6 of 3 cores for MinIO with 2 parity drives.

**The network gave out by the packet.** The first walk did 450,000 files/s with walkers at 18% CPU. A simfs machine
passed 210,000 packets a second, of 135 to 350 bytes, and its tunnel thread was full. 64 walkers times 24 servers is 1,536
connections, each with a few requests at a time. A wide client now sends on a connection at most once in a share of its
smoothed round trip, so packets grow with the congestion:

| Share of a round trip | Captures in flight | Files/s over 15 s, ramp-up included |
|---|---|---|
| None | 1,024 | 450,000 |
| 0.5 | 1,024 | 1,190,000 |
| 0.25 | 3,072 | 1,040,000 |
| **0.5** | 3,072 | 1,380,000 |
| 0.8 | 3,072 | 1,090,000 |

The walk then held 1.55 million files/s, which is the floor of 16 metadata servers.

**The store gave out by the request.** After a walk of 90 s, the merges were still going when the run was stopped at 300 s,
with MinIO saturated and walkers at 8% CPU. On a directory they had taken a fifth of the run. Measured with curl from all 8
machines, those 18 cores of MinIO did:

| Request | A second |
|---|---|
| GET of 16 KB inside a large object | 1,200 |
| GET of 500 KB inside a large object | 780 |
| GET of 8 MB | 140 |
| PUT of 1 KB | 760 |
| PUT of 8 MB | 80 |

So a request costs about as much as a megabyte, and a 512-way merge in pieces of 8 MiB was made of 16 KB reads. The wrong
guess was that a wider merge, with fewer passes, is always cheaper. [merges-and-requests.md](merges-and-requests.md) has
the remedy. With it the run took 181 s: walk 73, merges 32, hard links 10, refresh 24, dropping what was detached 17, audit
14, clean-up 11. A night of a million changes took 64 s, as each stage read its table three to eight times over:
[audit-requests.md](audit-requests.md) and [catching-up.md](catching-up.md).

**Things that only a slow store shows:**

- A shard handed its newest segments to a walker to merge before they were in the store. A restore failed with "segment is
  missing". The simulator never makes the 64 layers that start such a merge. Now only segments of the last checkpoint are
  merged: `ShardMergesOnlySegmentsThatAreInTheStore`.
- The seal looked up each skipped file in turn, in one task: over 25 s for a few thousand.
- A restore looked each directory up on its own: 70,000 in 33 s. See [restore-order.md](restore-order.md).
- MinIO deletes a batch of keys one at a time: 4,000 took 11 s. Batches are now small and many.

**A false alarm.** The judge found 12 directories with stale times. They matched the live filesystem; the judge had
ordered changes from two servers wrongly.

**Renames ahead of the walk.** A directory that moves from the walked part of the tree into the rest was walked twice: up
to 55% more reads under churn that moves large subtrees 30 times a second. That grows with the walk's length, so it had to
go before a walk of ten minutes. [rounds.md](rounds.md) has the remedy.

## 1.2 billion files

Not run. No cluster of 20 machines or more could be had when the code was ready, and one machine lacks the disk: the run
stores about 260 GB. The plan was 32 metadata servers on 8 machines, 20 for MinIO in sets of 4, and 13 for jobs. What is
most likely to break there is the catch-up, where every lookup misses the cache, and the space that merged-away segments
hold until the run ends.
