# Figures before 0.5.0

What docs/performance.md and docs/peers.md said of releases 0.2.0 to 0.4.0. It is kept for comparison.

## Method

The machines were virtual, with 32 AMD EPYC cores without AVX-512, and 125 GiB. They ran nothing else but simfs, on the same cores, but shared their hosts.
Repositories are encrypted. A run is timed from the command's start to its end. Three runs are given as median (range); a single figure is one run.
Rates differ by tens of percent between such machines, so compare only runs that took turns on one.
The figures of `full`, `rate_tiny` and the backup of `rate_real` are of release 0.4.0 before its last fixes ([each run](cost-of-the-fixes.md)). All others are of release 0.3.0, unless their heading names 0.2.0.

## Rates

Into memory unless a store is named. CPU is that of all of Sheaf's processes, without simfs's. Half of it is the kernel's, most of that for
filling new pages of the repository.

| Work | `./dev bench` | `--scale` | GB/s | CPU s a GB | Stored over read |
|---|---|---|---|---|---|
| `real` sizes | `rate_real` | 0.6 | 4.7 (3.7–4.8) | 3.5 (3.3–4.8) | 0.53 |
| Random bytes | `rate_random` | 0.5 | 4.3 (3.9–4.4) | 3.2 (3.1–3.3) | 1.00 |
| Floats | `rate_floats` | 0.5 | 4.0 | 4.1 | 0.91 |
| One file of 12 GiB | `rate_huge` | 0.5 | 4.1 (4.0–4.4) | 3.6 (3.4–3.6) | 0.53 |
| `small` sizes | `rate_small` | 0.5 | 3.0 (2.9–3.1) | 5.4 (5.4–5.5) | 0.53 |
| Random bytes from a mounted path to the disk | `rate_disk` | 0.4 | 1.4 | 3.1 | 1.00 |
| The same to MinIO | `rate_s3` | 0.4 | 2.0 | 3.8 | 1.00 |
| Restore of `real` sizes to simfs | `rate_real` | 0.25 | 2.4 | 3.9 | |
| Restore from the disk to the disk | `rate_disk` | 0.4 | 1.4 | 3.0 | |
| Restore from MinIO | `rate_s3` | 0.4 | 2.7 | 3.3 | |

17 million tiny files on 32 metadata servers take 1,280,000 (1,270,000–1,290,000) files a second (`rate_tiny --scale 0.85`).
The three backups that have a restore here were compared with their sources byte for byte. The other runs had `--no-judge`, and only Sheaf's own audit.

## Nights

10 million tiny files on 16 metadata servers, into a repository on the local disk (`full --scale 0.5 --no-judge`).

| Work | Seconds |
|---|---|
| The full run | 10.1 (10.1–10.3) |
| The same under 5,000 changes a second (`churn`, release 0.3.0) | 11.8 (11.4–12.1) |
| A night with no change | 0.44 (0.43–0.52) |
| A night with 1% changed | 1.30 (1.27–1.37) |
| A rescan | 7.1 (6.9–7.1) |

The full run's catalog takes 33.7 (33.7–33.7) bytes an entry.

## Other users

`./dev bench users` runs a backup of 64 walkers with `--no-greedy`, beside users who ask 2 metadata servers at random times.

| Servers | The users' load | Their p99, over that without a backup | Sheaf's share of what is spare |
|---|---|---|---|
| 9 slots of 1.5 ms | A half | 2.2 | 78% |
| | A quarter | 2.3 | 87% |
| | A quarter, with `--max-ops 2500` | 1.7 | 43%, or three quarters of the cap |
| 32 slots of 0.15 ms | A quarter | **96**: the window does not hold | 89% |

| With no users | `./dev bench` | Time |
|---|---|---|
| `--no-greedy` over the default, where the servers are the limit | `gentle` | 1.2 |
| Where the cores are | `gentle` | 1.6 |
| One of 4 servers at a tenth of its speed for 5 s, over the busiest server's booked time | `slow_server` | 1.22, with no request repeated |

