# Figures of 0.7.0

**The problem.** Most figures of the manual were of 0.5.0, and nobody had timed about half of the commands. There was time for about 90 minutes of runs on idle cores, so the manual now keeps only what users decide by. [The old tables](figures-of-0.5.0.md) are kept here.

The runs took place while the last changes landed, so each section names its build.

## Every command

`bench/commands.py`, on "Give the backup's private words their usual names". Each cell has the seconds of three runs; then one run of 0.6.0; then one of restic 0.18.1. The host was busy during restic's run and the last two of Sheaf's: the cores waited for 9 to 15% of their CPU time, and 1% in the others.

| Command | `/usr/include` | 300,000 tiny files | Four large files | 10 million tiny files |
|---|---|---|---|---|
| init | 0.11 0.10 0.10; 0.12; 2.3 | 0.10 0.10 0.10; 0.12; 2.9 | 0.09 0.11 0.10; 0.12; 1.8 | 0.12 0.12 0.10; 0.11 |
| backup | 0.55 0.60 0.58; 0.58; 3.3 | 1.1 1.2 1.4; 1.3; 19 | 1.3 1.6 1.6; 1.6; 3.9 | 11 16 13; 9.9 |
| night | 0.37 0.39 0.38; 0.37; 1.9 | 0.60 0.67 0.61; 0.69; 12 | 1.1 1.3 1.2; 1.1; 0.64 | 1.0 1.2 1.2; 1.5 |
| generate | 0.02 0.02 0.02; 0.01; 0.02 | 0.03 0.01 0.01; 0.02; 0.04 | 0.02 0.02 0.02; 0.02; 0.02 | 0.02 0.02 0.02; 0.02 |
| snapshots | 0.09 0.10 0.11; 0.09; 0.66 | 0.09 0.09 0.10; 0.10; 1.1 | 0.08 0.10 0.10; 0.10; 0.59 | 0.08 0.10 0.09; 0.09 |
| key | 0.24 0.26 0.27; 0.25; 4.5 | 0.22 0.25 0.25; 0.22; 4.0 | 0.24 0.24 0.25; 0.23; 2.7 | 0.23 0.24 0.26; 0.22 |
| set | 0.09 0.13 0.17; 0.12 | 0.11 0.17 0.10; 0.10 | 0.16 0.19 0.18; 0.11 | 0.15 0.17 0.10; 0.18 |
| hold | 0.10 0.11 0.20; 0.09 | 0.10 0.19 0.10; 0.11 | 0.16 0.19 0.18; 0.10 | 0.16 0.17 0.10; 0.16 |
| receipts | 0.08 0.09 0.17; 0.09 | 0.09 0.17 0.09; 0.09 | 0.15 0.20 0.18; 0.09 | 0.15 0.19 0.10; 0.15 |
| metrics | 0.09 0.11 0.17; 0.10 | 0.12 0.19 0.10; 0.09 | 0.18 0.21 0.17; 0.09 | 0.18 0.20 0.12; 0.17 |
| projects | 0.08 0.10 0.18; 0.09 | 0.11 0.18 0.10; 0.09 | 0.16 0.21 0.17; 0.09 | 0.15 0.17 0.10; 0.15 |
| skipped | 0.08 0.10 0.17; 0.10 | 0.10 0.21 0.10; 0.11 | 0.15 0.20 0.18; 0.09 | 0.16 0.19 0.11; 0.19 |
| explain | 0.12 0.11 0.18; 0.11 | 0.10 0.21 0.11; 0.10 | 0.17 0.17 0.18; 0.09 | 0.17 0.18 0.11; 0.20 |
| versions | 0.10 0.10 0.18; 0.14; 1.3 | 0.09 0.18 0.13; 0.13; 3.1 | 0.17 0.18 0.18; 0.10; 1.1 | 0.19 0.18 0.10; 0.16 |
| ls | 0.09 0.14 0.17; 0.12; 1.3 | 0.10 0.18 0.13; 0.10; 2.7 | 0.18 0.19 0.18; 0.10; 1.0 | 0.16 0.18 0.12; 0.16 |
| dump_file | 0.09 0.13 0.19; 0.11; 1.3 | 0.10 0.22 0.14; 0.10; 2.2 | 0.28 0.33 0.31; 0.19; 1.3 | 0.16 0.18 0.12; 0.17 |
| restore_file | 0.14 0.16 0.20; 0.12; 1.3 | 0.13 0.20 0.12; 0.13; 2.2 | 0.56 0.65 0.58; 0.60; 1.5 | 0.19 0.21 0.13; 0.19 |
| ls_all | 0.15 0.16 0.24; 0.14; 1.9 | 0.46 0.56 0.48; 0.46; 7.5 | 0.16 0.17 0.18; 0.09; 0.96 | 8.8 9.8 9.2; 9.3 |
| find | 0.11 0.12 0.19; 0.11; 1.7 | 0.26 0.34 0.26; 0.26; 7.4 | 0.19 0.17 0.21; 0.09; 1.0 | 0.89 0.97 0.87; 0.86 |
| du | 0.11 0.12 0.19; 0.13; 1.7 | 0.30 0.47 0.31; 0.32; 6.9 | 0.18 0.18 0.21; 0.12; 1.1 | 1.5 1.8 1.5; 1.5 |
| report | 0.11 0.14 0.19; 0.10 | 0.33 0.44 0.34; 0.32 | 0.20 0.17 0.18; 0.10 | 1.5 2.0 1.7; 1.5 |
| diff | 0.11 0.12 0.20; 0.11; 1.9 | 0.32 0.43 0.36; 0.34; 8.5 | 0.16 0.17 0.20; 0.10; 1.1 | 1.6 1.7 1.7; 1.6 |
| verify | 0.24 0.28 0.35; 0.28 | 0.28 0.39 0.31; 0.29 | 0.53 0.59 0.58; 0.46 | 7.2 8.9 8.2; 7.3 |
| check | 0.21 0.23 0.31; 0.23; 1.4 | 0.38 0.50 0.46; 0.37; 3.1 | 0.25 0.28 0.27; 0.18; 1.0 | 2.2 2.3 2.3; 2.2 |
| read_data | 0.32 0.34 0.42; 0.34; 2.1 | 0.54 0.70 0.65; 0.56; 3.6 | 0.50 0.56 0.53; 0.40; 1.7 | 3.4 3.7 3.5; 3.0 |
| copy | 0.65 0.76 0.81; 0.68; 4.9 | 0.57 0.67 0.56; 0.59; 13 | 0.97 0.97 1.0; 0.96; 5.4 | 2.2 2.4 2.0; 2.0 |
| dump | 0.58 0.55 0.65; 0.50; 4.6 | 0.75 0.88 0.79; 0.73; 32 | 0.62 0.65 0.68; 0.55; 1.6 | 54 72 81; 59 |
| restore | 0.65 0.68 0.71; 0.63; 3.3 | 1.3 1.5 1.4; 1.3; 24 | 0.72 0.76 0.78; 2.6; 2.1 |  |
| mount | 0.11 0.11 0.20; 0.11; 1.4 | 0.09 0.20 0.11; 0.12; 2.5 | 0.98 1.2 1.2; 1.6; 3.1 | 0.18 0.20 0.14; 0.20 |
| mount_tar | 5.5 5.7 5.6; 5.5; 24 |  | 4.1 4.2 4.1; 6.8; 9.0 |  |
| status | 0.50 0.51 0.47; 0.49 | 0.50 0.48 0.50; 0.50 | 0.67 0.58 0.58; 0.20 | 0.47 0.48 0.41; 0.47 |
| limit | 0.10 0.14 0.20; 0.10 | 0.10 0.19 0.10; 0.10 | 0.15 0.18 0.18; 0.09 | 0.16 0.19 0.11; 0.16 |
| abort | 0.11 0.12 0.20; 0.10 | 0.10 0.18 0.12; 0.11 | 0.16 0.18 0.18; 0.12 | 0.16 0.19 0.12; 0.17 |
| forget | 0.09 0.14 0.17; 0.09; 1.2 | 0.09 0.18 0.10; 0.10; 1.6 | 0.15 0.18 0.20; 0.12; 1.1 | 0.15 0.19 0.11; 0.19 |
| prune | 0.76 1.0 1.1; 0.77; 4.0 | 0.74 0.92 0.90; 0.92; 14 | 1.2 1.2 1.2; 1.0; 1.1 | 2.6 2.9 2.7; 2.5 |
| erase | 0.27 0.29 0.36; 0.28; 2.2 | 0.44 0.52 0.46; 0.45; 13 | 0.27 0.30 0.30; 0.21; 0.97 | 2.7 2.9 3.1; 2.7 |
| release | 0.09 0.10 0.17; 0.09 | 0.10 0.18 0.10; 0.09 | 0.16 0.18 0.17; 0.10 | 0.16 0.18 0.11; 0.17 |
| rebuild_ledger | 0.12 0.13 0.19; 0.10 | 0.12 0.20 0.11; 0.11 | 0.16 0.18 0.18; 0.10 | 0.18 0.18 0.10; 0.16 |

