# A month by the manual

Somebody who had written none of Sheaf ran a small site for 30 nights, with only the manual and `--help`. The question was whether `stats`, `status --check`, `restore --delete` and the units suffice to run one.

The site had three sources, with homes of 300 files on an ext4 image, and a store on a tmpfs of 40 MiB. `faketime` gave the days. S3 refuses such a clock, so the nights on MinIO used `backup --time`.

## What held

| Scene | Result |
|---|---|
| Ransomware: new files, renamed files, a renamed home, and rewriting with the old size and mtime | Each was named the next morning, with the right snapshot. |
| `restore --delete`, killed at five moments, and once with its cache lost | The home equalled the snapshot. Excluded files stayed, and no link was followed. |
| The same among users | All 160 files that were made, appended to or moved in meanwhile stayed. |
| The bill, after a rename, `forget` and `prune` | It equalled a recount from `ls`, to the byte, for the source that was counted. "Stored" equalled the directory's and the bucket's size. |
| A full store | The first warning came four nights before. `forget --prune` worked, and the night resumed. |
| A retired source | It was never late, and thinned from 8 snapshots to 2. |
| A start at 06:05 | It waited for the evening. |
| A restore host | It worked on a read-only mount, and with read-only keys and no ledger. |
| The report in Chromium, 1,200 and 500 pixels wide | Both nights of the ransomware stood out in the plots. |

## What it taught

- **The danger of `--delete` lay in its arguments.** All care had gone into what it spares below the right target. But the manual's other recipes have `/home` as the target, and `restore ID:/home/ann /home --delete` removed every other home, with exit code 0.
- **Advice must hold on the second morning too.** The rollback is itself a mass change, and the check advised restoring the snapshot before it, which was the encrypted one.
- **A mean of 30 nights lags.** When the nights grew from 0.7 to 3 and then 4 MB, it gave 20 days with 5 left, and 12 with 4.
- **Removing last needs room for both.** On a disk with room for a third of the home, the rollback filled it and stopped each time. Deleting the encrypted files by hand let it through.
- **A new setting outdates old recipes.** With `start-at`, each `sheaf backup` that the manual advises by day waited until the evening. With several sources, a mount's `latest` changed from one to another, and the users' path with it.

The first three are mended: [the target is checked](removing-extras.md), the advice names the snapshot from before the week's first change, and the forecast takes the last seven nights if they are larger. The full disk is a stated limit.

Quotas were not tried, since the kernel mounted none. Neither were a running systemd, `sshd` and Slurm: the units passed `systemd-analyze verify`, and their commands were run by hand.
