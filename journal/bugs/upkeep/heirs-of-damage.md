# A file that replaced a damaged one stayed damaged

**Found by** a tester of upkeep.

**How it showed.** While `check --read-data` ran, a damaged file was saved over by a rename, and a night took over its unchanged chunks. The check named the old file. The next
night was `complete`, and the new file did not restore.

**Cause.** A report names ids, and contents are shared across ids.

**Fix.** A run that finds a report gathers what the reported files refer to in the source's last 32 snapshots, and stores again every file that refers to any of it. The report's
format stays as it is.

**Cost.** One reading of the table of objects on each night that has a report.

Two more of the same kind have entries of their own: [older packs](../changing-trees/every-pack-at-the-seal.md), and [files on tape](../../partial-without-errors.md).

**Test.** `Damage.AFileThatSharesTheContentsOfAReportedOneIsStoredAgain`.
