# A restore exited 0 though its result differed, or was stale

**Found by** testers of restores and of the administrator's tools, by a review of the code, and by reading the manual against it.

| How it showed | Cause | Fix |
|---|---|---|
| A path below a directory that the night could not list came back stale, with no remark | Only `pending` was inherited from above, and directories on the way were passed over | Each note on the way counts, and the top answers for the directories above it |
| A file that was saved without some xattrs, in part, under another name, or while it was written into a view got no remark | Only records were read, and those do not tell | The notes are joined in while the files are planned |
| An `old` version gave exit 0 | It was meant to, against the promise | Exit 3 |
| Stripes on other servers gave exit 0 without `--any-servers` | They were only counted | `inexact` |
| In a directory of over 200,000 names, or with 10,000 of others, names were not read back | They were looked up only after an interruption | Always |
| An id map that was empty, had old Mac line ends or a `#N/A` row mapped nothing | All was taken for a comment | Refused |

**Left as it is.** A name that is `kept` under `--overwrite never` or `if-newer` gets its remark and exit 0: the user has asked for exactly that, and without the option it is 3. A Lustre directory of one stripe comes back as a plain
one on the same server, which is the same to every client.

**Late walkers, in part.** A task that runs late, or again after a crash, no longer resets a directory that has been handed over: it sees that the mark is gone. It can still land the few calls that the manual lists. A process can be
paused between any look and its next call, and no filesystem lets one client fence another. Making directories in the staging area would fence those, but they would then inherit their layout, project and server from the wrong parent.
`RestoreInto.ACallThatIsUnderWayAtTheEndMakesNoDirectory` shows it, and is expected to fail.

**Cost.** Scripts see exit 3 for more restores. One lookup for each name of a very large directory.

**Tests.** `test_restore_verdicts.py`, `RestoreInto.ADirectoryThatHasBeenHandedOverIsNotFinishedAgain` and `RestoreOver.ANameThatIsLostAmongManyOthersIsBroughtBack`.
