# The night, measured for 0.7.0

Each change has its own entry and its own gain. This is their sum, on 32 idle cores: 5541187f (0.6.0) in turn with 124830a5, three runs each, with default settings. The scene is that of `./dev bench floor`, run by the script from which that was made. Its seeds were fixed, so the runs are repeats. The judge agreed with all twelve snapshots.

| | 0.6.0 | 124830a5 | Aim |
|---|---|---|---|
| Full run, floors | 1.74, 1.67, 1.64 | 1.45, 1.49, 1.48 | **1.45, missed** |
| Catalogs read; written | 7.41; 5.69 | 2.94; 5.63 | 4 read |
| Store reads | 15,105 | 14,732 | A quarter more at most |
| CPU seconds | 467 | 589 | |
| Night, floors | 3.86, 3.67, 3.73 | 1.32, 1.29, 1.32 | 1.7, and then 1.25 |
| Catalogs read; written | 4.66; 0.25 | 1.01; 0.95 | 2.2 read |
| Store reads; writes | 10,930; 1,572 | 10,678; 905 | A quarter more at most |
| CPU seconds | 86 | 227 | |

Single figures are medians.

| Seconds | Full, 0.6.0 | Full, now | Night, 0.6.0 | Night, now |
|---|---|---|---|---|
| Planning | 4.4 | 3.1 | 3.2 | 2.9 |
| Walk | 77.7 | 79.1 | | |
| Thinning and flatten | 8.9 | 9.5 | | |
| Changed objects; names | 3.5; 1.6 | Under 1.5 each | 23.9; 6.5 | 21.0; 6.3 |
| Rolling rescan | | | 45.7 | Beside the rest |
| Follow; guard; end | 2.5; 3.2; under 1.5 | Under 1.5 each | 10.6; 20.0; 5.4 | 3.2; under 1.5; 3.7 |
| Audit; twins | 5.7; 6.2 | 5.1, with the twins | 20.4 | 5.2 |
| Sums | 3.5 | 1.9, and a shorter merge | | |

**What is left.** A night's servers work for 45 s, so all else adds 7 s. The full run has 9.5 s of merging and 5 s of audit, during which the source idles. With 64 million files it took 1.71 floors in one run, of which 8.8 s were the sums. Sparing users was not yet the default then.

**What got worse.**

- CPU time rose by a quarter in the full run, and 2.6 times in the night. [The causes](wake-ups-and-idle-cores.md) were a search for slow servers before each task, and the window's small packets.
- A night writes nearly four times as many bytes of tables. We suspected the rows that it copies for later stages, but those bytes were [the errands' checkpoints](errands.md#what-a-night-wrote).

**A wrong guess that hid in the benchmark.** Its nights shift the date, which made every measured delay zero, so no window held in any earlier night of this scene ([errands](errands.md)).
