# An erasure removed the ties by which its repetition, or a copy, would find the other names

**Found by** a tester of vaults, and one of the operator's tools.

**How it showed.** `erase --everywhere` and `prune` exited with 0, and a moved file still restored. That happened after a hold had come during the first try, after the ledger was lost while it published, and in a copy that got its newer snapshots only after the origin's erasure.

**Cause.** Only a snapshot that has the file at the erased path ties it to its other names. The erasure rewrites just those, and only its run knew the ids.

**Fix.** Before it publishes, an erasure stores a [trail](../../trails-of-erasures.md), and `copy` takes that along.

**Cost.** Some 60 bytes for each erased file before compression, twice, for good. That is counted, and not measured.

**Tests.** `test_a_copy_that_was_behind_finds_the_names_that_only_the_origin_could_tie` and `test_an_erasure_that_loses_its_ledger_says_so_and_its_repetition_finds_the_other_names`.
