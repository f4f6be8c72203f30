# What limits the speed, and what was tried

The figures and their conditions are in [performance.md](../docs/performance.md). Nothing tried here made Sheaf measurably faster
than the baseline. One row's memory got better.

## A million files a second

The full run used 70% of the CPU, and we took that for a slow start or poor stealing. It is the servers. Of 6.4 s for 6 million
files on a quiet host, the walk ends at 4.9 s, against a floor of 4.3 s on the busiest of 16 metadata servers. Then the merges take
0.9 s, and the audit and publishing 0.7 s, while the servers idle. The same tail is most of what the row with 4 servers is over its
floor. On a busy host the walk alone took 1.5 to 2 times its floor.

The profile is flat (`perf record`, 4 million files, shared machine): Sheaf's code 48%, the kernel 26%, libc 13%, zstd 10%.
The largest items are cache misses on waking a fiber (about 12%), malloc (8%) and varints (3.4%).

| Attempt | Result |
|---|---|
| mimalloc, preloaded | 20.0, 18.4 and 16.5 CPU s for a million files, against 19.8, 18.0 and 17.6. Not kept. |
| Inlining one-byte varints (7cbbc1f) | 17.5, 18.9 and 16.2, against 17.1, 17.6 and 19.4: within the noise. |
| Merging a shard's layers 16 at a time during the walk (9e541ea) | Merges took 0.89 s against 0.92 (medians of nine), and the whole run was no faster. Still in, unproven. |
| A first merge pass that spares the larger layers | 856 reads in `Merge.IsCheapInRequests` in place of 512, which S3 would pay for. Not kept. |
| One or two jobs in place of four | 5 to 8% slower. |

Early merging fails because shards are short. A run of 10 million files had 34 steals between jobs, and ended with 1,500 layers
in each table, about half of them under 4 KiB: a robbed walker reports, and each shard's end is a burst of small robberies. So the rows
are merged twice. Not tried: handing tasks over without sealing rows, a wider merge on a directory store, and auditing inside the last merge.

## The checkpoint interval

0.5, 2 and 8 s took the same time, and stored the same bytes to within 2%: steals already force more reports than the timer does.
A crash loses about twice the interval, and on S3 each checkpoint costs requests, which this run did not measure. It stays at 2 s.

## Memory with large xattrs

A daemon reached 695 and 755 MiB, growing during the merges, although its queue holds 192 MiB. Each direct write took a buffer
aligned to 2 MiB from the heap, among objects of 4 to 8 MiB. With a mapping for each (b2af582) it is 340 MiB.

A walker reached 313 and 321 MiB. Stopping tasks at 24 MiB of rows in place of 40 gave 244 MiB, and reserving the row buffer in one
step 209 (0572442). Two later runs gave 269 and 196, so the limit of 256 does not always hold.

## Misses with no attempt yet

| Row | What is known |
|---|---|
| Churn | It adds 2 to 4 s to the baseline's run of 6 s, and added 12 s in the one newer run. Whether that is a fixed cost of catching up, a share, or a regression is not known. |
| `small`, `real`, one huge file | 37 to 58% of the CPU is used. The runs last a few seconds, so starting and sealing count, and the floor is itself uncertain by a quarter. |
| 16 jobs | One run, on a busy host. 8 jobs were already only 5.4 times as fast as one. |
| Other tools | Measured only in part, at a quarter of the size on a crowded machine. [calls-in-flight.md](calls-in-flight.md) has the profile of local files, and the limit of the mount. |

Two of the three runs of the newer commit on the busy host passed their time limit, and their output was lost.
