# `dump` called a whole file "not whole"

**Found by** a tester of restores. Below a directory that the night could not list, `dump` gave a file's last version, and said that it was not whole.

**Cause.** The gaps on the way to a path were worded as if they were its own.

**Fix.** For a file it now says that this may be an earlier version. The exit code is still 3, as a restore's is.

**Test.** `test_dump_does_not_say_that_a_file_lacks_what_its_directory_does`.
