# Making simfs cheap without making it kind

A million files a second on 32 cores leaves about 30 µs of CPU a file for everything. A file is 2.2 metadata and 3 data
operations, and the aim for simfs was 6 µs.

All figures are from `sheaf backup` of 3 million `tiny` files with 16 metadata servers, 4 data servers and 32 walkers, on a
shared 32-core virtual machine at a load of 30 to 90. Wall times there are noise, so the measure is CPU time: the servers'
from `simfs stats`, and the total from `perf stat`. The rest of Sheaf changed between tables, so compare within one.

## Time as bookkeeping

A server carries a request out when it arrives, books the slot that is free first, and holds the reply until that slot's time
is up. All operations are equally long, so the slots are a ring and booking is one `max` and one addition. There is no fiber
and no timer for each request. Requests that arrive together are answered together, when the last is due: later than the model
demands, never earlier. The tests run the real servers on a virtual clock and check the times to within 50 µs.

## What a batch costs

I expected the cost to be in the requests, and took care over allocations there. It was in the batches. The first version
spent 6.5 µs a file in the metadata servers at 17 requests a receive, about 50 µs a batch, and 60% of that in the kernel:
two wake-ups (arrival and timer), a receive and a send, all on cold caches.

The client sent whenever its sending fiber next ran. A walker's fibers reach their next request over several scheduler rounds,
so one wave of replies became several small sends. The commit "Try two ways of gathering simfs requests before sending them"
(771122f) has both cures. One run each:

| Client | Requests a receive | Metadata µs | Data µs | Total µs |
|---|---|---|---|---|
| Sends at once (two runs) | 17 | 6.5, 6.7 | 2.0 | 32.1, 32.8 |
| Lingers 2 µs for each outstanding request | 42 | 4.7 | 1.7 | 29.9 |
| Lingers 6 µs for each | 49 | 4.0 | 1.6 | 28.0 |
| Yields while other fibers still add requests | 44 | 3.9 | 1.5 | 27.0 |

Yielding won: it needs no timer and no tuning, and it ends exactly when the client would go idle. Only a client with 128
requests outstanding gathers, so a serial walk and a peer on the mount pay nothing for it.

Yielding does nothing for a walker that has CPU to spare. On 18 separate virtual machines the backup was bound by packets of
135 to 350 bytes, at 450,000 files a second. So a wide client also holds a server's send until half a smoothed round trip after
its last one. With both it did 1.19 million files a second there. With 3,072 captures in flight, a quarter of a round trip gave
1.04 million, a half 1.38 and 0.8 gave 1.09 (one noisy run each). On one machine with 4 metadata servers, where the servers' queues
make round trips long, the hold took requests a receive from 20 to 90, and the total from 34.4 and 35.4 to 27.6 and 31.4 µs. Wall
times were 5.8 and 5.0 s without it, and 5.9 and 5.8 s with it, against a floor of 3.9 s: too noisy to show that it costs no time.

## What did not help

| Attempt | Result |
|---|---|
| Reno in place of BBR, whose pacing showed in the profile | 32.0 against 32.1 µs, and 26.3 against 27.0 with gathering. Not kept. |
| Prefetching pooled requests and the waiting fibers' stacks (b611d3b) | The stalls moved to the prefetches: 8,300 samples against 8,400. |
| Requests in a ring with one buffer in place of the pool (ca6663e) | 24.1, 24.7, 23.7 against 24.1, 25.6, 24.2 µs. Kept. |
| Servers under `SCHED_BATCH` | Their CPU fell from 5.5 to 3.9 µs, and context switches by two thirds, but the total only from 24.6 to 23.8 (means of 3), and all three wall times were longer. Not kept. |

I considered running a busy server in ticks of half a millisecond, which would halve its wake-ups, and did not build it: a client
with 64 requests in flight would see a server several times slower than the one that the settings describe.

The servers now take about 5.3 µs a file. The client library and its system calls take about 5 µs more by the profile, so the aim
of 6 µs for both is missed. What is left is mostly wake-ups and cache misses on the stacks of a thousand waiting fibers.

## Bytes

Contents are 64-byte lines, half from a multiply-and-fold generator and half one of eight phrases. Any range is computed without
its neighbours, and the profile has 4.3 GB made in 0.27 s. The socket costs eight times that. The client first collected a read's
parts and then joined them; appending a part that arrives in its turn took a whole backup of one 4 GB file from 25.8 and 23.9 to
22.0 s of CPU.

## The tools

One run each, on a 32-core AMD EPYC virtual machine that other work kept at a load of 50 to 90.

| Command | On | Result |
|---|---|---|
| `judge` | 10 million files | 4 to 5 s, 33 CPU s with Sheaf's listing |
| `judge --restored --restored-only` | 10 million tiny files | 50 s, 167 CPU s |
| `judge --part 7/64`, on 8 cores | 1.5 million files, of which 600,000 had changed | 5 s and 0.5 GB, mostly for the history, which every part reads |
| `diff` | 10 million tiny files, 8 metadata servers on each side | 38 s, 245 CPU s |
| `churn --files 1000000` | 10 million files, 8 metadata servers | 7 s, 10.0 million log records |
| `stat` through the mount | one directory, 128 threads | 12,000 and 20,000 a second in two runs |

## The servers, as first measured

Measured on a virtual machine with 32 AMD EPYC cores that other work kept at a load of 50 to 65, with the state in memory.
CPU times are from `simfs stats`.

| What | Command | Result |
|---|---|---|
| Start | `simfs up DIR --files 1200000000 --sizes real --mds 16` | 0.06 s, at a load of 8 |
| Serial walk | `simfs walk URL --limit 5000` on that cluster | 337 µs a file, at a load of 8 |
| Operations of a backup | `sheaf backup` of 3 million `tiny` files, 16 and 4 servers, 32 walkers | 2.22 metadata and 3.00 data operations a file |
| Servers' CPU in it | the same, 3 runs | 5.2 to 5.8 µs a file |
| Servers' CPU for bytes | `sheaf backup` of `--files 1 --huge-file 4G --oss-rate 0` | 0.65 s a GB |
| Servers' CPU in a restore | `sheaf restore` of 10 million `tiny` files to 16 and 4 servers, which took 33 s | 27 µs a file, for 3.4 metadata and 1.0 data operations |
| What they then hold | the same | 550 bytes of journal and 530 bytes of memory a file |
| Replaying that | `simfs restart DIR` | 3.9 s |
| 10 million log records | `simfs churn URL --files 1000000` on 16 and 4 servers, with a reader, at a load of 87 | 5.5 s; 780 MB of journal and 620 MB of memory |
