# An overwriting restore removes its record last

**The problem.** [`--overwrite` covers only what is older than the restore](overwrite-covers-originals.md), whose beginning lies in a record in the target. That went with the staging areas,
before directories got their attributes and every name was looked at. A small restore has no other trace, nor has an aborted one. After a stop in those stages the same command was a new restore.
A test killed one in its last look, aborted it and rewrote 2,500 files. The same command undid them all, with exit 0.

The record cannot simply go last. Its removal moves the root's mtime, and needs a root that can be written to.

| Option | Verdict |
|---|---|
| Finish the root as before, remove the record at the end, and put the mtime back | A kill in between leaves a wrong time that the next attempt takes for the right one. A root of mode 0555 must be opened again, and closed again after a kill. |
| Take the beginning from the aborted run | It does nothing for a small restore. Long parameters go with the run, and a user could no longer start anew by deleting the record. |
| Keep a record in the cache or the repository | It would also serve a TARGET that cannot be written. But it is one more source to weigh, a small restore needs neither to be writable, and it has no `abort` that would end a stale record. |
| **Let the root wait: look, close the other directories, remove the record, and finish the root** | Directories that their owner may not enter already wait so, and a restore that meets a quota already keeps its record while it finishes them. |

The staging areas still go first, so late walkers are fenced as before. The notes stay with the record, and go just before it.

**The price** is two stages of one task each, and that a new or empty TARGET stays closed during the last look. So a restore without `--overwrite`, which can undo nothing, finishes its root with the rest.

**What was left.** From the record's removal to the exit there are a few calls and two syncs, and a small restore into a TARGET that cannot be written had no record at all.
So the third option [was built too](bugs/restores/a-beginning-that-was-lost.md).

**Tests.** `test_restore_after_a_stop.py` aborts in the last look, and kills a small restore as it gives a directory its time. `meanwhile_test.cpp` lists the stages that begin without a record.
