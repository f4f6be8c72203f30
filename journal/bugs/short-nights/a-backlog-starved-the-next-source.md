# One source's backlog starved the next

**Found by** a tester of the operator's tools: of two new sources, the second gained nothing in five nights.

**Cause.** Sources that may take the whole night kept the file's order.

**Fix.** They go first in turn, by a note in the ledger. The lengths of their last nights were no guide, since one that is not reached has none.

**Test.** `test_sources_that_may_take_the_whole_night_go_first_in_turn`.