**A flaw of these runs.** `key add` came early, so each later command tried two keys, in an order that is drawn for each repository. That is the step from 0.1 to 0.18 s in Sheaf's figures, and probably that from 0.6 to over 1 s in restic's. The benchmark now adds the key last.

**Against 0.6.0,** only the full backup from simfs is slower: 11.3 s against 9.9 on the quiet host. [The small packets of a short queue](wake-ups-and-idle-cores.md) cost CPU there.

**Where restic won.** We first suspected a sleep in a night that finds four files unchanged. A trace showed that it reads them: the source lay on tmpfs, where only the bytes tell. One walker hashes the files of a small directory one after another. And in a trial, `prune --max-unused 0` rewrote 59 packs of a repository from which no file had gone, since the limit leaves no room for a bundle's few unused bytes.

**`dump`** of 10 million files is the longest command. Its profile is flat, and it is 40 times as quick as restic's on 300,000. It stays.

## A drill that read more than the repository

`verify` of 1% took longer than `check --read-data` of everything. Its summary showed why: for 1.3 MB of sampled files it read 2.7 GB. A block of 1 MiB holds about 8,000 tiny files. Tasks took 32 pieces in the order of their ids, so the 80 pieces of one block went to many walkers, and each fetched the block.

A draw now covers more rows, and sorts its pieces by their place in the store. These are single runs on 5 million tiny files from 16 metadata servers, with 32 walkers. The repository has 370 MB of contents and 276 MB of catalog.

