# From every state, a command leads on

**Found by** testers of the cluster core, of upkeep and of stress, and again after the first fixes.

| How it showed | The cause | The fix |
|---|---|---|
| A decided run had lost an object: `backup` said `abort`, and `abort` said `join` | Only an open run could be given up | A decided run's record stands in for its stage. `abort` tries to finish it, and gives it up if that fails |
| A lost segment failed every resume | Only the stage's tables were looked at, and only for backups | `findLoss` looks at checkpoints and merges too, for every kind of run, which then begins anew |
| After a cleaner, every command failed and advised `rebuild-ledger` | An emptied key reads as damaged | Damaged records in a scratch directory are replaced as it is opened |
| A damaged record of one run made others' nights `incomplete` | The clean-up read all records, before the verdict was told | It skips them, and no failure of it counts |
| One walker without memory ended the night | Every exception was a lasting error | It dies of that one, and is replaced |
| A night on a repository that lacked packs never got through its seal | Each of 300,000 files looked for its lost pack anew | A lost pack is looked for once |
| `join --wait` died when a lost ledger was rebuilt | A command keeps to the directory that it began with | While it has no run, it opens the ledger anew |
| A machine's only job fell silent for good | Nothing watched it | Its command replaces it after 8 s, and waits twice as long each further time |

A decided run may still be published by a lead that was paused. So giving it up writes a record with another id: prune then treats the run as unknown,
fences it and looks for its manifest. Marking it as aborted would have let prune delete under that lead.

Damage that no probe shows, such as a flipped bit in a segment, still fails each resume. Such a failure, and any of a decided run, names `sheaf abort`.

**What it costs.** Resuming reads the last byte of each of the run's segments, and every checkpoint.

**Tests.** `test_dead_ends.py`, and `Contents.ALostPackIsLookedForOnce`.
