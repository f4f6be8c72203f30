# A long rescan dropped a name that was saved over

**Found by** running each of CI's five seeds of `tests/mounts` that have a deadline 40 times on a crowded machine. Seed 5 failed once: a name that always held a file was neither stored nor listed.
The night was unproved, and the old file was in `~lost`.

**Cause.** A user renamed a file over that name just as btrfs listed the directory, and the listing showed neither entry. Sheaf looks up each saved name that a listing lacks. It found another file there, and counted the name as gone.
In an ordinary night the passes make up for that. A rescan of several nights has none.

**Fix** (`confirmAbsences`). A rescan takes such a name as if the listing had shown it. With a save forced into every listing of the second night, 51 of 60 trials failed before.
After it 26 did, and all over names that had never been saved. The manual allows an unproved rescan to lack those, and the oracle now does too, on filesystems whose listings can miss a save.

**Test:** `test_a_name_that_a_changing_directory_does_not_list_is_saved_with_its_new_file`.

**Seed 3 failed once too,** and that was the oracle. A new file was left pending, with the copy that its name had. It then got two more names and vanished unread, and the oracle counted those as names of the copy's first owner.
It now follows such a file to its later names.

**Why 2,750 new seeds showed none of this.** Only 13 of their snapshots ended a rescan of several nights, since a deadline must fall in the right stage. Repeating the seeds that have one finds far more for the time.
