# Machines find the night's run

**Found by** testers of administration and of the cluster core.

**How it showed.** `join --wait` gave up when a stopped run was open beside the night's, and left after last night's closing run. A nightly timer
made the weekly rescan fail. Of three lost jobs' shards, two waited.

**The cause.** `join` did not ask which run is at work, nor whether another follows. A run that reads less was refused even while it was about to
end. A job had one extra slot.

**The fix.** `join` prefers the run that has a lead, and follows an ending backup to its successor. A rescan waits for a lesser run that is at work. A
job takes up to four lost shards.

**What is left.** If more than four fifths of the jobs are lost, some shards wait for a free slot. Nothing is lost, and all walkers are busy meanwhile.

**Tests.** The last three of `test_run_control.py`, and `test_every_shard_of_three_lost_jobs_has_a_successor`.
