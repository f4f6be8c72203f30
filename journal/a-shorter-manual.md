# A shorter manual

**The problem.** The guide and the reference had grown to 50,500 words. Each mended bug had added a row to some table, so the reference was a list of cases. A reviewer found `~lost` explained in 14 pages and limits in 8 places. A storage administrator who tried 0.6.0 met three verdicts, six states, 23 reasons and ten remarks, with no page that tied them together.

| Option | Verdict |
|---|---|
| Shorten each sentence | Earlier rounds had done that, and left riddles. |
| Move the cases to an appendix | Nobody would keep it true. The tests already are that list. |
| **State the rule, and let the command's message explain the case** | Chosen. It left about half of the words. |

Options stand only in `--help` and the man page, metrics in their own `# HELP` lines, and alerts in `alerts.yml`. One page of concepts replaces the repeated explanations, and all limits are on one page. The pages kept their names, since the code's comments point to them.

## The messages

A backup's summary ended with three or four lines about the filesystem, which needed no action and hid the lines that did. Those lines are now only in `--dry-run` and the JSON. The summary gives facts, then the projects, and last what needs action.

`yesterday` names a snapshot. It is resolved as late as `latest` is. Replacing it by a date as the command line is read would have been simpler, but a restore that is repeated after midnight would then have been a new one, and would have overwritten users' work.

The NFS guide called an unproved night "no fault", while the unit that it had just enabled failed on it. The unit stays [strict](partial-without-errors.md), and the guide now says so, with the drop-in that accepts such nights.

## A second reading

Only its writers had compared the short manual with the long one. So someone who wrote neither read it as a new administrator, and then compared the two page by page. A script also listed every word in backticks that had left the manual and was not in the help, the metrics, the examples or the journal. Almost no option or field was lost. The damage was in dropped conditions, which no script finds.

| The short manual said | What is true |
|---|---|
| After `--overwrite if-changed`, "newer files stay". | Only files that were created since stay. A newer version of a saved file is replaced. |
| The table of files that change during a backup holds for any proved snapshot. | Without a log, only its first row does. |
| A restore from a proved project exits with 0. | Not if something in the project was skipped. |
| A renamed project keeps its history, and a renamed directory is not read again. | Not where ids go by path. |
| A silent outage goes unnoticed only if the filesystem has hardly shrunk. | Shrinking counts by itself only on GlusterFS and unions. |
| Root notices a damaged directory on any local disk. | Not on XFS. |
| `erase` misses a moved file only where ids go by path. | Also in an image, and on a replaced filesystem. |
| `forget` stops whenever the newest snapshot is damaged. | Only if an expiring one may have an intact copy. |
| A new `--full` is refused beside an open backup. | It waits for a running one. |
| Rewriting under 30% in a week raises no alarm. | Over 10% in one pull does. |
| `sheaf release` is for simfs. | It is for any lasting log. |

Some facts had gone altogether, and came back: the variables that `make-view` gets, the actions of a restore's dry run, the JSON fields that may be null or start again from zero, several exit codes, the order of exclude patterns, and the assumption that a deletion cannot be called back. The table of failures had [figures without a method](what-faults-cost.md).

Over 300 passages were rewritten. Many had saved a word by writing "it", "that" or "those" for a noun two clauses back. The manual now also says "permissions", "fix", "intact" and "pass an option" for "rights", "mend", "sound" and "give". All this cost about 1,200 words.

## Measurements

These figures left the manual. They are of 0.6.0, or of 0.7.0 before its last changes.

### Short nights

Many short nights add almost no reading or storage. `bench/nights.py --files 3000 --huge-file 128M --window 12` caps a first backup of a changing tree to need ten nights. Between them it loses the ledger and the log, changes the excludes, and restores each snapshot. Each row is one run, compared with one unbroken backup plus the changes.

| Source | Nights | Times as much read | Times as much stored |
|---|---|---|---|
| simfs | 15 | 0.998 | 1.000 |
| Its mount | 13 | 0.999 | 1.004 |

When one user then added five nights' worth of data, both needed six nights, and each morning's snapshot had the other users' edits.

### Lists of changes

With 1% of a million files changed, a backup of a view made 55,000 requests, where a rescan made 1,330,000. On a local disk, `btrfs send` can take longer than the rescan that it saves. On CephFS, with six changes among 86,000 files, a night made 1,187 requests to the metadata server, and a rescan 100,556. That is without the rolling rescan.

### Cold repositories

