# The manual against itself

A reader of 0.5.0's manual found 24 places where it disagreed with itself (X), and 21 caveats that hid a fault (Y). This is how each stands in 0.6.0.
A known issue is in the README, with a test that is expected to fail.

| | About | Outcome |
|---|---|---|
| X1 | The unit took exit 5 for success | Mended. |
| X2 | A frozen snapshot "lacks nothing" | No fault: a list is the site's word, and nothing can check it but a rescan. The promise now names that exception. |
| X3 | `complete`, yet stale or with wrong owners | Mended, but for the known issue of Y5, and for changes that leave no sign. |
| X4 | A mixed file in a view | No fault: the view holds just that, and the file is listed. |
| X5, Y1 | Last copies expired by a count | Mended. Nothing shows a move beneath an older mount. |
| X6 | Errors taken for deletions | Mended for directories that cannot be listed. A damaged one that neither lists nor finds a name answers as for a deletion. |
| X7, Y17 | Differences without a remark | Mended for flags. No fault for Lustre's metadata servers, which are not saved. |
| X8, Y4 | A joiner's wrong owners | Mended. |
| X9 | How wrong clocks may be | Mended. A day of slack is still assumed for a first backup of several nights, and for views. |
| X10 | A proved project with skipped files | No fault. The page now says that those give exit 3. |
| X11, Y6, Y7 | The morning check passed over missing files | Mended. |
| X12 | A deadline without a snapshot | No fault: the run stays open, or never opened its source. The promise now points to those cases. |
| X13, Y16 | "The bytes are gone" | Mended: whatever may keep them gives exit 3. |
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
| Y2, Y3 | Classes without the configuration; extracts without `~lost` | Mended. |
| Y5 | Open files on Lustre | Mended for the default mask and for `abort`. An open without any record is a known issue. |
| Y8 | Private bytes at an open path | Mended in most kinds of night. The rest is a known issue. |
| Y9 | A destroyed cold bundle | A known issue, if it has become one hole. |
| Y10 | `--overwrite` by clocks | Mended by [the census](the-census.md). The rest on simfs is a known issue. |
| Y11 | The last `complete` snapshot expires | No fault: later snapshots carry the last good versions. |
| Y12 | No digest under 2 KiB | A known issue. |
| Y13 | Slow scrambling | Mended down to 30% a week. Below that it looks like use. Names, owners and modes still do not count. |
| Y14 | `lock` let deleted objects go | Mended for the config, keys, manifests and newest snapshots. Without a password, `lock` cannot tell other deletions from a prune's. |
| Y15 | Erased names in exclude patterns | A known issue. |
| Y19 | A mount kept old rights for ever | Mended. |
| Y20 | Damage that readers met | Mended: all note it. That `mount` and `diff` reach the verdicts only through a check is a known issue. |
| Y21 | A copy contacted its origin's servers | Mended. |

## Is each limit one?

A second reader went through [the limits](../docs/limits.md) of 0.6.0, and ran nothing. A loss or a wrong answer is a limit only if no fix is possible.

| Limit | Verdict |
|---|---|
| A move beneath an older mount | **A bug.** Root can look beneath, and does for a new mount. It has the cause of [an open one](bugs/moves-beneath-a-mount-that-is-not-new.md). |
| An access ACL that Lustre does not log | **A bug.** The ctime shows it. Checking every file while the log is not cleared would find it, as for opens without a record. |
| A joiner that shows two owners as one | **A bug.** No sample can tell, but a second look at each new file can, and costs only speed. |
| A view of a server that is over a day behind | **Probably a bug.** The day is Sheaf's own bound (`ViewAges`), and a live server that is so far behind is mended. |
| A listing of several nights, an image that is mounted anew | Bugs, and among the known issues too. |
| A large file on tmpfs, a deep path in a short night | Dead ends, with no proof that they must be. The verdict is true. |
| A directory that is closed and opened again, a second move without a log | No fix but closing what changes on every busy tree. No test shows that the next backup drops the leak. |
| A paused writer, an unchanged status, bytes that change back, a very long write | No fix. Any bound on a write's length has such a case, and only reading everything tells. |
| False holes, a damaged directory, a plain user's new mount | No fix. The calls answer as for a true hole or deletion. |
| A locked directory, a replaced root on sshfs, an unreadable directory that keeps changing, a log that keeps losing records, a file that changes faster than it is read | Safe answers to what cannot be known. |
