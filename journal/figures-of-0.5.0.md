# Figures of 0.5.0

What docs/performance.md and docs/peers.md said of release 0.5.0, and in a few rows of 0.6.0. It is kept for comparison. [The figures of 0.7.0](figures-of-0.7.0.md) replace some of it.

## Method

The machines were virtual, with 32 AMD EPYC cores and 125 GiB. They ran nothing else, but shared their hosts. Settings are the defaults, and repositories are encrypted.
Times cover the whole command, including about 0.1 s for the password. Three runs are given as median (range); a single figure is one run.
Rates differ by tens of percent between such machines, so compare only within a row, whose runs took turns on one.

The *bare program* (`bench/bare.cpp`, `bench/bare_large.cpp`) makes only the calls that the work needs, with no catalog and no encryption. It is the roofline.

## Small files on a mount

The source is an ext4 on a loop device with direct I/O, and the store lies in memory. Tiny files have up to 1 KiB, 20 to a directory, and a tenth in one. *Cold* is after a remount.
Each backup was restored and compared by names, bytes, modes and mtimes.

| Work | `./dev bench`, `--scale` | Sheaf | Bare | Sheaf over bare |
|---|---|---|---|---|
| 300,000 tiny files, cold: full, s | `cold_tiny`, 0.3 | 4.80 (4.78–4.93) | 4.25 (4.21–4.35) | 1.13 |
| A rescan, s | | 0.66 (0.64–0.70) | 0.38 (0.37–0.39) | 1.7 |
| The same, warm: full, s | `warm_tiny`, 0.3 | 0.79 (0.76–0.81) | 0.18 (0.17–0.20) | 4.5 |
| A rescan, s | | 0.39 (0.39–0.40) | 0.059 (0.055–0.062) | 6.5 |
| Its CPU, µs a file | | 15.3 (15.2–15.7) | 3.7 (3.5–3.7) | 4.1 |
| That CPU with 400,000 files on 7 cores | `warm_tiny`, 0.4 | 8.9 | 2.9 | 3.1 |
| Restore of 300,000 tiny files to ext4, with the sync, s (two runs) | `restore_tiny`, 1.2 | 6.0–6.1 | 4.7 | 1.3 |
| 15,000 tiny files through the simfs mount at 3 ms a request: full, s | `distant`, 0.3 | 3.7 (3.5–3.9) | 2.5 (2.4–2.7) | 1.48 |
| A rescan, s | | 2.4 (2.3–2.6) | 2.0 (2.0–2.1) | 1.2 |
| Two copies of `/usr/share` and `/usr/include`, cold: full, s | `cold_usr`, 0.6 | 13.4 | 7.3 | 1.8 |
| A rescan, s | | 2.9 | 1.6 | 1.8 |

The host was busy during the last four rows: the cores waited for it 13 to 19% of the time. One walker held 102 MiB at most on cold small files, and 71 MiB with 128 calls in flight.
Jobs and walkers keep their heap on huge pages, unless `GLIBC_TUNABLES` is set or glibc is older than 2.35. Without that, a warm rescan takes about a third more CPU.

### Requests for each file

With ten files in a directory. `tests/system/sources/test_requests.py` counts the first row, and `./dev guest` the others, on Linux 6.1 with a fresh mount.

| Source | Full run | Rescan |
|---|---|---|
| The simfs mount | 12.0 | 7.6 |
| NFS v3 | 4.5 | 0.64 |
| NFS v4.2 | 6.8 | 0.64 |

A rescan on NFS is counted as after its first minute. Until then it asks once more for each file. A restore makes 6.2 requests on v3, and 9.3 on v4.2.

## Large files

8 GiB of random bytes in 32 files go from ext4 to the same disk, and back (`large_disk`). Nothing is cached, and each restore was compared with the source.
Here the bare program digests and encrypts as Sheaf does. The virtual disk's writes can slow to a third, and that sets the rates of the restores.

