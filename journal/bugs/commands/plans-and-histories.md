# A prune that resumes on another history

**Found.** Testers of upkeep and of stores stopped a prune, put the repository back from a copy, and ran it again. It
deleted live data in four ways, with exit 0. A drill of a mirror resumed the original's, and passed unread.

**Cause.** The plan lies in the cache, outside the store. It was checked by heads and tombstones, which another history
can also show. A bundle was deleted on the strength of copies that were read back days earlier.

**Fix.** Prune writes a marker into the store before it reads its roots, and another after. Both must be there when it
resumes and before each deletion. A split carries the keys and sizes of its copies, and each is looked at last, since a
store from the middle of the prune has the markers. The runs of `prune`, `check` and `verify` name the location and the
directory's birth time.

**What did not work, and what is left.** Markers under `runs/` would be deleted by a second prune, and one in the ledger
would not go back with the store. At first they were paid from the reserve, and a tester of the fixes showed that an
idle prune then left none for `abort`; now the reserve only keeps their folder. Without room for them prune runs, but
starts anew after a stop. A deletion that is already on its way cannot be guarded. A check or a drill writes nothing
first, so it cannot notice a clone of the disk's blocks, though it notices [files that were put back](../filesystems/readings-over-files-put-back.md). Markers
would mend that only where the repository can be written, and only for a clone from before the run; that is not done.
`test_a_clone_of_the_disk_does_not_resume_the_reading_of_its_original` passes since [the disk is noted](../filesystems/a-copy-at-the-same-path.md).

**Cost.** Two more reads for each deletion, and one for each copy.

**Tests.** `PruneProof.ABundleStaysIfAnEarlierCopyOfOneOfItsPacksHasGone`,
`PruneProof.NothingGoesOnceTheStoreIsFromBeforeThePlan`, `test_a_mirror_does_not_resume_the_reading_of_its_original`.
