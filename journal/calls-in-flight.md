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

## The choice

In place while a local filesystem answers from memory, and the pool otherwise. The dispatcher looks at the process's count
of sectors read every 64 calls. Time taken would be the obvious signal, but it also grows on a crowded machine, where the
pool would only make things worse.

## Calls for one small file

Counted with `strace -c`, 3,866 files on ext4.

| | Calls | |
|---|---|---|
| Full | 10 | open, statx, name_to_handle_at, listxattr, project ioctl, cachestat, lseek, read, statx, close |
| Unchanged | 1 | statx, by name |
| Restore | 8 | create, write, utimens, chmod, statx, name_to_handle_at, close, rename |

In a profile of a full run of 256,000 such files, these calls were 23% of all CPU time, about 11 µs a file.

## Through the simfs mount

A full run makes ten FUSE requests for a file: lookup, open, listxattr, the layout, three for the project id, read, stat and
release. The mount is the limit. 60,000 files took 8.0, 9.6 and 9.3 s with 32, 8 and 4 walkers, and 3.4, 2.9 and 3.4 s with no
change (load average 30 to 50). Beside the best peer, rclone, on 7,500 files, that was 2.3 times as fast for a full run and 2.0
times with no change (load average 45 to 60), short of the 4 times that was aimed at. Leaving out project ids would save three
requests in ten, but lose data that a restore needs.
