# The first view lost a nested subvolume's last copy

**Found.** After live nights, the first night from a btrfs view listed a nested subvolume as out of reach, and had none of its files.

**Cause.** The subvolume's placeholder has a new id, so it must inherit the entries that its path had. That is done for each note that names a directory by id. This note names it only by its place.

**Fix.** The search for heirs looks the id up. A second note by id would have listed the subvolume twice.

**Test.** `test_a_subvolume_that_the_first_view_lacks_keeps_its_copy_without_crossing`, which was an expected failure.
