# Open: a night of seconds can end without a snapshot if a server of simfs dies

**Found by** a tester of sources. With deadlines of 5 to 30 s, a metadata server's death left the run open. The next backup published it. At 120 s it was not seen.

**Cause.** simfs's client tries a dead server for 5 s in each process before a call fails. The [run's patience](../silent-servers.md) begins only then. A night with a patience of 2 s took 7.2 s.

**Tried.** With 0.5 s for a refused connection, the tester's scene published in 6 nights of 6, and without that it failed in the first. That was not kept, for lack of time to test it: the same wait carries every opening of a source over a server's restart, also where no run has a patience.

**What to build.** The run tells its source when its patience begins to count and when it is over, and the client waits no longer than that.

**Test.** `test_a_short_night_waits_no_longer_than_its_patience` is expected to fail.
