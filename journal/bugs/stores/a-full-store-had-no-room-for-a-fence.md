# A prune on a full store left a run that could still publish

**Known from** the reasoning in [the fix that brought fences](../engine/a-dead-run-came-back.md). It takes a store that refuses even empty objects, a prune that stops between a deletion and its next try at the fence, and a ledger that is put back then.

**How it showed.** A test killed the prune at each call, and revived the run. At call 78 the run published a `complete` snapshot whose bundle was gone. The test's store removes the keys of a request backwards, since in the order of their keys the manifest would go before the bundles. S3 and a directory promise no order. With such a prune, `simulate revived-run` failed 38 of 1,000 seeds.

**Cause.** Without a fence, nothing in the store said that the run was dead. Prune only asked the ledger again before each deletion.

**Fix.** A deletion needs no room, so it is the fence. Before all else, prune removes the run's plans under `runs/` and the twins of its manifests. Then it goes on as after a fence: it waits for the listings, and reads the ledger and the ballots again. The run writes first and looks afterwards, so one of the two sees the other.

| Who | Looks for | Without that look, of 1,000 seeds |
|---|---|---|
| A lead that has stored its next plan | The plan before | 10 failed |
| A lead that has stored its ballot | Its plan | 8 failed |
| A backup's lead that has only the run's record | The manifest's twin. If that has gone, it writes the fence itself, so that the next command ends the run. | The test above fails. |

Other kinds of run publish nothing without their plan. Prune still writes the real fence once there is room. It no longer asks the ledger before each deletion.

**Other options.**

- Remove the manifests themselves, as first planned. Unlike a fence, that destroys something. Each deletion makes room, so the run can publish between two of them and then lose its manifest. Without its twin a snapshot is whole, and `check --repair` writes that again.
- Always require the twin before a vote. Then one lost object would cost a night.
- Delete no contents without a fence. A bucket that an aborted copy has filled could then never be freed.
- Let each run store a token as it opens, whose absence is its fence. That is exact too, but a new kind of object, and the plan already is one.

**Wrong guesses.** The first plan also had a publisher read its manifest back after the ballot. It did that already, and it does not help while bundles can go first. Then the look at the commit seemed needless, since 1,000 seeds passed without it. The simulated ledger gave a key that it put back a new version, so a paused lead's swap failed. A restored etcd has the old version, and the workload now has that too.

**Cost.** One request for the size of an object at each stage of a run in the repository, and one for each vote. A run whose present plan is deleted under its lead now notices at the next stage, as a new lead always did. On a full bucket, prune waits 30 s more.

**Tests.** `RevivedRun.IsWholeOrNotListedWhereverAPruneOnAFullStoreWasKilled`, and `simulate revived-run`. `RevivedRun.StopsAPruneThatHadNoRoomForItsFence` revived the run at one call, and required that the prune stop. The prune need not stop any more, so `...WhereverSomebodyElseHasMadeRoom` replaces it: it revives the run at every call, and requires that whatever is listed restores, and that both outcomes occur.
