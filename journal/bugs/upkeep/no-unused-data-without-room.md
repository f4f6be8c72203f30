# A prune without room said that no unused data stayed

**Found by** a tester of the operator's tools: 13 MiB of 30 were unused, and the summary said 0 B.

**Cause.** The unused bytes of a bundle were subtracted when it was chosen, and not when it had gone.

**Fix.** At its end, prune adds back those of each chosen bundle that it has not removed, whether for room or for damage.

**Test.** `test_a_prune_without_room_tells_how_much_more_room_would_gain`.