While its bundles are online, a cold repository is as fast as any other. These are the ranges of three runs, for 8 GiB in 32 files on 32 cores (`SHEAF_TOOLS="sheaf cold" ./dev bench large_minio large_far`).

| GB/s | Ordinary | Cold |
|---|---|---|
| A backup to MinIO in memory | 2.10–2.87 | 2.88–3.09 |
| Its restore | 2.99–3.85 | 3.36–3.81 |
| A backup to a distant S3 store | 1.39–1.43 | 1.34–1.41 |

Of 22 GiB in 20,000 simfs files with `--sizes real`, 2.4% stayed on disk after the first backup, and 7.2% after a year with 30 daily and 12 monthly snapshots.

### Erasing

These times are for eight nights of a simfs tree (`--sizes tiny`, 0.5% changed each night), with 4 walkers and a repository in a directory. Each is one run of a slow build, so they are upper bounds.

| Files in the source | 1 million | 10 million |
|---|---|---|
| `erase --path` of a ninth of them; its dry run | 6.8 s; 4.8 s | 16 s; 9.6 s |
| `erase --owner --everywhere` | 6.4 s | 24 s |
| The largest process | 61 MiB | 156 MiB |
| For comparison, `check`; the first backup | 2.9 s; 6.4 s | 6.9 s; 51 s |

### Others

- Beside restic 0.18.1, in single runs of 0.6.0: four conda environments of 1,964 MB took 705 MB against 360, and a mixed tree of 96,000 files 910 MB against about 730.
- 5,000 changes a second made a full backup of 10 million files take 1.2 times as long.
- `bench/commands.py`, with 20 million files and 32 cores: `find`, `du` and `diff` took 1 to 5 s, `ls -lR` about 20 s, and `dump` about a minute. A command that names one path took well under a second.
- `bench/lost_member.py`, with six members of MinIO RELEASE.2025-01-20: `MINIO_CONN_USER_TIMEOUT=5s` cut the stall from 13–30 s to 6–11 s.

### Requests on Lustre

| Work | To metadata servers | To data servers |
|---|---|---|
| A small file on one OST, in a full backup | 3 | 4 |
| The same file, unchanged, in a rescan | 3 | 2 |
| A directory with no xattr, ACL, striping or default layout of its own | 5 | 0 |

These were counted in `mdc.*.stats` and `osc.*.stats`, over 200 files of 2,000 bytes and 100 empty directories, on a client whose locks had been dropped.

## What was tried on Lustre

Sheaf was tested on Lustre 2.17.0 with ldiskfs and Linux 6.1. Two MDTs, four OSTs and two client mounts ran in one emulated machine. So nothing was timed, there was only one clock, and the network never failed. Backups from the log were tried on a changing tree with both kinds of migration, and once each with an eviction, a power cut and a lost registration. Other releases and ZFS servers were not tried.

Lists of open files were tried there with the default mask and with `OPEN`, after a restart that lost a client, and with a target left out. So were new access ACLs. On 1,000 files, a night that changed ten made 702 requests apart from the rolling rescan, and one that checked every file made about 6,600. For 2.15, all this was only held against its source.

The handling of these cases follows Lustre's source, and was tried only on a mock (`tests/system/sources/test_lustre_mock.py`): mirrors, stripes as parents, encrypted names, counting logged opens, the project ids of symlinks, a plain user's default layouts, restarts during a backup, a lost last record, and a log that is longer than the night.

You can run the tests as root on any Lustre with two MDTs and four OSTs. They drop the client's locks and clear its statistics. The tests of the change logs register users, so they need the metadata servers on the same machine.

```sh
SHEAF_LUSTRE=/mnt/one/tests SHEAF_LUSTRE_OTHER=/mnt/two/tests python3 -m pytest tests/system/sources/test_lustre*.py
```

The two variables name the same directory through two client mounts. The tests make their changes through the second.

## Rules that only a maintainer needs

### What Sheaf does on Lustre

| Event | What Sheaf does |
|---|---|
| A backup ends. | It clears the records that the snapshot covers, but the last. |
| Lustre drops the user, as it does after 30 idle days. | It rescans, and says so. Register again, and give the new id. |
| A metadata server restarts during a backup, or forgets changes that the last snapshot may hold. | It rescans once. From 2.17 on, a client reports a restart only in debugfs, so without debugfs Sheaf follows no log. |
| A server fails to write a record. | It waits for 40 s, and then rescans. Backups are rescans until an hour after the next record. |
| A record names a directory's stripe as the parent, as up to Lustre 2.15. | It asks the server for the stripe's directory. If the server cannot tell, it rescans once. |
| A record has an encrypted name. | It lists that directory to find the name. |
| Somebody runs `lfs migrate -m`. | It opens the moved files again, and reads those whose contents have changed. If the migration lasts through the end of the backup, the snapshot is `partial`. |
| Lustre logs no new time or access ACL for a file, because the file has had a record since the log was last cleared. | Every backup checks the last two days' files, or all if another user has never cleared the log. |
| A mask or a nodemap hides records. | Only the rolling rescan finds the change. |

