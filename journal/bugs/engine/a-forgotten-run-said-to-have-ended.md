# A run that the ledger had forgotten was said to have ended

**Found by** `simulate old-ledger` and `late-publisher`, in 2 of 3,000 seeds, once a job's failure needed a cause in the simulator's own record.

**How it showed.** After the ledger had gone back, a job exited with "the run has ended, and another has taken its place". The run was open, and the same command would have gone on with it.

**Cause.** Another run in the ledger counted as a later one unless its serial was smaller. But a ledger that was emptied counts anew, and the record with which `rebuild-ledger` forgets a run has that run's serial.

**Fix.** A later run names the last eight before it. The serial decides only beyond those (`engine/election.cpp`).

**Test.** `JobTest.AJobTellsALedgerThatHasForgottenItsRunFromALaterRun`.
