# After a failed seal, a new directory inherited nothing

**Found by** a reader of the code. It was a known issue.

**Cause.** Inheriting was left out once a seal had failed, so that what a repair had taken out stayed out. But a failed seal starts over from the last snapshot, with no repair
behind it. And a seal also fails when the store has lost a pack, which is when the other copies matter most.

**Fix.** Only a repair of the present try keeps it out. A copy whose pack is lost is inherited again, given up at the second seal, and listed.

**Tests.** `NewFilesystem.ADirectoryInheritsAfterFailedAudits`, `NewFilesystem.ADirectoryInheritsWhatTheStoreStillHas`. Both failed before.
