# Prior art, and what Sheaf takes from it

**The problem.** 1.2 billion files in 8 hours is 41,700 files a second, on a filesystem that keeps changing, with one
directory of 40 million. At 150 µs a call, that directory alone costs a serial worker 100 minutes.

This is from the design survey that preceded the code. It read source or documents, and ran none of the tools below
except the peers of the last table. "Not seen" does not show that something does not exist.

| Tool | Unit of work | A giant directory | Checkpoint | Renames during a scan | Incrementals |
|---|---|---|---|---|---|
| PodHeitor HPC for Bacula | Static shards; threads steal inside one | Not seen | Not seen; a walker's crash fails the job | Not seen | Change logs |
| IBM mmbackup | A directory pass, then inode ranges | Not confirmed | A shadow database | A filesystem snapshot | A full metadata scan |
| Robinhood 3 | A directory for each thread | One thread | The log's index; none for scans | Rows by file id, repaired by the log | Change log |
| mpifileutils | A path, stolen between ranks | One lister, unbounded queue | None for the walk | An error, or missed | Walks both sides |
| pfind | A directory or a cookie range | **Split by hash range** | Not seen | Not handled | None |
| fpsync | 2,000 files | A serial crawl | Only once the crawl is over | Not handled | rsync for each part |
| restic, borg, kopia | One walk | Serial, or in memory | Uploaded data only | Not handled | A full walk, by path |

None of those that could be read resumes a parallel walk inside a directory, and none claims to see each file exactly
once under renames.

| Taken | From | Left, and why |
|---|---|---|
| Cookie ranges as units of work | pfind | Static shards: the largest one sets the run's length |
| Rows by id, and log records as hints | Robinhood | Its database, which fell behind the log at LLNL: one place that every file passes |
| Work stealing | mpifileutils, pcircle | MPI, where one dead rank ends the job; queues of paths, which renames break |
| A walker as a process with framed output | PodHeitor | Failing the job when it dies |
| A task that may run twice, and commits once with its children | FoundationDB's task bucket | |
| Data, then index, then snapshot; the command line | restic | Locks judged stale by age; a global chunk index (borg's would be about 400 GB here) |
| Distrusting a fresh ctime | borg | Storing a file that changed while it was read |

The peers before any code existed: 32 shared cores, 480,000 files of median 4 KiB, one run each, the final sync not timed.

| Tuned peer | ext4, full, files/s | ext4, restore | 150 µs FUSE, full | The same, no change |
|---|---|---|---|---|
| restic 0.18.1 | 25,300 | 13,800 | 195 | 242 |
| borg 1.2.4, 32 or 64 at once | 20,000 | 29,900 | 1,301 | 2,107 |
| fpsync 1.5.1 | 40,100 | 35,100 | 904 | 1,075 |
| rclone 1.73.3 | 20,200 | 19,100 | 2,072 | 3,819 |
| tar and zstd, 32 or 64 at once | 83,000 | 26,200 | 1,261 | 4,641 |
| Threads that only open, stat and read | 400,000 | 97,000 to 233,000 | 14,800 | 36,800 |

Latency costs every peer a factor of 10 to 130. That settled the first design rule: thousands of requests in flight,
whatever the shape of the tree.
