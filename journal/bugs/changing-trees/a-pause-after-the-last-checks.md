# A run that paused after its last checks was `complete` over a loss

**Found by** the author of [the checks after a pause](a-night-that-went-back.md), from the code. Neither case had been tried on real processes.

| Case | Cause | Fix |
|---|---|---|
| The run had begun to wind down, or was ended by `abort --keep`. | It found the loss. But past `~lost` and the fold it cannot audit again, and to start over would drop the night's files. So it did nothing. | It lists the root as `damaged`, which is an error (`seal/late_loss.h`). The next night finds the files, and stores them again. |
| A lead was frozen, and went on without being replaced. | Only a new lead looked again. | So does one whose stage has taken over ten minutes, from the check of the packs on. It does so once, since a slow stage must not send a run round for ever. |

**Cost.** None for a night whose last stages take less than ten minutes each. Any other looks once more for the objects that it needs.

**Left.** The projects keep their grades in such a snapshot. And a run whose last stage the ledger has taken only writes its listing when it is resumed. Its manifest is stored by then, and another process may have published it already, so there is no safe way back. That loss came after the snapshot's end time, and the next night finds it, as it does any other.

**Tests.** `FaultAtEachStep.ALeadThatWasFrozen*`, `ARunThatWindsDown*` and `ARunThatIsAborted*` lose a run's own packs or older ones, or report damage, at each of five stages.
