# Pulls stopped after an erasure with `--keep-elsewhere`

**Found by** the test that was left when the first fix was undone, and by a tester of the operator's tools.

**How it showed.** After such an erasure in the copy alone, each pull of the source was refused. So it was after one in both, if an earlier erasure had the copy's pulls sifted.

**Cause.** The copy kept no record of such an erasure, and judged by the two snapshots' counts whether the origin had erased as much. Those counts also differ by what other erasures have left out.

**Fix.** It [remembers, and sifts by the path or the owner](../../sifted-pulls.md#with---keep-elsewhere). A file that then gets a name elsewhere still stopped the pulls in 0.6.0. It is now left out as [a guess](../../sifted-pulls.md#guesses). Counts are now compared only after an erasure by release 0.5.0, less what later erasures took from the copy alone.

**The same mistake elsewhere.** An erasure with no option remembered what it found in a late extract. So a file that had once lain at the path, in a night that the copy had forgotten, was left out of all later snapshots under its new name.

**Tests.** `test_sifted_pulls.py`, from `test_a_copy_that_is_behind_never_drops_what_was_to_be_kept_elsewhere` on; `test_drawn_erasures.py`.
