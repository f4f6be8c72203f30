# simfs's client waited before the night's patience began

**Found by** a tester of sources. With deadlines of 5 to 30 s, a metadata server's death left the run open. The next backup published it. At 120 s it was not seen.

**Cause.** simfs's client tried a dead server for 5 s in each process before a call failed. The [run's patience](../../silent-servers.md) began only then. A night with a patience of 2 s took 7.2 s.

**Fix.** The run tells its source how long it may try (`Source::limitRetries`): for the run's patience, and for 1 s once that is over. A refused connection gets an eighth of that, and nothing gets more than before.
The opening of a source, a restore, and a server that still answers a greeting keep their times.

| The server | Before | With a limit on refusals alone | With both |
|---|---|---|---|
| Is killed, in nights of 12 s | No snapshot in the first night | 10 of 10 publish | |
| Is frozen, in nights of 12, 20, 30 and 60 s | | Only the last publishes, after 27 s | All publish, after 9 to 13 s |

**Cost.** A night of under 100 s lists errors after an outage of some 3 s, as the manual says, where it used to outlast one of 7 s.

**Test.** `test_a_short_night_waits_no_longer_than_its_patience`.