## The store's requests

A backup of 1.2 million tiny files to MinIO makes 438 requests with 8 walkers, and 1,186 with 256 (`requests --scale 0.4`).

## Measured with release 0.2.0

These have not been measured since. The repository was on the local disk, and simfs had 16 metadata servers.

| Work | `./dev bench` | |
|---|---|---|
| Uneven trees, over an even one | `shapes` | 1.0 to 1.1 |
| Restore of 4 million tiny files | `restore` | 408,000 (379,000–414,000) a second |
| One directory listed, or one file restored, of 100 million, cold | `large` | 0.15 s |
| Peak memory of a walker; of a job, with 100 million files | `large` | 144 MiB; 118 MiB |
| The same in the worst shapes: large xattrs, or a stalled store | `memory` | 175 MiB; 408 MiB |
| The most commits a second to a directory ledger, which is what 4,500 jobs would ask | `commits` | 2,290 (2,210–2,410) |

## Beside other tools

Figures are files a second, with the final sync, as median (range) of three rounds. In a round the tools ran one after another,
through the functions of `bench/peers.py`. Every backup
was restored, and compared with the source by names and bytes. Sheaf has its default settings, so it encrypts; tar does not, and has no catalog.
The machine was virtual, with 32 AMD EPYC cores and 125 GiB, and ran nothing else. Sheaf's figures are of release 0.2.0.

What limits Sheaf is in the [journal](peers.md).

### Local ext4

480,000 files of 8.1 GB, with a median of 4 KiB, compressible 2:1; 100,000 are in one directory. The source is warm, and a restore starts
from a cold repository. Source and target are fresh ext4 filesystems with a journal, on loop devices with direct I/O. Repositories lie on the disk
beneath, which wrote 3,500 to 5,200 MiB/s.

| | Full | No change | Restore | Stored, MiB |
|---|---|---|---|---|
| Sheaf | 165k (163k–182k) | 654k (601k–735k) | 28.0k (22.0k–28.8k) | 3,945 |
| tar and zstd, 32 shards | 148k (129k–153k) | 1,228k (1,204k–1,296k) | 29.2k (28.3k–29.3k) | 3,944 |
| restic | 20.4k (18.5k–25.7k) | 27.2k (25.7k–27.4k) | 9.9k (9.8k–10.6k) | 4,040 |

Restores with borg and fpsync follow.
This is **one run each, on a shared machine** at a load of about 25, so compare it only with itself. The tree and the images are the same.
fpsync's mirror was filled by a restore. Only borg's and fpsync's results were compared with the source.

| | Sheaf | tar | borg | fpsync |
|---|---|---|---|---|
| Restore | 25.3k | 21.6k | 18.2k | 8.3k |

### Through the simfs mount

50,000 `small` files on 4 metadata servers. The host was busy: the cores waited for it
1 to 3% of the time, against 0.2% above.

| | Full | No change |
|---|---|---|
| Sheaf | 14.9k (13.2k–16.2k) | 54.3k (37.6k–59.4k) |
| tar and zstd, 256 shards | 5.2k (4.2k–5.9k) | 11.9k (9.6k–12.9k) |
| rclone, 128 transfers | 2.9k (2.4k–4.4k) | 8.0k (7.2k–10.1k) |

On 100,000 files and a shared machine, 512 shards made tar's full run 20% faster and its run with no change 24% slower. Other widths of rclone were
not measured at this size.

### The other peers

These have **one run only, at `--scale 0.1`, on a crowded machine**. It ranks them roughly, and start-up weighs heavily in it.

| | ext4: full | No change | Restore | Mount: full | No change |
|---|---|---|---|---|---|
| Sheaf | 44,500 | 141,000 | 15,400 | 6,500 | 13,300 |
| tar | 32,600 | 412,000 | 8,300 | 2,500 | 3,400 |
| rclone (256 transfers on the mount) | 4,300 | 37,400 | 4,800 | 2,400 | 4,400 |
| restic | 14,600 | 14,800 | 4,300 | 1,100 | 1,100 |
| borg | 14,300 | 18,500 | 6,900 | 760 | 780 |
| fpsync | 3,200 | 3,900 | 3,100 | 200 | 300 |

