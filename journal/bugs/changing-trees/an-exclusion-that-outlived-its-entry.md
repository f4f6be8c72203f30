# `diff` and `explain` went by an exclusion that no longer held

**Found by** a tester of sources. Under the pattern `build/`, a directory of that name became a file, and a live `diff` said "no differences". It also left out the files of a directory whose marker had gone. When a file became such a directory, `explain` called it deleted.

**Cause.** `diff` passed over any name that the snapshot had marked as excluded. `explain` matched the rules with the type that an older snapshot had.

**Fix.** The mark counts only for its own type, and while a saved tag of its directory is still there. `explain` asks the mark for the type.

**Cost.** One lookup in each directory that has a tag.

**Test.** `test_an_exclusion_counts_only_for_what_it_has_left_out`.
