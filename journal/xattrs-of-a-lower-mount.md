# A joiner's crossed mount showed no xattrs

**Found by** a tester of the cluster core.

A tester's joiner had a crossed mount that showed none, and saved half of the files without them: only the root's mount was asked for
its kinds of xattrs, and for root squash. Now each server's mount that the run works in is asked, on a thread that is left behind after 3 s. One that does not answer in
that time is not compared.

**Test.** `test_a_machine_whose_mount_shows_less_takes_no_work`.
