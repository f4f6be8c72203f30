# Lists of damaged files and receipts had no twins, and a drill kept quiet about the catalog

**Found** by a reader of the format, and by `test_a_flipped_bit_in_the_list_of_damaged_files_costs_no_mending`.

| It showed as | Cause | Fix |
|---|---|---|
| After one flipped bit in `damage/`, backups kept damaged contents. One in `receipts/` failed `receipts` and the restore's resumption. | Neither folder had twins | Both have, and `check --repair` mends them |
| After a drill had failed on the catalog, a night from the log built on it | `verify` reported only files | It reports the catalog, if the newest snapshot has a segment that failed |

Release 0.3.0 removes a list and leaves its twin, so a lost half is only a warning. Those files are then stored once more.

**Tests.** `Twins.AListOfDamagedFiles…`, `test_a_flipped_bit_loses_no_receipt`, `Verify.TellsBackups…` and `Verify.AsksForNoFullBackup…`.
