# An old prune outlived the upgrade, and deleted all contents

**Found by** a tester of upkeep, who paused a prune of 0.4.0 while one of 0.5.0 upgraded the repository.

**How it showed.** Both exited with 0, and no object with contents was left. The old prune took the folder of joined bundles for a dead run.

**Cause.** The upgrade looked for open runs in the ledger, and a prune's run lies in some machine's cache. Old releases read `config` only as they start.

**Fix.** Released programs cannot be changed, so the upgrade breaks what they do ask.

| Option | Why, or why not |
|---|---|
| Remove the markers of old prunes | Not enough: 0.4.0 writes them only after its listing, and earlier releases have none. |
| Keep new objects where no old prune lists | It would still free what only `~lost` uses. |
| **A record among the ledger's runs that they cannot read** | Chosen, with the first. Every release lists the runs after the store, and before it takes anything for dead. |

The gate writes that record into each ledger that lacks it. That missed a ledger which `rebuild-ledger --ledger NEW` had left behind. Closing the old one too would not do: it is mostly replaced because this machine cannot reach it. So the upgrade also writes a tombstone into the store, of a snapshot that no ledger knows. Every release holds its ledger against the list of snapshots before it deletes, and then calls it stale. This release passes over that one key. The ledger's record stays, since a listing may lag.

An upgrade that was killed after it had written the config was never finished. It now adds the feature `upgraded` last, and until then each command repeats it, and no prune joins bundles.

The upgrade also used to cost an open backup its work. The backups of 0.6.0 only append to the records of 0.5.0, so they keep its revision, and its stopped runs resume. One that is at work holds the upgrade back. The feature `evidence` then shuts 0.5.0 out.

At first every kind of run kept its revision. A tester of these fixes then resumed an erasure of 0.5.0, which left out two stages that had moved, and exited with 0 over 30 files that stayed. Open erasures, extracts and restores of 0.5.0 are now refused. The record also made a new repository seem to have backups, so that a first copy into it was refused; it no longer counts there.

Open backups of 0.4.0 and older can still be published only by their own release. Giving one up leaves the ledger fit for it.

**Tests.** `Upgrade.StopsThePrunesOfOlderReleases`, `Upgrade.SurvivesAKillAtEveryStepAndRewritesNothing`, and `test_open_run_of_a_release.py` on a run that 0.5.0 has left open.