| Work | Sheaf | Bare | Cost over bare |
|---|---|---|---|
| Backup, GB/s | 2.09 (2.03–2.24) | 2.50 (2.44–2.59) | 1.20 |
| Its CPU, s a GB | 1.34 (1.24–1.35) | 0.98 (0.96–1.04) | 1.37 |
| Restore, GB/s | 0.82 (0.76–1.20) | 1.05 (0.77–1.38) | 1.29 |
| Its CPU, s a GB | 1.13 (1.03–1.17) | 0.86 (0.86–0.94) | 1.31 |
| Left in the page cache | 0% | 0% | |

Before kernel 6.1, as on RHEL 8, a backup takes more CPU: 1.4 times with [an earlier build](large-files.md).

### On S3

The source is cached. The distant store gives each connection 90 MB/s, and takes 20 ms for a request (`large_far`). It throws contents away, so no restore checked those runs.
MinIO lies in memory, shares the 32 cores, and gets half of the files (`large_minio --scale 0.5`). The host was overloaded during most of its runs.

| Work | Sheaf | restic |
|---|---|---|
| Backup to the distant store, GB/s | 1.92 (1.91–1.93) | |
| Its CPU, s a GB | 2.6 (2.2–3.3) | |
| Backup to MinIO, GB/s | 1.01 (0.98–2.93) | 0.35 (0.33–0.56) |
| Restore from MinIO into memory, GB/s | 1.30 (1.28–3.44) | 1.06 (1.00–2.13) |

## Tiny files from `simfs://`

5 million on 32 metadata servers, which share the cores, go into memory at 1.02 (1.00–1.11) million files a second (`rate_tiny --scale 0.25 --no-judge`, so they were not restored).

## Nights

100,000 changes, on 16 metadata servers, into MinIO at 20 ms a request (`night`). Figures are the range of three nights. The judge saw all of the first tree, and a sixteenth of the second.

| Files | Catalog | A default night | By the log alone | With no change |
|---|---|---|---|---|
| 10 million | 0.38 GB | 6.5–7.3 s, and reads 2.0 catalogs | 5.2–5.6 s; 1.75 catalogs | 1.7 s |
| 100 million | 3.8 GB | 17.2–21.9 s; 0.98 catalogs. The source's floor is 7.3 s. | 7.4–8.0 s; 0.86 catalogs | 2.0 s |

## Growth

These benchmarks show how requests and bytes grow on MinIO, by the `stages` of Sheaf's summaries.
Days pass by a preloaded clock. A relay on loopback adds the 20 ms to each request. `./dev bench --help` describes each.
`lead`, `most_jobs` and `most_files` use a directory, and the last needs 70 GB. Tiny segments stand in for those of billions of files. Figures are of one run unless stated.

| Benchmark | Result |
|---|---|
| `project_rows` | With 10 million files, the projects' rows take 5 to 8% of a night by the log. A renamed directory costs 0.11 s, whether it holds ten files or a million (three runs). |
| `segments` | A night with no change takes 1.4 s over 11 segments, 2.8 s over 8,000, and 7.2 s over 74,000, at worst of three. A walker holds 24 MiB. |
| `lead` | With 357,000 segments the lead holds 80 MiB, and a walker 195. With 1,061,000 (`--scale 2.9`) they hold 115 and 256. |
| `most_jobs` | A full run of 10 million files with 1,000 jobs takes 26 s. The largest job holds 91 MiB, and the largest walker 124. |
| `most_errands` | A night of 1,000 jobs with its rolling rescan takes 19 s, over 10 million files. The largest job holds 120 MiB. |
| `most_files` | The largest job holds 186 MiB, and the largest walker 288. |
| `most_nights` | A night of the last week makes 1.6 times the requests of the first, and takes 1.2 times the CPU. No process passes 112 MiB. A prune reads 70 MB at first, and 901 MB at last. |
| `crowd_writes` | 1,000 jobs make 49,000 requests that write in a minute. |
| `layers` | Night 200 makes 1.7 times the requests of the first, and the worst night 2.4 times (2 million files, 1% a night, by the log alone). |
| `ageing` | With a prune each night, night 200 makes 1.4 times the requests of the first (200,000 tiny files). Over 365 nights, prunes write 0.004 of what the nights store (50,000 small files). |
| `pruning` | With a fifth of 300,000 small files deleted and `--max-unused 0`, a prune reads 4,646 MB and writes 2,060 to free 511. |

