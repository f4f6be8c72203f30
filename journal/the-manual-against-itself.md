# The manual against itself

A reader of 0.5.0's manual found 24 places where it disagreed with itself (X), and 21 caveats that hid a fault (Y). This is how each stands in 0.6.0.
A known issue is in the README, with a test that is expected to fail, unless it is marked †.
In 0.7.0, what this page calls open or a known issue is mended, or [a limit](limits-without-a-fix.md).

| | About | Outcome |
|---|---|---|
| X1 | The unit took exit 5 for success | Mended. |
| X2 | A frozen snapshot "lacks nothing" | No fault: a list is the site's word, and nothing can check it but a rescan. The promise now names that exception. |
| X3 | `complete`, yet stale or with wrong owners | Mended, but for a joiner that works alone, which is a known issue, and for changes that leave no sign. |
| X4 | A mixed file in a view | No fault: the view holds just that, and the file is listed. |
| X5, Y1 | Last copies expired by a count | Mended. Root looks beneath mounts, within bounds, and an unbindable one is a known issue. A plain user cannot see a move beneath one that stays. |
| X6 | Errors taken for deletions | Mended for directories that cannot be listed. A damaged one that neither lists nor finds a name answers as for a deletion. |
| X7, Y17 | Differences without a remark | Mended for flags. No fault for Lustre's metadata servers, which are not saved. |
| X8, Y4 | A joiner's wrong owners | Mended while the `backup` command answers. The rest is a known issue. |
| X9 | How wrong clocks may be | Mended. A day of slack is still assumed for a first backup of several nights without a log, and for a write that the log does not show. |
| X10 | A proved project with skipped files | No fault. The page now says that those give exit 3. |
| X11, Y6, Y7 | The morning check passed over missing files | Mended. |
| X12 | A deadline without a snapshot | No fault: the run stays open, or never opened its source. The promise now points to those cases. |
| X13, Y16 | "The bytes are gone" | Mended: holds, locks, versions and tape give exit 3. After an interrupted `copy` or `prune`, and behind a load balancer, the page asks for another prune. |
| X14, X15 | What is sealed, and what hides a snapshot | No fault in the code. The page claimed too much, and was corrected. |
| X16 | `erase` from a configuration | No fault: it was refused, and the list lacked it. The new `lock --forgotten` did have that fault, and is mended. |
| X17 | `look` or `below` for a rename | The page was corrected. |
| X18 | Reads of the catalog, and memory | The changelog claimed too much, and was corrected. |
| X19 | What a lost ledger costs | The code has always allowed five minutes. The page that said four now says five, which is a weaker figure. |
| X20 | Time to replace a job | No fault: 3 s fences a job, and 8 s replaces its process. The aim of 10 s now names the 24 s for leads that are lost in a row. |
| X21 | "No program waits" | The page meant locks, and now says so. |
| X22 | A dead server without a deadline | Mended: it is given up after an hour. |
| X23 | The right to delete | No fault: a backup needs none, but whoever may write can overwrite. |
| X24 | The example lacked `changelog-user` | Mended. |
| Y2, Y3 | Classes without the configuration; extracts without `~lost` | Mended. A file that moves between unlisted directories, one of which leaves the class, is a known issue. |
| Y5 | Open files on Lustre | Mended. While an open may lack its record, each night checks every file, or is `partial`. |
| Y8 | Private bytes at an open path | Mended in most kinds of night. The rest is a known issue. |
| Y9 | A destroyed cold bundle | Mended: `check --read-data` exits with 3 for what it could not read, unless given `--skip-offline`. |
| Y10 | `--overwrite` by clocks | Mended by [the census](the-census.md), but for a change before the first look. A write beside a kill, on a target without links, is a known issue. |
| Y11 | The last `complete` snapshot expires | No fault: later snapshots carry the last good versions. |
| Y12 | No digest under 2 KiB | Mended for new backups. A repair warns of older files, and `--full` gives them one. |
| Y13 | Slow scrambling | Mended down to 30% a week. Below that it looks like use. Names, owners and modes still do not count. |
| Y14 | `lock` let deleted objects go | Mended for the config, keys, manifests and newest snapshots. Without a password, `lock` cannot tell other deletions from a prune's. |
| Y15 | Erased names in exclude patterns | Mended for the patterns that are recorded. That a later backup records one again is a known issue. |
| Y18 | Lost attributes under `complete` | Unchanged. The verdict is about contents. The entry is listed as `lacks_attributes`, and its restore exits with 3. |
| Y19 | A mount kept old rights for ever | Mended: they end after 31 days. |
| Y20 | Damage that readers met | Mended: all note it, for the next check and backup. |
| Y21 | A copy contacted its origin's servers | Mended. |

