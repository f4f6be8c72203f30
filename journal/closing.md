# Closing a run at its deadline

## The problem

A first backup of 3 PB takes weeks of nights. 0.2.0 stopped at `--stop-at` and resumed, so nothing could be restored until the
last night, and a lost ledger or changed excludes threw all of it away. Trials by users showed "9,117 files saved" and no snapshot.

## Options

| Option | Why not, or why |
|---|---|
| Store the open tasks in the snapshot, and resume them | Tasks hold handles and listing cookies, which a day of churn spoils. They would also become part of the format for ever. |
| Publish an interim snapshot and keep the run open | The next night must read the day's changes first, which is a new catch-up in the middle of a walk. Two ways to resume, and the ledger stays precious. |
| Put the deadline in the stage's state | Only a change of stage could tell the walkers, and a walk is one stage of hours. |
| **The source answers "later"** | Chosen. |

None of the first three was built. The choice was made on the number of new states, not on a measurement.

Sheaf already had one rule that was tested hard: an error is never a deletion. A directory that cannot be listed keeps what the last
snapshot had, a file that cannot be read keeps its old copy, both are listed, and the next run tries them again. So closing is a
wrapper around the source that answers `ETIME`. Every task runs to its end in microseconds, by paths that the churn oracle had
already covered. Each walker may begin at a moment of its own, since any mix of errors is legal. The seal calls those notes pending.

The level travels with the caps, which already reach every walker within a tick. It becomes durable through a counter that closing
tasks commit, so a lead that takes over knows of it without a new record.

## The order

Without an order, closing is fair to nobody: a drop of 200 TB fills the queue. Work is set aside in tables (new directories, owed
ones, large files) and taken up by rows of the stage table. A run with no deadline sets nothing aside, so it has no more stages with work.

The design asked for a quarter of each night for the oldest pending work. That needs a clock in the planner. Ageing the weight of a
waiting file gives the same freedom from starvation with none.

## What the seeds found

`Closing.Each*` closes runs after a random number of source calls, with churn between and during nights, and checks each snapshot.

- Counter names were views of a temporary. Steps only refer to them.
- A name whose type was never learned got a record of unknown type, which the audit refused.
- The watch on the log dropped tasks when it saw a gap, to start over sooner. A run that is closing does not start over, so those
  tasks were lost without a note. It now goes on blind, marks the root pending, and the next run rescans.
- A rescan that is cut short owes every directory that it did not reach. Taking only those the next night would miss changes in the
  others; starting again could be cut short at the same place for ever. So the second rescan does not close inside its walk.

## What 100,000 seeds and real mounts found

46 of the seeds failed, and the seeded test of mounts had three more kinds.

| Finding | Cause | Fix |
|---|---|---|
| A live name lost to a stale one, with no log | Settling confirms names by a lookup, which a closed source refuses | A name from a listing of this run beats a kept one |
| A file neither stored nor listed | Closing began inside the last task of a pass, so nothing recorded it | Tasks are accounted for after they end |
| The next command closed at once | The level outlived its command in the run's caps | It is cleared unless a task has acted on it |
| `complete` without a file that had replaced another | It had no contents yet, so it lost the name, and its note with it | The name is pending |
| A cycle, and the night begun again (13) | The log's moves were applied among the old names of a cut rescan | No lookups after such a rescan |
| Stale contents (21) | The test opened files before the log's reader was registered, which no log can show | The test opens them afterwards |

For the cycle, going on without the log was tried first. It made 13 seeds of 13,000 stale, since the log also carries the open
writers from night to night. That is worse than a lost night, and it was taken back.

## Wrong guesses

- That the catch-up could simply be skipped when closing. A directory that moved during the walk is then doubled or lost. Names
  still get the first third of the closing time; what is left is marked pending and its records are read again.
- That a large file's chunks could be orphans that the next run finds by digest. Prune would take them. The record names the attempt.
