# Edits were forgotten after an error and a short night

**Found by** a tester who read how pending work is handed on, and then tried directories of 6,000 entries. The projects' oracle had met the second form once in 5,000 seasons, as a project that was falsely `saved`.

**How it showed.** With a log, a rescan could not list a directory, and the night that tried again was cut between its batches. 2,048 of 6,000 subdirectories were never backed up again, under `complete`. Without a log, a long rescan ended `complete` without the edits in a directory that had failed in one of its nights.

**Causes.** The listing counted the directory as seen before its batches had run, and a cut batch handed its entries on only in a rescan that was itself unfinished. Without a log, only the error's note told of the unseen entries, and a later listing for new names replaced or ended it.

**Fix.** See [what a pending directory is owed](../../what-pending-owes.md). Batches that are cut in a list's or the catch-up's part of a long rescan had the same hole, and are handed on too.

A second tester found the same habit in `--full`: it ended with the first night that left nothing pending, and forgot the files that an error had hidden. Those now stay owed for as long as nights have errors, and are read when a walk meets them. Seeking them each night would make every night `incomplete` whose rolling rescan runs to the deadline. `Reread.AFullRunGoesOnOwingWhatAnErrorHasHidden` shows it.

Nothing in a catalog shows which edits it has missed. So the first night after a snapshot of release 0.5.0 is a rescan, and so is the night after a run that 0.5.0 began.

**Costs.** That one rescan. Each night from a log reads the table of unseen directories, which is empty on a healthy source.

**Tests.** `WideNights.HandOnAllThatACutOrAnErrorLeaves`, `LostGrades.AListingForWhatIsOwedEndsNoErrorOfTheTurn`, and `OlderRelease.TheFirstNightFindsTheEditsThatRelease050HasMissed`.
