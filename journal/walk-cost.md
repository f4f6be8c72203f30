# What the walk of release 0.2.0 cost

`sheaf backup URL` with the defaults, on `simfs up --mds 16 --sizes tiny` with the options shown, one run each. The CPU is that
of Sheaf's processes (`perf stat`), and the memory the largest walker's peak. The machine had 32 cores and was shared, at a load
of 80 to 160, so no rate is given.

| Source | Run | µs of CPU a file | Metadata operations a file | MiB a walker |
|---|---|---|---|---|
| `--files 20000000` | full | 21.1 | 2.22 | 101 |
| `--files 2000000` | rescan with no change, which stored no segment or pack | 10.5 | 1.22 | 59 |
| `--files 2000000 --big-directory 1000000 --big-stripes 16` | full | 19.6 | 2.14 | 121 |
| `--files 2000000 --latency-us 2000 --slots 427` | full | 21.0 | 2.22 | 213 |
| `--files 300000 --name-bytes 255 --big-directory 200000` | full, 2 walkers | 23.1 | 2.10 | 186 |
| `--files 30000 --xattr-bytes 60k` | full, 2 walkers | 846 | 3.19 | 195 |

With one directory of 40 million files, 31.2 of 32 walkers were busy on average during the walk, and none passed 103 MiB. After
it was renamed, the next run made 20 requests, read no file, and took 0.3 s.
