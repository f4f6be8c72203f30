# A benchmark with a network

## The problem

0.7.0's benchmark of the main job said 1.5 floors for a full backup, and 1.3 for a night. A trial on 24 virtual machines with default settings took 6.7, 8.7 for a quiet night, and 19.5 under churn. So we had tuned against the wrong site.
Its servers were on loopback, and a read from its store cost the time of 128 KiB. A real MinIO cluster serves the same number of requests whatever their size, up to about 1 MiB.

That trial had 8 machines of 4 cores each for Sheaf, simfs and MinIO, and 200 million tiny files. Bare programs measured what the site could do:

| Capacity | |
|---|---|
| Round trip to a server: least, typical, slowest 1% | 1.0 to 1.7, 2.4 and 8 ms |
| Metadata servers | 3.41 million operations a second. A bare walker reached that, with 40,000 files in flight in each of 32 processes. |
| MinIO, reads a second of 16 KB, 512 KiB and 2 MiB | 1,500, 1,020 and 670 |
| MinIO, writes of 8 MiB | 0.97 GB/s |
| One small read, and one small write, alone | 29 and 40 ms |
| etcd | 12 ms |

The stages' tails were only 3 to 7% of each run. The machines mostly waited:

| Cause | Of the full run's 872 s | Of a night's 115 to 258 s |
|---|---|---|
| Windows that took the network's delay for a queue | 290 s, and 75 s for too little in flight | A rolling rescan of 72 to 97 s |
| Small reads, fetched anew by each stage | 140 s | 75 to 200 s |
| Three passes over the catalog while the source idles | 171 s | |
| Stages in a row | 62 s | 30 to 87 s |

## The options

| Option | Why not, or why |
|---|---|
| Measure only on many machines | A run costs 40 core-hours, and hosts differ twofold. |
| Keep the old benchmark, and charge each read as 1 MiB | It would show the small reads, but not the windows. |
| **Scale that site down to a sixteenth, with its delays as they were** | Built, as `bench/network.py`. It replaces the old benchmark. |

Each server lies behind a delaying path of its own (`bench/far_servers.cpp`), and all requests to the store pass one queue (`bench/full_store.cpp`). Nothing was tuned to make it agree.

| In floors | Full | Quiet night | Night under churn |
|---|---|---|---|
| 0.7.0 on 24 machines | 6.7 | 8.7 | 19.5 |
| 0.7.0 on the benchmark's site, five runs | 4.9 to 8.8 | 8.1 to 8.8 | 11.2 to 13.0 |
| aed4900d there, one run on a busy machine | 4.4 | 4.9 | 7.0 |

## Where it differs

- It has one job. What 20 machines cost in dealing, stealing and small layers does not show.
- Its network costs no CPU for a packet. On the virtual machines, sending took as much as Sheaf's own code.
- With fewer files the store gets fewer requests a second, so a run's fixed requests weigh more: at a fifth of the size, aed4900d took 5.4, 7.3 and 10.2 floors. Compare only at one size.
