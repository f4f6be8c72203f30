# Handing a filesystem back one project at a time

**The problem.** A restore opened nothing until its last stage. Administrators ran one restore for each project and then a whole one, which put back what users had deleted,
and split the hard links between projects.

| Option | Verdict |
|---|---|
| The command starts a run for each path | Helpers that have joined end with each run, and a dead command stops everything. |
| Sort one run's work by project | Every table would need the project in its key, and a stage ends only when all of it is done. |
| **One run, whose stage table loops** | A wave is an ordinary restore of one path that leaves out the paths before it. It took two rows in the table. |

Reading back is the second pass that an ordinary restore runs only after a loss, here always and with the bytes. Links between waves come from the rule that looks for a file's
unselected names in the target.

Receipts lie in the repository, since the scratch goes when the run ends, and the target is the users'. They also make a lost scratch harmless: without them, starting anew would refill the
finished projects. Too little room is a warning and no refusal. The snapshot's size counts holes, the target may compress, and in a disaster the first projects are wanted even if the last cannot fit.

## The dry run

A target that only pretends would have let the real stages run. But they read every byte from the repository, and each later stage looks for what the earlier ones made. The dry run is
a plain walk that calls the same decisions in `rules.cpp`.