## On 42 machines, with release 0.2.0

| Machines, virtual, with AMD EPYC cores and 4 GiB for each | Cores | Ran |
|---|---|---|
| 9, of which one was destroyed during the full run | 8 | One job of 8 walkers each |
| 24 | 4 | MinIO, in sets of 4 with one parity drive. Eight also ran simfs. |
| 9 | 4 | simfs on eight: 32 metadata and 16 data servers in all. etcd on three, and the churn. |

That is 204 cores. **Their network is tunnelled, slow and uneven**: a round trip takes 3 ms or more, and the tunnels take nearly as much
CPU as the programs. Each figure is from one run.

```sh
export MDS_EACH=2 OSS_EACH=1 PARITY=1 MINIO_ERASURE_SET_DRIVE_COUNT=4   # and the hosts: see bench/site.sh
bench/site.sh simfs HOST DIR --files 1200000000 --sizes tiny --big-stripes 8    # likewise minio and etcd
eval "$(bench/site.sh env)"; sheaf init
simfs churn $SOURCE --seconds 3000 &                 # 5,000 changes a second, until the full run ends
sheaf backup $SOURCE --listen HOST:6000              # on the others: sheaf join --wait --listen HOST:6000
simfs last-opens $SOURCE > touched                   # 12 s after a machine is destroyed
simfs churn $SOURCE --files 12000000 --part I/8; simfs churn $SOURCE --rename-big; sheaf backup ...
simfs judge $SOURCE SNAPSHOT --part I/8 --from MARK --to MARK
simfs sample $SOURCE --files 1000000 --changed 200000 --ids touched > paths
sheaf restore latest $EMPTY --paths-from paths --scratch s3:...
simfs judge $SOURCE --restored $EMPTY --sample --restored-only
```

| Run | Result |
|---|---|
| 1. Full: 1.2 billion files and 116 million directories, 40 million in one, under churn, with a job's machine destroyed halfway | `complete` in 21 min 44 s |
| 2. The next night: 12 million files changed among 120 million records, and the large directory renamed; no rolling rescan | `complete` in 83 s |
| 3. The judge, on every entry of both snapshots | No finding, in 8 parts of about 3 minutes |
| Restoring 3.2 million files of such a night's snapshot, and comparing every byte¹ | 384 s; all equal |
| Restoring one file, 16 or 17 levels down, from a cold start | 3.9 and 4.1 s |
| 4. Full: 200,000 files of `real` sizes, 470 GB, judged by identity | 139 s: 3.4 GB/s |

¹ A million drawn from all, 200,000 from those that had changed, and the 2.1 million that the destroyed machine had opened last.

**Run 1** walked for 891 s, at about 1.4 million files a second; the busiest metadata server's floor is 430 s. Merging took 115 s, catching up 252
and the seal 46. The lost machine's shard was taken over after 3 s. The snapshot lists 2,557 entries that were busy, vanished or renamed, and no errors.
It holds 94 GB of packs and a catalog of 46 GB, which is 35 bytes an entry. With the segments that merges replaced, 360 GB were written.
A judge that works in parts does not see faults that span two of them; the parts' counts of files add up to the snapshot's.

**Run 4** is 0.37 GB/s for each job machine, and 0.047 for each of their cores. It stored 248 GB, which with parity is 60% of the disks. With curl, the same
machines together could download 3.7 GB/s and upload 4.0, so reading alone has a floor of 125 s, and the run took 1.11 times that. That limit may be the store's
and not the links'; against the upload alone, the run is 2.3 times the floor. Sheaf's own processes used about 1.8 cores on each machine.

### More machines

Each machine has one walker and 2 million tiny files to back up, with `--jobs 1 --walkers 1`; half of the machines also run MinIO.
All three runs were `complete` with the right count, and the judge passed the last two.

