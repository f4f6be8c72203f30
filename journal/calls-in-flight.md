# System calls in place, on threads, or through io_uring

**The problem.** A walker is one thread with many fibers, and has about 30 µs of CPU for a file. A cold disk or a server
needs many calls in flight. A warm cache needs none, and any hand-over may cost more than the calls.

## The trial

One process opened, examined, read (up to 64 KiB), examined and closed files on ext4, median 4 KiB: 60,000 warm, and
20,000 with their data dropped from the cache. 32 in flight, two runs each, on a shared machine at a load average near 10.
The program is `bench/trials/in_flight.cpp` in 56bc251 ("Test the POSIX source and target, and add two trials").

| | Warm, files/s | CPU µs a file | Cold, files/s | CPU µs a file |
|---|---|---|---|---|
| In place | 86,000 and 146,000 | 10.6 and 7.3 | 10,600 and 9,900 | 48 and 64 |
| A thread pool, one job for each file | 64,000 and 60,000 | 42 and 43 | 43,600 and 26,500 | 61 and 101 |
| io_uring | 109,000 and 82,000 | 15.6 and 18.8 | 33,200 and 27,500 | 34 and 24 |

io_uring was spared two of the seven calls: it has no `listxattr` and no `name_to_handle_at`. It also lacks `getdents`,
`lseek` and `ioctl`, and hands `statx` to threads of its own. On a server each of those blocks, so a real capture would
need the pool as well. It did use the least CPU when cold, which was not expected; it was no faster there.

## Both in the real source

The trial left io_uring's case open, so it was built into the source: 5155a46, "Try io_uring in the POSIX source", where
`SHEAF_CALLS` chooses. The ring opens and reads a file, or examines it, and the capture then runs in place on the warm cache.
Listings and large files still need the pool. 192,000 files of the [local benchmark](figures-before-0.5.0.md#local-ext4), 32 walkers, on a machine with
nothing else running; cold is after `drop_caches`. Seconds with the final sync, and the machine's CPU seconds, of two runs:

| | Full, cold | Full, warm | No change, cold | No change, warm | Restore |
|---|---|---|---|---|---|
| Always threads | 5.8, 6.1 (57, 59) | 2.2, 2.3 (31, 30) | 0.97, 0.91 (16, 15) | 0.78, 0.95 (13, 13) | 9.2, 8.4 (67, 68) |
| Always io_uring | 4.8, 5.5 (47, 49) | 1.7, 1.9 (23, 23) | 0.81, 1.07 (13, 14) | 0.60, 0.65 (9, 10) | not built |
| **In place, and threads when cold** | 6.6, 6.1 (60, 61) | 1.9, 1.9 (20, 22) | 0.74, 0.80 (9, 9) | 0.56, 0.52 (6, 6) | 8.4, 7.3 (47, 44) |

io_uring beats plain threads nearly everywhere, and the choice below by 10 to 27% in a cold full run. It loses 7 to 34% with no change,
which is what every night after the first mostly is. It also opens each file twice, which a server would charge for, and would be a third way
beside the other two. So it was removed (1a3470d). It is the first thing to try for first runs on local flash.

## The choice

In place while a local filesystem answers from memory, and the pool otherwise. The dispatcher looks at the count
of sectors read every 64 calls. That was at first the whole process's, so that reading a cold repository sent a restore to the pool. Time taken would be the obvious signal, but it also grows on a crowded machine, where the
pool would only make things worse.

## Calls for one small file

Counted with `strace -c`, 3,866 files on ext4.

| | Calls | |
|---|---|---|
| Full | 10 | open, statx, name_to_handle_at, listxattr, project ioctl, cachestat, lseek, read, statx, close |
| Unchanged | 1 | statx, by name |
| Restore | 8 | create, write, utimens, chmod, statx, name_to_handle_at, close, rename |

In a profile of a full run of 256,000 such files, these calls were 23% of all CPU time, about 11 µs a file.
