# The journal

Each file in this folder records one design decision: the problem and how it was known, the options with their numbers, what failed,
and why one was chosen. [bugs/](bugs) has one file for each single bug and its mend. An entry tells how things stood when it was
written. The [manual](../README.md#manual) tells how they stand today.

## Ten to read first

| Entry | What it decides |
|---|---|
| [Prior art](prior-art.md) | What Sheaf takes from other tools' ways of sharding and checkpointing |
| [Tasks as steps](tasks-as-steps.md) | Work is short, repeatable steps, and stages talk through tables |
| [Shards and the lead](shards-and-the-lead.md) | Who owns work, and how another job takes it over |
| [The table format](table-format.md) | How a catalog of billions of rows lies in a store |
| [Three passes](three-passes.md) | How a walk of a changing tree ends with each file exactly once |
| [Catching up](catching-up.md) | How a change log turns that walk into one instant |
| [Torn copies](torn-copies.md) | How a clean read is proved where files have no version |
| [Deleting on proof](deleting-on-proof.md) | What prune must know before it removes anything |
| [The fault simulator](fault-simulator.md) | How any failure replays from a seed |
| [What limits the speed](speed-limits.md) | The rooflines, and what was tried against them |

## The rest, by subject

