# Why restores were slower than in 0.2.0

**The problem.** After [the one set of rules](restore-rules.md) and [the windows](windows.md), a million tiny files onto simfs took 53 to 59 s of CPU
with `--greedy`, against 37 to 40 s in 0.2.0. Without `--greedy` a restore took nearly three times as long as in 0.2.0.

**Method.** `tiny` files, 2 jobs of 16 walkers, 2 metadata and 2 data servers, repository and local target on tmpfs. CPU is `perf stat`'s task clock of
all Sheaf's processes. The machine had 32 cores and a load of 25 to 180, so variants ran side by side or in turn, two to four times each, and only
figures of one row compare. The restores were checked by their own reading back.

## The build was much of it

Without `SHEAF_LTO` the commands are compiled with `-O0`. Their objects come first on the linker's line, so their copies of `std::string`'s methods and
of the codec's templates are the ones that all libraries call. **Such a build is no use for timing.**

| CPU seconds, `--greedy`, before any change | 0.2.0 | Quick build | Release build |
|---|---|---|---|
| 100,000 files onto simfs | 5.8 to 6.0 | 10.2 to 10.5 | 7.5 to 7.6 |
| 100,000 files onto tmpfs | 7.0 to 7.3 | 10.1 to 10.8 | 8.5 to 8.7 |
| One file of 500 MiB onto tmpfs | 2.6 to 3.2 | 3.0 to 3.2 | 2.7 to 2.8 |

It holds for simfs too, which was most of the gap in wall time. A million files took 20.3 s onto the quick build's servers, whose one thread was the
limit, and 13.2 s onto 0.2.0's. 0.2.0 took 13.2 s beside them.

## What was left

- Opening a new repository takes 0.15 to 0.3 s more, since scrypt now makes three passes. That is meant.
- Metadata requests rose by 3%: each directory is listed to read its names back.
- On a mount each file has two more `statx` and one `flistxattr`, and most have no `fchmod`.
- The rest is flat. There were 51 allocations for a file against 33, and the allocator had 22% of the CPU. 2,048 fibers to a walker make each a
  cache miss, and mapping their stacks was 13% of a short restore.

| Change, release build, 100,000 files onto simfs | CPU s, 32 walkers | 2 walkers |
|---|---|---|
| Before | 7.47 | 5.03 |
| No `std::function` around each file's work, and no copy of a new simfs file's attributes | 7.09 | 4.78 |
| Then 1,024 calls in flight in place of 2,048 | 6.64 | 4.66 |
| 0.2.0 | 5.91 | 3.76 |

These are medians of four. For a million files the two changes took 49.9 and 53.4 s down to 45.1 and 48.3, against 34.2 and 38.3 in 0.2.0. So **a restore
with `--greedy` still takes about 28% more CPU than in 0.2.0**, and 12% more time (16.7 s against 14.9, release builds of both programs).

## What did not help

- 512 calls in flight saved another 7% of a short restore, but two walkers on servers of 5 ms took 8.1 s against 6.5 (6.8 with 1,024). 256 saved less.
- Planning files without fibers, and using a new file's first status in place of one `statx`: nothing that could be measured.
- No fast bins in malloc: within the noise. `glibc.malloc.tcache_count=4096` saved 8%, but can be set only in the environment, and lets each thread hold on
  to over 100 MB. It is worth a trial for all walkers, with their memory measured.

## The windows

[A short queue](a-short-queue.md) has since replaced this controller.

| Release builds, no users | 0.2.0 | `--greedy` | Default |
|---|---|---|---|
| 100,000 files: seconds (CPU) | 1.9 (5.9) | 2.1 (6.8) | 4.8 (13.1) |
| A million | 14.9 (36) | 16.7 (46) | 43 (104) |

We guessed at a slow start, and were wrong: the long run loses as much as the short one. In a trace at a load of 130 the window fell from 18 to 2 within
0.4 s. The mean delay was 1 to 2 ms whatever the window, against 0.34 ms at best, most likely because the server was waiting for a core. The control
takes that for its own queue. Later the window stayed between 40 and 200, which is a few requests for each of 32 walkers. Packets are then small: there
were eight times the context switches, and both Sheaf and the servers spent twice the CPU.

