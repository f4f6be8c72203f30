# A new lead missed a commit that the ledger had lost

**Found by** one of 38,000 seeds of `simulate old-ledger`.

**How it showed.** After an outage the ledger lost two writes. The backup then missed a checkpoint, and began anew without what it had acknowledged.

**Cause.** A lead lets jobs remove what their commits have replaced only if its resume points have all the commits that it has heard of. A new lead dropped what it heard while it was still reading the stage. So a job removed the checkpoint that the ledger and both points named.

**Fix.** The lead keeps those commits for its scheduler, and lets nothing be removed before that has them.

**Test.** `Simulator.ANewLeadHearsOfACommitThatTheLedgerHasLost` replays that seed. Any new request deals the seeds anew, and then only a wide sweep finds the scene.
