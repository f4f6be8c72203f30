# A published backup had the wrong exit code

**Found by** a tester of clusters and a tester of stress.

**`join` exited with 0 over a `partial` snapshot** in 6 of 9 tries, if the commanding machine fell silent in the last seconds. A silent job counted as a driver for 3 s more, and `join` left the telling to it.

I first had the driver's job confirm that it had heard of the end. The scene still failed in its sixth try: the machine can stop between that and its summary. No message closes that gap. So every `join` prints the summary, and exits by it.

At first that held only for backups, since the driver of a restore, check or drill removed the tables that tell its verdict. A tester then saw `join` exit with 0 beside a check that failed. A joiner now marks itself as a reader of those tables, as a second driver does, and the confirmation is gone. One that comes too late for that exits with 4. Each joiner reads the findings, and a check's records, for itself. The next tester found copies and erasures left out, since an unknown kind of run counted as a success. It is now a failure. A joiner also removes the erased names from receipts and the ledger, as its verdict promises.

**Slow removals held a published backup for 68 s,** and with `--stop-at` it exited with 4 over a `complete` snapshot. The lead removed the run's unused segments and copies of the logs as a part of its conclusion. That is now a step of its own, which gets 10 s, or half of the time that is left. A command that is stopped after the publishing exits by the snapshot.

Tidying after the run had closed was tried. Its requests then fell out of the summary's costs, and another job that saw the end could cut it short at any time.

**Cost.** What is not removed in time stays until the next prune. This is the likely cause of the 178 s in [the run at full size](../../full-size.md), which was not repeated.

**Tests.** `test_endings.py`, `test_join_beside_a_command_has_its_verdict`.