`check` reads 3.0 times the stored catalog, after 30 nights of 500,000 files.

## Copies and locks

`./dev bench copy_small copy_large copy_catalog lock_objects --scale 0.5`, on 32 cores of an EPYC. Figures are seconds: the median of three runs, and the worst.
Copies go from one directory to another on one disk, with the origin in the page cache, and include a final sync. rclone copies Sheaf's objects as files, and checks nothing in them.

| Work | `copy --vault` | `restic copy` | `rclone copy` |
|---|---|---|---|
| 150,000 small files | 2.2 (2.2) | 33 (35) | 1.4 (1.5) |
| A night that rewrote one in 64 of them | 1.4 (1.7) | 3.6 (3.6) | 0.22 (0.22) |
| 2 GiB in 64 files | 2.6 (2.7) | 7.8 (7.9) | 2.2 (2.3) |
| A night that rewrote one of them | 0.79 (0.83) | 1.9 (1.9) | 0.16 (0.18) |

A first pull of 5 million tiny files takes 2.2 s (2.8). A night of 50,000 changes then takes 1.8 s (1.9) into a vault, and 1.6 s (1.9) into a plain copy.

| `lock` of 15,000 objects on one MinIO, without its two waits of 30 s | Seconds |
|---|---|
| The first | 11 (12) |
| Renewing all | 7.6 (8.9) |
| The same requests from curl, 64 at a time, with no listing | 6.5 (7.5) |
| With nothing to renew | 0.77 (0.95) |

## Other tools

Figures are seconds, of one run unless they have a range. Restic is 0.18.1.

| Work | Sheaf | tar and zstd, in shards | restic |
|---|---|---|---|
| 300,000 tiny files on ext4, warm: full | 0.79 (0.76–0.81) | 0.37 (0.33–0.39) | 11.1 |
| No change | 0.39 (0.39–0.40) | 0.16 (0.14–0.19) | 11.4 |
| The same, cold: full | 4.8 (4.8–4.9) | 4.4 (4.2–4.6) | Not measured |
| No change | 0.66 (0.64–0.70) | 0.59 (0.54–0.60) | Not measured |
| Their restore to ext4 (two runs) | 6.0–6.1 | 7.0–7.2 | Not measured |
| 15,000 tiny files through the simfs mount at 3 ms: full | 3.7 (3.5–3.9) | 20 | 34 |
| A rescan | 2.4 (2.3–2.6) | 12 | 28 |
| Two copies of `/usr/share` and `/usr/include`, cold: full | 13.4 | 14.1 | Not measured |
| No change | 2.9 | 1.5 | Not measured |

The host was busy during the last four rows.

### Reading a snapshot

The source, the repository and the target lie in memory, and output is thrown away. The password takes about 0.1 s of each of Sheaf's figures.

A copy of `/usr/include` (`./dev bench commands_small --repeat 3`).

| Command | Sheaf | restic | Ratio |
|---|---|---|---|
| `restore` | 0.61 (0.60–0.62) | 2.9 (2.9–3.2) | 4.7 |
| `copy` | 0.67 (0.66–0.68) | 4.1 (3.6–4.1) | 6.1 |
| `check` | 0.22 (0.21–0.24) | 0.97 (0.82–0.99) | 4.3 |
| `check --read-data` | 0.31 (0.31–0.34) | 1.2 (1.1–1.4) | 4.0 |
| `verify`, which restic lacks | 0.30 (0.25–0.30) | | |
| `find` | 0.11 (0.10–0.12) | 1.12 (1.09–1.13) | 9.9 |
| `du`; restic's `stats` | 0.12 (0.11–0.12) | 1.05 (1.03–1.09) | 8.7 |
| `diff` | 0.13 (0.12–0.13) | 1.19 (1.14–1.25) | 9.4 |
| `ls -lR` | 0.15 (0.15–0.19) | 1.21 (1.15–1.24) | 7.9 |
| `dump` | 0.57 (0.47–0.67) | 3.8 (3.6–3.8) | 6.6 |
| `mount`, then `tar` of all | 5.6 (5.4–6.1) | 25.5 (23.9–26.4) | 4.5 |

The journal has [the same for large files](reading-large-files-back.md#on-an-overloaded-host).
