# `metrics --listen` kept a ledger that had been replaced

**Found by** a tester of the operator's tools: after `rebuild-ledger --ledger NEW` it raised an alert until it was restarted, or spoke for the old one.

**Cause.** It read the note of the ledger once.

**Fix.** It reads the note for each request, and a ledger that has been replaced is down.

A lead that a running `check` exits with 1 when MinIO goes down was unreal: stopped at six moments, it waited or exited with 4.

**Test.** `test_served_metrics_follow_the_ledger`.
