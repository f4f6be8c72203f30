# A kept directory lacked the names of linked files

**Found by** a tester's storm of renames. A directory moved behind the walk, and the unproved night kept it. A file in it that had another link elsewhere was not put back under this name.

**Cause** (`backup/keep/kept.cpp`). A file that the run had met anywhere was taken to have moved there.

**Fix.** The name stays if the file has more links than the run has met. If several old names compete for those, all tasks rank them alike, so the audit finds none too many.

**What a tester of the fix found.** A link outside the source counts too. So a file that had moved into a private directory, and got secrets there, had them under its old public name. Only a file that is unchanged gets a name back now.
One that has changed is under the names that were met.

**Limit.** Only the first 4,096 names of one file are weighed, since each kept name reads them all.

**Tests.** `KeptSubtrees.HaveTheLinksThatAFileHasNotBeenSeenToLose`, `KeptSubtrees.ShowNothingThatALinkedFileHasGotElsewhere`.
