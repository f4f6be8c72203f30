# A crash undid changes that a run had seen

**Found by** a tester of outside systems. A run saw a rename, the servers lost power and forgot it together with its record, and every later snapshot had a name that did not exist.

**Cause.** Only records that had been read were checked for their loss. A walk sees a change long before that. And the next night checked only the first cut, though the snapshot holds later changes.

**Fix.** Two rules, which together cover the time from the run's first look to its last.

- Each log tells its server's *life*, a number that changes when changes may have been lost. The run notes it before it looks at anything, and compares after each reading of the logs. Another life is a gap.
- The snapshot also stores the last cut, and the next night demands that the logs continue from it.

On Lustre the life is the `instance` of the client's import, which a target raises at each mount. simfs changes its own only if the machine has restarted or its journal has shrunk, so a killed server costs no rescan.

**A wrong guess.** Lustre seemed to log a mark at each start (`mdd_changelog_on`). But `mdd_changelog_write_header` returns early if the mask *has* `MARK`, as the default does, from 2.12 to 2.17.

**Costs.** On Lustre any restart or failover of a metadata server during a run costs a rescan, also if its recovery lost nothing: the client that was evicted may be another one.

**Left.** From 2.17 the import lies in debugfs. Where that is not mounted, [no log is followed](../../not-known-is-not-equal.md). A data server that alone loses a write is in no log: on Lustre the next night looks at such a file, since it is
under two days old, and on simfs the rolling rescan does. No real Lustre was run.

**Tests:** `test_source_power_cut.py`, `Lustre.ACrashThatUndoes*`, and `test_a_server_that_starts_again_during_the_run_has_the_tree_walked_again`.

## Two scripts that passed before anything was mended

- The tester's script for this bug depends on the kill coming before the lead's next copy of the log, which it makes every 10 s. If the copy comes first, the record has been read, and its loss was always noticed.
  That is the likely reason for its pass: run again on the same code, it failed.
- The script for a write that `fdatasync` saved before a power cut makes its file a moment before the first night. Since young files are read again, the next night reads this one, and finds the write by luck.
  With a wait of 11 s before the first night it fails: see [changes with no trace](../filesystems/changes-with-no-trace.md).
