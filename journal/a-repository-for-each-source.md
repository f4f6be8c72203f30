# A file with several repositories is several plain files

**The problem.** A source could not have its own `repo`, so a second file server meant a second configuration, with its own timers.

| Option | Why not, or why |
|---|---|
| Several stores in one repository | Losing one of 16 hurt files with 57% of the bytes in a measured layout, and prune would have to tell "away" from "absent" |
| `repo` as one more option of `backup` and `forget` | The weekly `prune` and `check` would never reach those repositories, and nothing would say so |
| **Split the file by repository before a command starts** | No command learns anything new. Those of the timers run once for each part. Any other must name a source or a repository. |

`backup -r` with such a file is refused, since a leftover `SHEAF_REPOSITORY` would leave sources out with exit code 0. So is `forget --force`, which is for one source.
