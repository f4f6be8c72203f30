# The fault simulator

Tests on real processes reach a few dozen interleavings a minute, and a failure among them does not come back. All of
the engine's time, randomness and waiting go through fibers, so the same code can run on a simulated clock instead:
a seed costs tens of milliseconds.

## Choices

- **No seam in the engine.** The four planted bugs are put in from outside, by a store that skips its sync, a ledger
  that ignores the expected version, and a monitor that rewrites a stolen checkpoint or hides spawned shards.
- **Attempts, not just entries.** Work that is lost and done again gives the same snapshot, so comparing results can't
  show that an acknowledged entry was lost. In `tally` each attempt stores a random number, and the monitor reads every
  checkpoint as it is committed. Of the first 31 seeds that failed without fencing, this caught 19.
- **A few kinds of fault for each seed**, and strikes at the moment that a swap lands.
- **Old jobs live on** into the next run, and a request outlives the process that sent it.

## What it found

Most bugs were where two parts meet, and some took tens of thousands of seeds:

| Bug | Seeds | Fix |
|---|---|---|
| A snapshot was reported, and then lost in a power cut: a new lead took a listed but unsynced entry as written | 1 in 1,000 | What a store lists is durable ([directory-store.md](directory-store.md)) |
| Prune removed the first stage of a run between its put and the swap that opens the run | 1 in 4,000 | A run stores nothing before it is open |
| A lead read an abort in one fiber, and committed its next stage from the abort's version in another | 1 in over 20,000 | No commit follows a record that has ended |
| A lead woke after its run had ended, missed the mark that stops it, and cleared the change logs under the next run, which had to rescan | 1 in over 30,000 | It also looks whether its snapshot is published |
| A shard merged segments that its walkers had reported but that were not uploaded yet, and the job failed | 3 in over 32,000 | Only segments of the last checkpoint are merged |

## Where the simulator was wrong

- A killed process's fibers threw `Cancelled` before they had been cancelled. `parallelFor` then returned as if all were
  done, and prune crashed on a missing cursor in 2 seeds of 20,000. They now wait for the real cancellation.
- The filesystem was changed on a walker's fiber, and so stamped with that machine's skewed clock. Half of all seeds
  seemed to store stale attributes.
- Files were held open for writing before the first registration with the logs, which only a rescan can notice. The
  workload now opens them after the first snapshot.
- A run ended with one file fewer than had been acknowledged (173008088, 1 in 20,000). A lead was cut off, and others finished its stage and removed the shard's key. Its own job then
  committed that shard anew, and it told of that before it learned that it was deposed. Nothing reads such a commit, and the others had done the same task without reading a file. So only
  a line of progress was too high. The check now allows for just the files in commits that came after their stage. Asking the ledger before each notice would cost a read for each checkpoint.
- A snapshot stayed with no reason that the model knew (175003896). It was the last to have a project saved that a cut night had kept as `name~id`. The model left out all projects that are gone.
  `forget` followed its rule, and the snapshot may indeed hold that project's last whole copy, so the model now allows it.

Seeds are no regression tests: any change to the code moves the interleavings, and the seed of the third bug passed on
a tree some minutes newer without the fix. The fix was checked on the tree that had failed.

## Short nights among faults

`nights` now also draws full runs, runs that are closed early, and a held restore beside forget and prune. A short night of a still tree must keep each name that the
last snapshot had. In 2 of 12,000 seeds one from the log dropped the live name of a file with hard links. `ShortNightNames.*` draws only such nights, and showed it in about
one seed of 70. The fix for the links of cut rescans was made at the same time, and the code that has it passes 4,000 of those seeds. The simulator's own first 37 failures
were its oracle's, which counted short nights towards `--keep-last`.

## The copy, the upgrade, drills and excludes

`nights` now draws these beside the backups, forget and prune. The copy has a store and a ledger of its own, under the same faults. The upgrade starts from the repository that
0.2.0 really wrote, whose snapshots must then outlast every prune and copy. Excludes also change between nights. A drill does not compare with the source, which it could open only by name.

The oracle for retention had let any short night go but the newest, and any stay for ever. `tests/sim/retention.cpp` now says of each snapshot whether it must stay, must go, or may do either since
a clock fell back or the newest was published meanwhile. The seeds in CI rose from 300 to 400 for `tally`, so that 300 still have a driver, and from 60 to 120 for `nights`.

The fault records can hold only the counts that a run prints. `test_acknowledged.py` checks the entries behind them: after each crash a copy of the repository publishes the open run
without its source, and must have as many files as were acknowledged, with their bytes, and all that it had after the crash before.

Sweeps of new seeds: 4,000 each of `tally` and `nights` before these changes, and 40,000 of `nights` after. One failed, 9223412, by the oracle's fault: after the upgrade it took
another source's snapshot for the last night's. With `keepWhatShortNightsLack` taken out, 1 of the first 1,000 seeds fails.

## A prune that never met the pull

`nights` started a pull and the copy's prune each at a time of its own within 10 s, and counted the prune as seen. But both take far less. A planted bug, by which prune takes the open pull for given up, failed none of 200 seeds.
Starting both within 0.3 s found it in 2. The prune now waits until the pull has stored a segment, which finds it in 17. Without the bug, 1,500 new seeds passed. An event's count shows that it happened; only a planted bug shows that it mattered.

## Planted bugs

`--plant` puts in a bug for the simulator to find:

| Bug | `tally` seeds that fail, of the first 1,000 |
|---|---|
| `ack-before-sync` | 792 |
| `no-fencing` | 28 |
| `steal-drops-task` | 729 |
| `phase-ends-early` | 220 |
| `list-loses-segment` | 263 |

`bundle-without-rows-goes` makes a prune delete what another has just written. It fails 7 of the first 400 seeds of `nights`.
