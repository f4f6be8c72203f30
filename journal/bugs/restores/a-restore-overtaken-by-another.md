# A stopped restore ended with a mix of two days

What this says of overwriting has been replaced by [two rules](../../overwrite-covers-originals.md).

**Found by** a tester of the operator's tools, who stopped the restore of Tuesday, restored Monday, and resumed Tuesday. It was `complete`, with 1,169 of 3,000 files from Monday.

**Cause.** Checkpoints vouch for files that are done, and a resumed run looks only for their names.

**Fix.** The resumed run mends the files in [its second pass](a-restore-that-stood-still.md), and reports the times of new directories that the other has finished as `inexact`.

**What was undone.** At first the other restore left a note in the scratch, and the stopped one started anew. A tester of that fix fetched one unrelated file. The new run took the mounts as they then were, and so wrote beneath one that was missing.

**Left.** A run that is at work, that `join` finishes, or that has neither `--overwrite if-changed` nor `always` makes no second pass for this.

**Test.** `test_a_stopped_restore_mends_what_that_of_another_snapshot_has_replaced` failed before.
