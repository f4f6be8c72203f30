# Backups failed, and no alarm rang

**Found by** a tester who followed the manual as an administrator, and a tester of clusters.

**Cause.** Each alarm looked for a known sign of trouble, and took the lack of one for health.

| How it showed | Fix |
|---|---|
| The unit succeeded with 0 of 5 untouched files saved, since it accepted exit 5. | Only `complete` is a success. `SheafUnprovedTree` is a warning. |
| One snapshot from next year kept the morning green through two weeks of failures. | A time over an hour ahead is late, and has an alert. |
| The only source of a configuration was not missed in a shared repository. | `projects`, `status` and the metrics share `unsavedSources`. |
| With a hung repository the morning check never ended, so cron sent no mail. | A repository's path gets 20 s to answer `statvfs`, which no cache answers. The four commands that report ask the ledger's path too. |
| No alert fired when one of two exporters had gone, or a vault had never got a snapshot or a lock. | The exporter starts anyway. There are alerts for a series that has vanished, and for "never". |
| `report latest` was byte for byte the good morning's. | It says when it was made, and shows lateness and the last failure. |
| Views that could not be released left the record after five nights. | They stay until they are released, and show in `status`, a metric and an alert. |
| A night that ended before its run began left no word. | It does, also where a source was not reached or its process died. |

**Choices.** `abs(time() - t)` in each rule would have let a clock that is a day ahead put every alarm off by a day. One rule for all times does not.
A view that stays does not change the backup's exit code, although the tester proposed that: exit 0 means that the snapshot is `complete`, and scripts go by it.
Only reporting commands ask the ledger's path, since a restore must work without a ledger.

**Cost.** A site whose nights are `partial` without errors now has failed units, until it adds a drop-in. A command that starts while its repository's server is away fails after 20 s, as it does on S3; it used to wait.

**Left.** A repository that begins to hang while a command reads it still holds that command.

**Tests.** `test_silent_alarms.py`, the last five of `test_alerts.py`, and `test_the_units_fail_unless_the_snapshot_is_complete`.
