# What is left of a small file's cost

**The problem.** Tiny files from `simfs://` ran at 0.94 of 0.4.0's rate, and a warm rescan took four times the bare program's CPU. Both [had flat profiles](runs-of-entries.md#a-second-look).

**Method.** The machine had a load of over 100, and equal runs in turn differed by a fifth. So four variants ran at once on the same four cores, each on a million files.
Their CPU still differs by about 5% by chance, and gains below that cannot be seen.

## Tiny files from `simfs://`

A walker has 3,072 captures in flight, whose state is larger than a core's cache. Functions that do next to nothing led the profile: one that counts a reply had 2.4%.

| Tried | CPU, over that without it | Verdict |
|---|---|---|
| Prefetching what waits for the next 12 replies, the next capture, and a run's results before they are stored | 0.85, 0.87, 0.91, 0.95, 0.99 | Taken |
| Only the last two of those | 1.02, 0.87 | Each part by itself was within the noise. |
| All three, and waiting for a run's last capture first, to wake less often | 1.01, 0.88 | Not taken |
| 768 captures in flight | A tenth less in Sheaf's own code, and a fifth more in the kernel | Not taken |
| mimalloc, with and without large pages; tcmalloc; jemalloc | 1.01 to 1.06, one run each, by zstd's share of the samples | Not taken |
| glibc with no fast bins; a thread cache of 128; both | 0.97 to 1.02; 0.96 to 1.13; 0.96 to 1.08 | Not taken |
| Reserving a task's rows at once | 0.97, 0.97, 1.03 | Not taken |

**A wrong guess.** The allocator has 12% of the samples, so a faster one was expected to gain most of that. None did. It seems to be only the first to touch memory that is cold anyway.

**Another.** The prefetching was expected to close the gap. On 32 quiet cores the rate was then 0.95 of 0.4.0's (0.94 to 1.10), with 1.06 times the CPU. simfs's servers take about half of those cores,
and a crowded machine, whose caches are shared by more, probably overstates the gain.

## The warm rescan

300,000 files on ext4, in CPU seconds, on the crowded machine:

| Bare | One walker | Seven | 32 | 32, on an empty directory |
|---|---|---|---|---|
| 0.9 to 1.1 | 2.1 | 3.2 to 3.8 | 4.9 to 6.6 | 1.0 |

So the work for each file is within the target of 2.5, password included. The excess comes with the walkers: each starts, fills a heap of its own (13% of the samples), and reads about half of the catalog.

| Option | Result with 32 walkers, three runs | Verdict |
|---|---|---|
| As it is | 5.2 to 6.6 s, and 151 to 160 MiB read | |
| Sharing a queue out in whole stretches, not alternately | 4.7 to 5.1 s, 115 MiB. With seven walkers 2.8 to 3.8 s. | Not taken. It still misses the target, and one walker gets all the oldest tasks, which are the largest. |
| In four stretches for each taker | 4.4 to 5.7 s, 121 to 143 MiB | Not taken |
| A sixteenth of the cache of pages; also a sixth of that of blocks | 4.9 to 6.3 s, and up to 220 MiB | Not taken |
| Loading libcurl only when it is needed | About 6 ms of a process's 16, so 4% | Not built. All three packages find their libraries by what is linked. |
| Fewer walkers for little work | Only one meets the target. | Not built. It would buy CPU with time. |

**The cold rescan** of 2.2 s, for 0.4.0's 1.2, was a busy host's. On a quiet one it took 0.81 and 1.03 s, and 0.4.0 0.86 and 0.94.

## Restoring

Two thirds of the CPU is in system calls, and half of that makes the files. Nothing of Sheaf's own stands out, and nothing was changed.

## Reading through `mount`

A small file took three requests: open, read and release. A private mount has no rights to check, so it now lets the kernel open files by itself, which leaves one. And a file that one request reads whole no longer passes through the cache of windows.
`tar` of 28,000 names took 4.0 to 4.3 s for 4.5 to 5.1, with both. Most of the rest is the switch between the two processes for each file. Putting a directory's files into the kernel's cache unasked would save that, but `ls` and `find` would pay for it.

## Where the targets stand

The last column is after [the quicker password](scrypt-side-by-side.md), which takes 0.2 s off every row, and cheaper sums of projects. The columns are of different machines.

| Measure | Must; goal | Before | After |
|---|---|---|---|
| A cold full run, over bare | 1.25 and ahead of tar; 1.1 | 1.19 | 1.13, but 1.10 of tar. Real files, once on a starved host: 1.8, and 0.95 of tar. |
| The same at 3 ms | 1.6; 1.25 | 1.54 | 1.48, on a starved host, where 0.4.0 had 1.52 |
| A warm rescan's CPU, over bare | 2.5; 1.5 | 3.9 | 4.1; 3.1 on 7 cores |
| A restore, over tar | 0.9; 0.7 | 1.04 with 125,000 files | 0.85 with 300,000. The larger tree is part of that gain. |
| `simfs://`, over 0.4.0's rate | 1; 1.5 | 0.94 | 1.08 (0.98 to 1.14), so equal within the noise |
