# Large files pass the page cache by

**The problem.** With 0.4.0, a backup of large random files took 2.5 s of CPU for each GB and a restore 2.1, where a bare loop takes 1.0. Both left every byte in the page cache.
A profile had half of it in the kernel: copies through the cache, and faults on small pages. Throwaway patches, which reached the chunks by replacing `operator new`, showed that huge pages and direct I/O end that.

All figures are from `./dev bench large_disk`, or from its files with one step switched off: 8 GiB on 32 quiet EPYC cores without AVX-512, ext4 on a virtual disk.

## The roofline

`bench/bare_large.cpp` reads, digests, samples, encrypts and writes, with two threads for each core. It takes 1.09 s of CPU a GB for a backup and 0.87 to 0.97 for a restore, of which under 0.1 is the kernel's.
So on this processor no program that keeps the digest and the cipher gets below 0.44 of 0.4.0's CPU, or 0.42 to 0.46 in a restore. The disk takes about 2.2 GB/s while it is also read, and a third of that for a while after a burst.

## What each step gains

Two runs each, with everything else on. CPU is the kernel's, in seconds a GB; the user's is 0.8 to 0.9 throughout.

| Without | Backup: seconds | CPU | Restore: seconds | CPU |
|---|---|---|---|---|
| Nothing | 4.0, 4.2 | 0.43, 0.38 | 3.9 (and 11.0 while the disk was slow) | 0.21, 0.27 |
| Huge pages for chunks | 5.9, 6.2 | 0.55, 0.60 | 6.0, 6.2 | 0.48, 0.51 |
| Huge pages for the shared slots | 4.8, 4.8 | 0.84, 0.84 | | |
| Direct reads of the source, dropping the pages instead | 5.7, 6.0 | 1.05, 1.11 | | |
| Direct reads of the store | | | 4.2, 5.2 | 0.95, 1.04 |
| Direct writes to the target | | | 4.0, 4.2 | 0.54, 0.62 |
| `fallocate` before them | | | 4.0, 4.0 | 0.26, 0.26 |
| The bare program | 3.9 | 0.07 | 3.6 | 0.04 |

`fallocate` gains nothing on 32 files. It stays for a single large one, whose writes ext4 would take one at a time; that case was not timed.

## Choices

**Contents are a `Buffer`, which takes its memory from one pool when it grows past 1 MiB.** So simfs, the sealer and the mount got aligned memory without knowing of it. Strings with a
replaced `operator new` would have changed fewer lines, but hide the rule and fight the sanitizers. The pool has two sizes, so that files of just over 1 MiB do not hold 4 MiB each.

**`mincore` decides, on every kernel.** The patches asked `cachestat`, which RHEL 8 lacks. One mapping and `mincore` tell which pages are there, and that also says which to drop afterwards.
A range is read directly only if none is cached. The patches also took a range that was partly cached, but then dirty pages must be asked for too: a direct read has them written, and they are the sign of a writer.
Reading ahead is turned off, or one cached page would send the whole rest of the file through the cache.

**Only ext4 and XFS have the trait.** Elsewhere the pages are dropped behind the reader, which frees the cache and saves no CPU. Lustre most likely gains by direct reads, but no times could be had of it. A restore to btrfs leaves its pages, which are dirty when they would be dropped.

**The shared slots need `MADV_COLLAPSE`, of Linux 6.1.** On RHEL 8 they stay on small pages. Under `as_rhel8`, whose tracing is counted in, a backup took 1.98 s a GB, against 1.42 and 0.4.0's 2.47. A restore has no slots, and gains fully.
A slot is collapsed only once two are in use, so that a walker of tiny files does not zero 16 MiB.

**A direct call always runs on the thread pool.** The dispatcher goes there only after 64 calls that met the disk, which for chunks is 256 MiB: all that a walker reads of such a run.

## What is left

The kernel's share is mostly the first touch of each walker's memory: about 130 MiB in a backup, against the bare program's 16 for each core. It does not grow with the run.

| Tried | Result |
|---|---|
| 16 MiB of reads in flight, in place of 32 | 0.06 less in the kernel, 0.05 more outside, and 0.2 s longer. Not kept. |
| Also 20 MiB of unsent packs, in place of 40 | No further gain |
| 16 MiB in flight in a restore, in place of 48 | 0.02 to 0.07 less, at the same rate. Kept for directory stores. |
| Huge pages for scrypt | Not built: 82% of its 0.3 s is arithmetic |

A walker peaked at 147 MiB in a backup to a slow sink, and at 46 in a restore from a disk.

On RHEL 8 a sixth of the CPU goes on the job's mapping and unmapping of each pack. Keeping the slots mapped would end that, and count all its walkers' memory into the job's.

Not tried: digest and cipher by turns on 256 KiB, which saved 0.11 to 0.15 s a GB in a bare loop on a Xeon. The CRC32C of uploads, at 18 GB/s since ISA-L went, is 0.06 s a GB.
`check --read-data`, `prune` and `copy` read whole packs, and still go through the cache.

## The release's figures

A walker now has [two chunks of a local file in flight](parts-side-by-side.md), and [the password](scrypt-side-by-side.md) takes 0.2 s less. On a disk the two were not timed apart.

| Medians of three | Before | Now | Wanted |
|---|---|---|---|
| Backup, time over the bare program's | 1.35 | 1.20 | 1.2 |
| Restore, the same | 1.26 | 1.29 | 1.2 |
| Backup, CPU over 0.4.0's | 0.64 | 0.61 | 0.6 |
| Restore, the same | | 0.54 | 0.55 |

The restores ran from 0.76 to 1.20 GB/s, and the bare program's from 0.77 to 1.38, so this disk cannot tell 1.2 from 1.3. A steadier one is needed.
The bare backup takes 0.44 of 0.4.0's CPU. In a profile from before those two changes, page faults were 8% of Sheaf's, making the slots huge 5%, and loading libraries into 37 processes 2.5%.
Smaller packs would cut the first two, and make more rows in the pack table. That was not tried.
