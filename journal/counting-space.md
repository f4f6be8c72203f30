# Counting space

**The problem.** No command or metric gave the store's size or its room. `du` showed 15 MiB for a project that held 60 MiB of the store.

| The size from | Verdict |
|---|---|
| A listing | Exact, but a petabyte has millions of objects, and metrics are read every minute |
| A note from each run, which lists its own folders | Requests in every night's tail, and none from a run that is given up |
| A listing up to 30,000 objects, and above that prune's count and the nights since (chosen) | Prune lists the store anyway, and a night makes no further request |

`forget` removes what a night has added from the list of snapshots. So each manifest carries a line for each of the last 30 nights, which the report's plots use too. If a night since the prune has no line, the size is unknown, and no guess is made.

A night's `bytes_added` was taken for the store's growth. After a year of 53,000 projects it gave 308 MiB for 552, since it lacks the twins. The line now has them, but for tables with lists.

Net growth alone would promise a store whose prunes keep up that it never fills, though it may on Thursday. So the first week counts on no prune.

**By project.** Prune could have left the totals, but they would name projects, which an erasure must then reach, and every prune would look up paths. Counting by file id would count an equal copy twice. So it is a run of its own, which sorts the uses by block and gives each byte to the newest snapshot that has it.

`bench/projects.py year` keeps 366 nights of 52,926 projects. In a quick build on three crowded cores, three runs each:

| `stats` | `status --check` | `report` | `metrics` | `stats --by project` |
|---|---|---|---|---|
| 0.20 to 0.25 s | 0.73 to 0.85 s | 0.69 to 1.04 s | 0.58 to 0.63 s | 26 to 35 s; 3.3 s after three nights |
