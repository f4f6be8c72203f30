# What the seeded deadlines found

`simulate deadlines` plays up to three nights of 150 to 300 s under a cap, from a log, a list or neither. It draws new data, damage, `--full`, `--rescan`, a slow or far store, a dead server, a command that takes half of the night, and a clock that steps back. Each night must end in time, with the day's edits, new files and moves.

| How it showed | Cause | Fix |
|---|---|---|
| With a data server down, the night never lost its patience, and saved no new name. | A silence counts only if the root answers within 1 s, and here that call waited its turn. The task that met the silence also took over 15 s to come to it again, which began a new outage. | The root gets four times as long as the failed call took, up to 10 s. The call is repeated apart from its task. |
| No snapshot, after the clock had stepped back | A lead that began after the step knew nothing of it. | A job keeps the deadline that the last lead told it. Its own lead goes by that, as far as its clock has been set back. |
| The night after one that mended damage visited all those files before the day's new names. | Setting a damaged file aside also ordered a visit for the next night. | It does not. |
| Without a log, the night after a cut `--full` did not look at the tree. | It was kept for rereading, in case the passes had filled the night. | Not if the look and the passes have taken under a third of it. |
| Without a log, a night that had only a proof to add spent its time on new damage, and took no look. | It went on with the last rescan. | With damage, and nothing else pending, it begins a new one. |
| In a night from a list, the rescans below last night's errors came before the day's edits. | Their hints were among the list's. | They follow it. |
| The first tasks alone were too much for the link. | See [a slow link](a-slow-link.md). | |

**What it does not demand.** With a metadata server down it asks only for the snapshot. Without a log, a night that rescans has a cap under which the scan fits, since nothing else tells of the edits. A list leads to such a night if its backlog was cut short. A rescan leaves a file that is pending in the backlog, even if it has changed again. The site's command is only time that has passed; `test_site_commands.py` runs real ones.

**Open.** What the last night could not read is tried again along with the day's changes. After a scan behind a dead server that is much, and new names wait for it. Those rows could become outstanding work, but the catch-up's guards rely on meeting them among the changed objects, so that was not built. `RetriedFiles.WaitBehindTheDaysNewFiles` is expected to fail. The workload gives the night after one with errors a cap under which a scan fits; without that, 4 of about 550 seeds failed.

Without a log, a rescan that was cut in a new directory goes on there the next night, with no new look at the rest. `NewData.DelaysNoEditOfTheNextDayWithoutALog` is expected to fail. A new look each night would mend that, but a rescan that needs several nights must still end, and no rule for both was tried.

Of about 3,300 seeds from 3000000 on, eight fail, and each has its snapshot in time. 3001388 is of the second kind. 3001566, 3002089, 3002139, 3002590 and 3002716 have a slow link in the night after a dead metadata server; they look like the first kind, and were not traced. Nor were 3003276 and 3003329.

Those were counted while damaged files waited without a log, which has been [undone](mending-came-before-the-days-edits.md). Now nine of the 600 seeds from 30 on lack an edit: 33, 83, 84, 146, 226, 278, 329, 545 and 549. Each has no log, damage and a slow link.

**A wrong start.** The source was first made slow by serving one call at a time. Calls then took up to 7 s, the rolling rescan got as many turns as the stage, and walkers were replaced as stuck in the midst of a batch. That found the first row, but no cap behaves so. It now uses the run's real cap.
