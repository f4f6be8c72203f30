# A repository on sshfs failed now and then

**Found by** a tester of sources: with two jobs about every third backup exited with 1, "Operation not permitted".

**Cause.** The loser of a race in the ledger expects `EEXIST` or `ENOTEMPTY`. SFTP has only "failure", which sshfs turns into `EPERM`.

**Fix.** On `EPERM` from `link` or `rename`, `store/file_tree.cpp` looks whether the name is taken.

**Test.** `test_a_name_that_is_taken_may_be_told_as_sshfs_does`.
