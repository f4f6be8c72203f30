# A job blamed the store when the ledger had gone back

**Found by** `simulate late-publisher`, in 1 of 400 new seeds (96000385 of release 0.6.0).

The ledger went back to a moment when the night before was still open. A job of that night read its old stage, and failed with "object runs/... is missing from the store". No snapshot was harmed.

**A wrong guess** was that the job never asked whether its run had a snapshot. It did.

**Cause.** It asked only whether it could end the run itself. In that seed the repeated command had ended the run 1.6 ms earlier, after the job's lead had last seen it open. So the job found nothing to end, and reported the loss.

**Fix.** After a loss a job asks whether its run has ended, whoever has ended it. It then reports that end, or the old ledger.

**Tests.** The seed passes on 0.6.0 with the fix. Any new stage redraws it, so `AJobThatMissesAnObjectOfItsRunAsksWhetherTheRunHasEnded` has the order of events.
