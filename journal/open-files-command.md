# Asking Lustre's servers which files are open

**The problem.** Lustre logs no write. Release 0.6.0 [counted opens and closes](bugs/changing-trees/open-files-that-stayed-stale.md), which needs `OPEN` in the mask and a failover of every metadata target. Until then it checked every file each night. Lustre leaves `OPEN` out as costly: each read then makes two records, Sheaf's own too, and one site counted ten times as many closes as changes. With `OPEN`, `mdd_close` also logs nothing for an evicted client.

**The rule.** The default mask logs each close after writing. A write before some moment was made through a handle that is then either closed, and so in the log, or open, and so in `mdt.*.exports.*.open_files`. The site's command prints that list before the run opens. Each listed file counts as changed, and the snapshot is dated by the moment of asking.

| Decision | Why |
|---|---|
| `sheaf backup` runs the command, and not the lead | The lead may be on any machine that has joined. Those have no keys for the servers, and should run no text from a repository. |
| The list goes into the run's parameters | Sorted and as differences, it takes under three bytes a file. A table beside the run, as for lists of changes, would need rules for a lost list and for tidying. |
| A listed file is no counted writer | The list has readers too, and their closes are not logged, so a count would never fall. |
| It is checked on the next night too | If another reader has put `OPEN` into the mask, a handle that is older than that closes with no record. |
| A target answers by `uuid` too | The first plan was to ask for its `open_files` alone. `lctl` 2.17 prints the name of an empty parameter, but 2.15 prints nothing (`read_param`), so an idle target would have failed every night. |

## Where a handle ends with no record

Each was found in the sources of 2.15.8 and 2.17.0, which agree here, and then tried on a real 2.17.0.

| Case | Source | Seen | What Sheaf does |
|---|---|---|---|
| The client is evicted | `mdt_export_cleanup` closes its files | A `CLOSE` record | Nothing more |
| It goes on writing | The data servers still know it | The write succeeded. No list had the file, and no `CLOSE` followed. | The file is watched for two days after each change. Beyond that it is a stated limit. |
| The server restarts, and the client does not come back | `mdd_close` returns early for `MDS_KEEP_ORPHAN` | No `CLOSE` | One check of every file after any restart |
| `OPEN` joins the mask | `mdd_close` finds no opener | No `CLOSE` | One check of every file, and the last list from then on |
| A close is under way | `mdt_close_internal` takes the handle off the list before the record gets its number | Not tried | The first cut comes a second after the list at the earliest. A server that stalls longer than that in a close delays the file by one night. |

The check after a restart is the price of safety. The command could also print `recovery_status`, which tells whether all clients came back. But that tells only of the last restart, so it was not built.

## Measured

A real Lustre 2.17.0 in one emulated machine, with two MDTs, the default mask, and 1,000 files in 20 directories. Ten files had changed, and one of those was never closed. Requests are from the client's `mdc` and `osc` statistics, pings included, after its locks were dropped.

| Night | To metadata servers | To data servers | Sheaf's operations |
|---|---|---|---|
| 0.6.0 | 4,632 | 2,030 | 1,073 |
| With the command, and no rolling rescan | 499 | 203 | 11 |
| The same with no change | 379 | 160 | 1 |

That is a ninth of the requests, and most of the rest do not grow with the tree. The files were made to seem old. On a real site, the two days of watching check each changed file on up to three nights.

**Access ACLs** were tried there too, since an earlier test had seen no record for them. Setting, changing and removing one gave a `CTIME` record after a clear, for files and directories. A second change before the next clear gave none. That is what [the reading of the source](bugs/filesystems/an-acl-that-lustre-did-not-log.md) had said, and the earlier test had probably met the second case. But [a striped directory's was not saved](bugs/filesystems/an-acl-of-a-striped-directory.md).

**Tests.** `LustreOpenFiles.*` has the output of `lctl`, `pdsh` and `clush`. `test_lustre_mock.py` has each row above but the eviction, and `test_lustre_log.py` needs a real Lustre. A fifth of the seeded Lustre trials hold old files open and list them. In `simulate nights`, lists fail, and restarts drop handles without a record. Without the check after a restart, 11 of 1,200 seeds fail, and none of the first 300, so the mock is what guards that rule in a short run.
