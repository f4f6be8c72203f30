# Holds that were not placed, or came back

**Found.** A tester of upkeep. A restore from format 1 held nothing. A repair brought back a hold that was being
released. Two late holds vouched for each other on a pruned snapshot.

**Cause.** 0.2.0 cannot read a hold. The twin was removed only once. Any other hold counted as proof.

**Fix.** In format 1 only the hold's twin is written, which 0.2.0 never lists. `check` at first called that a loss, as a
tester of the fixes showed. A release removes the pair twice. A hold that finds a tombstone always withdraws; a run then
goes on if another hold stands.

**What did not work, and what is left.** Trusting a hold that was there before fails too, since that one may be about to
withdraw.

**Cost.** A snapshot that has a tombstone, and is kept only by a hold that raced with it, takes no further hold.

**Tests.** `test_a_run_holds_its_snapshot_in_the_old_format_too`, and the tests of `Hold`.
