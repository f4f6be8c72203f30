# No resume point was whole when it was needed

**Found by** a tester of clusters, and by 3,000 new seeds of `simulate lost-ledger`.

**How it showed.** `rebuild-ledger` found no open run, and every file was read again. That took a ledger that was lost during publishing, or within a minute after an outage of four.

**Causes.** A manifest counted as the end of a run, though nothing listed it yet. And jobs deleted replaced checkpoints by their age, so the first commit after an outage deleted what the newest point named. In seeds 71001303, 71002666 and 71002344 a job woke from a pause of five to nine seconds, and did so at once.

Points were also stored only during a stage's tasks, a whole interval after a lead began, and in the order of a clock that can go back.

**Fix.** A run is over once a snapshot with its id or its number is listed. A job deletes only what the lead has released, and the lead releases what was replaced before the last point but one: see [the design](../../resume-points.md). The first point is stored before the first task, a new lead stores one at once, and each sorts after the last.

One more way showed in 1 of 1,200 seeds. A lead removed the keys of the last stage just after the ledger had gone back to that stage. Its shards then seemed to be at checkpoints that were long deleted, and points of that replaced the good ones. Now no point is stored whose open shards lack a checkpoint, and the run goes back instead.

**Cost.** Every backup stores a point, however short it is: two writes, and about a dozen reads and listings. What a job has replaced before a change of the lead stays until the run ends.

**Tests.** `simulate old-ledger` draws both scenes. The seeds above pass, but any change redraws them.
