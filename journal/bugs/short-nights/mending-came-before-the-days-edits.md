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

**Without a log,** a walk read damaged files as it met them. It now takes only their status, and those that are unchanged wait with the large files. A night from a list follows that before it makes hints of what is damaged or pending.

`NightsThatGain.AFullBackupWhoseScanOutlastsTheNightSavesTheDaysEdits` and the [seeded deadlines](seeded-deadlines.md) show these. A test of open files that needs a walk with a deadline now changes a rule to get one.

**The second reading.** The catch-up trial excused a walk whenever the last snapshot said that a rescan was put off, so it took the backup's word. Now it does so only if the trial had itself given that night a reason to walk.
