# A copy that had erased more than its origin took no more pulls

**Found by** a reading of the manual's limits, and then shown on the real programs.

**How it showed.** A leaver's file had moved to a shared directory, and only the copy still had the snapshot from before. After the same `erase --everywhere` in both, every pull was refused, and the origin was called "tampered with". If the origin had forgotten the copy's newest snapshot, the pull brought the file back.

**Cause.** A pull could not leave anything out, and the copy did not know what it had erased. It guessed from receipts and counts whether the origin had done the same.

**Fix.** An erasure in a copy stores what it took under `erased/`, and [pulls are sifted](../../sifted-pulls.md) by that. That page has the options and the cost.

Any erasure in the copy also forbade adding to its packs, which a night that steps back needs. A tester of that fix found it. Now only one of release 0.5.0 does, if the origin may keep what it took.

**A wrong step.** The first fix only made the refusal's advice right. To follow it, one had to erase a live file's history in the origin.

**Tests.** `test_pulls_go_on_without_what_only_the_copy_has_erased` and `test_sifted_pulls.py`. Four tests that required the refusal now require that the pull succeeds without the files. A fifth had the scene of the first, and is gone.
