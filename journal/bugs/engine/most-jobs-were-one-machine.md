# A slow machine with most of the jobs passed for a slow server

**Found by** a trial of nights on several machines under faults. The driver had one job, and a joiner three, each of whose requests to S3 was held for 1 s. A rescan took 44 to 49 s, and 10 to 14 with that machine killed. 0.7.0 does the same.

**Cause.** Four rules took a majority of jobs, or the jobs at large, for independent witnesses. [The cache had the same mistake](most-homes-were-cut-off.md).

| Mended in turn | Of 100 seeds, over 20 s |
|---|---|
| Nothing | 41 |
| Late jobs show a shared cause only if they are on several machines, or there is no other. | 22 |
| A copy starts on its holder's own machine only after the longer wait. It had gone to any idle job once the trial had begun, and a trial lasts up to 30 s. | 13 |
| Jobs that back off are left out even if they are most, and a lead is compared with other machines' jobs. | 9 |

**Still open.** In the seeds that were read, the slow machine has the lead. It gives that up only after it has stored two stages slowly, which at 2 s for each request takes 30 to 70 s. One slow stage could be a hiccup of the store, and a change of lead costs a few seconds, so that rule was left. `simulate slow-lead` shows it, and is expected to fail.

**Test.** `simulate large-straggler`, where the slow machine joins. 400 seeds pass.
