# Mending damage came before the day's edits

**Found by** a tester of limits. After 30,000 files were found damaged, no capped night saved five edits that `--first` named. And a night without a deadline then read 37,402 files of 20,000.

**Cause.** A night from the log read all damaged files before it read the log. A file also counted as damaged for the whole run, so the refresh and the pending work each read it again.

**Fix.** A night that orders its work only marks damaged files as pending, and reads them with what earlier nights have left. Contents that the run itself has stored are not damaged, unless its seal has found them lost. It costs one more row for each damaged file.

**Test:** `ReportedDamage.WaitsBehindTheDaysChangesAndIsReadOnce`.

**Open.** `--full` and `--rescan` still scan before they read the log, so a first night that is too short for the scan saves no edits. The next one does. Nights from a list and rescans read damaged files as they meet them. Neither of two ways was built: a plain run first could use up the night and lose the option, and marking all as unseen makes a night from the log of it, which verifies no base and does not count as a full one. `NightsThatGain.AFullBackupWhoseScanOutlastsTheNightSavesTheDaysEdits` is expected to fail.

**The second reading.** The catch-up trial excused a walk whenever the last snapshot said that a rescan was put off, so it took the backup's word. Now it does so only if the trial had itself given that night a reason to walk.
