# A store that went as a command started had "lost its keys"

**Found by** a tester of the core, in a record of a cluster under faults. An unencrypted repository was given a password, and its disk was unmounted as the command started. It exited 1 with a false report of damage.

**Cause.** `requireMadeWith` opened the store without the repository's id. Only a store that knows its id tells an unmounted disk from an empty directory.

**Fix.** It passes the id. So does `openCopy` where it counts a copy's keys, in which an empty answer would have passed a guard; that one was found by reading, and has no test.

**Test.** `test_a_store_that_goes_while_a_password_is_checked_is_not_called_replaced` failed before.
