# An old trail took a colleague's file from a copy

**Found by** a tester of the operator's tools. A guest handed a file to a colleague, and was erased. The next night saved the colleague's file again, and later a vault was set up. When a second guest of that name was erased in both, the vault lost the colleague's file from every snapshot.

**Cause.** [A trail](../../trails-of-erasures.md) ends by a receipt of the same repository. A copy takes all trails and no receipts, so one that never ran that erasure kept it open for good.

**Fix** (`filter/trail.cpp`). A trail notes when the last snapshot that it searched was started. One of its ids counts only if a snapshot of that time or earlier still has it. Its stored contents count in every snapshot, since a file that is saved anew shares none.

**Not chosen.** Copying the receipts too. A copy that is behind needs the trail exactly when the origin's erasure has ended.

**Test.** `test_the_trail_of_an_earlier_erasure_takes_nothing_that_was_saved_anew_from_a_later_copy`.
