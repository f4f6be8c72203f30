# Measuring against other tools

The figures are in [docs/peers.md](../docs/peers.md). Those here are from a shared 32-core machine, one run each unless stated, so
counts are the ones to trust.

## Why the local benchmark never ended

A hang was feared. But on 480,000 files Sheaf took 4.8 s, 1.0 s with no change, and 15 s to restore. **Deleting** the restored
tree took 109 s, with 8 processes on an ext4 mounted with `discard`, and the benchmark did that after each tool. It also printed
nothing before its end, so a time limit lost everything, which then happened once more. Now trees live on images that are
formatted again, and each tool's figures are printed as they come.

## Local, full: level with tar, not twice as fast

**The profile**, of 120,000 files: the kernel 49%, zstd 27%, libc 8% (mostly copying and clearing), AES 6%. No kernel function has more than
5%; the first is the copy out of the page cache.

| Attempt, 192,000 warm files, two runs on a quiet machine | Seconds | CPU seconds |
|---|---|---|
| Calls in place, as it is | 1.9, 1.9 | 20, 22 |
| Every call on the thread pool | 2.2, 2.3 | 31, 30 |
| [Opens and reads through io_uring](calls-in-flight.md) | 1.7, 1.9 | 23, 23 |

**What limits it.** Twice tar is 1.6 s for the whole tree. At 110 µs a file, Sheaf's CPU time alone is 1.6 s of all 32 cores, and it takes 2.9 s
with its start, its stages and its seal. Tar reads the same bytes, runs the same zstd and writes as much, on as many cores. The target came from a
trial in which tar had the large directory in one shard; dealt out evenly, it is nearly twice as fast as it was there.

## Local, restore: level with tar

**The profile**, of 120,000 files: system calls 73%. Creating is 21% of all, linking 15%, writing 14% and unlinking 5%. Reading, decrypting
and decompressing are 8%.

| Attempt | Result |
|---|---|
| Every call on the pool, 192,000 files, quiet machine | 9.2 and 8.4 s, against 8.4 and 7.3 s. It showed that a cold repository sent restores there, which is mended (d774ec8). |
| Starting each file's writeback at once, by `sync_file_range`; 120,000 files, a disk shared with other work | 10.0 s against 6.5 s. Only from 32 KiB up: 6.0 s, which is within the noise (6.9 and 7.4 s for two equal runs). |
| [Files without a name, and one link](late-walkers.md) | 7% faster; it weakens the fence against late walkers. |

**What limits it** is not the CPU: a restore keeps about 6 of 32 cores busy. Sheaf and tar end at the same 29,000 files a second, which points to ext4
on one loop device, with its one journal, one flusher and one lock for the large directory. Which of those it is was not found out. The bare disk,
without a journal, gave the same in one run: 32,000. The median is 11% below the baseline's, which made files in their own directories and had no fence;
that is the likely cause, but it was not measured apart from the other changes.

## Through the simfs mount

100,000 files. The mount is the limit for every tool that is wide enough, so the ratio between two tools tends to that of their requests.

| | Metadata operations a file, full | No change |
|---|---|---|
| tar, 256 shards | 17.6 | 7.1 |
| Sheaf before | 11.6 | 3.2 |
| Sheaf now | 11.3 | 2.6 |

**The profile** of a full run: the mount's threads spend 82% of their time in the kernel. 34% is writing replies, most of it waking the
caller; 16% is reading requests; 15% is sending to the servers. Across those, 14% is spinning on locks.

| Attempt | Full, s | No change, s | |
|---|---|---|---|
| The start: 8 threads in the mount | 7.4, 7.6, 7.7 | 2.1, 2.3, 2.1 | |
| 4, 16 and 24 threads | 10.8, 8.5, 9.9 | 2.8, 2.4, 3.0 | A wrong guess: each request woke every thread, under the queue's lock. |
| One busy thread watches the device (fe86289), and a directory with its catalogued status is asked nothing more (32f2622) | 7.4, 6.9 | 1.8, 1.7 | Kept. The two were measured together. |
| The same with 16 threads | 7.9 | 1.9 | Less bad than before, and still no gain. |
| Sheaf under `SCHED_BATCH`, so that a woken caller does not preempt the mount | 7.1 | 1.7 | No gain. |

With no change, directories had cost more requests than the files, of which there are ten times as many: their xattrs, project id and
layout were fetched in the walk, and again in the pass that proves it complete. A trace now shows 1.7 requests a file, of which one is its lookup.

**What limits the full run.** A file takes ten requests. Five are what any careful copy needs: lookup, open, read, the second stat and release.
The other five fetch what the peers were told not to save: xattrs, the layout, and three for the project id, since the kernel opens the file again
for that ioctl. Four times tar would be 4.4 operations a file, and those first five requests alone cost 5. Not taken:

- A cache in the mount, `READDIRPLUS` with lasting entries, or a project id by xattr as Lustre has it. Each makes the mount kinder.
- Dropping the second stat, which is the proof against torn copies.
- Noticing that a mount is simfs, and going to its servers. That is `simfs://`, and no longer a test of a mounted filesystem.

A cheaper mount helps the peers as much, and so does a wider peer: tar took 30 s with 64 shards dealt at depth 2, 18 s with 256 at depth 3,
15 s with 512, and 32 s with 256 at depth 4.
