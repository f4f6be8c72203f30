# A second backup for what the sweep finds

**The problem.** In 0.7.0 a night whose [sweep](the-sweep-beside-the-night.md) had findings left went back to its tables from before the seal. Testers found [six faults](bugs/changing-trees/a-night-that-went-back.md) in that and in the long wait before it. The journal had said that going back "needs no new rule". It needed one for every counter, check and saved file.

The first three rows were measured with trial patches, three runs each, under churn.

| Design | Lines | A night, in floors | Why not, or why |
|---|---|---|---|
| 0.7.0: go back | | 1.31 (1.29 to 1.32) | |
| Wait and review before the late records | +44 −113 | 1.78 (1.77 to 1.82) | 20 s of work on the catalog follow the sweep, against a floor of 40 s. A deadline in the sweep left 20 of 20 moved files pending. |
| The same, but follow once before the wait | 8 more | 1.72 (1.72 to 1.75) | A stop in the wait, or a dead data server, still cost a night. |
| Keep going back, and mend each hole | about +80 | Not built | It needs a list of counters that is kept by hand, and can trade a sealed catalog for an incomplete one. |
| Seal early, wait, check, publish; leave findings to the next night | +26 −82 | Not measured; about 1.35 by reasoning | A miss waits a day, under `complete`. |
| **That, and the next run follows at once** | | The same without a miss | Chosen. The second run is an ordinary night whose share is a stage, so it has no rules of its own. |

**What the second run is given.** The snapshot names stretches, and not the findings. A table of findings would spare the second sweep of those stretches, each a thousandth of the tree. But it would hold names' hashes that erasures must know of, and an older release that passed over it would take the stretches for checked. As it is, such a release only finds them due.

**The first snapshot stays `complete`.** Its proof, `log`, never covered unlogged changes. To mark it unproved would take a second audit, and would put each of the day's deleted files into `~lost`. So where no second run follows, the exit code tells, and the verdict does not.
