# A list named a link that had gone, and the file stayed stale

**Found by** a tester of sources. A file was written through one link, which was then removed or saved over. A list made from events named only that one. The other link kept its old contents under `complete`, until the rolling rescan.

**Cause.** A hint mends its name. Nothing looked at the object that had held it.

**Fix** (`backup/list/lost_links.cpp`). After the hints, each file that has lost a name and has no record of tonight is looked at under another name. If none can be looked up for an error, or since the run closes, it is listed.

**What lost.** Hinting the other links while a hint is resolved misses a link that went with its directory, and costs the square of the links when a list names them all.

**Cost.** One more stage on each night from a list, which reads the rows that the night has changed.

**Tests.** `ChangeList.AFileIsReadThoughTheLinkThatItNamesHasGone`, `ChangeList.AFileWhoseNamedLinkHasGoneIsReadOrPendingWhereverTheRunCloses`.

An excluded link needs more: see [that entry](an-excluded-link-that-tells-no-file.md).
