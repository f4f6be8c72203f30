# An extract lacked what `~lost` kept under a path outside the class

**Found by** storm 67301, on a directory store. Release 0.6.0 has it too. One extract, of a short night, lacked 49 files that had never left their project. The source's snapshots all had them, in the tree or in `~lost`, and so did its next `complete` night.

**Cause.** A directory had moved into the class, and a short night still showed it at its old place outside. The files' own directory had moved below it, so that night had them under a path outside the class. Its extract [took them all the same](a-stale-name-left-the-class.md). The next short night saw that the old place was gone, did not reach the new one, and put the files into `~lost` under that path. An extract took its part of `~lost` by old paths alone, and sought leavers only among unlisted directories of the tree.

**Reach.** If the night was cut short, the period's last whole night gets an extract too, with the files that it had. If a blind place hides them, no extract of the period may have them.

**Fix** (`addLostLeavers`). A directory of `~lost` is now asked about like an unlisted one, by the id that it had. Its witness stays as long as `~lost` has it. The search for that goes on past a snapshot that has listed the directory outside the class, if that snapshot has files of it in `~lost`. That is the likelier history, though the storm's was the other: the directory is listed at last, and the file that has moved is not in it.

**Not chosen.** A pattern for the old path, which needs no new state. It would also select whatever has that path in the tree by now, and keep that for years. So the run is given the ids of those parts of `~lost`.

**Cost.** A file that was really deleted from a directory which had left the class can get into an extract, if no night has proved the deletion. The storms' checker allows files of `~lost` below a directory that has been in the class, and no others.

**Test.** `test_a_directory_that_has_left_the_class_unlisted_is_extracted_from_lost`, with the directory removed, replaced and listed, and a `forget` after each night. It requires the file in two months' extracts, and nothing of the directory's successor. All three fail without the fix.
