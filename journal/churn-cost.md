# What churn costs a full run

**The problem.** The aim is 10% for 5,000 changes a second. With 6 million files the baseline took 1.4 to 1.6 times as long, and a later build 2.56 times.

All runs had `tiny` files, 16 metadata servers and the default walkers. They had top priority on a 32-core machine that was shared, at a load of 70 to 140,
so equal runs differ by a fifth and more.

## The profile

A line for each stage, with 6 million files, at 8f6c0b9. One run each.

| Seconds | Quiet | Churn |
|---|---|---|
| Walking | 5.3, in 2 stages | 8.2, in 15 |
| Merging, and linked files | 1.4 | 1.5 |
| Catching up | 0 | 2.8, in 25 stages, of which 9 only merged |
| Sealing | 0.7 | 0.8 |

We had suspected the audit of reachability, which costs the same in both. The regression was in [the rounds](rounds.md). Spreading ended when 200,000
directories waited, which never happens in a tree of 600,000, since leaves do not wait. So it took all ten rounds, and the largest directory was listed last, alone.

## Attempts

Each builds on those above it. Seconds under churn, for each run.

| Attempt | Commit | 6 million | 20 million |
|---|---|---|---|
| Before | efe9376 | 11.5, 14.0, 15.0 | 29.4 |
| [Fewer reads of the catalog](catch-up-requests.md) | 8f6c0b9 | 11.2, 13.8 | |
| Put nothing off in a round's first two seconds | 550fccb, undone in 341fd14 | 14.0 | |
| Stop spreading near the leaves | 550fccb | 11.4 | |
| Merge all that is due in one stage | a678bc2 | 9.9, 11.0 | 22.8 |
| Stop at 5,000 directories, unless the walk proves long | d07c65d | 8.7, 12.2 | 21.0 |
| **All that, and outlines** | 2ea723f | 9.0, 10.6, 12.4 | 21.3, 22.4, 24.4 |
| The same build, quiet | | 6.8, 7.0, 7.6 | 18.9, 19.7, 21.9 |

The two seconds saved no time, and a test showed a moving subtree read twice.

## What limits it

The aim is missed: the medians give 1.14 with 20 million files, and 1.5 with 6 million.

- **The churn's own CPU.** With no backup running, simfs and its churn tool take 3.0 cores of the 32. Beside a backup of 20 million files they take 32 to 46 CPU seconds
  more than in a quiet run, which is 5 to 7% of what the machine has in that time.
- **Stages.** Each costs 20 to 50 ms for its commits, and a round of the walk some tenths of a second more until all walkers are busy. Churn adds about 30, whatever the size.
- **The refresh** reads both tables once, since a fifth of the changes are scattered: 1.0 to 1.5 s of the 22.
- This churn moves a tenth of the tree several times a second. One such move during the first rounds leaves that subtree to a tail of further rounds.
