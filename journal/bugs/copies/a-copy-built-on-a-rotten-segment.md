# A copy kept building on a rotten segment

**Found by** a tester of the operator's tools. A segment and its twin were damaged in a copy, at their full length. Each later `copy` exited with 0, and none of its snapshots restored whole, though the
origin was sound. The newest could not be forgotten, so there was no way on.

**Cause.** A new snapshot shares the segments of the copy's newest. They were matched by their counts of rows, and the seal looked only at their lengths.

**Fix.** Each segment that is to be shared is read back first, by a task of its own, and is copied anew if neither it nor its twin is sound. The damaged snapshots can then be forgotten.
Going by the last `check`, as for packs, would publish unsound snapshots until the next one.

**What it costs.** A copy that brings a snapshot reads the shared catalog once more. It read that catalog's table of objects already, on both sides. This was not timed.

**Test.** `test_a_copy_builds_on_no_segment_that_has_rotted_with_its_twin` failed before.
