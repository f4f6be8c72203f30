# Below two busy directories, `--overwrite` never replaced a file, and blamed the file

**Found by** a tester of the operator's tools, with jobs that made a lock file each millisecond in `ann` and in `ann/run`.

**Cause.** A directory that has changed since the beginning, in a parent that has too, may have been moved there. The census comes some milliseconds after the beginning, which was always too late.

**Fix.** Just before it begins, a restore looks up the directories on the way to its chosen paths, up to 64 of those, and notes that they are in their places. Where the doubt remains, the remark says that it concerns a directory above, and advises `--path`.

**Not chosen.** Taking the whole census before the beginning. It may last for hours, and users' work of those hours would be replaced.

**Cost.** One lookup and one note for each such directory.

**Test.** `test_a_chosen_file_is_replaced_below_directories_that_are_only_busy` failed before. Its other case moves a directory there, which is still kept.
