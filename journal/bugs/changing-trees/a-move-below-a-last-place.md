# A move below a last place closed a cycle

**Found by** seed 9416403 of `Closing.EachUntouchedFile...`, one of about 16,000. The audit found directories that the root does not reach. Nothing wrong
was published, but the run began again with no time left, so the night's work was lost.

**Cause.** A saved directory had left the source. A rescan saw it gone, and closed later, among the postponed work. Names were pending, so the directory was
given back its last place. Meanwhile one of its former ancestors had moved into it. The catch-up looked up both names of that move by id, and so put the
ancestor below its own descendant. It breaks cycles only among what moved after its first cut: it takes every other name for true, and a last place is not.

**Fix.** The rule was there already for a rescan that is cut in its walk: among old names, the catch-up looks nothing up, and leaves its names pending.
It now also holds once the walk has given a directory its last place.

| Other way | Why not |
|---|---|
| No lookups after any rescan that closes before its catch-up | Nights that keep no last place would leave moves pending for nothing |
| Have the catch-up look up the last places too | It takes them away again, and all below them is then adrift while places are ranked |

Neither was built.

**Tests:** `MovedInACutNight.AMoveBelowALastPlaceClosesNoCycle`, and the seed.
