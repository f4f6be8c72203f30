# Noticing a mass change

**The problem.** An administrator encrypted the 783 files of one home. The backup, `projects`, `status` and the report were all green, and `last-proved` restored the ruined state.

| Option | Verdict |
|---|---|
| The vault's alarm, on the origin | It compares two catalogs, which is a further pass, and judges only whole sources |
| Post each file that is gone to its old directory | What is posted to a deleted directory goes no further, and a move within a project looks like a loss |
| Post *changed* and *added*, and derive gone = last + added - now (chosen) | Two more marks on the climb that the sums already make. Renames cancel. Files that come from another project hide as many losses. |

A file has changed if its digests differ. The mtime alone would count `touch`, and miss ransomware that puts it back. A project whose top was made anew takes the last row by its path.

**The cost.** Old and new took turns on simfs, in quick builds, on three cores of a crowded machine. These are means; single nights differ by a tenth.

| Night, with 1% changed | CPU seconds | Seconds | Store writes |
|---|---|---|---|
| 1M files, 12 nights, at first | 1.17 to 1.21 | 1.71 to 1.77 | 66 to 71 |
| 53,000 projects, 10 nights, at first | 0.99 to 1.08 | 1.86 to 1.95 | 56 to 56 |
| 1M files, now | 1.17 to 1.20 | 1.97 to 1.98 | 66 to 71 |
| 53,000 projects, now | 0.98 to 0.94 | 1.96 to 1.86 | 56 to 56 |

The guess that it would be free was wrong twice. Longer rows cost every project, which was made up for: the lead no longer decodes all rows to judge the empty ones. And a rewrite that keeps its size used to post nothing. Two thirds of simfs's changes are such, so the seal of the first night above takes 0.02 s longer. That has not been measured at full size.
