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

## The windows: not mended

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
