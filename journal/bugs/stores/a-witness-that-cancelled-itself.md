# A witness that cancelled itself

**Found by** ten runs of a test under load. In one, a write that stood still was not given up within 60 s, where the others took 17.

**Cause.** After 15 s such a write sends a *witness*: an upload of the same size, which shows that the store takes others. Its part was answered promptly, so the rule for overtaken requests sent the stuck write again. That ended the attempt that owned the witness, and cancelled it if its last step, the abort, was still out. The next witness came after twice the time, and could meet the same end. The more slowly a store aborts uploads, the surer that was. It cost time and left an empty upload open, but no data.

**Fix.** The witness belongs to the call, and outlasts its attempts.

**Test.** `test_an_upload_is_not_aborted_while_a_part_may_arrive[1]`, whose store takes a second for an abort. It fails without the fix.
