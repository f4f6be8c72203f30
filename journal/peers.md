# Measuring against other tools

The figures are in [figures-before-0.5.0.md](figures-before-0.5.0.md#beside-other-tools). Those here are from a shared 32-core machine, one run each unless stated, so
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

## Local, restore: ext4's writeback is the limit

Twice tar is 8.2 s for the 480,000 files. **A bare C++ program that only makes and syncs them takes 13 to 16 s.** It has 32 threads, and the same
names and sizes; it reads and decodes nothing. These runs are at full size on the benchmark's image, at top priority, with up to 8 cores of other work.

| | Seconds, with the sync |
|---|---|
| Sheaf, before the change below | 18.6, 19.1, 19.3 |
| tar | 18.4 |
| Sheaf onto tmpfs | 2.7 |
| Sheaf without the directory of 100,000 files | 15.2, which is the same 25,000 files a second |
| The bare program, making files in place | 14.8 |
| The same with Sheaf's workshop, link and unlink | 15.3 |
| That with empty files | 4.6 |
| As many bytes in 8 files, by `dd` | 5.4 |

So it is not mainly Sheaf's own work, the large directory, the fence's calls or the disk's bandwidth. It is the cost of writing back each small file.

**The profile.** Sheaf had made all the files after 8.2 s, and 7 GB were dirty. The next 9 s were `syncfs`, at about 850 MB/s, and the last stages took 1.3 s.
Samples of `/proc/PID/stack`, five a second, show where its threads were on average:

| Threads | |
|---|---|
| 24.5 | In `syncfs`, waiting for the flusher. Each walker calls it before it reports, and works on meanwhile. |
| 5.3 | Waiting for room in the journal, which has 64 MiB |
| 4.2 | Running |
| 2.3 | Reading a block of the inode table, to make a file |
| 1.1 | Reading the repository |

The kernel has one flusher thread for the device. It used 6.8 s of CPU, or 14 µs a file, a third of it to allocate blocks. That alone is most of the 8.2 s.
For another quarter of the run it slept on a semaphore in `ext4_do_writepages`; what that guards in this kernel (7.3) was not looked up.
A writer can go round the flusher with `sync_file_range`. But then each file is a request of its own, 515,000 in place of about 160,000, and 21 of 32
threads wait in the block layer's throttle, at 40,000 requests a second. Other devices may do better; none was at hand.

| Attempt in the bare program, with the workshop | Seconds |
|---|---|
| `syncfs` in a loop from the start | 14.5 |
| `sync_file_range` on each file | 13.2 |
| The same, with benches spread over block groups by `FS_TOPDIR_FL` | 13.6 |
| `sync_file_range` from 64 KiB up | 14.3 |
| From 64 KiB and from 16 KiB up, with the loop and the spreading | 13.9 and 16.0 |

| Attempt in Sheaf | Seconds | Write requests | |
|---|---|---|---|
| None | 19.1, 19.3 | 179k, 179k | |
| Benches spread over block groups | 17.2 | 144k | Less gain than the next, and for ext4 only. |
| That, and `sync_file_range` on each file | 16.2 | 548k | No clear gain over the next, for four times the requests. Alone, on 120,000 files and a busy disk, it took 10.0 s against 6.5. |
| **One bench for each thread, in place of 16 for each walker** (8f63b1e) | 16.5, 17.6 | 128k, 131k | Kept. |
| Every call on the pool, 192,000 files, quiet machine | 9.2, 8.4, against 8.4, 7.3 | | It showed that a cold repository sent restores there, which is mended (d774ec8). |
| [Files without a name, and one link](late-walkers.md), 200,000 tiny files | 7% less | | It weakens the fence against late walkers. |

A bench is a walker's own directory in the workshop, and ext4 places a file near the directory in which it was made. Dealing files over 512 benches
wrote 0.9 GiB more than over 32. At a load of 70, alternately, the change took 22.3 and 22.8 s against 25.5 and 25.6. One more pair went the other
way, 29.1 against 22.9 s, but 30 cores were busy in the first run and 18 in the second.

**A wrong guess** was that the link and the unlink had cost the 11% against the baseline. They were 20% of the CPU time on 120,000 files, but 3% of the bare program's
seconds. The gain from fewer benches is about those 11%; the baseline was not run again to confirm it.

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
