# One error left a directory of a list as it was

**Found by** the seeded test of short nights from lists, with errors. On a view, a `complete` snapshot had a directory's old times, or a file that had been deleted.

**Cause.** The directory above a named path was passed over if its status failed. A named directory whose status failed was tried again, but only for its attributes, and was not listed.

**Fix.** The first is tried again like any object, and listed as skipped if that fails. The second is listed whether or not its status came at once.

**Test.** `ChangeList.AnErrorLeavesNoDirectoryAsItWas`, which fails without either half.
