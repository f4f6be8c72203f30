# Measuring against other tools

The figures are in [docs/peers.md](../docs/peers.md). Those here are from a shared 32-core machine, one run each unless stated, so
counts are the ones to trust.

## Why the local benchmark never ended

A hang was feared. But on 480,000 files Sheaf took 4.8 s, 1.0 s with no change, and 15 s to restore. **Deleting** the restored
tree took 109 s, with 8 processes on an ext4 mounted with `discard`, and the benchmark did that after each tool. It also printed
nothing before its end, so a time limit lost everything, which then happened once more. Now trees live on images that are
formatted again, and each tool's figures are printed as they come.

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
