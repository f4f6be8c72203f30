# A list named an excluded link that told no file

**Found by** a tester of sources, and by reading. A saved file was written through an excluded link, and the list named only that one. The file stayed stale under `complete`, until the rolling rescan.

| The link | Cause | Fix (`backup/list/unsaved_links.cpp`) |
|---|---|---|
| Cannot be looked up | The error was dropped | The run looks at every entry, and says why |
| Has been removed or saved over | A stub does not say whose name it was | Every saved file with more links than names is looked at (`lost_links.cpp`) |
| Lies under a `below` | The hint counted as covered by a rescan, which leaves it out | It is looked up all the same |

**What lost.** For the first case, to look only at files that had other links: the link may be new. To make the night `partial`: the work can be done. For the second, to note the file's id in each stub: nothing below an excluded directory has one.
To rescan: lists name removed temporary files every night.

**What cannot be mended.** A link that is made, written through and removed between two runs leaves the same list, and the same answer at that path, as a temporary file. Only a look at every file tells them apart,
so every list of events would be a rescan. In one history a job makes `b/tmp`, writes it and removes it. In the other `b/tmp` is a link to the saved `a/0`. Both lists say `look b/tmp`, both lookups say that it is absent, and `b` has new times in both. `a` has not changed. Only the status of `a/0` differs, and any saved file could be that one, since its count of links is what it was. The manual counts such a file as left out of the list. `ChangeList.AFileIsReadThoughTheLinkThatItNamesHasComeAndGone` expects the failure.

**Cost.** A night whose list names an excluded path reads the catalog's objects once, and takes a status of each file with unsaved links. A list that root makes for a plain user's backup, with paths in excluded directories that this user
cannot search, makes each such night as dear as a rescan. A night that closes before these looks lists the root as pending.

**Tests.** `ChangeList.AFileIsReadThoughTheExcludedLinkThatItNames…`, `AnExcludedLinkCountsBelowWhatIsRescannedOrHasMoved` and `AFileWhoseExcludedLinkIsNamedIsReadOrPendingWhereverTheRunCloses`. All failed before.
