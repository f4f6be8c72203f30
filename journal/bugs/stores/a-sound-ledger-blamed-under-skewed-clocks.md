# A sound ledger was blamed under skewed clocks

**Found by** reading; it was a known issue of 0.5.0.

**How it showed.** A command that woke after its run had ended said that the ledger no longer knew the run, and advised `rebuild-ledger`.

**Cause.** It took the run in the ledger for an older one by its time of beginning, which a machine with a slow clock had given.

**Fix.** The ledger counts the runs of each name. The count only chooses the message: it starts again in a new ledger, so nothing is deleted by it.

**Test.** `test_a_command_that_wakes_after_its_run_does_not_blame_the_ledger`.
