# A joining machine saved the wrong owner

**Found by** a reader of the list of limits, with a second mount that showed the user 1042 as 2077. The night was `complete`, the restore exited with 0, and a private file belonged to somebody else.

**Cause.** Machines compared 16 entries near the top, and all other owners were believed.

**Fix.** A joiner with mounts of its own believes a pair of owner and group only if that sample had it, if the catalog has it for the same object, or if the command's machine has seen it too. It asks through a key in the ledger, about one file for each pair (`backup/run/owners.h`). If the answer differs, it asks about every such file, saves the command's owner, and lists the file. With no answer in 10 s it lists the file. Either way the next night reads it again.

| Not taken | Why |
|---|---|
| A stage at the end that checks samples | No task can be sent to one machine. And if the command has died by then, a whole first backup is listed. |
| Waiting for the command | A deadline must hold without it. |
| Turning the joiner away | On FUSE a `chown` between the two looks moves no ctime, and would end a sound machine's work. |

**Costs.** On a server's mount the command lists one folder of the ledger five times a second. Each walker of a joiner waits about 0.2 s when it meets new owners, while its other work goes on. After the command's death, files of owners that are new to a walker are listed, and their restore has a remark.

**What no sample can tell.** A mount that shows two pairs as one looks right on each file of the pair that it leaves alone. Only a second look at every file would show the others.

**Tests.** `test_joiners_owners.py`.
