# Short nights never finished a `--full`, if each rescan ended by confirming

**Found by** seed 3 of `ShortListNights.LeadBackToAListAndMissNoChange`, after [a few more calls](../../a-witness-for-open-rights.md) had moved its deadlines. A still tree was `incomplete` for 100 nights, in a cycle of eleven.

**Cause.** Where ids stand for paths, a long rescan ends by asking its directories again. What `--full` must read again comes after that. The last night spent 142 of its 149 calls on asking, and 7 did not reach the file that was left.
That night had read no byte and had as much pending as the one before. So it counted as in vain, and the next began a new rescan, which ended in the same way.

**Fix.** A night that has confirmed a directory has gained. If `--full` is still unfinished then, the rescan stays open, and the next night is free for it (`night/look.cpp`).

**A wrong guess** was that the new calls themselves no longer fitted a night.

**Test.** That seed. It failed without the fix, and 400 seeds pass with it.
