# A run that paused after its last checks was `complete` over a loss

**Found by** the author of [the checks after a pause](a-night-that-went-back.md), from the code. Neither case had been tried on real processes.

| Case | Cause | Fix |
|---|---|---|
| The run had begun to wind down, or was ended by `abort --keep`. | It found the loss. But past `~lost` and the fold it cannot audit again, and to start over would drop the night's files. So it did nothing. | It lists the root as `damaged`, which is an error (`seal/late_loss.h`). The next night finds the files, and stores them again. |
| A lead was frozen, and went on without being replaced. | Only a new lead looked again. | So does one whose stage has taken over ten minutes, from the check of the packs on. It does so once, since a slow stage must not send a run round for ever. |

**Cost.** None for a night whose last stages take less than ten minutes each. Any other looks once more for the objects that it needs.

**Left.** The projects keep their grades in such a snapshot.

## After the last stage

A run whose last stage the ledger had taken only published when it was resumed. Its manifest is stored by then, and a frozen lead may still publish it, so the run cannot go back. But the store already chooses [one of several manifests](../../the-store-chooses-a-manifest.md), and the command reports the one that is listed. So a lead that is new, or was frozen, looks again before it publishes. If a `complete` run has lost contents or segments, or more damage is reported, it offers a second manifest: the first, with the root listed as `damaged` (`snapshotAfterPause`).

| Not taken | Why |
|---|---|
| Open the run again in the ledger | Prune, erase and `abort` rely on a decided run staying so. |
| Fail, and ask for `abort` | That loses the night's files, and the timer's next night. |

It costs nothing unless the lead has changed or stood still. If the first manifest has had a vote, the store must choose it: any other command would publish it too. That snapshot was published before the pause, and its loss is as that of any older one.

**Tests.** `FaultAtEachStep.ALeadThatWasFrozen*`, `ARunThatWindsDown*` and `ARunThatIsAborted*` lose a run's own packs or older ones, or report damage, at each of five stages and just before the publication.
