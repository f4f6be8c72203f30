# A run outlives its ledger

**The problem.** With 325,000 of 400,000 files acknowledged, a lost ledger lost them all, and a copy of etcd from 10 s before did not help. Only the ledger named the checkpoints, and each commit deleted what it had replaced.
A first run of days would start again. The running command said that another run had taken its place.

| Option | Why, or why not |
|---|---|
| Find each shard's newest checkpoint by listing the store | A checkpoint is stored before its swap, which may fail. Only the ledger knows which one counts. |
| Write each shard's record to the store too | One more write for each commit, where writes are already too many |
| Publish a snapshot each day | It costs a seal, and still loses a day. |
| **The lead stores a cut of the ledger now and then** | Chosen. A shard is named after its first checkpoint and needs no key, so the cut is just a plan that names the present ones. To resume is one swap of the run's record. |

The records of a listing are of different moments. Any mix is sound as long as a stolen shard counts only with a record of its victim that names it. The lead's tracker used to take in any shard that it heard of.
After a return to an older state, a paused job could then have committed work that another was doing again. So that is now its rule too.

**Deleting.** At first jobs kept what they had replaced for three intervals, which needs no message. That was [wrong after any long pause](bugs/engine/no-resume-point-was-whole.md). Now each status of a job carries its own steady clock. The lead notes the last one
before it reads the ledger for a point, and hands it back once the next point is stored too. So both points that are kept are whole, and no two clocks are compared. A count of points would not do: an order can be late by any time.

**Noticing an old ledger.** I first let a run go on for as long as nothing that the ledger named was missing. 17 of the simulator's first 100 seeds failed. A lead on the old state stored points of that, over the good ones. And where
an old checkpoint had escaped its deletion, all the work since was silently done again. So the ledger now names each point before the store has it. Each command, and each lead that takes a run over, compares the two.
A lead that outlasts the return compares them too, before each point: without that, 3 of 100 seeds still failed. Jobs that are at work when an old copy comes back so recover by themselves.

**Without the right to delete,** the points of an aborted run stayed, and it came back after the next good night. So where the newest point outlasts its deletion, an empty object after it voids them all. `prune` removes them, and that object last.

**Prune.** `rebuild-ledger` puts the runs back before it makes the ledger usable. A prune on an old ledger used to fence the runs that it did not know. Now [it brings them back](bugs/stores/an-old-ledger-cost-an-open-backup.md).

**Tests.** The simulator's `lost-ledger` empties the ledger or puts back a copy, while jobs run, die or pause. `test_lost_ledger.py`.