### Which snapshots `forget` keeps beyond its rules

| It also keeps | Until |
|---|---|
| A source's newest snapshot, even if you name it | There is a newer one. `--force` gives up an extract, or a damaged one. |
| For each period that is kept, the newest snapshot whose backup took at most 12 hours or read a view | The period expires. |
| The newest snapshot that was finished within a period, if the one that stands for it read a live tree beyond its last midnight | The period expires. |
| The snapshot before a short night that may have taken a move for a deletion, as when `mv` has copied a file that is still pending | A later snapshot has nothing pending, or every project has been saved twice since. |
| The last snapshot in which a project is saved, if the later ones do not have it saved | A backup has read all of the project. This happens after a damaged catalog or a new filesystem. |
| A snapshot with files that may have moved out of sight | A backup has seen into that place. |
| A snapshot that owes a class an extract | That is made. |
| All of a source, if its newest is damaged and one that would go may have a sound copy. The exit code is then 1. | A backup has stored the files again, or you give `--force`. |
| Beside a damaged snapshot that stays, the nearest on each side without that damage. A class extracts those too, or else keeps the snapshot before. | The damaged one goes, or `check` finds it mended. |
| The last snapshot of a filesystem that has been replaced | You forget it by its id. |
| A snapshot whose manifest cannot be read. The exit code is then 1. | You forget it by its id. |

A file that looks deleted may have moved to a *blind place*. `sheaf skipped` lists those:

- A directory that the backup cannot list or search.
- A mount point, unless the summary says `ids: openable`.
- Where ids go by path, a file that no backup could read.

Mostly such a file waits in `~lost`. Otherwise `forget` keeps the snapshot before:

| If a backup | Until |
|---|---|
| dropped something, ran out of time or is unproved, and met a new blind place or a changed unreadable directory | That place is listed or gone, and so is any that appears or changes on that night. With over 256, until none is left. |
| dropped a file with more hard links than saved names | All blind places have been listed. |
| let files go from `~lost` unproved | A backup has seen the whole tree, or three whole rescans and the wait of `--keep-lost` have passed. |
| dropped hidden files, found a crossed mount gone, or dropped what may lie beneath a new mount | A backup has seen the whole tree, with those files or that mount. |

### When a directory's time proves nothing

Some directory times prove nothing by themselves. They count only if the source's filesystem has also shrunk by over 2% since the last sound backup:

| Where | Why |
|---|---|
| mergerfs and other unions, and gateways such as rclone and s3fs | A directory shows the times of one branch, or made-up ones. |
| sshfs, other unknown FUSE with times in whole seconds, and unknown filesystems that are not FUSE, such as SMB and FAT | The ctime may be the mtime, which anybody can set. |
| A time in whole seconds that was new at the last backup | A removal within that second does not show. |
| An earlier ctime than last time, in a view or where ids go by path | It may be an older view, or another directory. |

For as long as it stays that small, the doubt lasts even if every directory changes. On GlusterFS and unions, a loss of over 10% is enough by itself, so give `--accept-missing` once after you have taken a brick or a disk out. Their size is that of the mount's top, so a quota there counts as the size too. Overlays and images are never doubted.

### What older kernels change

| Before Linux | As on | What differs |
|---|---|---|
| 5.8 | RHEL 8 | Getting a file's status takes one more system call, or four more on a filesystem without file handles. None of them goes to a server. |
| 5.15 | RHEL 8 | Sheaf cannot confirm that a read-only disk is frozen if it is removable, or on NBD or MD. It reads such a disk as a live one. |
| 5.17 | RHEL 8 and 9 | A local disk reports no changes during a backup, so Sheaf lists the changed directories again. Lustre's change logs still work. |
| 6.5 | RHEL 8, Debian 12 | Sheaf has a file's dirty pages written back before it reads them. |
| 6.8 | RHEL 8 and 9, Debian 12 | A restore keeps each mount that it writes to busy, so `umount` needs `--lazy` meanwhile. Every rescan hashes the files of an image such as a squashfs, unless `mount` made its loop device. |
