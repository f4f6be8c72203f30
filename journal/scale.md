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

The site and its figures are [among the earlier ones](figures-before-0.5.0.md). Two full runs were made, an hour apart.

**Scratch would not have fitted.** A run kept every segment that a merge had replaced until its end: 2.3 times the catalog at 20
million files, and, as it turned out, 5 times at 1.2 billion, where 384 GB were written for a repository of 140. They were also most of its objects, and
removing them took 11 s of the rehearsal. They now go once a checkpoint or a stage does without them (48f96ae). Listing the run's segments
between stages was the other way. It was not built, as it frees nothing during the walk, which is the longest stage. The price is that
a job that has lost its shard can find a segment gone, so damage counts only after a swap has shown that the shard is still its own.

**The simulated filesystem's machines gave out first.** With 32 metadata servers on 8 machines of 4 cores, the servers used 1.25 cores
of each, and the tunnel the rest: 1.45 million files/s. Spread over 16 machines, half of them the store's, a trial of 20 s reached 1.85 million.
The real runs held 1.5, with no machine full; the slowest had lost 15% of its CPU to its host. We had expected the walk to be near its floor, and it was twice that.

| Seconds | First run (d1e210e) | Second (af8ad78) |
|---|---|---|
| Machines for jobs, before and after one was destroyed | 10, 9 | 9, 8 |
| Walk | 831 | 891 |
| Merges, and files with several links | 109 | 115 |
| Refreshing | 296 | 96 |
| Following | 40 | 40 |
| Settling | 60 | 46 |
| Dropping | 53 | 70 |
| Seal | 43 | 46 |
| **All** | 1,432 | 1,304 |

Both miss the 20 minutes. What is left is mostly the walk, which loses about 35 s in its first rounds and then goes at the pace of the site's
network. The second had one machine fewer, since no new ones could be had.

**The first walk missed 2% of the files**, where a rehearsal had missed hardly any: subtrees near the root had moved behind it. The catch-up read those
25 million with lookups in a catalog that no cache holds, for 200 s, with MinIO saturated. All that changed meanwhile was late, so the stages after it
grew as well. [catch-up-requests.md](catch-up-requests.md) has the remedies. The second walk missed 0.07%, so it did not show how
much they would have saved on the first.

**The first night took 196 s** (7a96954). Reading 120 million log records took 2 s, and 12 million changed files 30 s. The names took 90 s, for the
same kind of lookups. The last 28 s had one or two walkers busy: directories that moved have neighbouring ids, so one task of the audit climbed from
thousands, one request after another. Those now go side by side (2a8946f). The second night's names took 17 s, and all of it 83.

**Everything that climbs one path at a time broke.** On a small catalog a lookup is in the cache, and nobody counts them.

| Command | At | Took | Cause |
|---|---|---|---|
| `report` | 100 million files | 9 minutes; 1.76 million GETs; 1 TB for a catalog of 3.5 GB | Each thread fetched half a megabyte for each parent. See [browsing.md](browsing.md). |
| `skipped` | 1.2 billion | About 3 minutes for 3,465 notes | One path after another |

**A deep tree is slow to restore from.** A quarter of an hour of churn moves directories into each other, and left most files 16 to 39 levels down. A restore of
chosen paths takes a stage for each level, at 3 to 7 s, and does what is below level 24 by lookups. Of its 384 s, the files took 65. That is left as it is.

**What a fault touched** is known to nobody in Sheaf once the machine is gone: its work since the last checkpoint is simply done again. So simfs remembers
what each connection opened last, and the connections that fall silent are the lost machine's. That gave 2.1 million files, its last 11 s or so.

## The last two sides of the target

`most_files` and `most_nights` ran once each, on a machine with a load of about 100, so their times say little. The judge agreed with both. That was before turns, `~lost` and the loose window.

| 300 million files | Seconds | Read, GB | Written, GB | Job, MiB | Walker, MiB |
|---|---|---|---|---|---|
| Full run | 709 | 51 | 69 | 186 | 288 |
| A night of 3 million changes | 37 | 9.6 | 1.0 | 137 | 196 |
| Prune | 60 | 9.1 | 0 | 50 | 82 |
| Check | 112 | 34 | 0 | 83 | 285 |

Over the year, a default night went from 1,791 requests to 2,939, and from 163 MB read to 337. A prune went from 212 reads to 5,969, since it reads the catalog of every snapshot that is kept.
That follows the policy and not the age, but it is the next limit: at 10 billion files it would be some 4 TB a prune.
