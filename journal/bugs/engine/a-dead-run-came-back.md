# A restored ledger brought back a run that a prune had taken for dead

**Found by** a tester with MinIO and etcd, who restored etcd from its snapshots.

| How it showed | Cause |
|---|---|
| A backup was aborted, a prune planned, and etcd was restored. The backup resumed and published. The prune went on, and deleted all of that `complete` snapshot's contents. | Prune fenced only the runs that the ledger did not know. For an aborted one it took the ledger's word. |
| A paused erasure woke after etcd was lost, rebuilt and restored. It listed editions that a prune had deleted, and removed the earlier entries: no snapshot restored. A killed backup likewise listed a snapshot without a manifest. | The fence was read only when the manifest was stored. A vote rested on the ledger alone. |
| Such an erasure that had lost its last stage erased nothing, and its receipt blamed holds. | No edition was taken to mean a hold. |
| etcd was restored to a moment when an earlier backup published. Every night then failed until `abort`. | The run's successor had removed its parameters, and only open runs were ended. |

**Fix.** Only the store says that a run is dead (`repository/fences.h`).

- Prune fences aborted runs too, and then settles the ballots. It also fences an aborted copy, erasure or extract that has nothing left under its own id, since those write under the ids of snapshots.
- A publisher stores its ballot, and votes for its own manifest only if that is there and its run has no fence.
- `admit` ends a live run that has a fence, and a decided one whose parameters a successor has replaced. The same command then simply starts a new run.
- An erasure without its last stage closes if the store has its finished receipt, and fails otherwise.

**A full store** may refuse even an empty object, and must still be freed. There [a deletion is the fence](../stores/a-full-store-had-no-room-for-a-fence.md).

**Other options.** A fence written by `abort` is missing when `abort` is killed, and `abort` also ends runs that have published. To let prune stop when a condemned run appears leaves a gap before each deletion.

**Wrong guess.** I first asked the ledger and then the store. A lead whose manifest had merely lost then reported damage.

**Cost.** Two requests for each snapshot or edition. Each command that writes probes once for each live run that concerns it. On S3, a prune that deletes an aborted run waits 30 s. Each such run leaves an empty object.

**Tests.** `revived_run_test.cpp`, `Publishing.AnEditionThatWasPruned...`, `Erase.ThatHasLostItsLastStageBlamesNoHold` and `simulate revived-run`.
