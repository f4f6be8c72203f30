# Three passes, and settling the names afterwards

**The problem.** The passes of [walking-without-a-log.md](walking-without-a-log.md) were tested only on a source that lists ids and
opens by them. A mount does neither for a plain user, and there they lost files under `complete`:

| Loss | Cause |
|---|---|
| Rotated logs | A pass took a known name for a known file, and made no call. |
| A directory renamed in place, again and again | Gone at its lookup meant deleted. Two passes that found nothing "old" ended the run. |
| A file with two links, one of them saved over | The deferred reading remembered one name. |
| A link stored under three names | Nothing compared names with a link count above one. |
| The whole run | A name that one stage listed twice sent the run back to the passes, which made more such names. |

**What cannot be done.** A model of the rules showed that a removed directory and one that always moves to where the walk is not
looking give the same answer to every call. So do a directory that is made anew with the same number and one that is renamed. A
walk that demands proof for every loss ended ordinary work `complete` in 99%, 12% and 0% of a plain user's runs, as the work got
busier. So one loss counts as a removal, and only evidence of life costs the verdict. `backup/relist/passes.h` has the rules.

## From the model's sets to tables

The model keeps everything in memory, and sees its own writes at once. A stage does neither.

| The model has | Options | Chosen |
|---|---|---|
| Every sighting of every file | A table of sightings, which is a third row for each of a billion files | The backlinks already are that, with the pass in their stamp. A pass overwrites or erases the row in `names` and leaves the backlink, so "outdated" is a backlink without its row. Only objects that a pass touches are marked for settling. |
| Each directory's stamp | The ctime in its record, as before | A row of its own, with the stamp in the key. If one stage lists a moving directory twice, the record of one listing and the names of the other can win, and the pass then saw no change. Now both stamps stay, and it is still only if all agree. |
| Which directory on a path has left it | The ids of the whole path in every task; or asking the source after the pass, when it may be back | Losses are noted where a task fails. Afterwards each piece of owed work climbs through the parents that last showed it, and counts the passes with a loss. The climb stops at a directory that its parent's listing lacks, so a removed scratch directory never adds up with a later rename above it. |
| One greedy matching of files and names | Rounds until nothing changes | Two stages: objects choose, then names choose. A file that loses its second choice does not try a third, and is listed. |

## Where this differs from the model

- A file whose present name belongs to a directory that stays where it was first met is stored as `name~id`. The model drops it. The older
  seeded test caught that at once, as a file that lacked one of its links.
- If a file has more present names than links, each is looked up once. By "the latest names" alone, a link that had never moved was
  dropped for two sightings of one that had. The judge of simfs reported that as an excuse that was not true.
- A directory of the last snapshot that is found by its id may have moved into an excluded one. The model has no excludes. The stubs of
  its parent are looked up to tell.
- The chase stops after 65,536 entries of a listing. Sixteen listings of a huge directory for each scratch directory would never end.

## What the tests found afterwards

| Found by | Fault |
|---|---|
| Mounts under churn, 3% of seeds | Three names for two links, all seen by the walk itself, in directories that no pass reached. The audit now hands such files to the settling, and never goes back to the passes. |
| The same | Settling raised a record's link count, and the next night's quick check by version kept it. The record now counts as unsettled. |
| The judge of simfs | My first mend for that set the version to zero, and the judge compares versions: 52 files "torn". |
| Mounts, 15 of 10,000 seeds | A skipped file kept last night's link count, and with it one name too many. |
| Mounts, 1 of 10,000 | A directory that only the last pass saw was not listed as still changing. |

A quiet run costs two passes. The second makes one call for each directory, and no listing.
Under ordinary work at 200 changes a second, 100 of 100 runs of a plain user on ext4 ended `complete`.

## A link that never moved

The judge once found a name listed as `slipped` in a directory that nobody had touched. The file had gained a link after it was read, a
pass saw the new name, and settling kept as many names as the record had links: the newest. Now settling asks for the live count between two
lookups of each name, and of names that are still there the oldest wins. A first fix, the live count alone, failed at seed 270 of
`LinksThatComeAndGoCostAFileNoNameThatStays`, where the link went between the lookup and the count.

## A file that only a pass meets

A pass gave a name to any file that the catalog had, taking it for read tonight. One seed in 9,500 had the file's other link in a
directory that could not be listed, so the record was last night's. A pass now reads such a file if its size or mtime differs. It does not go
by the version, since a rename alone changes that where versions are times, and every moved file would be read again.
