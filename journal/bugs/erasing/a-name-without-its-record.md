# `erase` refused to run while another source's first backup opened

**Found by** storm 9104: "the ledger cannot show that no backup is open", with exit code 1. Its record is lost, and the cause is from reading.

**Cause.** A run's name goes into `run-names` before its first record is written, and a name without a record means that the ledger has lost one. So between the two writes, every `erase` was refused, and `prune` took less. After a kill there, that lasted until the next run of the name. Each name is new again after `rebuild-ledger`, which is why a storm meets it.

**Fix.** The name first gets a record without an id, which stands for no run. 0.7.0 takes it for another release's run that was given up.

| Option | Why not |
|---|---|
| Wait, and look again | It does not help after a kill. |
| Note the name after the run is open | A run could work while nothing names it. |
| A key that says "about to open" | If that outlives a kill, it excuses a record that is lost later. |

A name that an earlier release has left so still needs its next run, or `rebuild-ledger`.

**Cost.** One more write to the ledger, once for each name.

**Test.** `OpenOrResume.TheLedgerIsCertainAtEachStepOfANamesFirstRun`, which failed before.
