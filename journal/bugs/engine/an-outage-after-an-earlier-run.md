# A night gave up on an outage once it had published an earlier run

**Found by** storm 9104: a backup that started in an outage ended with exit code 4 after 12 s. Its record is lost. Of six scenes with the source's first server down, the two with an earlier run that was winding down ended so, after 13 s.

**Cause.** A night [starts again](../../waiting-at-the-start.md) while a server is away, but only until jobs had begun. Jobs begin before its own run opens if it first publishes an earlier run or finishes an erasure, and before each further backup.

**Fix.** It starts again whenever a server is away. What the old guard had also caught:

- A repeat must not read everything twice. It keeps `--full`, `--rescan` and `--time` as the earlier try has left them.
- An erasure that cannot be finished was told as an outage. A failure or a full store is now told as such, and is not waited for.

**Test.** `test_a_night_still_waits_for_its_source_once_it_has_published_an_earlier_run`, which failed before.
