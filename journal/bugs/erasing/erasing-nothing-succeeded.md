# An erasure of nothing exited with 0

**Found by** `simulate erasures`, with more holds and repetitions than it usually draws: 2 of 1,500 seeds. It was then shown on the real programs.

**How it showed.** `erase --path /mistyped` said "Erased /mistyped from 0 of 3 snapshots", and exited with 0 instead of 1.

**Cause.** An extract keeps a night of `~lost` that has nothing of its projects, as an empty directory. An erasure takes the directories of `~lost` that it leaves empty. It took that one too, and so had found something.

**Fix.** It looks at those directories only if it has chosen something. To leave such nights out of new extracts would not have mended the old ones.

**Test.** `test_an_extract_with_an_empty_night_in_lost_lets_no_erasure_of_nothing_succeed` failed before.
