# A long rescan ended `complete` without a directory

**Found by** season 352010912 of `EqualNights.AmongGapsInTheLog`, one of about 100,000.

**Cause.** A cut night left two debts in one directory: a name that the look had still to come to, and a listing for its new entries. That name had gone, so the catalog had no entries of the directory.
The next night therefore took the look's listing for owed work, and put it into `kOwedTable`. That table has one row for each directory, so it replaced the listing for the new entries.
It took only the one name, and the directory then counted as listed. The next rescan would have found what was missing.

**Fix.** A directory is a part of the look if the last night has left any of its names to it, as well as all of it. So a listing of single names never waits with what is owed.
The other rows that can meet in that table all take the new entries.

**Tests.** `EqualNights.TakeTheNewEntriesOf*` arranges it with a young file that moves away, and 70 new ones. Without the fix it ends `complete` with 2 of 72 files. The season is kept too.
