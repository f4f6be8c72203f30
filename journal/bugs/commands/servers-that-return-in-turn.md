# Servers that return in turn

**Found by** a tester of clients. All of simfs was down as a night of 8 hours began, and one metadata server returned a minute after the others.

**How it shows.** The night ends `partial` or `incomplete` after about 70 s. The errors are listed, and the next night catches up.

**Cause.** The night begins once any metadata server answers, and then waits 40 s for the rest, as for a server that is dead.

**Fix.** A command that has had to wait for any server in order to begin gives its run a longer patience: a twentieth of the time that is left, up to 30 minutes. That is 24 minutes of a night of 8 hours. Any other night keeps its 40 s.

**Not chosen.** To wait for all servers first would lose the night where one stays away. A second run, once the missing server answers, would keep every night with a dead server from ending.

**Cost.** If a night begins in an outage and one server stays away, it ends that much later. A file that hangs is waited for as long. A server that is later still makes the night `partial` or `incomplete`, as before.

**Test.** `test_a_night_that_waits_for_its_source_waits_for_the_last_server`. Its server was to return after ten minutes, which even the hurried clock cannot pass within the test's limit. It now returns after one, as it did for the tester.