| Rows in a draw; pieces in a task | Reads | MiB | CPU s |
|---|---|---|---|
| 16,384; 32, by id (before) | 53,412 | 17,631 | 40 |
| 16,384; 256 | 50,747 | 16,253 | 45 |
| 65,536; 256 | 47,343 | 14,751 | 46 |
| 65,536; 1,024 | 43,535 | 13,491 | 42 |
| 524,288; 32 | 79,234 | 9,193 | 43 |
| **524,288; 256** | 55,280 | 8,098 | 39 |

With 300,000 files of about 8 kB stored, a sample of 1% reads 1,046 MiB for 1,402, and one of 20% reads 6,777 for 11,303. From a store in memory, neither is quicker.

We had hoped for a tenth. Contents fell from 16.5 to 6.5 GB, but the catalog rose from 0.8 to 1.5, since a task's ids are now scattered. And a block holds files of all 16 servers, whose ids lie in different draws.

| Not built | Why |
|---|---|
| Sort all pieces in a table, as a restore does | It would read the contents once, but takes another stage, and scatters the lookups in the catalog further. |
| Draw blocks in place of files | It would read 1% of the store. But a small repository has few blocks, and a damaged block would mostly be missed. |

## The floor, on scenes that nothing was tuned on

One judged run each, on "Let prune drop the upload of a probe at once". The aim was within a tenth of 1.45 floors for a full run and of 1.7 for a night.

| | Full: floors | Catalogs | Reads | CPU s | MiB | Night: floors | Catalogs | Reads | CPU s | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `floor_small` | 1.24 | 2.83 | 3,071 | 491 | 199 | 1.47 | 1.19 | 1,676 | 76 | 129 |
| `floor_zipf` | 1.44 | 2.87 | 15,949 | 675 | 285 | 1.62 | 1.72 | 8,519 | 295 | 252 |
| `floor_many` | **1.62, missed** | 3.32 | 58,231 | 1,351 | 484 | 1.37 | 1.16 | 30,440 | 366 | 433 |

Of `floor_many`'s 122 s, the walk took 80, two merges 12, the audit 7.7, the sums 4.2 and planning 3.6. `few_changes` read 0.101 catalogs, against an aim of 0.25. A night of 1,000 jobs took 11.2 s and kept its one lead.

