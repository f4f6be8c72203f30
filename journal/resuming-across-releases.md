# Resuming a run that another release began

**The problem.** Snapshots have a fixed format, but an open run also holds working tables and tasks. Reading the catch-up's changes since 0.1.0
showed that some had changed their meaning: a file's count of wanted names became the count of names that it held, and late marks gained a
count of records. A run that 0.1.0 left in its catch-up could then give a file the wrong names. We did not provoke that; the walk's state is unchanged.

| Option | Verdict |
|---|---|
| A line in the changelog | Not enough: the same command resumes by default. |
| Refuse every open run of another release | Not built. A first run of days would be lost, though its walk is compatible. |
| Treat it as a gap in the log, and rescan | Not built. Walkers would run the old stage's tasks before the lead could decide. |
| **Stamp the catch-up with a revision, and refuse only a mismatch there** | One field, and one check that the lead and the walkers share. |

By hand, on 100,000 files: a run that 0.1.0 stopped in its walk was finished by 0.2.0. One stopped in `refreshing` was refused, and 0.1.0 then
finished it. The judge passed both. `Walk.OnlyTheCatchUpOfAnotherReleaseIsRefused` keeps the rule.

**What is left.** Nothing forces anyone to raise `kCatchUpRevision`. Open restores, checks and prunes have no such stamp, and were not resumed across the two releases.

## Afterwards: one revision for the whole run

The catch-up's own revision is gone. It let an open run cross a release only as long as every stored struct kept its order, and
that froze dead fields and unsorted enums into the backup's state. [One rule](one-rule-for-resuming.md) replaced it.

## Revision 2

The fixes after 0.3.0 changed what a run's parameters, tables and tasks mean, and an open run of 0.3.0 lacks the very proofs that they added. So
it is refused, and left as it is. The message names the way that keeps its work and takes no night: 0.3.0's own `sheaf abort --keep` publishes what
it has saved, and the next run builds on that. That was tried by hand: a run of 0.3.0 that had saved 400 files outlived this release's `backup`, `join`,
`abort --keep`, `prune`, `check` and `rebuild-ledger`, and 0.3.0 then published all 400.

Publishing such a run with this release was looked at again, and not built. Its parameters, its state, the tasks in its checkpoints and its working tables have all changed since, so it would take a
second copy of 0.3.0's closing. Reading only its committed rows will not do: which directories are listed in part is known only to the tasks, and a snapshot
that took those for whole would lose names for good. So `test_its_open_run_is_refused_and_keeps_all_that_it_has` guards what it has saved, and
`test_what_its_open_run_has_saved_can_be_published` was expected to fail. It went in 0.7.0, where this is [a limit](limits-without-a-fix.md).
