# A hung source held up its own restore

**Found by** a tester of sources, who stopped the server of one of two. `restore`, `dump` and `versions` of an absolute path in it never ended. Nor did `verify latest`, which so drilled no other source.

**Cause.** To learn whether a path leads into another source through a link, each of its prefixes was resolved, with no limit. A drill opened the live source with none.

**Fix.** Both wait 20 s, on a thread that can be left behind. A command then goes by the path's spelling, and a drill compares nothing; both say so.
Resolving links only if no source matches by spelling would save the wait, but would overlook an inner source that the path reaches through a link.

**A wrong step.** The tester's script showed no warning: `answerWithin` gave an empty answer, and not none, for a call that itself returns an optional. Each snapshot would then have cost a wait.
With that mended, a tester found a source behind a link called not backed up: the wait for another source's sake had ended all resolving. What has answered is now remembered.

**Left then, and [mended since](../../sources-side-by-side.md).** If the source's root answers and only its reads hang, a drill still waits, and drills no later source. `--no-compare` avoids it. Drilling the sources in the order of their last drills was weighed: either order can keep the hung one first. No mend was built. `test_a_dead_data_server_keeps_no_other_source_from_its_drill` now passes.

**Test.** `test_a_source_that_hangs_is_restored_by_its_path_and_drilled` hung before.