## The main job, on the last build

This is "Give the manual the figures of this release", in turn with [the baseline](baseline.md), 184e464. The source is 12 million tiny files on 16 metadata servers, then a million, then a copy of `/usr/include` and `/usr/share`. The store lies in memory, and each result was judged or compared. The host was overloaded during the first pair: the cores waited for about 40% of their CPU time, against at most 4% later.

| Seconds | 184e464 | 0.7.0 | Ratio of the medians | Aim |
|---|---|---|---|---|
| Full backup of 12 million | 10.91, 11.12, 11.92 | 40.01, 13.49, 14.05 | **1.26** | 0.95 |
| A night of 1% | 1.09, 1.14, 1.13 | 2.90, 1.18, 1.18 | 1.04 | |
| A night of 10% | 4.36, 4.82, 4.62 | 11.35, 4.30, 4.77 | **1.03** | 0.95 |
| Full backup of a million | 1.55, 1.44, 1.57 | 4.26, 2.15, 2.47 | 1.59 | |
| Its restore | 2.84, 2.75, 2.93 | 7.40, 4.84, 5.18 | 1.82 | |
| Local backup | 1.03, 0.88, 1.11 | 1.38, 1.13, 1.11 | 1.10 | 1.2 |
| Its night | 0.36, 0.34, 0.31 | 0.61, 0.49, 0.57 | 1.68 | |
| Its restore | 1.17, 1.05, 1.23 | 2.07, 1.45, 1.43 | 1.24 | |

So where the cores are the limit and the store is near, Sheaf is slower than the baseline, and two aims are missed. The overloaded run makes each median the worse of the two quiet ones; their means give 1.20 and 0.96. The gains of this release show where the servers and a distant store are the limit.

| `floor` | Full: floors | Catalogs | Reads | CPU s | Night: floors | Catalogs | Reads | CPU s |
|---|---|---|---|---|---|---|---|---|
| In the overloaded run | 1.52 | 2.90 | 14,307 | 726 | 1.38 | 1.09 | 6,213 | 309 |
| Quiet | 1.41 | 2.83 | 13,829 | 703 | 1.29 | 1.15 | 6,441 | 294 |

There was no time for a third run, nor for `floor_many` after its merge had been made quicker.

**`few_changes` got worse:** 14.5 s, 0.18 catalogs and 6,103 reads, against 9.5 s, 0.101 and 2,727 above. Each is one run with a seed of its own, and the joins' reads were changed between them. It was the seed: in turn, the build before that change took 16.7, 18.6 and 18.5 s for 0.17, 0.21 and 0.20 catalogs, and the last build 12.7, 16.3 and 19.3 s for 0.13, 0.18 and 0.23.

## Other users

Three runs each, on "Make the tests' repositories with a cheap key from the start", which is after "Keep a window from collapsing behind a shared, uneven network". Every aim holds in every run.

| Scene | Users' p99, times | Share of what they leave |
|---|---|---|
| `simfs://`, half | 2.08, 1.97, 2.00 | 0.928, 0.914, 0.925 |
| 3% | 1.46, 1.43, 1.48 | 0.962, 0.960, 0.958 |
| Wide | 2.26, 2.16, 2.28 | 0.959, 0.963, 0.965 |
| Fast | 2.85, 2.90, 3.31 | 0.998, 0.997, 0.997 |
| Capped | 1.40, 1.41, 1.64 | 0.555, 0.554, 0.555 |
| Far | 3.47, 4.07, 3.78 | 0.938, 0.954, 0.918 |
| The mount, half | 1.98, 1.82, 1.86 | 0.827, 0.834, 0.837 |
| 3% | 1.62, 1.62, 1.69 | 0.849, 0.864, 0.854 |
| Wide | 1.70, 1.74, 1.70 | 0.963, 0.963, 0.968 |
| Three runs | 1.91, 2.04, 2.01 | 0.821, 0.858, 0.847 |
| Far | 3.01, 2.76, 3.09 | 0.740, 0.777, 0.768 |

With no users, the default had 0.920, 0.930 and 0.934 of `--greedy`'s speed on slow servers, 0.974, 0.973 and 0.988 on fast ones, and 1.09, 1.02 and 1.08 through their mount.
