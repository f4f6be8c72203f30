# On Lustre, a file that was written unseen and then moved was stale under `complete`

**Found by** `simulate nights`, in 3 of 6,000 seeds, once it held files open from before the first night on a source that cannot name them.

**How it showed.** A job wrote through [a handle that has no record](open-files-that-stayed-stale.md). During the next night, the file was renamed or deleted. The snapshot had it under its name of the first cut, with the bytes of the night before, and did not list it.

**Cause.** The nightly check found the change by the file's id, and then went by its name to save it. A name that was gone was left to the late records, which tell only of names.
Three more seeds had the same detour. The name led to another file on a dead server, and the first was listed as unreadable. A later seed did that to a directory.

**Fix.** While every file is owed a look, whatever differs is read again by its id. A file that is gone keeps its last copy and is listed as `vanished` (`rolling/sweep.cpp`).

**Cost.** In those nights, each saved file that is deleted between the cuts and its look is listed.

**Test.** `OpenWriters.AFileThatIsWrittenUnseenAndLeavesItsNameLateIsNotStale`, and the one after it.
