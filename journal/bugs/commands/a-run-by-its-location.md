# `status` and `abort` knew no run by its source's location

**Found by** a trial at the system's limits. `sheaf status URL` and `sheaf abort PATH` said "no run is open" while that source's backup was open.

**Cause.** The argument was compared with names and ids alone, and the message was that for no argument. `join` and `limit` choose their run in the same way.

**Fix.** A location names the backup that reads it, whatever its `--name`. A bare word stays a name, so that a mistyped one cannot give up the run of a directory. If nothing matches, the message says so, and names the runs that are open.

**Test:** `test_a_run_is_known_by_the_location_of_its_source`.
