# Readers gave wrong answers during a server's trouble

**Found by** storms, each once, but for the first.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| While the store was down, 19 commands exited with 1, and the rest with 4. | Lists of commands decided that. | The fault alone decides: one that a repetition can outlast gives 4. That is not 0, so `status` and `projects` still fail a monitor. | `test_commands_that_start_without_their_store` |
| While etcd restarted, `status` exited with 1, and asked whether a member had lost its disk. | The same, and one question served two causes. | It asks only if two clusters answer. | `test_status_blames_no_disk_while_most_members_of_etcd_are_down` |
| After a member of MinIO came back on an old drive, `snapshots` exited with 1: a hold "is listed, but cannot be read". | The old drive listed a released hold, which outweighed its snapshot's tombstone. | A reader leaves out a snapshot that has a tombstone if none of its holds can be found. Prune still refuses, since it would delete by that answer. | `AReleasedHoldThatIsStillListedFailsNoReader` |
| Just after etcd was lost, `snapshots` omitted a new extract for as long as the listings lagged. | Readers waited out the lag only if the ledger gave no answer. An emptied etcd answers, with no snapshot. | A ledger without snapshots must show that it is the repository's, or it counts as silent. | `test_without_the_ledger_latest_is_not_the_night_before` |

The last cause was found by reading and then reproduced; the storm's record was not at hand.

**What stays.** A ledger that was put back from an older copy, beside a listing that lags, answers every call as if the newer snapshot had not been published. Only a wait of the whole lag in every reader could tell, which is 30 s. So that snapshot can be left out until the lag is over.
