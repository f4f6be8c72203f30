# A gap that was not there

**Open.** One of 3,000 new seeds, `simulate nights --seed 4900270`, makes its second night a rescan, with the reason "the change log has a gap since the last snapshot". The simulation had made no gap. The snapshot passes the oracle, so the cost is the rescan.

The verdict comes from `goOnFrom`, as the run opens. In those seconds both machines are killed, split and short of disk, so several leads try to open the run. One of them may leave the log's registration changed for the next. That is a guess, and the cause is not traced.

`Simulator.FaultsAsANightOpensMakeNoGapInTheLog` is expected to fail.
