# A night with new ids kept no `~lost`

**Found by** a tester of sources. The first night with a btrfs view ran out of time after a directory had been renamed. Its 400 saved files were neither in that snapshot nor in its `~lost`.

**Cause.** `~lost` was made of the ids that a night had dropped from its base. A night whose ids are all new has no base.

**Fix.** Such a night goes through the former snapshot and its `~lost`. A file counts as met if one of its paths has a file that looks the same. All others go to `~lost` under stand-ins, since their ids may mean other files now. For the same reason, they note no original.

**Cost.** One pass over the former catalog, with a few lookups for each file, if that night has not seen the whole tree. Files that were only edited that day wait in `~lost` too.

**Test.** `test_a_night_with_new_ids_keeps_what_may_have_moved`.
