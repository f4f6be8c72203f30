# What the fixes since 0.3.0 cost the main job

Release 0.3.0 (36bb3a4) against 5be8783, which has nearly all of the fixes. Both were built with `./dev build`, and ran in turn, three times each, on an idle machine of 32 cores. No run was left out.

**Method.** Default settings, and a new encrypted repository in a directory on ext4. Each time is that of the whole command, after a `sync`.

- simfs: `simfs up --files 1000000 --sizes tiny`; a full backup; `simfs churn --seconds 2 --rate 5000` and a night from the log; a night with `--rescan`; a restore to an empty simfs.
- `/usr/share`, with 67,719 names and 950 MiB, read into the cache first: a full backup, a second night with no changes, and a restore to the same ext4.

Every command exited 0, and `diff -r` found each copy of `/usr/share` equal. The results on simfs were not judged here.

| Seconds | 0.3.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| simfs, full | 3.63, 3.72, 3.68 | 3.82, 3.90, 3.62 | 1.04 |
| simfs, night from the log | 0.88, 0.88, 0.84 | 0.89, 0.89, 0.93 | 1.01 |
| simfs, rescan | 2.05, 2.16, 2.04 | 2.01, 2.01, 2.00 | 0.98 |
| simfs, restore | 6.39, 6.31, 6.39 | 6.94, 7.25, 6.86 | 1.09 |
| `/usr/share`, full | 1.62, 1.63, 1.61 | 1.71, 1.71, 1.71 | 1.06 |
| `/usr/share`, second night | 0.60, 0.66, 0.60 | 0.67, 0.68, 0.62 | 1.10 |
| `/usr/share`, restore | 2.19, 2.20, 2.15 | 2.47, 2.53, 2.38 | 1.13 |
| CPU of the whole sequence, with simfs's servers and the set-up | 163, 163, 160 | 173, 180, 175 | 1.07 |

Restores cost a tenth more. The likely causes are the [sync before names are given](restore-and-lost-writes.md) and the [mark on each directory](restore-among-live-files.md); they were not timed apart.
The ranges of the full backup of simfs and of the second night of `/usr/share` overlap, so three runs do not settle those.

**Not measured:** S3, a disk with slow flushes, files young enough to be read twice, a source that changes during the run, and the first nights on a repository that 0.3.0 wrote.
