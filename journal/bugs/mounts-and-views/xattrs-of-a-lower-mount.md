# A joiner's crossed mount showed no xattrs

**Found by** a tester of the cluster core.

A tester's joiner had a crossed mount that showed none, and saved half of the files without them: only the root's mount was asked for
its kinds of xattrs, and for root squash. Now each server's mount that the run works in is asked, on a thread that is left behind after 3 s. One that does not answer in
that time is not compared.

**Left then, and [mended since](../../not-known-is-not-equal.md).** If it was the opener that got no answer, nothing is known to compare with. To turn all joiners away then would let one hung mount leave the whole run to one machine.
`test_a_mount_that_is_silent_is_not_taken_for_equal` has that scene.

**Test.** `test_a_machine_whose_mount_shows_less_takes_no_work`.
