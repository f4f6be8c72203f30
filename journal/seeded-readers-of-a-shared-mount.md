# A seeded test of who reads what in a shared mount

**The problem.** Each leak of the shared mount had a test of its own, and the one seeded test had a single user and no groups or ACLs.

`test_shared_mount_seeded.py` has five logins. It asks the kernel what each can read in the source, every day, and then reads all snapshots as each of them, through one mount that runs all along.
Nobody may read a version that the source never showed them, nor at the end any version of a file that it does not show them now. Owners are exempt. The newest snapshot must give them all that the source does.

| It drew | Seeds that failed on 0.5.0 |
|---|---|
| Edits, moves, links, rights, inner and renamed sources, cut nights | 0 of 4 |
| Also a source without lasting ids, and the import of a copy | 0 of 6 |
| Also a crossed mount without ids, an import from the same disk, and more that is open at first | 2 of the 5 that could be set up, and then 1 of the 4 default seeds |

The first two forms were too weak because 0.5.0 was right on one disk with lasting ids, and a copy's other ids close everything.

**On 0.6.0** 200 seeds showed no leak. Seed 175 failed a first form of the last rule, which demanded *exactly* what the source shows. It had emptied the crossed mount, whose earlier version is then kept and listed, and an owner read their own files there.

Its twin for restores, in `test_restore_seeded_users.py`, shows a leak on 0.5.0 in three of its four default seeds.
