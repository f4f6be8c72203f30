# False alarms, and counts that were wrong

**Found by** a tester of upkeep, a tester in the field, and a reader of the tests' easings.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A prune beside `forget --prune` exited with 1, and said to forget damaged snapshots. | What the other had removed counted as damage. | Before it refuses, it asks whether one of its snapshots has gone since, and then begins anew. | `Prune.BeginsAnewIfAnotherHasTakenASnapshotFromIt` |
| A deposed lead printed more saved files than there were. | A stage's keys go when it ends, so a late first commit succeeded. The simulator had been taught to subtract those. | After its first commit on a shard, a job reads whether the run is still at that stage. That is one read of the ledger for each shard. | Every workload of the simulator, which subtracts nothing now |
| A stage's `seconds` were too few after the lead had changed. | Each lead counted its own. | The lead's record carries the stage's time so far. The seconds without any lead are not counted. | `test_a_stage_keeps_the_seconds_of_its_earlier_leads` |
| After a `forget` was killed while it listed an extract, `check` failed for that entry's twin. | Only a copy was known to publish under other ids than its run's. | An extract's run counts too. | `Publishing.AnExtractOwesNoTwinBeforeItsRunHasEnded` |
| A list with CR line ends had "no such path", or "no end". | It was read as one line. | Both readers name the carriage return. | `test_line_ends.py` |

The storms' checker took a refusal by its words, and any failure of a `join` near a lost ledger. It now requires that the record bears each refusal out, and plants one false refusal of each kind.
