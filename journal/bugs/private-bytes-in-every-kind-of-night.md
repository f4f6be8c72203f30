# Private bytes showed at open paths, outside the catch-up

**Found by** a reader of the list of limits, who showed each on the real programs. The rule that [keeps new bytes private](../new-bytes-under-a-name-that-was-left.md) held only in the catch-up, and only one way.

| Any user could read | Cause | Fix |
|---|---|---|
| Without a log: a file made in a project that had just moved into a 0700 home | A directory stays where it was first met, and the passes read it wherever it is. | If it has gone behind a guard that its first place lacks, it is closed. So is one whose own rights have narrowed when it is listed again. |
| Without a log: the bytes of a file from before it was redacted and published (found while mending) | A pass reads no file twice. | If it has lost a guard and changed, it is closed. |
| 22 of 30 secrets that were deleted before their directories were opened up, in a short night | A pending directory had tonight's mode and last night's entries. | The seal's test for old copies covers each directory and name that may be stale. |
| A file that left a directory just before that was opened up, late in a run | The guard looked only for closing. | What left a directory that may have been opened late is closed. |
| 296 of 300 secrets, with a clock that is a minute behind | The ctime overruled the log. | [No clock is asked](a-stamp-held-against-another-clock.md). |

Entries had also come back closed with no stated cause. Each now has a note, `closed`, which lasts until a night reads its true rights. A restore remarks on it.

| Not taken | Why |
|---|---|
| The narrower of two modes, bit by bit | Groups differ, and ACLs deny. |
| Closing the directory that was opened late | That would close a whole project for one file that has left it. |
| Closing each directory that moves | A tree that is only renamed must restore as it was. |

**Costs.** One more request for each directory that a pass finds changed. The seal looks up the way to each pending directory in two catalogs.

**What it leaves.** Without a log, nothing shows what was private only between two passes. With one, the strict rule is that no version which was never public is public in a snapshot. It first failed 9 of 800 frantic seeds. Those that were traced had a file at a late place whose directory had already gone private, a directory that came out after a file had left it, or old bytes at a late place. With these closed too, 7 of 7,000 seeds with true clocks fail, untraced. Most are files that moved several times and died, all in the last moments. So the seeded oracle still checks only what is written after the cuts, and `findShownSecret` holds the strict rule for scripted scenes.

**Tests.** `PrivateBytes.*`, `Guard.*`. `simfs judge` and the oracle of mounts now want the note for any closed entry that is not an old copy, and the latter no longer accepts any mode of an old one.

**A fault of the fix.** A long rescan first owed a listing to every closed directory, stand-ins included. The source has no such ids, so nights on a new filesystem
ended unproved. `NewFilesystem.ShortNightsKeepEverySavedPathUntilItIsRead` showed it.
