# A job kept a stage of the lost ledger

**Found by** a tester of clusters, who started etcd from a copy made earlier in the same night.

**How it showed.** The night was `complete`, and so was the next. But 5,942 files that users had edited meanwhile restored with their old bytes, in 4 of 6 tries.

**Cause.** Walkers knew a stage by its stamp. After the return the lead planned that stamp again, with other tables. A job that had been idle still had the lost stage, and ran the new tasks on its list of changed objects.

A job also told the next lead of commits that the ledger had lost. Seed 71000876 of `lost-ledger` never ended, with 13,998 takeovers. That fits a lead that has believed such a commit; the trace does not prove it.

**Fix.** A run that goes back to a resume point gets a random epoch. It is part of the keys of its shards and of the links between jobs, and a job that meets a new one starts anew, with new walkers.

An epoch alone was not enough, as I first thought. A ledger that loses only its last seconds still names the newest point, so nobody can tell that it has gone back. For that case:

- A job that is given another stage with a stamp that is not higher replaces its walkers.
- Any one record of a shard, with the shards that it names, covers each task once. So a lead gives up its role if a record lacks a shard that an earlier one has named, or if the ledger is behind what it has heard.
- A ledger that is put back uses its versions again. So the lead reads the run's record before it swaps it.

**Cost.** One more read of the ledger for each stage.

**Tests.** `simulate lost-stage`, in which each task checks that its stage is the one that planned it, and `simulate old-ledger`.
