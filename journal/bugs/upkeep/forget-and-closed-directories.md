# No bounded rule lets `forget` keep what has moved into a closed directory

A file that moves into a directory that the backup cannot list is in no later snapshot, unless the source's ids or log show the move. While that directory stays closed every night has an error,
so a policy in time drops the last snapshot that has the file. This asks whether `forget` could prevent that. It is an argument, not a trial.

**It cannot, with a bounded number of extra snapshots.** Let the directory be closed for N nights. Each day one new file is made, and the one of the day before leaves its place.
In one history those files are deleted. In another they move into a subdirectory of the closed one, which changes no time that the backup can see. Both give the same snapshots.
In the second, each of the N has the only copy of a live file. So a rule that is safe keeps all N in the first history too, and one closed directory would switch retention off for the whole source.

| Rule | Why it lost |
|---|---|
| Keep the newest snapshot without errors | It is kept already. It covers only files that are older than the error, as they were then. |
| Keep the predecessor of each night with an error that has dropped a file, as for short nights | A backlog ends, and a closed directory need not. On a site in use that is every night, until the store is full and backups stop. |
| The same, only if the closed directory's own times have moved | It misses moves into its subdirectories, and still keeps every night if its owner works in it. |
| The same for a fixed number of nights | It only delays the loss, as a longer `--keep-daily` does. |

So `forget` is unchanged. Each such night exits with 3, names the directory, and fails its systemd unit. Once the directory can be listed, the next night saves all that is in it.

The third rule [was built after all](../../blind-places.md), with a person as its bound.
