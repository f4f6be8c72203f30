# One function decides what a resumed restore trusts

**The problem.** A review of 0.4.0 counted seven sources: the run in the scratch, a record and two signs in the target, receipts, the sentence in a hold, a mode with an xattr, and a rule of 72 hours.
The command weighed them in five places before the engine was asked. Its file had 536 lines, `join` saw none of it, and no unit test could reach it.
[Such logic had left `cli/` once before](one-rule-for-resuming.md), and had grown back with each fix.

| Option | Verdict |
|---|---|
| Put it all into `Program::mayResume` | That is asked only if a run is open. Most of the cases are those with none. |
| Keep one source, the record in the target | It [must leave](the-record-leaves-last.md) before the root gets its time, and users delete it. Receipts must outlast the restore. |
| **Gather all into `RestoreHistory`, and decide in the pure `decideResumption`** | Each case is a row of a table that runs in microseconds |

[The two rules](overwrite-covers-originals.md) came first, and removed the signs and the 72 hours. The mode and the xattr answer another question, whose a directory is, and stay in `rules.cpp`.

The answer has two parts that are weighed in opposite ways. The snapshot and the skipped paths are taken only from a source that is sound, since they are what the restore vouches for.
The beginning is the earliest that any source gives, even one that was given up: too early a time costs an exit 3, and too late a one costs a user's work.

A hold now has a record for programs beside its sentence. Holds of 0.4.0 lack it, and are not recognised as restores.

`runner/restore_run.cpp` has the order of the steps, and `cli/` turns options into a request and prints. Finding the chosen paths stays with the arguments, and is called back,
since the snapshot that is gone on with may not be the one that was typed.

**What differs.** The dry run now sees that an open run has lost its work. A run whose scratch has lost only a part goes on with its snapshot, as one that has lost all of it did.
Every restore reads the holds, which only one with `--path` did.

**Tests.** `resumption_test.cpp`.
