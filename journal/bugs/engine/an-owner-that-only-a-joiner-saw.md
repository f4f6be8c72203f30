# A joining machine saved the wrong owner

**Replaced** by [a sample and an assumption](../../all-machines-map-ids-alike.md), which also mends what is called open here.

**Found by** a reader of the list of limits, with a second mount that showed the user 1042 as 2077. The night was `complete`, the restore exited with 0, and a private file belonged to somebody else.

**Cause.** Machines compared 16 entries near the top, and all other owners were believed.

**Fix.** A joiner with mounts of its own believes a pair of owner and group only if that sample had it, if the catalog has it for the same object, or if the command's machine has seen it too. It asks through a key in the ledger, about one file for each pair (`backup/run/owners.h`). If the answer differs, it asks about every such file, saves the command's owner, and lists the file. With no answer in 10 s it lists the file. Either way the next night reads it again.

| Not taken | Why |
|---|---|
| A stage at the end that checks samples | No task can be sent to one machine. And if the command has died by then, a whole first backup is listed. |
| Waiting for the command | A deadline must hold without it. |
| Turning the joiner away | On FUSE a `chown` between the two looks moves no ctime, and would end a sound machine's work. |

**Costs.** On a server's mount the command lists one folder of the ledger five times a second. Each walker of a joiner waits about 0.2 s when it meets new owners, while its other work goes on. After the command's death, files of owners that are new to a walker are listed, and their restore has a remark.

## Two owners shown as one

Such a mount looks right on each file of the owner that it leaves alone, so no sample can tell. A second reader called that a bug. With 1042 shown as root, files were saved as root's, unlisted.

**Fix.** The command has a second look at every new or changed object. A task asks once, at its end, so that it waits for one round and not for one per file. If an owner differs, the task is run again, and asks about that object as above.
These questions have a queue and a rest of their own, and are answered after the others, since only those cost a remark if they time out.

**Cost.** On a server's mount, each task of a joiner that meets a change ends 0.1 to 0.4 s later, and the command's machine makes one lookup for each such object, which counts against `--max-ops`. A walker asks about 64 KiB of handles at a time, which by that latency is a few thousand files a second. None of this was timed at scale.
Without an answer it waits 4 s, and leaves a key by which no walker asks until a command has removed that. A closing run asks nothing. At first each walker waited 10 s in each minute, and a tester's night of 20 s ended without a snapshot once its command had died.

**Open.** Without an answer a known owner is believed. A run that a joiner finishes alone gets the same answers on a sound site and on this one ([the proof](../mounts-and-views/owners-on-another-mount.md#why-no-check-can-find-every-such-mount)), and to list all that it reads would put a remark on every restored file.

A large file whose chunks are read on both machines can end as `busy`, since its version covers its owner. A tester lost one or two of six that way, also before the second look. To take the owner out would change every stored version, and to hand it to each reading was too large a change for this release. It has no test yet.

**Tests.** `test_joiners_owners.py`. Its last test failed before, and is expected to fail without the command.
