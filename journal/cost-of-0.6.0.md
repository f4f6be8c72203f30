# What the fixes of 0.6.0 cost

0.5.0 (b7fa57a1) and df2cfdf3 ran in turn, three times each, on 32 cores of a shared AMD EPYC host, with default settings and an encrypted directory repository.
The local tree was a copy of `/usr/include` and `/usr/share` (95,674 entries), three seconds old; before its night every hundredth file was touched.
simfs had a million tiny files, and two seconds of churn before its night. Each restore was compared with its source, by `diff -r` or `simfs diff`, and was equal.

| Seconds | 0.5.0 | df2cfdf3 |
|---|---|---|
| Local, full | 1.37, 1.50, 1.55 | 3.01, 2.61, 2.56 |
| Local, night | 0.75, 0.86, 0.98 | 1.24, 0.93, 1.02 |
| Local, restore | 2.87, 2.54, 3.03 | 2.97, 2.64, 2.78 |
| simfs, full | 3.54, 3.53, 3.71 | 3.72, 3.61, 3.69 |
| simfs, night | 0.19, 0.18, 0.22 | 0.23, 0.22, 0.24 |
| simfs, restore | 20.88, 12.43, 13.33 | 13.81, 12.61, 12.52 |

The host was crowded during the first pair.

The local full backup takes 1.7 times as long. All of its files were young, and a young file is now [read from the disk twice](bugs/filesystems/a-second-reading-that-came-from-the-first.md).
That is the likely cause; no fix was timed by itself.

## With the later fixes

The same trial was written anew for f6dab1c0, with one more step: every hundredth restored file was cut short, and `restore --overwrite if-changed` mended the tree. All comparisons were equal.

| Seconds | 0.5.0 | f6dab1c0 |
|---|---|---|
| Local, full | 1.49, 1.47, 1.71 | 1.51, 1.88, 1.72 |
| Local, night | 0.86, 1.25, 1.28 | 1.05, 1.05, 1.38 |
| Local, restore | 3.09, 3.55, 3.73 | 3.33, 3.48, 4.06 |
| Local, repair | 4.11, 4.22, 3.95 | 5.60, 5.62, 6.23 |
| simfs, full | 3.66, 3.69, 3.66 | 3.62, 3.59, 3.64 |
| simfs, night | 0.86, 0.97, 0.92 | 0.88, 0.95, 1.03 |
| simfs, restore | 13.42, 12.56, 12.99 | 13.28, 12.39, 12.86 |

A repair takes 1.4 times as long, probably for [the census](the-census.md). The slower full backup of the first trial did not come again, and nobody has traced why.
The two trials' nights on simfs differ for both releases, so compare within a table only. Not timed: S3, a cluster, upkeep, and Lustre without `OPEN`, which now checks every file each night.

## With all fixes

The same trial for f45050e9, with two more steps on the local repository: `check --read-data`, and `erase --everywhere` of the copy of `/usr/include` (28,239 entries). Every command exited with 0, and all comparisons were equal.

| Seconds | 0.5.0 | f45050e9 | Ratio of the medians |
|---|---|---|---|
| Local, full | 1.39, 1.72, 1.36 | 2.72, 2.54, 2.49 | 1.8 |
| Local, night | 0.72, 1.09, 1.09 | 1.67, 1.45, 1.46 | 1.3 |
| Local, restore | 2.62, 2.85, 2.62 | 3.06, 2.68, 2.77 | 1.06 |
| Local, repair | 4.19, 4.42, 4.04 | 6.15, 5.99, 5.98 | 1.4 |
| Local, check | 0.61, 0.70, 0.63 | 0.73, 0.70, 0.72 | 1.15 |
| Local, erase | 0.73, 0.72, 0.67 | 1.66, 1.60, 1.94 | 2.3 |
| simfs, full | 3.65, 3.78, 3.62 | 3.81, 3.77, 3.80 | 1.04 |
| simfs, night | 0.83, 0.89, 0.92 | 1.03, 0.87, 0.85 | 0.99 |
| simfs, restore | 13.45, 12.49, 12.42 | 13.45, 12.97, 12.97 | 1.04 |

The slower local full backup of the first trial is back, with files that were three seconds old again. The erasure's cost is probably [the search for equal files](bugs/erasing/erasing-missed-equal-small-files.md). Neither was traced.
