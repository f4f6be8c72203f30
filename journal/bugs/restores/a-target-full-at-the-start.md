# A target that was full from the start gave exit 1

**Found by** a tester of the operator's tools.

**The cause.** Only the run itself turned a lack of room into exit 4, and the target is made and prepared before that.

**The fix.** The whole command does.

**Test.** `test_a_target_that_is_full_at_the_start_asks_for_the_same_command`.
