# A restore opened private homes and files

**Found by** testers of restores and of field reports.

| How it showed | Cause | Fix |
|---|---|---|
| After an urgent restore of one file, the whole home stayed 0755. A restore in place made a lost project 0755 too. | Directories above TARGET were made as `mkdir -p` does. The hidden tree was merged into any directory of its own user. | They get the saved attributes. A merge first closes a directory that is too open. |
| With `--overwrite`, a home that root had made was filled while it was open. | Only a third user's directory was closed. | Any that lets in more than the saved one is narrowed first. |
| A refused group left its rights to the user's own group. A refused ACL let in whom it had denied. | Only some bits were cleared. | `withGroup` and `withoutAcls` keep what nobody gains by. Both are checked afterwards, since some mounts say yes and change nothing. |

[The saved way](../../the-saved-way.md) has the design, and what becomes of a directory that must stay open.

**Cost.** One more request for each directory that was there, and for each POSIX ACL. A file that comes back into a directory which has been opened since is now closed, with exit code 3.

**Left.** A target that takes no modes at all, as FAT, shows what its mount options say.

**Tests.** `test_restore_privacy.py` and `rights_test.cpp`. The second test of `test_restore_seeded_users.py` failed on 0.5.0 with three of its four seeds.
