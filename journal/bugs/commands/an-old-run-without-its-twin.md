# Giving up an older release's run left `check` failing

**Found by** a trial of the upgrade, at 2 of 55 points where 0.7.0 was killed near its end. `abort`, the next backup and `prune` exited with 0, and `check` then with 1, for a missing twin of a snapshot's entry. An erasure's record showed it once too. Nothing was lost.

**Cause.** A run that is stopped between a record and its twin writes the twin when it is concluded. Only its own release can conclude it, so `abort` just dropped it.

**Fix.** Before it gives up such a run, `abort` completes the pairs of all snapshots' entries and erasures' records. The next backup could have done it, but for two more requests on every night.

**A trial of that fix** found that an entry which could not be read or twinned now stopped `abort`, that a rotten one got a rotten twin, and that twins in a repository of 0.2.0 brought back what that release then forgot. So it is only tried, on sound bytes, and in a repository that has twins.

**Test.** `test_giving_it_up_writes_the_twin_that_it_may_not_have_got_to`, which failed before. The erasure's record has no test.
