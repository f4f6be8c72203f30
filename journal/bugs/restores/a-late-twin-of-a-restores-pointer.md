# `check` called a repository damaged after a late write

**Found by** storm 70305, the first kind whose endpoints hold writes. Every `check` from then on exited with 1: the pointer to a restore's hold was missing, and its twin was there. No snapshot was affected.

**Cause.** It is inferred from the record, since the store was gone. Two restores of that snapshot ran while their machine's writes were held for 15 s. A write of the twin that had been given up, and made again elsewhere, presumably landed after the restore had removed both.

**Fix.** A twin alone means a loss only if [its object is still needed](../stores/twins-that-outlive-a-removal.md), and pointers were missing from that rule. One is needed while its hold is there.

**Test.** `test_restore_late_writes.py`, which also requires the loss to be told while the hold stands.