Three changes were tried on the control as it then was. Growing fast again below a window of 16, and probing less often, gained nothing clear. Allowing 2 ms of added
delay in place of 0.4 ms took the CPU from 11 and 14 s down to 8.7 (6.8 with `--greedy`). But users pay for that, and their p99 could not be measured on so crowded a
machine, so it was left. The next step is the same measurement with servers that have cores of their own.

## 0.7.0

Medians of three on 32 idle cores, in turn with 0.6.0. This is with [the veil](veil-on-parallel-filesystems.md), and before the last three waits were removed.

| Seconds | 0.6.0 | 0.7.0 | Ratio | Aim |
|---|---|---|---|---|
| A million tiny files to 16 and 4 servers | 7.15 (7.14–8.17) | 6.16 (5.90–6.78) | 0.86 | 0.7 |
| 400,000 to 4 and 4 | 5.7 (5.4–6.0) | 3.8 (3.6–4.0) | 0.67 | |
| 6,000 through the mount at 3 ms | 35.8 (35.6–39.6) | 19.8 (19.0–20.1) | 0.55 | 0.7 |
| A repair of 100,000 on ext4 | 3.4 (3.2–3.6) | 2.9 (2.9–3.1) | 0.85 | 0.8 |
| Its CPU, µs a file | 427 | 240 | 0.56 | |
| 100,000 to a new ext4 | 2.4 (2.4–2.5) | 2.4 (2.2–2.4) | 1 | 1 |
| 4 GiB in 16 files, into memory | 1.08 (1.05–2.18) | 0.88 (0.83–0.97) | 0.8 | 1 |

**The million** spent 1.3 s on directories, 2.0 on files and 1.1 on the inspection, with the cores 56% busy. Each of the four data servers has one thread, and used 2.4 s of it.

| Tried, twice each | Seconds | Verdict |
|---|---|---|
| As it was, but with the ctime asked for in the write's packet | 6.5, 7.3 | No gain: the data servers still do the work. The write's answer now tells it. |
| 256 calls a walker, for 1,024; 128 | 6.9, 7.0; 8.5, 8.7 | The guess was that fibers cost cache misses. But the directories got slower, so they wait. Every 100 ms all of a walker's fibers stood still for a look at the staging area. On simfs the fence has replaced that. |
| Reading 64 layers unmerged | 6.1, 6.3 | Within the noise |
| No stage for each level | 6.2, 6.2 | Likewise |

**The repair** made 16 `futex` calls a file. A comparison reads past the cache, so the dispatcher took the disk for cold, and gave every call to a thread. Now only the read goes there, and its sectors do not count.
On 32 cores the loop device is then the limit: the cores are 72% idle, the files take 1.7 s even with nothing to mend, and 128 `cat`s need 4.3 s for them. With 4 calls a walker, for 16, that stage took 1.5 s once. A real disk wants the depth, so it stays.

## Where the million's time went

That 0.86 was a miss, so the next step was a table. A million tiny files go to 16 and 4 servers, on 32 idle cores with default settings. The floor is what the metadata servers' slots allow, at 213,000 operations a second each.

| Seconds | Floor | 0.6.0 | Before | Before, `--greedy` | Now |
|---|---|---|---|---|---|
| Starting, and the key | | 0.37 | 0.42 | 0.42 | 0.39 |
| Directories | 0.03 | 1.19 | 1.43 | 0.66 | 0.98 |
| Planning | | 0.23 | 0.28 | 0.26 | 0.22 |
| Merges | | 0.48 | 0.51 | 0.45 | 0.47 |
| Files | 0.6 | 2.50 | 1.99 | 1.83 | 1.55 |
| Links and the check | 0.03 | 0.14 | 0.17 | 0.18 | 0.15 |
| Directories' attributes | 0.24 | 0.28 | 0.31 | 0.31 | 0.28 |
| Inspection | 0.35 | 1.48 | 1.60 | 1.69 | 0.43 |
| **All** | **1.3** | **6.87** (6.42–7.60) | **6.8** | **5.92** | **4.64** (4.50–4.68) |
| CPU of Sheaf, and of the servers | | 78 + 65 | 69 + 52 | 65 + 45 | 51 + 36 |

