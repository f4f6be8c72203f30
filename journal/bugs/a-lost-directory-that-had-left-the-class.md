# An extract lacks what `~lost` keeps under a path outside the class

**Open.** Release 0.6.0 has it too.

**Found by** storm 67301, on a directory store. One extract, of a short night, lacked 49 files that had never left their project. The source's snapshots all had them, in the tree or in `~lost`, and so did its next `complete` night.

**Cause.** A directory had moved into the class, and a short night still showed it at its old place outside. The files' own directory had moved below it, so that night had them under a path outside the class. Its extract [took them all the same](a-stale-name-left-the-class.md). The next short night saw that the old place was gone, did not reach the new one, and put the files into `~lost` under that path. An extract takes its part of `~lost` by old paths alone, and seeks leavers only among unlisted directories of the tree.

**Reach.** If the night was cut short, the period's last whole night gets an extract too, with the files that it had. If a blind place hides them, no extract of the period may have them.

**A mend, not built.** `addLeavers` could also ask of each directory of `~lost`, by its original id, whether it was in the class. Witnesses must then stay for those too, and the storms' checker must allow the further files.

**Test.** `test_a_directory_that_has_left_the_class_unlisted_is_extracted_from_lost` is expected to fail.
