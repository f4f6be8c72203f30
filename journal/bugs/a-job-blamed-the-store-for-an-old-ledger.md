# A job blamed the store when the ledger had gone back

**Open. Found by** `simulate late-publisher`, in 1 of 400 new seeds (96000385, when it was written down).

The ledger went back to a moment when the night before was still open. A job of that night, which had been paused since, read its old stage, and failed with "object runs/... is missing from the store". No snapshot was harmed, but the message should name the ledger and `rebuild-ledger`.

**Cause,** from the trace alone: that run's objects went when it ended, and a job does not ask whether its run has a snapshot before it reports a loss. No fix was tried, and no test pins the seed, since any change to the simulator redraws it.
