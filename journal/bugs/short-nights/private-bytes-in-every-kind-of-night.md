# Private bytes showed at open paths, outside the catch-up

**Replaced** in 0.7.0 by [true rights and one guard](../../true-rights-and-one-guard.md). No entry is closed any more.

**Found by** a reader of the list of limits, who showed each on the real programs. The rule that [keeps new bytes private](../../new-bytes-under-a-name-that-was-left.md) held only in the catch-up, and only one way.

| Any user could read | Cause | Fix |
|---|---|---|
| Without a log: a file made in a project that had just moved into a 0700 home | A directory stays where it was first met, and the passes read it wherever it is. | If it has gone behind a guard that its first place lacks, it is closed. So is one whose own rights have narrowed when it is listed again. |
| Without a log: the bytes of a file from before it was redacted and published (found while mending) | A pass reads no file twice. | If it has lost a guard and changed, it is closed. |
| 22 of 30 secrets that were deleted before their directories were opened up, in a short night | A pending directory had tonight's mode and last night's entries. | The seal's test for old copies covers each directory and name that may be stale. |
| A file that left a directory just before that was opened up, late in a run | The guard looked only for closing. | What left a directory that may have been opened late is closed. |
| 296 of 300 secrets, with a clock that is a minute behind | The ctime overruled the log. | [No clock is asked](../filesystems/a-stamp-held-against-another-clock.md). |

Entries had also come back closed with no stated cause. Each now has a note, `closed`, which lasts until a night reads its true rights. A restore remarks on it.

| Not taken | Why |
|---|---|
| The narrower of two modes, bit by bit | Groups differ, and ACLs deny. |
| Closing the directory that was opened late | That would close a whole project for one file that has left it. |
| Closing each directory that moves | A tree that is only renamed must restore as it was. |

**Costs.** One more request for each directory that a pass finds changed. The seal looks up the way to each pending directory in two catalogs.

**The rest, traced.** The strict rule is that no version which was never public is public in a snapshot. With the fixes above, 5 of 2,800 frantic seeds broke it.

| Any user could read | Fix |
|---|---|
| What had left a directory that came out late, and was stored as `name~id` | The guard compares the name without its suffix. |
| On Lustre, a write whose client's clock was days behind | Only on a local disk does an old ctime excuse a file. The guard so visits each file that a catch-up has read there. |
| A file that lost its public link late, was written by its private one, and died after the last reading of the logs | The catch-up marks each file that it has seen with another link. |
| A file that left late, and was made or deleted on another server while its directory moved between the cuts | That counts as after the move. |
| Without a log: a file that was redacted and moved after a pass had listed its old directory | The test runs for whichever name the file ends with. |

Two more of the next 10,000 seeds failed, and were mended likewise. With `SHEAF_ALL_SECRETS` set, the seeded oracle holds the strict rule, with a log and without. It is not the default, since what is left below fails a few seeds.

**A second fault of the fix.** A tester's plain `rsync -a` had public files closed in 4 of 6 nights: any late change of a directory's attributes, also of its mtime, counted as an opening. Now the catch-up must have replaced a record that admitted fewer, or else the file must have gone to a closed directory. That first overlooked a directory made during the night, as the next tester found.

**What cannot be told.** Without a log, a directory that is private only between two passes ends with a new ctime, and a secret that was read there and then deleted is a file that has gone. Any temporary file in a public directory leaves the same. With a log, so does a late `chmod` of a directory that no backup saw private, against a `touch`. Closing all of those would break the restores of every busy tree.

The first marks for links were too wide: `simfs judge` found files closed that had only been born that day, or had lost their other link before the run.

**Left then.** A file that is rewritten late, just before a directory above it comes out or is opened up, shows its earlier bytes. Closing each file that had changed since its reading below such a directory passed the seeds, but is held back until the judges know that cause. While a metadata server is down, its log is missing. A file that moves below a directory which that server has moved to a private place shows at the old path, unless the directory itself can be asked for its parent.

**Four more,** which a tester of the core found, took no race.

| Any user could read | Cause | Fix |
|---|---|---|
| What a later night of a long rescan read in a home that had been closed by day | The way to it was followed by names alone. | Each directory on it whose ctime has changed is asked for its rights, and closed if they are narrower. |
| What an earlier night had read in a directory that was then cleared and opened up | The directory got its new rights, and its files were done. | It keeps its first rights until that rescan ends. |
| What a rescan by id had read before it was cut, after a gap in the log | Its directories' turn never came. | A changed file is closed unless lookups confirm its way. |
| The same before `abort --keep` | Only the catch-up's reading was marked. | The same. Nothing can be asked then, so all that had changed is closed, also in an open tree. |

[One rule for all cases](../../a-witness-for-open-rights.md) was tried, and given up.

**Tests.** `Secrets.*`, `PrivateBytes.*`, `Guard.*`. `simfs judge` and the oracle of mounts now want the note for any closed entry that is not an old copy, and the latter no longer accepts any mode of an old one.

**A fault of the fix.** A long rescan first owed a listing to every closed directory, stand-ins included. The source has no such ids, so nights on a new filesystem
ended unproved. `NewFilesystem.ShortNightsKeepEverySavedPathUntilItIsRead` showed it.
