# A new file at a moved directory's name was not listed

**Found by** a checker of live trees, which holds each snapshot against a model of the users' work. By day: `mv big/x .; echo new > big/x`. A rescan of a btrfs view was cut
while it looked up the names in `big`. The `incomplete` snapshot had no `big/x`, and neither that name nor a directory above it was pending. The next night had it, and no saved copy was lost. 0.3.0 does the same.

**Cause.** With no log, `failEntry` in `walk/write_names.cpp` noted a failed or postponed lookup of a saved name only on the old holder's id. That note followed the directory to its new place.

**Fix.** The name gets a note too, unless the listing has shown the holder's id or inode number. That also covers the names of a list of changes, which no listing has shown. An id that goes by path cannot move, and needs none.

**Cost.** Such a name can be listed twice: once for itself, and once for its old holder.

**Test.** `MovedInACutNight.ANewFileAtTheNameOfADirectoryThatHasLeftIsSavedOrListed`. It failed only on a mounted source that is a view; the memory source by itself, and a live mount, passed.
