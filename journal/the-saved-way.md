# Nobody reaches a restored entry whom its saved way shut out

**The problem.** Most private files have mode 0644, and are private by their directory. A restore put them into whatever directory had the name: [five finds](bugs/restores/a-restore-opened-private-homes.md) came of that.
Where the restore will give the directory its saved rights, it only has to narrow it earlier. The hard case is one that it may not change: on the way to a `--path`, without `--overwrite`, or changed since the beginning.

| Option | Verdict |
|---|---|
| Stay out | A user who has opened her home could not get a lost file back. |
| Close the directory | It locks out those who use it now, though nobody asked for a change. |
| Restore as saved, with a remark | The remark comes after the leak. |
| **Close each entry that goes in** | Nothing that was there changes, and the owner has her file. Its name can be listed. |

An empty directory of the restoring user is the exception. Nobody loses by its closing, and it is nearly always one that root has made for a quota. It is taken as an empty TARGET is.

**Comparing rights.** Modes cannot be compared bit by bit, since groups differ and ACLs deny. `admitsNoMore` is exact for POSIX ACLs under any membership: if anybody gains, somebody in at most two groups does.
A test holds it against all users and sets of groups for 20,000 drawn pairs. Of an NFSv4 ACL it assumes the worst.

**The whole way counts.** A wider directory inside a private home exposes nothing. The exact set of those who pass a way grows with its depth, and each name's row carries it.
So `Way` keeps two bounds, each of one user and one group. Its errors close too much, and that is remarked.

**What the first version got wrong.** A tester gave a project one more reader, and repaired one of its directories. That directory was closed like a new entry, and any ACL lost all of its groups, so the team was locked out of its live files.
Now a directory that is there is never closed beyond its saved rights, and ACL entries stay for those whom the saved way named.

A file's owner is never shut out. Nobody knows who is in a group, so the only proof would be to give each member's files to root.
