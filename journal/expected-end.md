# When will the run end?

**The problem.** The progress line had counts and rates, and no total, so nobody could tell whether a night would end by morning.

## Where a total can come from

| | Verdict |
|---|---|
| Count the tree first, as restic does | No. On a parallel filesystem the counting is most of the work. |
| Ask the filesystem for its inodes in use | No. A source is often a part of one, and excludes take out more. |
| The open tasks | No. One task may stand for a file or for half of the tree. |
| **The last snapshot's files and bytes, and the last such run's history** | Kept. A first run then has no total, and says only what it has done. |

A file is counted as 64 KiB of reading. That is a guess, and matters only where the mix of sizes changes along the walk.

## What each change gained

`bench/outlook.py --files 600000 --max-ops 30000 --rate 500`: tiny files, half of the directories on one server, under churn. The figure is the expected end
less the true one, as a share of the run, over all progress lines from a third of the way on. The cap keeps the pace steady, since the 32 cores had a load of 70 to 140. One run each.

| | Full run | Night from the log | Restore |
|---|---|---|---|
| The phases after the walk take as long as last time¹ | -35 to -17% | -19 to -14% | -3 to +82% |
| They take the same *part* as last time | -5 to +26% | +2 to +16% | +1 to +110% |
| And the rate leaves out the phase's first quarter | -5 to +10% | +6 to +25% | -9 to -2% |

¹ With 3 million files and no cap; the machine was half as fast for that run as for the one before.

The restore's error was no fault of the model. Counters move only with checkpoints, so for the first seconds of a phase the clock runs and they do not, and a rate taken from the phase's start is far too low.

## What it does not do

- A night from the log is expected to take as long as the last one. That is wrong after an unusual day. The number of changed objects is known once the log is read, and would be the better measure. The nights above lasted 5 s, so whole seconds are much of their error.
- A restore has no end while it makes directories, nor in its last phases: 43 of its 63 lines had one.
- A snapshot's bytes count holes, so a tree of large sparse files ends sooner than expected.

`status` has no rate of its own to go by, and sampling one would take it several checkpoints. So the driving command leaves its estimate in the ledger every 10 s.
