# Open: servers that return in turn

**Found by** a tester of clients. All of simfs was down as a night of 8 hours began, and one metadata server returned a minute after the others.

**How it shows.** The night ends `partial` or `incomplete` after about 70 s. The errors are listed, and the next night catches up.

**Cause.** The night begins once any metadata server answers, and then waits 40 s for the rest, as for a server that is dead.

**Not fixed.** To wait for all servers first would lose the night where one stays away. A fix would be a second run, once the missing server answers and if time is left. Then a night with a dead server would no longer end within a minute, which the manual promises. Neither was built.

**Test.** `test_a_night_that_waits_for_its_source_waits_for_the_last_server`, expected to fail.
