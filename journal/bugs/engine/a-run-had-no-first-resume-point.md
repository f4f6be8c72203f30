# A run was announced before it had a resume point

**Found by** `simulate lost-ledger`, in 21 of 9,750 seeds. The check was then eased, and still failed in one of 10,000.

**How it showed.** If the ledger was lost in a backup's first moments, the same command began another run.

**Cause.** The lead stored the first point, after it had planned the first stage.

**Fix.** The command stores one before `openOrResume` returns. The simulator's excuse is gone.

**Cost.** One small object and two listings for each backup. At first the command also stored an empty plan, and failed if the store sat on that key. Now it turns to a new key after 10 s.

**Tests.** `OpenOrResume.ARunOutlivesItsLedgerFromTheFirstMoment`, `simulate lost-ledger`.
