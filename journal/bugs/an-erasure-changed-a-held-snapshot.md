# An erasure changed a snapshot whose hold had been confirmed

**Found by** a tester with a slow store, and no fault.

**How it showed.** `hold` exited with 0 while an erasure listed its editions. Seconds later the held snapshot had lost the files, and the receipt named no hold.

**Cause.** The erasure read the holds once for all snapshots. A hold looked only for an edition that was already listed.

**Fix.** Each writes first, and then looks for the other, through [the ballots](../the-store-chooses-a-manifest.md). An erasure lists the holds after it has stored its ballot, and votes only if there is none. A hold that finds a ballot for a later edition casts a higher one for nobody. If that shows a chosen edition, the hold is withdrawn and the command fails.

| Other option | Why not |
|---|---|
| Refuse a hold once the seat is called | A call stays when the erasure has yielded or is lost, so the snapshot could never be held again. |
| Let the hold list the chosen edition | A backup may be building on the earlier one. |

A restore that meets a chosen edition without an entry warns and goes on, so that a stopped erasure does not hold it up. As beside a `forget`, it does not wait for listings that lag. `hold` does.

**Cost.** Two requests for each hold, and one listing for each edition. On S3, a hold that meets a ballot waits 30 s more.

**Tests.** `Erase.LeavesWhatAHoldAtAnyOfItsCallsHasPromised`, `Erase.ThatHasStoppedBeforeAnEntryHoldsUpNoRestore` and `simulate late-hold`.
