# Proving a clean read where there is no data version

**The problem.** The kernel stamps a write before it copies the bytes, and a store through a mapping moves no timestamp
once its page is dirty. So equal times before and after a read prove nothing. The proof must also cost users nothing.

## The trial

A writer overwrote a file of 1 MiB with one byte value, about 1,400 times a second. A copy with two values counts as
torn. Each cell is torn / accepted in 3 s, on loop images, Linux 7.3, on a machine shared with other work. The program is
`bench/trials/torn_copies.cpp` in 56bc251 ("Test the POSIX source and target, and add two trials").

| Method | `pwrite`, ext4 | `pwrite`, btrfs | `mmap`, ext4 | `mmap`, btrfs | `mmap`, XFS | The writer |
|---|---|---|---|---|---|---|
| Times only | 759 / 52,638 | 1,052 / 48,736 | 250 / 54,479 | 691 / 57,568 | 302 / 57,122 | |
| Read lease | 0 / 51,339 | 0 / 38,253 | 0 / 0 | 0 / 0 | 0 / 0 | **3,989 of 4,755** non-blocking opens failed |
| Lease, dropped at once | 0 / 55,330 | 0 / 39,744 | 0 / 0 | 0 / 0 | 0 / 0 | **1 of 4,424** failed |
| Reflink | none | 0 / 489 | none | **648 / 1,254** | **614 / 1,887** | **A quarter** of its usual writes |
| Second read | 0 / 25,418 (2 / 25,914 in a repeat) | **3** / 27,021 | **2** / 30,151 | 0 / 25,896 | **1** / 30,400 | |
| Seek, then second read | 0 / 23,223 | 0 / 18,445 | 0 / 26,900 | **1** / 28,040 | 0 / 26,567 | |

- A lease makes users' opens fail, even when it is held for one system call. It also never saves a file that stays mapped.
- A reflink was expected to be the clean answer. It stops an `mmap` writer at its next page, and so preserves exactly
  the half-done state, in up to half of the copies. It also slows the writer, and writes to the source.
- A second read fails only when the writer is off its core, mid-update, for both reads. Seeking for a hole takes the
  inode's lock, and so waits for a `write`. Nothing waits for a mapping.

## The choice

Seek, read, and read again. Against a mapping, also wait 2 s between the reads. Waiting for every file would be too slow, so the question became: who has this file mapped?

| Way to know | Why not, or why |
|---|---|
| A lease | Harms users, as above. |
| Scanning `/proc/*/maps` | Not built. Blind across containers and for a plain user, and it takes each process's memory lock. |
| Dirty pages, by `cachestat` | Necessary, and one call. But every file written in the last half minute has them. |
| Map the file too, and ask `/proc/self/pagemap` if its pages are exclusive | **Chosen**, for files with dirty pages. Needs no privilege, and nobody notices it. |

The same answer settles a worse case than tearing. A mapped file can change after a clean copy with no timestamp moving,
and no rescan would ever read it again. Such a file is marked as not settled, so the next run reads it.

Result, with the real source and files of 64 KiB (`SHEAF_CAPTURES=100000 posix_test --gtest_filter='*TearsNo*'`, at a
load average of 50 to 160 on 32 cores). Accepted copies of 100,000 captures each; **none was torn**:

| Writer | ext4 | XFS | btrfs | tmpfs |
|---|---|---|---|---|
| `pwrite`, with rests of up to 1 ms | 95,906 | 96,179 | 94,848 | 93,908 |
| `mmap`, with rests of up to 600 ms | 24 | 5 | 1,447 | 0 |
| `mmap`, with no rest to speak of | 287 | 284 | 298 | 309 |

## A writer that stalls for longer

Half an update that stands for 2 s is stored. We first counted that as a torn copy. It is none: a torn copy has bytes that were never in
the file together, and these were. mmap(2) says that stores to a shared mapping are carried through to the file, and the kernel has no
notion of an update that spans several stores. A test stalls a writer through the whole wait, and `pread` returns the same bytes as the copy.

Nor can the writer go on unnoticed during the copy. While pages are dirty, the second read would differ. Writeback protects each page against
writing (`clear_page_dirty_for_io` calls `page_mkclean`), and the fault of the next store sets the times before the store lands
(`filemap_page_mkwrite` calls `file_update_time`), so the two `statx` calls would differ.

Three ways to avoid saving such a state were weighed all the same, and none was built:

| Way | Why not |
|---|---|
| Never accept a file that is mapped and dirty | A file that a service keeps mapped would never be saved. And the stall can outlast the dirty pages. |
| Wait longer | It moves the limit, and holds one of a walker's calls for each such file. |
| Ask whether the writer is stopped or in a fault | It needs the scan of `/proc` that was turned down above, and a writer that sleeps looks idle. |

What can be held is that the half does not stay. While its pages are dirty the file is not settled; once they are clean the next store
faults and moves the ctime. A test plays the second case. Pages under writeback now count as dirty too, which narrows the gap.

## Mistakes

The wait was first 250 ms, thought to be far longer than a writer stays off its core. It passed 1.2 million captures, and saved
a third of those of the resting `mmap` writer. Then one run under AddressSanitizer, on a crowded machine, accepted 5 torn copies
at one moment. 72,000 captures crammed onto one core did not repeat it. The likely cause is a store that faulted during
writeback, and waited for the disk. So the wait is now 2 s, and lately stamped files are examined even if no page is dirty. No wait
can tell a stalled writer from an idle one; the copy is then still a state that the file had. A later repeat with the wait of 2 s,
of 60,000 captures at a load of 120, tore none.

The racing writers did not guard that wait: with it set to zero they still passed, since a stall is so rare. A test now
stalls a store halfway for 1 s, and fails with the old 250 ms.

Holes were first found by `SEEK_HOLE` for every range of a large file. That call scans to the next hole, so a dense file
costs quadratic time; the simfs mount even reads the data to answer it. Ranges now seek only for data, and find its end
by its zeros.
