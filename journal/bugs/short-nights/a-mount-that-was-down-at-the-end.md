# A mount that was down at the end of a night cost its snapshot

**Found by** a fault trial that froze a FUSE source's server. With a deadline of 100 s, 3 of 3 nights had no snapshot, and left their run
open. With 30 s there was one now and then.

**Cause.** Winding down needs nothing of the source. But a walker that gets nothing done is replaced as stuck, and a new one begins by
opening the source. So only a night whose first walkers lived to its end was published.

**Fix.** The command that drives the night watches the root from shortly before the last step of the wind-down. If that gives no answer
for the night's patience, and no machine's counts move, it stops the jobs and ends the run as `abort --keep` does. That may take 15 s
beyond the deadline, since jobs that hang take 5 s to stop.

| Not taken | Why |
|---|---|
| To do so after the deadline | A large run's seal takes minutes. |
| To do so as the wind-down begins | It was the first form. It stopped walkers that were about to end the run by themselves. |
| Walkers without a source, beside a lead with one | The lead may be new too, and no test has such a mixture. |

**Left.** A run with a change log or a view stays open, and the next backup takes it up. Without its source it would lose its place in
the log, or all that it has read from the view.

**Test:** `test_a_night_whose_whole_source_is_down_at_its_end_publishes_what_it_has_saved`. It passed without the fix until it killed the
walkers.
