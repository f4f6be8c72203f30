# `lock` exited with 0 for an inventory that restored nothing

**Found by** a reading of the manual against the promises, and then shown on MinIO. vault.md called it a limit, and promises.md said that an inventory restores each of its snapshots.

**How it showed.** Plain deletions took every bundle of a locked repository. The next `lock` exited with 0, and stopped renewing them. Its inventory restored 0 of 20 files.

**Cause.** `lock` went by keys alone, and to those a prune and an attacker send the same requests. Only the catalogs tell them apart.

**Fix.** If a version is to leave the inventory and the catalogs can be read, `lock` runs a plain check through its draft. If that finds problems, it checks the last inventory too. Any new problem, or a check that cannot run, makes it list again and drop nothing, with exit code 3. The next `lock` finds the same, until the objects are back or their snapshots are forgotten. Without the password the output says `unverified`.

| Trap | What was done |
|---|---|
| Old damage would keep everything locked for ever | Problems are compared by their messages. Those name the pack or object, and not the snapshots, so damage that a later night inherits is still old. |
| A catalog that cannot be read hides the loss of its contents | Then no bundle leaves. A prune deletes none in that state either. The same holds beyond 100,000 problems, which bounds the memory. |
| The last inventory may have only the key of an earlier password | The draft unlocks the repository, and the same master key reads both. A key that was swapped for a forged one fails there. |
| The weekly `check` shares the scratch | The run has a name of its own, and its parameters have the inventory's path, so it resumes no check of another. |
| A check notes its findings | Through an inventory it no longer tries. |
| A prune moves contents, and the new bundles go before any lock | The old bundles stay locked, and a reader falls back on them. So the kept inventory is sound, and cannot pass the loss off as old damage. |

**Other options.**

- A check on every `lock` would also find what is lost before its first lock. It reads every catalog each day, and could keep nothing more.
- Prune could sign what it deletes. That is a new kind of object, and whoever holds the backup machine can sign too.
- Exit code 3 for old damage would come only on the days after a prune. It is a warning, and `check` has the alert.

**Cost.** One plain check for each `lock` after a deletion, and two if it finds a problem. None otherwise.

**Tests.** `Lock.NoDeletionOfOneObjectLetsASnapshotRunOut` deletes each object in turn. `Lock.EveryInventoryRestores...` now checks beside backups, prunes and kills, and requires no false alarm. The last four of `test_lock.py` run on MinIO.
