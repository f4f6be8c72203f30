# The CPU that a file takes

**The problem.** `bench/network.py` gives Sheaf 8 cores. Its full run of 12.5 million files took 321 CPU seconds on a crowded machine, so 40 s of all eight, against a floor of 32.5.
A night had been found to take 2.3 times 0.6.0's CPU, and a full run 1.4 times.

**Method.** The machine had a load of 100 on 32 cores, and no hardware counters. Equal runs on four shared cores differed by 7%. So the variants run at once **on one core**, each with one walker, under `perf record`,
on a million tiny files. Equal variants then mostly differ by 1 to 2%, and zstd's samples show whether they met the same conditions. A crowded machine probably overstates what cache misses cost.

## Where it went

| Share of the samples, in `bench/network.py` | Full run | Quiet night |
|---|---|---|
| Sheaf's own code | 46% | 38% |
| malloc and free | 12% | 9% |
| The rest of the C library, mostly copying | 8% | 8% |
| zstd | 14% | 6% |
| The kernel | 16% | 32% |
| Of all, going to sleep and waking others | 6% | 15% |

No function has more than 5%. The hottest instructions all wait for memory: 3,072 captures and 300 stacks do not fit the processor's caches.

## What each change gains by itself

| Change | Gain | Cost |
|---|---|---|
| Small objects come from one list for each size (`base/small_objects.cpp`) | A full run: 30,610 samples to 27,304 with objects up to 1 KiB, and to 26,915 up to 8 KiB. 4 KiB was taken. | Up to 32 MiB of a process can stay with sizes that it no longer needs. glibc no longer notices a double free of these; the sanitizers, which keep their own operators, do. |
| zstd looks for matches of 4 bytes in blocks up to 32 KiB | simfs's rows: 6.9% smaller, and opened a fifth faster. Real files' rows and contents: 0.9% smaller. | None measured: compressing takes as long. |
| A request and a row are built in their places, and two more things are prefetched | 21,986 and 22,193 samples to 21,842 and 21,396 | |
| A range below 1 MiB is mapped once, not twice, to see who else maps it | One system call of 14 for a small file on tmpfs, or a dirty one | |
| Builds without LTO link the libraries first | 11% of a full run and 29% of a night, one run each. They ran the commands' unoptimised copies of `std::string` and the codec. | Releases never had that fault. |

simfs's servers and the tests get the same `operator new`, so a benchmark whose servers share Sheaf's cores gains somewhat more than Sheaf does.

**Tests.** `SmallObjects.WhatOtherThreadsFree...` fails without the lists, and `ShortRepeatsInSmallBlocksAreFound` without the shorter matches. A planted mistake, one object too many in a slab,
crashes the tests of `SmallObjects`. The simulator runs on the same operators.

**A wrong conclusion.** [Earlier trials](cache-misses.md) found no allocator faster than glibc's, and took that to mean that none could be. tcmalloc gains 5%, and mimalloc nothing. A list that is last in, first out
hands back memory that is still in the cache, and has no headers or neighbours to look at.

## Not taken

| Tried | Result |
|---|---|
| An encoder that gathers 256 bytes before it appends | 37,268 samples against 37,427. The time is not in the appends. |
| Sorting rows by further parts of their keys, in place of comparing whole rows on a tie | 0.3% |
| Prefetching a capture's layout and servers | 0.5% |
| A waiter on the heap, so that waking a fiber does not touch its stack | 0.8%, but waiting could then fail for lack of memory |
| Keeping a walker's buffer of rows after it is sorted | 0.9%, for up to 24 MiB a table that is never given back |
| zstd without Huffman coding of literals | A fifth less time to compress. simfs's rows are 1% larger, but real ones 6%. |
| A smaller hash table in zstd | Within the noise |

## The night

With idle servers, a night that checks a million objects and stores 50,000 took 21,083 samples in 0.6.0, 16,365 before these changes, and 14,562 after. So the work for each object has not grown.

The doubling shows only where the servers are the limit. The same night with 16 walkers, and 16 servers that take one request at a time, for 250 µs:

| CPU seconds, one run each | All | In the kernel | Of that, sending | The night took |
|---|---|---|---|---|
| 0.6.0 | 16.6 | 5.3 | 1.7 | 16.2 s |
| Now | 33.2 | 18.0 | 8.8 | 18.1 s |
| Now, with `--greedy` | 23.3 | 11.1 | 4.5 | 15.7 s |

So it is the price of [a short queue](a-short-queue.md). A window goes out in pieces of an eighth, and a small window makes small packets, each with a send and a wake-up.
Larger packets would be a longer queue before the servers' other users. Such a night waits for the servers and not for the CPU, so nothing was changed.

## What stands in the way

With these changes, and with merges beside the walk, the benchmark's full run takes 293 CPU seconds on the crowded machine, or 23 µs a file. zstd has 19% of that, since a row is compressed once for each merge that it passes.
Copying has 7%, and switching between cold fibers 4%. Nothing else has 2%, and each further trial above gained under 1%. A large gain needs fewer merges of a row, or less state for each capture in flight.

A local backup of 100,000 real files on tmpfs, with 32 walkers, took 1.16 times the samples of commit 184e464. Most of the difference is the hashing of files over 4 MiB, which each walker repeats before it reads a chunk
of one, and the zeroing of huge pages. Only tmpfs and images are hashed so.
