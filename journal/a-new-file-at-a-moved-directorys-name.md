# A new file at a moved directory's name is not listed

**Open. Found by** a checker of live trees, which holds each snapshot against a model of the users' work. By day: `mv big/x .; echo new > big/x`. A rescan of a btrfs view was cut
while it looked up the names in `big`. The `incomplete` snapshot had no `big/x`, and neither that name nor a directory above it was pending. The next night had it, and no saved copy was lost. 0.3.0 does the same.

**Cause,** by reading. With no log, `failEntry` in `walk/write_names.cpp` notes a postponed lookup of a name that the catalog holds only on the old holder's id. That note follows the directory to its new place.

**No fix has been tried.** The name itself should get a note too, at least where the listing shows another type or number than the holder's.

**Test.** `MovedInACutNight.ANewFileAtTheNameOfADirectoryThatHasLeftIsSavedOrListed` expects the failure. It shows only on a mounted source that is a view; the memory source by itself, and a live mount, pass.
