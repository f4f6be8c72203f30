# `check` beside a `copy` saw damage

**Found.** A tester of the operator's tools checked a repository while a copy published into it, and was told that a
snapshot was missing from the store's list.

**Cause.** A snapshot reaches the ledger before the list. `check` excused that only while a run with the snapshot's id was
open, and a copy's run has another id.

**Fix.** It is also excused while a copy's run is decided, which is the only time that it publishes.

**Test.** `test_check_beside_a_copy_that_publishes_finds_nothing`.