## Is each limit one?

A model that had not written them went through [the limits](../docs/limits.md) at 9fd7c235, and ran nothing. A loss or a wrong answer is a limit only if no fix is possible.
An earlier reading found four bugs among them. Three are mended: [root's moves beneath an older mount](bugs/mounts-and-views/moves-beneath-a-mount-that-is-not-new.md), [an ACL that Lustre did not log](bugs/filesystems/an-acl-that-lustre-did-not-log.md), and [a view that is days behind](bugs/mounts-and-views/a-view-of-a-server-that-is-days-behind.md). The fourth is the joiner's.

| Limit | Verdict |
|---|---|
| Private bytes at an open path | **Bugs,** and among the known issues too. [Closing without a sign](a-witness-for-open-rights.md) mends them, at the price of closings in open trees. |
| A joiner that shows two owners as one, while the command is away | **A bug,** so it has moved to the known issues. It cannot be told, but could be listed. |
| A move beneath a mount, past root's first 20,000 entries or 2 s | **A bug,** with no known issue. The bounds are Sheaf's own. Changes there raise one doubt, and a later move is missed until 30 still nights have passed. Looking on would cost time, and doubting on would cost `partial` nights. |
| A plain user's move beneath a mount that stays | No call tells it from a deletion. Only keeping every night with a deletion is safe. Sheaf does that for an unreadable directory, so this is a choice. |
| A direct write of over an hour, on a local disk | The bound is Sheaf's own where `/proc` shows the writer. Any bound has such a case. |
| A listing of several nights, an image that is mounted anew | Bugs, and among the known issues too. |
| A large file on tmpfs, a deep path in a short night | Dead ends, with no proof that they must be, and not among the known issues. The verdict is true. |
| A paused writer, an unchanged status, bytes that change back, a very long write on a server | No fix. Only reading everything tells. |
| False holes, a damaged directory | No fix. The calls answer as for a true hole or deletion. |
| A locked directory, a replaced root on sshfs, an unreadable directory that keeps changing, a log that keeps losing records, a file that changes faster than it is read | Safe answers to what cannot be known. |

Each known issue has an expected failure or a †, and each expected failure that calls itself a known issue has a row. Three with a row still call themselves a "stated limit": the open run of 0.3.0, links without lasting ids, and a late walker's call.

These are open, and have neither a row nor an expected failure:

- [A prune on a store that refuses empty objects](bugs/engine/a-dead-run-came-back.md) can delete a run that an old ledger then revives. It takes three faults at once.
- [A restore's hold](bugs/erasing/an-erasure-changed-a-held-snapshot.md) does not wait for lagging listings, as `hold` does.
- [A stopped pull](bugs/erasing/a-pull-left-erased-names-in-its-tables.md) leaves erased names until the next prune.

## Promises that became weaker

These are the ones found by comparing the guide and the reference with b7fa57a1. The pages on internals were not compared.

| Page | It said | It says | Verdict |
|---|---|---|---|
| [Failures](../docs/failures.md) | A lost ledger costs four minutes. | Five | **Weakened** to fit the code (X19). |
| [Erase](../docs/erase.md) | If prune exits with 0, the bytes are gone. | If `erase` does too. After an interruption, prune again, on S3 a day later. | **Weakened in part.** No exit code is promised for that case. It is a known issue. |
| [Erase](../docs/erase.md) | Delete the files, or exclude them. | An exclusion records the name. | The bug is a known issue. |
| [Erase](../docs/erase.md) | No path or owner is stored. | Only keyed digests are, and the files' ids. | The cost of a fix. Whoever has the key can confirm a guess. |
| [Restore](../docs/restore.md) | Exit 0 covers every name. | A path that was handed over counts as of its receipt. A last check that is stopped often goes on, and misses changes behind it. | The first was a limit before. The second is the cost of ending a dead end, and the summary dates it. |
| [Lustre](../docs/lustre.md) | The default mask is enough, and a night costs what has changed. | Log opens, or each night checks every file. | The cost of a fix (Y5). |
| [Promises](../docs/promises.md) | A frozen snapshot lacks nothing. A deadline ends with a snapshot. A successor comes in 10 s. | Each has an exception. | Other pages had those exceptions already (X2, X12, X20). No code changed for them. |
| [Security](../docs/security.md), [filesystems](../docs/filesystems.md) | An unencrypted repository is authenticated. Only deleting its entries hides a snapshot. No program waits. | Its seals show no forgery. Deleting its manifests does too. None waits for a lock. | The pages had claimed too much (X14, X15, X21). |
