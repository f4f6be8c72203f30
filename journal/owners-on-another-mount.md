# A joiner saw other owners, or was squashed unnoticed

**Found by** a tester of the cluster core.

A client whose NFSv4 domain is wrong shows all owners as nobody, and its share of a `complete` snapshot had them so. The
probe for root squash asked for the right to write, which tells nothing on a read-only mount or a root of mode 1777. So the opener now picks up to 16 witnesses among 128 entries
near the top, with different owners and modes. One whose ctime is the same must have the same owner, and be as readable. That is a sample: a mapping that differs for one user deep in
the tree is not noticed, and only reading each entry on two machines could notice it. On sshfs a `chown` moves no ctime, and a tester lost a night to that.
Sparing the run's own machine was wrong too, since it may have been mounted anew. So on FUSE only an owner that has become nobody counts, or two that have changed.
A tree of one user that another mount shows as another's cannot be told there from a `chown -R`.

**Test.** `test_a_machine_whose_mount_shows_less_takes_no_work`, `test_a_resume_tells_a_chown_that_moves_no_ctime_from_a_mount_that_maps_no_owner` and
`test_a_mount_that_shows_several_owners_as_one_resumes_nothing`.
