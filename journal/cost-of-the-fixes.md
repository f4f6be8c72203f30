# What the fixes since 0.3.0 cost the main job

The newest comparison comes first, and gives the headline figures. It has no restores, so the costs to quote for those remain the ones of [3883f87](#the-comparison-with-3883f87) and [25c938b](#the-comparison-with-25c938b).

## The comparison with d282285

Release 0.3.0 (36bb3a4) against d282285. Both were built with `./dev build`, and ran in turn, 0.3.0 first, three times each with no warm-up, on a virtual machine of 32 AMD EPYC cores that ran nothing else but shared its host. No run was left out.

By the medians, a full run of 17 million tiny files has a rate 6% lower and takes 8% more CPU, much as with 3883f87. But the first run of 0.3.0 had the lowest rate of all six.
The ranges of the two builds overlap or touch in every row of the benchmarks, so these three runs alone settle no difference.

The host was nearly quiet: the cores waited 7 to 22 s a run for the host's, which is 0.4 to 1.2% of their time, against 45 to 1,599 s with 281acfa and 9.4 s at most with 25c938b.
Every run of d282285 waited longer than every run of 0.3.0, which may count slightly against it; the waiting is known only for whole runs.

| Seconds | 0.3.0 | d282285 |
|---|---|---|
| The whole run | 61.1, 57.9, 58.0 | 59.6, 59.0, 58.9 |
| Its CPU, as the host measured it | 890.5, 835.5, 857.6 | 897.2, 867.9, 856.4 |
| The cores' waiting for the host's, summed | 11.33, 9.57, 7.35 | 11.92, 16.44, 21.77 |

**Method.** Only the three benchmarks, once each in a run, as `bench/run.py NAME --scale S --no-judge`, without the sequence that came before them [with 3883f87](#the-comparison-with-3883f87).
Every run exited 0 and reported all three. The results had only Sheaf's own audit.

| Benchmark | Figure | 0.3.0 | d282285 | Ratio of the medians |
|---|---|---|---|---|
| `rate_tiny --scale 0.85` | Million files a second | 1.242, 1.373, 1.371 | 1.289, 1.284, 1.275 | 0.94 |
| | CPU s a GB | 116, 107, 112 | 122, 121, 116 | 1.08 |
| `rate_real --scale 0.6` | GB/s | 3.76, 4.98, 4.75 | 3.72, 4.72, 4.77 | 0.99 |
| | CPU s a GB | 5.46, 3.33, 3.38 | 4.77, 3.33, 3.49 | 1.03 |
| `full --scale 0.5` | The full run, s | 10.2, 10.2, 10.1 | 10.1, 10.3, 10.1 | 0.99 |
| | Its walk, s | 8.79, 8.72, 8.69 | 8.63, 8.74, 8.53 | 0.99 |
| | The rest of it, s | 1.38, 1.50, 1.44 | 1.47, 1.60, 1.57 | 1.09 |
| | A night with no change, s | 0.446, 0.534, 0.452 | 0.523, 0.432, 0.438 | 0.97 |
| | A night with 1% changed, s | 1.22, 1.28, 1.28 | 1.27, 1.37, 1.30 | 1.02 |
| | A night with the group of 5% changed, s | 1.20, 1.40, 1.51 | 1.27, 1.28, 1.32 | 0.91 |
| | A rescan, s | 6.97, 7.36, 7.29 | 7.14, 7.06, 6.91 | 0.97 |
| | Catalog, bytes an entry | 33.7, 33.7, 33.7 | 33.7, 33.7, 33.7 | 1.00 |

The first `rate_real` of each build was again its slowest, and took the most CPU.

**Not measured:** restores and the rest of the sequence, commits after d282285, and the kinds of work listed as not measured with 3883f87.

## The comparison with 281acfa, on a busy host

Release 0.3.0 (36bb3a4) against 281acfa. Both were built with `./dev build`, and ran in turn, 0.3.0 first, three times each with no warm-up, on a virtual machine of 32 AMD EPYC cores that ran nothing else but shared its host. No run was left out.

**It settles no time and no rate.** The cores waited 45 to 1,599 s a run for the host's, against 9.4 s at most with 25c938b. The rate of 0.3.0 itself on tiny files varied threefold, and the ranges of the two builds overlap in every row.
The waiting fell from each run to the next until the last, which probably favours 281acfa in the first two pairs and 0.3.0 in the third; it is known only for whole runs. So a ratio below an earlier one shows no gain, and a new cost could be hidden.
In each pair, both restores took longer with the fixes (4 to 23% to simfs, 1 to 8% for `/usr/share`), and the sequence took 5 to 9% more CPU.

| Seconds | 0.3.0 | 281acfa |
|---|---|---|
| The whole run | 165 (cut off), 123, 102 | 146, 115, 111 |
| The cores' waiting for the host's, summed | 1599, 551, 45 | 1078, 273, 317 |

**Method.** The sequence and then the three benchmarks, as [with 3883f87](#the-comparison-with-3883f87). The script was written anew from that description. Each timed command had `--json`, and `/usr/share` (67,719 names and 950 MiB again) had a repository of its own.

The first run of 0.3.0 reached the limit of 165 s set for a run while in `full`, which therefore has only two runs of 0.3.0, and no ratio.
Every other timed command exited 0, every backup and restore that was reported was `complete` by Sheaf's own audit, and `diff -r --no-dereference` found each copy of `/usr/share` equal. The results on simfs were not judged here.

| Seconds | 0.3.0 | 281acfa | Ratio of the medians |
|---|---|---|---|
| simfs, full | 4.768, 4.112, 3.829 | 4.473, 3.921, 3.725 | 0.95 |
| simfs, night from the log | 1.305, 1.351, 0.951 | 1.359, 1.027, 0.910 | 0.79 |
| simfs, rescan | 2.775, 2.650, 2.099 | 2.687, 2.268, 2.038 | 0.86 |
| simfs, restore | 8.931, 7.805, 6.747 | 11.016, 8.082, 7.371 | 1.04 |
| `/usr/share`, full | 2.236, 2.145, 1.766 | 2.134, 2.017, 1.613 | 0.94 |
| `/usr/share`, second night | 0.899, 0.766, 0.637 | 0.878, 0.770, 0.723 | 1.01 |
| `/usr/share`, restore | 3.220, 2.905, 2.306 | 3.332, 2.937, 2.484 | 1.01 |
| CPU of the whole sequence, with simfs's servers and the set-up, from `/proc/stat` | 160.9, 153.5, 135.3 | 176.0, 160.9, 146.0 | 1.05 |

| Benchmark | Figure | 0.3.0 | 281acfa | Ratio of the medians |
|---|---|---|---|---|
| `rate_tiny --scale 0.85` | Million files a second | 0.418, 0.811, 1.236 | 0.552, 0.955, 0.858 | 1.06 |
| | CPU s a GB | 174, 136, 117 | 161, 131, 136 | 1.00 |
| `rate_real --scale 0.6` | GB/s | 1.17, 3.33, 4.35 | 1.89, 3.77, 3.65 | 1.10 |
| | CPU s a GB | 6.84, 3.63, 3.50 | 5.32, 3.53, 3.57 | 0.98 |
| `full --scale 0.5` | The full run, s | none, 13.4, 10.6 | 16.8, 11.4, 11.7 | |
| | A night with no change, s | none, 0.603, 0.452 | 0.522, 0.540, 0.469 | |
| | A night with 1% changed, s | none, 1.84, 1.45 | 1.94, 1.47, 1.60 | |
| | A night with the group of 5% changed, s | none, 1.81, 1.43 | 1.94, 1.59, 1.49 | |
| | A rescan, s | none, 9.28, 7.64 | 10.3, 8.19, 8.66 | |
| | Catalog, bytes an entry | none, 33.7, 33.7 | 33.7, 33.8, 33.7 | |

**Not measured:** 281acfa on a quiet host, commits after it, and the kinds of work listed as not measured with 3883f87.

## The comparison with 3883f87

Release 0.3.0 (36bb3a4) against 3883f87. Both were built with `./dev build`, and ran in turn, three times each with no warm-up, on an idle virtual machine of 32 AMD EPYC cores that shared its host. No run was left out.

Restores take 17 to 18% longer, a night from the log 7 to 8% longer, and a full run of 17 million tiny files has a rate 7% lower. In each of these, every run with the fixes was slower than every run of 0.3.0.
The ranges of the other backups overlap, so three runs do not settle those.

**Method.** Default settings, and a new encrypted repository in a directory on ext4. Each time is that of the whole command, after a `sync`.

- simfs: `simfs up --files 1000000 --sizes tiny`; a full backup; `simfs churn --seconds 2 --rate 5000` and a night from the log; a night with `--rescan`; a restore to an empty simfs.
- `/usr/share`, with 67,719 names and 950 MiB, read into the cache first: a full backup, a second night with no changes, and a restore to the same ext4.

Every command exited 0, and `diff -r --no-dereference` found each copy of `/usr/share` equal. The results on simfs were not judged here.

| Seconds | 0.3.0 | 3883f87 | Ratio of the medians |
|---|---|---|---|
| simfs, full | 3.65, 3.77, 3.67 | 3.71, 3.72, 3.70 | 1.01 |
| simfs, night from the log | 0.80, 0.85, 0.84 | 0.93, 0.91, 0.89 | 1.07 |
| simfs, rescan | 1.98, 2.07, 2.05 | 2.02, 2.04, 2.04 | 0.99 |
| simfs, restore | 6.26, 6.24, 6.35 | 7.40, 7.34, 7.51 | 1.18 |
| `/usr/share`, full | 1.47, 1.59, 1.58 | 1.61, 1.58, 1.61 | 1.02 |
| `/usr/share`, second night | 0.57, 0.62, 0.58 | 0.60, 0.62, 0.64 | 1.07 |
| `/usr/share`, restore | 2.19, 2.05, 2.01 | 2.40, 2.34, 2.53 | 1.17 |
| CPU of the whole sequence, with simfs's servers and the set-up, from `/proc/stat` | 128, 128, 129 | 142, 141, 143 | 1.11 |

The likely causes for restores are the [sync before names are given](bugs/restores/restore-and-lost-writes.md) and the [mark on each directory](restore-among-live-files.md). No cause was timed apart, for restores or for backups.

**The three benchmarks.** After that sequence, each run went on with three benchmarks of [Performance](../docs/performance.md), once each, as `bench/run.py NAME --scale S --no-judge`. Every backup was `complete` by Sheaf's own audit.

| Benchmark | Figure | 0.3.0 | 3883f87 | Ratio of the medians |
|---|---|---|---|---|
| `rate_tiny --scale 0.85` | Million files a second | 1.366, 1.300, 1.353 | 1.274, 1.255, 1.238 | 0.93 |
| | CPU s a GB | 111, 115, 112 | 116, 119, 119 | 1.06 |
| `rate_real --scale 0.6` | GB/s | 3.92, 4.80, 4.98 | 4.29, 4.89, 4.54 | 0.95 |
| | CPU s a GB | 5.27, 3.42, 3.46 | 4.30, 3.37, 3.43 | 0.99 |
| `full --scale 0.5` | The full run, s | 9.83, 10.0, 10.0 | 10.1, 10.0, 10.3 | 1.01 |
| | A night with no change, s | 0.43, 0.44, 0.52 | 0.45, 0.40, 0.45 | 1.02 |
| | A night with 1% changed, s | 1.13, 1.19, 1.20 | 1.27, 1.28, 1.30 | 1.08 |
| | A night with the group of 5% changed, s | 1.25, 1.39, 1.43 | 1.28, 1.23, 1.35 | 0.92 |
| | A rescan, s | 7.17, 6.76, 7.01 | 7.35, 6.63, 7.06 | 1.01 |

The first `rate_real` of each build was its slowest, and took the most CPU. Its spread is wider than the difference between the builds.

**Not measured:** S3, a disk with slow flushes, files young enough to be read twice, a source that changes during the run, the first nights on a repository that 0.3.0 wrote, restores of large files, the other benchmarks, and commits after 3883f87.

## The comparison with 5be8783

The same sequence, on another such machine, with 0.3.0 against 5be8783, which has fewer of the fixes. Median (range) of three runs.

| Seconds | 0.3.0 | 5be8783 | Ratio of the medians |
|---|---|---|---|
| simfs, full | 3.68 (3.63–3.72) | 3.82 (3.62–3.90) | 1.04 |
| simfs, night from the log | 0.88 (0.84–0.88) | 0.89 (0.89–0.93) | 1.01 |
| simfs, rescan | 2.05 (2.04–2.16) | 2.01 (2.00–2.01) | 0.98 |
| simfs, restore | 6.39 (6.31–6.39) | 6.94 (6.86–7.25) | 1.09 |
| `/usr/share`, full | 1.62 (1.61–1.63) | 1.71 (1.71–1.71) | 1.06 |
| `/usr/share`, second night | 0.60 (0.60–0.66) | 0.67 (0.62–0.68) | 1.10 |
| `/usr/share`, restore | 2.19 (2.15–2.20) | 2.47 (2.38–2.53) | 1.13 |
| CPU of the whole sequence | 163 (160–163) | 175 (173–180) | 1.07 |

5be8783 and 3883f87 did not take turns on one machine, so only their ratios to 0.3.0 can be compared.

## The comparison with 25c938b

Release 0.3.0 (36bb3a4) against 25c938b. Both were built with `./dev build`, and ran in turn, three times each with no warm-up, on an idle virtual machine of 32 AMD EPYC cores that shared its host. No run was left out. Only the sequence was repeated, not the three benchmarks of the headline figures.

A restore to simfs takes 16% longer, the second night of `/usr/share` 9% longer, and the whole sequence 10% more CPU. In each of these, every run with the fixes was worse than every run of 0.3.0.
The ranges of the other backups, and of the restore of `/usr/share`, overlap, so three runs do not settle those.

**Method.** The sequence above, on simfs and on `/usr/share` (67,719 names and 950 MiB again). The script was written anew from that description. Each timed command had `--json`, and `/usr/share` had a repository of its own.

Every command exited 0, every backup and restore was `complete` by Sheaf's own audit, and `diff -r --no-dereference` found each copy of `/usr/share` equal. The results on simfs were not judged here.

| Seconds | 0.3.0 | 25c938b | Medians | Ratio of the medians |
|---|---|---|---|---|
| simfs, full | 3.586, 3.814, 3.871 | 3.661, 3.857, 3.842 | 3.814, 3.842 | 1.01 |
| simfs, night from the log | 0.833, 0.906, 0.889 | 0.936, 1.070, 0.884 | 0.889, 0.936 | 1.05 |
| simfs, rescan | 2.010, 2.116, 2.044 | 2.038, 2.087, 2.053 | 2.044, 2.053 | 1.00 |
| simfs, restore | 6.168, 6.568, 6.558 | 7.625, 7.669, 7.615 | 6.558, 7.625 | 1.16 |
| `/usr/share`, full | 1.451, 1.662, 1.856 | 1.721, 1.808, 1.784 | 1.662, 1.784 | 1.07 |
| `/usr/share`, second night | 0.552, 0.618, 0.628 | 0.649, 0.672, 0.753 | 0.618, 0.672 | 1.09 |
| `/usr/share`, restore | 1.993, 2.356, 2.445 | 2.446, 2.817, 2.412 | 2.356, 2.446 | 1.04 |
| CPU of the whole sequence, with simfs's servers and the set-up, from `/proc/stat` | 124, 137, 139 | 146, 156, 151 | 137, 151 | 1.10 |

The runs spread more than those with 3883f87. The first of 0.3.0 was its fastest in every row, and its restores of `/usr/share` span 23%, so that row's 1.04 does not show a gain on the earlier 1.17. In the second run of 25c938b the cores waited 9.4 s for the host's, against 2.0 s at most in the others.

25c938b and 3883f87 did not take turns on one machine, so only their ratios to 0.3.0 can be compared.

**Not measured:** `rate_tiny`, `rate_real` and `full`. Those ran with 3883f87, with d282285, which gives the headline figures, and on a busy host with 281acfa. Nor was anything else measured that is listed as not measured above, but for the commits up to 25c938b.
