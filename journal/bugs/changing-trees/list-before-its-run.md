# A list is stored before its run is open

**Found by** testers of the cluster core and of upkeep.

**How it showed.** A prune ran while `--changes-command` did. The backup then did all of its work, and failed at its end.

**The cause.** The hints were stored under the run's id before the ledger knew it, so prune fenced that id as a dead run's.

**The fix.** They lie under `parameters/`, which prune leaves alone. The lead copies them into segments of the run, and the conclusion removes the
folder. Opening the run first was the other way, but then a joiner could begin without the list.

**What it costs.** The hints are written twice.

**Test.** `test_a_prune_while_the_list_is_read_does_no_harm`.
