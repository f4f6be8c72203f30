# When a lost file counts as deleted

**The problem.** Without a change log, one busy project leaves every night unproved. No night then proves a deletion. Each deleted file waited in `~lost` for 30 to 60 days, and then pinned a snapshot for good. In a trial of 124 such nights with `keep-daily = 7`, the store held 126 MB where 7 were needed, and `forget` exited with 3 every week. The only way out was `--force`, which also waives the guard against a sharp fall. Sites would have put that into cron.

**The options.**

| Rule | For | Against |
|---|---|---|
| Only a proof or a person (release 0.6.0; now `--keep-lost never`) | No live file ever loses its copy | The store never shrinks, and the cure disables a better guard |
| 30 days and two rounds of projects (release 0.5.0) | Simple | It [lost files behind a directory that never lists](bugs/upkeep/last-copies-expired-by-a-count.md), since such rounds counted |
| 30 days alone | Simplest | A site whose rescan takes six weeks has not looked even once |
| 30 days and three later whole rescans that could list everything (chosen) | A live file must move during each of them, and lie unseen for a month | It is no proof, so the promise names it |

**What counts as a rescan without a blind place.** The same test by which a proved night empties `~lost`: nothing is pending, and no error hides names. We first meant to count a mount point as blind too, as the manual's list does. But most NFS sources have one that stands for years, and would never get their space back. What moves beneath a new mount has its own doubt, which this rule does not end.

**No counter for each night.** The handover holds when the last three such rescans began, and when the count itself began. What was missed before the earliest of the three has had all of them. A count that begins with this release's first night gives an upgraded site a month to set `never`. The same time also ends the doubts of files that were let go earlier, so snapshots that 0.6.0 had pinned go without `--force`.

**The old expiry stays, for blind sites.** A first version left it as it was. A site that backs up every six weeks then met it before its third rescan, and got the question after all. So it now waits while rescans end and tonight has no blind place.

**Result.** 20 nights over 100 days, with 4 MiB coming and going between each two and a policy of three snapshots: the store has 37 MiB, and `forget` exits with 0. With nobody busy it has 13 MiB.

## Two smaller needs of such sites

**A filer's snapshot folders** were stored whole each night, unnoticed: 16 MiB for an unchanged 4 MiB with three snapshots, and 4 MiB more each night. We meant to leave out a read-only `.snapshots` by default. But a backup host that mounts read-only, and any view, hides that evidence, and test tools keep real files under that name. The rules are also pure functions of the path, which `explain`, `diff` and restores apply without the source. Leaving out by the name alone would lose users' files, and storing too much loses nothing. So each backup that meets one names it, until a pattern decides.

**Hard links on BeeGFS before 7.4** came back as copies, since each link went by way of the staging area, and that filesystem links only within a directory. A refused link is now tried in the destination itself. That gives up the area's fence against late walkers, so the area is looked at just before.