"0.6.0" and "Now" are medians of three runs in turn, each with its own simfs: **0.68**, for an aim of 0.7 and a goal of 0.4. The pairs were 0.73, 0.66 and 0.61. "Before" is the mean of two runs on a busier host, so it overstates the gains of the other stages. Every restore equalled its source.

**The inspection** was the largest gap, and `--greedy` showed that no window caused it. One fiber took a directory's names one by one, so a walker had about 200 requests in flight to 20 servers, and most packets held a few. Now the lookups of up to 16 names leave together, and then the questions to the data servers. On four cores, that change alone took the stage from 3.3 to 1.7 s for 400,000 files.

The true floor on one machine is its CPU: 87 s on 32 cores are 2.7 s, or 0.39 of 0.6.0's time. So the goal would need every core busy throughout. The profile is flat: no function but `memmove` has over 5%.

| Tried, and not kept | Directories | All | Why not |
|---|---|---|---|
| `--greedy`, for comparison | 0.66 | 4.28 | |
| A first window of 64, for 16 | 0.77, 0.95 | 4.24, 4.43 | It gains 0.3 s once in a run, and a small server's users would meet all of it. |
| A `mkdir` counts as three requests, since it spans two servers | 0.87, 0.83 | 4.46, 4.34 | The two further trips take no slot. So on slow servers the window would learn too low a base from them. That is reasoned, and was not measured. |
| A window may grow to 16 times what is in flight, for 4 | 0.91 | 4.45 | Hardly outside the noise |
| Turns of 3 round trips, for 8 | 0.96 | 4.63 | No gain |
| Reading 48 layers unmerged, for 6 | | 4.49, 4.65 | The readers pay what the merges save, and 3 s more of CPU. |

**What is left** is the window while directories are made. On 25 machines it stayed near 32 with idle servers, and allowed 60,000 directories a second: there a `mkdir` took 18 ms.

**The top of a large tree.** That run also had single tasks of 9 s while all other machines idled. A level's few directories lie far apart in the catalog, and one cursor sought their rows in turn, at 21 ms a read. Now they are fetched side by side, as a backup's joins do. In a test with 40 directories, that is 6 reads in a row for 80. It has not run on the 25 machines.

**The inspection of chosen paths** read 264 GB of the repository there, in 582,000 requests and 213 of the restore's 1,141 s. The likely cause is `differenceInLinks`, which looks up all names and paths of each file that has several, one lookup at a time. That is read from the code, and not mended. A restore without chosen paths, excludes or an order does not call it.

**A directory of millions.** 3 million files, 2.4 million of them in one directory, took 20 µs each with 10 jobs on four cores, where a usual tree of 300,000 took 23. No process had over 154 MB. With the repository and the scratch in MinIO and 19 jobs, 2.5 million took 50 s, 7,300 reads and 170 MB. Nothing was serial or quadratic. Each name of such a directory is still looked up twice, in the check and in the inspection.

## The repair's reads

The guess had been that the loop device was the limit, and nothing could be done. A small program read the same 100,000 files past the cache, once each on a crowded machine:

| | 32 threads | 512 threads | Requests at the disk |
|---|---|---|---|
| One file at a time | 1.96 s | 1.32 s | 99,000 |
| Ask for a directory's 20 files, and then read them | 0.87 s | 0.86 s | 81,000 |

So a run of up to 64 small files is now dropped from the cache and asked for in one call on a thread. The comparisons that follow read in place with `RWF_NOWAIT`. Whatever is not there yet, or has a new ctime, takes the old way. So nothing is compared with what the cache held before, and a slow disk cannot stop the walker's own thread.
One call for a whole task's 1,024 files was not built: on a spinning disk it could outlast the time after which a walker counts as stuck.

| Seconds; medians of three in turn, on 32 idle cores | 0.6.0 | Now | Ratio | Aim |
|---|---|---|---|---|
| The repair | 3.88 (3.88–4.18) | 2.75 (2.58–2.82) | 0.71 | 0.8 |
| Its CPU | 39 | 16 | 0.42 | |
| 100,000 files to a new ext4 | 3.44 (3.39–3.62) | 3.40 (3.32–3.65) | 0.99 | 1 |
| 4 GiB in 16 files, into memory | 0.77 (0.76–2.10) | 0.76 (0.74–2.59) | 0.99 | 1 |

The slow run of each in the last row was its first.
