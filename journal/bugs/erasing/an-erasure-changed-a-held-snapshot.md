# An erasure changed a snapshot whose hold had been confirmed

**Found by** a tester with a slow store, and no fault.

**How it showed.** `hold` exited with 0 while an erasure listed its editions. Seconds later the held snapshot had lost the files, and the receipt named no hold.

**Cause.** The erasure read the holds once for all snapshots. A hold looked only for an edition that was already listed.

**Fix.** Each writes first, and then looks for the other, through [the ballots](../../the-store-chooses-a-manifest.md). An erasure lists the holds after it has stored its ballot, and votes only if there is none. A hold that finds a ballot for a later edition casts a higher one for nobody. If that shows a chosen edition, the hold is withdrawn and the command fails.

| Other option | Why not |
|---|---|
| Refuse a hold once the seat is called | A call stays when the erasure has yielded or is lost, so the snapshot could never be held again. |
| Let the hold list the chosen edition | A backup may be building on the earlier one. |

A restore that meets a chosen edition without an entry warns and goes on, so that a stopped erasure does not hold it up. As beside a `forget`, it does not wait for listings that lag. `hold` does.

**A tester of the fix** found three more.
- Such a restore had withdrawn its hold, so the night's `forget` took its snapshot. It now keeps it, and the erasure's repetition leaves that snapshot.
- With listings that lag, both still won. A rival waited only before its ballot, and the first voter's last look missed that. A rival that may be outbidding a ballot under way now waits two lags after its own: one for the other to see it, and one to see the other's vote. It does so once, since two rivals would otherwise outbid each other for ever.
- A hold on an edition that lacked its twin kept the repetition from adding that, and `check` then failed.

With the same lag, an undisturbed `erase` missed its own finished receipt in the listing, and said that it had been stopped. It now waits for that (`test_a_receipt_that_is_listed_late_is_waited_for`).

**[A limit](../../limits-without-a-fix.md).** An erasure can overlook the hold of a restore that began within the lag. That restore fails after the next prune, and can be repeated. `Erase.SeesTheHoldOfARestoreThatHasJustBegun` is expected to fail.

**Cost.** Two requests for each hold, and one listing for each edition. On S3, a hold or a new lead that meets a ballot waits 30 s more, and 90 s if that has no vote yet.

**Tests.** `Erase.LeavesWhatAHoldAtAnyOfItsCallsHasPromised`, `Erase.ThatHasStoppedBeforeAnEntryHoldsUpNoRestore`, the two after it, and `simulate late-hold`.
