# What the seeded deadlines found

`simulate deadlines` plays up to three nights of 150 to 300 s under a cap, from a log, a list or neither. It draws new data, damage, `--full`, `--rescan`, a slow or far store, a dead server, a command that takes half of the night, and a clock that steps back. Each night must end in time, with the day's edits, new files and moves.

| How it showed | Cause | Fix |
|---|---|---|
| With a data server down, the night never lost its patience, and saved no new name. | A silence counts only if the root answers within 1 s, and here that call waited its turn. The task that met the silence also took over 15 s to come to it again, which began a new outage. | The root gets four times as long as the failed call took, up to 10 s. The call is repeated apart from its task. |
| No snapshot, after the clock had stepped back | A lead that began after the step knew nothing of it. | A job keeps the deadline that the last lead told it. Its own lead goes by that, as far as its clock has been set back. |
| The night after one that mended damage visited all those files before the day's new names. | Setting a damaged file aside also ordered a visit for the next night. | It does not. |
| Without a log, the night after a cut `--full` did not look at the tree. | It was kept for rereading, in case the passes had filled the night. | Not if the backlog has had its half. |
| The first tasks alone were too much for the link. | See [a slow link](a-slow-link.md). | |

**What it does not demand.** With a metadata server down it asks only for the snapshot. Without a log, a night that rescans has a cap under which the scan fits, since nothing else tells of the edits. A list leads to such a night if its backlog was cut short. The site's command is only time that has passed; `test_site_commands.py` runs real ones.

**A wrong start.** The source was first made slow by serving one call at a time. Calls then took up to 7 s, the rolling rescan got as many turns as the stage, and walkers were replaced as stuck in the midst of a batch. That found the first row, but no cap behaves so. It now uses the run's real cap.
