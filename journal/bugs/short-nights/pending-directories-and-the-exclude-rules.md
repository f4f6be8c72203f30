# Pending directories got the wrong exclude rules

**Found by** two testers of short nights.

**How it showed.** A pending directory moved during a cut rescan, and its `scratch` was left out of every later snapshot, by a rule for `/scratch`. And a new rule never reached the entries of a batch that was cut.

**Causes.** A directory without a path was given the empty path, which is the root's. The entries of a cut batch were handed on by their ids, and nothing applies rules to an id.

**Fix.** A directory without a path has only the rules for all depths. Every directory that gets a new name in the catch-up has the rules applied again to all below it. The rules need no call, so they are applied to an entry before it is handed on, also after a failed lookup.

The same search found that the survey of a night from a list began with no anchored rules at all, and gave those states to the passes.

**Too much was saved in silence** where a directory moved or got its tag during the run, or its tag failed to be read once. With lists, the last lasted until the directory changed. Dropping those entries at the end was rejected: a file may have left for a place that is backed up, and this may be its only copy. So each such doubt is noted, the seal judges those directories by the snapshot's own paths and tags, and lists the ones that hold too much as `not_excluded`. The note also makes the next list's night look there. In 4,000 seeds of `UnsureRules` none was missed, and one was listed needlessly: seed 4873 moves a directory to an excluded path inside another moved one, and both were listed. Now only the upper one is. The saving itself is a limit and no bug: the rules let those files in at some moment of the run. A night that closes does not look below a moved directory.

**Tried: leaving them out in the pass that meets the marker.** An entry that a listing shows beside the marker is surely excluded, so the pass gave it a stub. That leaves them out.
It then ran in 2,000 seeds of markers among moves. With subdirectories, 39 nights failed their audit, since later passes come to what lay below by its id. With files alone none failed, but 358 of 494 listed directories remained.
Neither was kept, and neither reaches a directory that moves. A whole fix must drop subtrees after the last pass, and first show for each entry that it has not left.

**A sweep of new seeds** found one more, in about one of 1,600. A rescan set a pending file aside before it had applied new rules to it, and a later night saved it by its id. The rules now come first.

**Not done.** The rolling rescan still passes over stubs. Judging them would take each directory's path, every night.

**Costs.** With anchored rules, one more scan of the catalog below a moved directory.

**Test.** `WideNights.HandOnAllThatACutOrAnErrorLeaves` draws moves and changing rules.
