# What `forget` keeps beside a damaged snapshot

**Problem.** A tester lost the packs of a month's last snapshot. `check` said so. `forget` then kept that snapshot for the month, extracted it for ten years, and removed the sound day before. The repository knew only which packs were damaged, and which files of the newest snapshot.

| Option | Why not, or why |
|---|---|
| Forget nothing while any snapshot is damaged | Old damage without a copy is never mended, so the source would never thin. |
| A flag on each damaged snapshot, and each period also keeps its newest sound one | One rotten old file flags a whole year. A day that then loses everything looks no worse than the others. |
| A count of damaged files for each | Two snapshots with the same count can lack different files. |
| Let `forget` search the catalogs for the packs | That is a check's work, every night. |
| **The check records stretches, and a damaged snapshot that stays keeps the nearest on each side of each** | Snapshots share contents in unbroken runs. The one before has the last sound version. The one after has what the next backup stored again. |

Only the longest stretch from each start, and to each end, is recorded. So there are at most two for each snapshot, however many files are damaged.

Three things are younger than the check, and count on the safe side until the next one:

- An extract has the damage of its snapshot.
- A stretch that reaches the newest goes on through the backups that ended during the check, and through later ones that left any file unread.
- A pack that only a reader has met is a stretch from the snapshot whose run wrote it, with no end. The same holds for the records of release 0.5.0. A question was the first idea here. But a mount that reads a snapshot while it is pruned notes packs too, and would have stopped `forget`.

A tester found three holes in the first version.

| Hole | Now |
|---|---|
| The check usually comes after the extract, and extracts are made in order, so the sound day could get none. | That day's snapshot stays for as long as the damaged extract. |
| Two nights were lost, and the file had a new id in each. The neighbour was damaged too. | A neighbour keeps its own neighbours. |
| A copy never had the snapshot whose run wrote the pack that a restore had met. | `restore`, `dump` and drills note their snapshot, and all before it stay until a check. |

**Cost.** Up to two more snapshots or extracts for each stretch, until it expires or is mended. The neighbour stays even if it does not have the file: looking that up by id would miss a file that an editor has replaced.
