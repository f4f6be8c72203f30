# A view left out nested subvolumes, and links of a covered file

**Found by** a tester of sources. With a btrfs view, the files of a nested subvolume were never saved, even with `--cross-mounts`. It was listed as a mount point, and the night was `complete`.

**Cause.** A snapshot shows an empty stub for each subvolume below it. What a view lacks was taken from the table of mounts alone.

**Fix** (`source/posix/views.cpp`, `tree.cpp`). The live source's subvolumes that are stubs in the view count among its mounts, so `--cross-mounts` reads them live. Without that, one that has entries is out of reach.
To read it live in any case lost: the run would no longer be `frozen`, and would need the passes over the whole tree.

**A tester of that fix** found a regression and a gap. Earlier views inside the source made each night `partial`, or were stored as files; read-only snapshots of the source are now left out.
And a subvolume that the backup could not open was not counted. The tests are `test_views_that_lie_in_the_source_are_no_part_of_it` and `test_a_subvolume_that_the_view_lacks_counts_also_if_it_cannot_be_opened`.

**Cost.** A site with nested subvolumes, such as snapper's `.snapshots`, is `partial` until it excludes or crosses them. Folders that only lead to views do not count.
To pass over all that lies beside a view, as snapper's `info.xml` does, lost: a user's files may lie there too.

**The links.** What a view shows in a mount's place was known by its inode, so the other links of a covered file passed for mount points. A file with several links must now also have the mount's path.

**Tests:** `test_a_subvolume_that_the_view_lacks_is_out_of_reach_or_crossed`, `test_the_other_links_of_a_file_that_a_mount_covers_are_saved_from_a_view`.
