# On bindfs a stopped restore took its own directory for a user's

**Found by** a tester of restores. After a kill, the same command left a directory that it had made at mode 0700, as `kept`.

**Cause.** bindfs drops the sticky bit from the mode of `mkdir`, and a restore knows its unfinished directories by that.

**Fix.** If the new directory has all of its mode but that bit, a `chmod` follows. **Cost.** That call, on such mounts. A kill between the two still leaves it `kept`.

**Test.** `test_a_mount_whose_mkdir_drops_the_sticky_bit_has_its_directories_finished` failed before.
