# An extract lacked a file whose old name had left the class

**Found by** a storm. A file moved between two directories of a class's project, and its old directory then moved to a project outside the class. A short night found that directory at its new place, and listed neither of the two.
So the snapshot had the file only under its old name, outside the class, and the extract had none. The period's last whole night makes up for that only if it had the file, and an error in place of the deadline has no such night.

**Cause.** An extract went by paths alone, and took a stale name for a true one.

**Fix** (`ClassMembers::addStaleLeavers`). An extract also takes a directory that was in the class in the last extract or in a snapshot since, and that its own snapshot has not wholly listed. It takes the outermost one that has left, so that a large tree is one pattern.

**Not chosen.** An extract of each short night of the period. A site whose nights are all short would keep every night for ten years.

**Cost.** One extract has what left the class with that directory, as it has a project that was taken out. `forget` looks each unlisted directory up in the snapshots since the last extract.
The storms' checker now allows those further files, where the snapshot lists such a directory. A second reader found that it must also ask whether that was ever in the class.

**The witness.** That left one loss, by the policy alone. If the directory was newer than the last extract, a nightly `forget` removed each snapshot that had it in the class, and nothing showed that it had been there. Now the last such snapshot, its *witness*, owes an extract for as long as the newest snapshot or a due one has the directory unlisted. That holds without a configuration too, and for `forget ID`.

- A first trial sought witnesses only since the last extract. That saves January. February's extract would lack the file again, since January's has the directory under its new path. So all of the source's snapshots are searched, from the newest back.
- A short night has many unlisted directories. They are looked up together, and the search for one ends at the first snapshot that has listed it outside the class. So it mostly reads one or two catalogs, and a project that left long ago does not come back.
- A copy keeps no witness. It makes no extracts, and its origin could name any snapshot so.

`test_a_directory_that_has_left_the_class_unlisted_is_extracted_after_daily_forgetting` was an expected failure that removed the witness with `--force`, which no fix can pass. It now forgets by the policy, and requires the file in two months' extracts.

**Test.** `test_a_directory_that_leaves_the_class_unlisted_takes_no_file_out_of_its_extract`.