| 2 machines, s | 16 machines, s | Share of linear |
|---|---|---|
| 40.1, 38.2, 42.0 | 46.6, 46.1, 47.9 | 86%, 83%, 88% |


## 0.4.0 beside 0.5.0

These runs took turns. [The manual](../docs/performance.md) has their methods. "Sheaf" is 0.5.0.

| Work | `./dev bench`, `--scale` | Sheaf | 0.4.0 | Bare | Sheaf over bare |
|---|---|---|---|---|---|
| 300,000 tiny files, cold: full, s | `cold_tiny`, 0.3 | 4.80 (4.78–4.93) | 7.5 (7.1–7.8) | 4.25 (4.21–4.35) | 1.13 |
| A rescan, s | | 0.66 (0.64–0.70) | 0.85 (0.84–0.98) | 0.38 (0.37–0.39) | 1.7 |
| The same, warm: full, s | `warm_tiny`, 0.3 | 0.79 (0.76–0.81) | 0.98 (0.96–1.01) | 0.18 (0.17–0.20) | 4.5 |
| A rescan, s | | 0.39 (0.39–0.40) | 0.58 (0.56–0.61) | 0.059 (0.055–0.062) | 6.5 |
| Its CPU, µs a file | | 15.3 (15.2–15.7) | 16.7 (16.5–17.4) | 3.7 (3.5–3.7) | 4.1 |
| That CPU with 400,000 files on 7 cores | `warm_tiny`, 0.4 | 8.9 | 8.9 | 2.9 | 3.1 |
| Restore of 300,000 tiny files to ext4, with the sync, s (two runs) | `restore_tiny`, 1.2 | 6.0–6.1 | 8.4 | 4.7 | 1.3 |
| 15,000 tiny files through the simfs mount at 3 ms a request: full, s | `distant`, 0.3 | 3.7 (3.5–3.9) | 3.8 (3.7–4.3) | 2.5 (2.4–2.7) | 1.48 |
| A rescan, s | | 2.4 (2.3–2.6) | 5.6 (4.9–5.7) | 2.0 (2.0–2.1) | 1.2 |
| Two copies of `/usr/share` and `/usr/include`, cold: full, s | `cold_usr`, 0.6 | 13.4 | 16.3 | 7.3 | 1.8 |
| A rescan, s | | 2.9 | 4.2 | 1.6 | 1.8 |

| Work | Sheaf | 0.4.0 | Bare | Ratio of the medians |
|---|---|---|---|---|
| Backup, GB/s | 2.09 (2.03–2.24) | 1.64 (1.53–1.89) | 2.50 (2.44–2.59) | 1.20 of the bare time |
| Its CPU, s a GB | 1.34 (1.24–1.35) | 2.20 (1.92–2.23) | 0.98 (0.96–1.04) | 0.61 of 0.4.0's |
| Restore, GB/s | 0.82 (0.76–1.20) | 0.77 (0.60–1.65) | 1.05 (0.77–1.38) | 1.29 of the bare time |
| Its CPU, s a GB | 1.13 (1.03–1.17) | 2.08 (1.77–4.45) | 0.86 (0.86–0.94) | 0.54 of 0.4.0's |
| Left in the page cache | 0% | 100% | 0% | |

| Work | Sheaf | 0.4.0 | restic |
|---|---|---|---|
| Backup to the distant store, GB/s | 1.92 (1.91–1.93) | 0.95 (0.92–1.04) | |
| Its CPU, s a GB | 2.6 (2.2–3.3) | 2.5 (2.4–2.9) | |
| Backup to MinIO, GB/s | 1.01 (0.98–2.93) | 0.94 (0.77–2.18) | 0.35 (0.33–0.56) |
| Restore from MinIO into memory, GB/s | 1.30 (1.28–3.44) | 1.33 (1.10–3.37) | 1.06 (1.00–2.13) |

With tiny files from `simfs://`, 0.5.0 had 1.08 (0.98–1.14) of 0.4.0's rate, with 1.03 (0.98–1.07) of its CPU.
