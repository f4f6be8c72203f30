# `dump` of a directory reported only the first damaged file

**Found by** reading. The other files of the same pack stayed damaged in the next `complete` snapshot, until a check traced that pack.

**Cause.** The search below the directory ended at its first find.

**Fix.** It goes on, and names and reports each file there that fails in a pack with known damage. The archive still ends at the first.

**Not chosen.** To read all other packs too. That could take hours after the output has ended, and it is the work of `check --read-data`, which the message advises.

**Test.** `test_a_dump_of_a_directory_reports_each_file_in_the_damage_that_it_meets`.
