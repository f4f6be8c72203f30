# Mending damage came before the day's edits

**Found by** a tester of limits. After 30,000 files were found damaged, no capped night saved five edits that `--first` named. And a night without a deadline then read 37,402 files of 20,000.

**Cause.** A night from the log read all damaged files before it read the log. A file also counted as damaged for the whole run, so the refresh and the pending work each read it again.

**Fix.** A night that orders its work only marks damaged files as pending, and reads them with what earlier nights have left. Contents that the run itself has stored are not damaged, unless its seal has found them lost. It costs one more row for each damaged file.

**Test:** `ReportedDamage.WaitsBehindTheDaysChangesAndIsReadOnce`.

**`--full` and `--rescan`** scanned before they read the log, so a night that was too short for the scan saved no edits. The nights after it took the whole tree for unseen, and passed over the records about all that the scan had not reached.

With a deadline and a log without a gap, such a night is now one from the log. It marks every directory for the scan, as the second night did, but as *covered*: its records are followed. The scan is then the last of the backlog, and keeps its place from the first night on. The run still verifies its base, and its snapshot counts as a full one or a rescan.

| Option | Why not |
|---|---|
| A plain run first, and then the scan | Two snapshots for each command, and later nights would starve as before. |
| Visit the changed objects by id ahead of the scan | It saves no new name, and the cut catch-up lists those files as pending. |
| Stop the scan at half of the night | The edits would have only a share, and the scan by id keeps no place. |
| The rolling rescan, with a share of all | It only compares, and a name that differs begins a real rescan. |

**Cost.** Such a scan goes by the tree, and not by id. On 300,000 files of a quick simfs, it took 4.6 s and read 42 MB of tables, where one without a deadline took 2.3 s and read 25 MB. That is one run on a crowded machine, and the source got as many requests.

**That stored the backlog twice,** as a tester of the fix found: 800 readings of 400 pending files, and 40 MB for 20. Pending files in covered directories were read by id in the stage of the scan, whose listings still saw their old records. The guard that had been narrowed to uncovered files had also kept the two apart. So what is pending in a directory that the scan has yet to list waits for the scan again, unless `--first` names it. The cost is that a pending edit may wait as long as the scan takes to reach it. A file below `--first` can still be read twice, if a directory above it is pending too. A stage for the files ahead of the scan's would avoid both, and was not tried. `NightsThatGain.ReadEachPendingFileOnceBesideAScan` and `ReportedDamage.IsReadOnceBesideAScan` count the readings.

A night from a list follows that before it makes hints of what is damaged or pending.

**Open: without a log,** a walk reads damaged files as it meets them, so they can delay the day's edits. `ReportedDamage.WaitsBehindTheDaysChangesWithoutALog` is expected to fail.

A fix was tried and undone. The walk took only their status, and those that were unchanged waited with the large files. That queue comes last and is made anew each night, so short nights went to visits that mended nothing. A tester of the fix had 1,500 damaged files and nights of some 450 requests:

| | Mended when met | Mended later |
|---|---|---|
| With a list | `complete` on night 6 | Stuck at 1,315 pending in two runs of three |
| Without | `complete` on night 4 | 577 pending after 16 nights |

Files with no sound copy are worse than late edits. `ReportedDamage.IsMendedByEachShortNightWithoutALog` holds the bound. A better fix must put mending off only where the look fits the night and leaves it time.

`NightsThatGain.AFullBackupWhoseScanOutlastsTheNightSavesTheDaysEdits` and the [seeded deadlines](seeded-deadlines.md) show the later scan. A test of open files that needs a walk with a deadline now changes a rule to get one.

**The second reading.** The catch-up trial excused a walk whenever the last snapshot said that a rescan was put off, so it took the backup's word. Now it does so only if the trial had itself given that night a reason to walk.

**Open: a nightly `--rescan`.** A scan counts as ended once every directory is listed, though its files are pending, so the next `--rescan` marks all again. A still tree whose lookups outlast a night is then never `complete`. No fix was tried; `--full` goes on until nothing is pending, and `--rescan` needs the like. `NightsThatGain.EndCompleteThoughEachAsksForARescan` is expected to fail.
