# A long rescan lacks a name of its time (open)

**Found by** `EqualNights.AmongGapsInTheLog`, which prints seed 20021510: one of about 20,000 new seeds. 20,000 each of the other two tests of `EqualNights` and of `Closing.Each*` passed.

**What is known.** The sixth stormy night is `complete`, and is dated by the earlier evening on which its rescan began. It lacks one name that the tree had on that evening. It was not traced, so it is not
known whether the object still lived, whether an older snapshot has it, or whether the test's model is at fault.

**Test:** `EqualNights.ALongRescanAmongGapsHasEveryNameOfItsTime` expects exactly this failure.
